// Runs a remote fragment on materialized local inputs.
#pragma once

#include <duckdb/parallel/interrupt.hpp>

#include "extension/bridge/fragment_runner.hpp"
#include "extension/bridge/parallel_download.hpp"

namespace splitplan {

class WriteExecution;

/// Streams a fragment's result, with its opaque ids replaced by their values. Not thread-safe.
class FragmentReader {
public:
    /// `fragment` must outlive the reader. `inputs` is indexed by input_id. See WriteExecution for `has_other_calls`.
    FragmentReader(duckdb::ClientContext& context, const RemoteFragment& fragment, std::vector<SharedInput> inputs,
                   bool has_other_calls);

    /// Fills the empty `chunk`. Instead of waiting for the cluster, it returns BLOCKED and signals `task` later.
    duckdb::SourceResultType ReadChunk(duckdb::DataChunk& chunk, const duckdb::InterruptState& task);
    /// Replaces ReadChunk, as DownloadDivider::TakePart describes. Requires a fragment without uploads.
    duckdb::SourceResultType TakePart(duckdb::ClientContext& context, const duckdb::InterruptState& task,
                                      std::unique_ptr<DownloadPart>& part);
    [[nodiscard]] QueryStatistics GetStatistics() const { return runner_.GetStatistics(); }
    /// Returns the size of the batches before that of the last chunk.
    [[nodiscard]] uint64_t GetDecodedByteCount() const {
        return remote_result_ == nullptr ? 0 : remote_result_->GetDecodedByteCount();
    }
    /// Thread-safe.
    [[nodiscard]] uint32_t GetProgressPercent() const;

private:
    /// Returns the next output chunk of the fragment's plan, as RemoteResult::ReadChunk does.
    duckdb::DataChunk* ReadPlanChunk(const duckdb::InterruptState& task);
    duckdb::SourceResultType ReadWriteResult(duckdb::DataChunk& chunk, const duckdb::InterruptState& task);

    const RemoteFragment& fragment_;
    FragmentRunner runner_;
    std::vector<SharedInput> inputs_;
    /// Exactly one of the write and the two results is set.
    std::shared_ptr<WriteExecution> write_;
    bool has_write_result_ = false;
    RemoteResult* remote_result_ = nullptr;
    SharedRows local_result_;
    DownloadDivider divider_;
    duckdb::ColumnDataScanState local_scan_;
    duckdb::DataChunk local_chunk_;
};

}  // namespace splitplan
