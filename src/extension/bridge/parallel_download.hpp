// Divides a download among the threads of a DuckDB pipeline, which decode and consume it in parallel.
#pragma once

#include <duckdb/parallel/interrupt.hpp>

#include <mutex>

#include "extension/bridge/chunk_coalescer.hpp"
#include "extension/bridge/remote_result.hpp"

namespace splitplan {

/// Consecutive batches of a result, which one thread decodes. Not thread-safe.
class DownloadPart {
public:
    DownloadPart(duckdb::ClientContext& context, duckdb::vector<duckdb::LogicalType> types,
                 std::vector<std::string> batches, uint64_t index)
        : types_(std::move(types)), batches_(std::move(batches)), index_(index), coalescer_(context, types_) {}

    /// Parts are numbered in the order of the result.
    [[nodiscard]] uint64_t GetIndex() const { return index_; }
    /// Fills the empty `chunk`. Returns false at the end.
    bool ReadChunk(duckdb::DataChunk& chunk);

private:
    duckdb::vector<duckdb::LogicalType> types_;
    std::vector<std::string> batches_;
    uint64_t index_;
    ChunkCoalescer coalescer_;
    size_t next_batch_index_ = 0;
    std::optional<BatchDecoder> decoder_;
    bool is_finished_ = false;
};

/// Collects the batches of a result into parts. The calls must not overlap.
class DownloadDivider {
public:
    /// Sets `part` if it returns HAVE_MORE_OUTPUT. If it returns BLOCKED, it signals `task` later.
    duckdb::SourceResultType TakePart(duckdb::ClientContext& context, RemoteResult& result,
                                      const duckdb::InterruptState& task, std::unique_ptr<DownloadPart>& part);

private:
    /// Shared with the receiving thread, which can outlive the query.
    struct WaitingTasks {
        std::mutex mutex;
        std::vector<duckdb::InterruptState> tasks;  ///< Empty unless a reception is pending.
    };

    /// Returns false if `task` must wait for the next batch.
    bool PollBatch(RemoteResult& result, const duckdb::InterruptState& task);

    std::shared_ptr<WaitingTasks> waiting_ = std::make_shared<WaitingTasks>();
    std::vector<std::string> batches_;
    uint64_t row_count_ = 0;  ///< Of `batches_`.
    uint64_t part_count_ = 0;
    bool is_complete_ = false;
};

}  // namespace splitplan
