// Turns the output of a query's result tasks into the chunks that the client receives.
#pragma once

#include <functional>
#include <optional>

#include "bridge/batch_buffer.hpp"
#include "bridge/batch_codec.hpp"
#include "proto/query.pb.h"

namespace splitplan {

/// From the metadata of a table whose every row is in the result.
struct TableSize {
    uint64_t row_count = 0;
    uint64_t stored_bytes = 0;
};

struct ResultStreamOptions {
    duckdb::vector<duckdb::LogicalType> types;
    uint64_t max_download_bytes = 0;
    std::string local_consumer;
    proto::ResultPosition resume_position;
    /// Sends nothing before FinishResult, so that RestartResult can withdraw any output, unless the storage has no
    /// spare capacity.
    bool is_restartable = false;
    TableSize table_size;  ///< Zero unless the result is a whole table.
};

/// Merges small batches, so that the download does not grow with the task count; enforces the download limit; and
/// omits the chunks before `resume_position` after verifying that they are the ones the client holds. Not thread-safe.
class ResultStream {
public:
    ResultStream(ResultStreamOptions options, BatchStorage& storage,
                 std::function<void(proto::ResultChunk)> send_chunk);

    /// Throws DOWNLOAD_LIMIT_EXCEEDED if `byte_count` further bytes would exceed the limit.
    void CheckResultSize(uint64_t byte_count) const;
    [[noreturn]] void ThrowDownloadLimitExceeded() const;
    /// Throws UNIT_LOST if the result does not begin with the chunks that the client holds.
    void AppendResult(const BatchBuffer& batches);
    void RestartResult();
    /// Returns the last chunk if it is still unsent, so that it can share a message with the summary.
    std::optional<proto::ResultChunk> FinishResult();
    /// Returns the prefix of the result that the client holds.
    [[nodiscard]] const proto::ResultPosition& GetClientPosition() const {
        return position_.chunk_count() > options_.resume_position.chunk_count() ? position_ : options_.resume_position;
    }

private:
    /// Returns true if both the stored size of `table_size` and an extrapolation of the added rows exceed the limit.
    [[nodiscard]] bool IsTableTooLarge() const;
    void AddBatch(std::string batch);
    /// Moves the pending batches to the next chunk.
    void MergePendingBatches();
    /// Returns nullopt if the chunk is empty or the client already holds it.
    std::optional<proto::ResultChunk> CreateChunk();
    [[noreturn]] void ThrowResumeError() const;

    ResultStreamOptions options_;
    BatchStorage& storage_;
    std::function<void(proto::ResultChunk)> send_chunk_;
    std::unique_ptr<BatchBuffer> withheld_batches_;
    uint64_t appended_bytes_ = 0;
    uint64_t added_bytes_ = 0;  ///< By AddBatch.
    uint64_t added_row_count_ = 0;
    std::vector<std::string> pending_batches_;
    uint64_t pending_bytes_ = 0;
    std::vector<std::string> chunk_batches_;
    uint64_t chunk_bytes_ = 0;
    proto::ResultPosition position_;
};

}  // namespace splitplan
