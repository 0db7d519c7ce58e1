#include "extension/bridge/parallel_download.hpp"

#include <algorithm>

namespace splitplan {

bool DownloadPart::ReadChunk(duckdb::DataChunk& chunk) {
    const auto decode_chunk = [&](duckdb::DataChunk& rows) {
        while (!decoder_ || !decoder_->ReadChunk(rows)) {
            if (next_batch_index_ == batches_.size()) {
                return duckdb::SourceResultType::FINISHED;
            }
            decoder_.emplace(types_, batches_[next_batch_index_++]);
        }
        return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
    };
    is_finished_ = is_finished_ || coalescer_.ReadChunk(chunk, decode_chunk) == duckdb::SourceResultType::FINISHED;
    return chunk.size() > 0;
}

bool DownloadDivider::PollBatch(RemoteResult& result, const duckdb::InterruptState& task) {
    const auto wake_tasks = [waiting = waiting_] {
        std::unique_lock lock(waiting->mutex);
        const auto tasks = std::exchange(waiting->tasks, {});
        lock.unlock();
        std::ranges::for_each(tasks, &duckdb::InterruptState::Callback);
    };
    const std::scoped_lock lock(waiting_->mutex);
    if (waiting_->tasks.empty() && result.PollBatch(wake_tasks)) {
        return true;
    }
    waiting_->tasks.push_back(task);
    return false;
}

duckdb::SourceResultType DownloadDivider::TakePart(duckdb::ClientContext& context, RemoteResult& result,
                                                   const duckdb::InterruptState& task,
                                                   std::unique_ptr<DownloadPart>& part) {
    // DuckDB's ordered sinks hold a whole part, and merge small ones. A batch decodes to about 1 MiB.
    constexpr uint64_t kMinPartRowCount = 80'000;
    constexpr size_t kMaxPartBatchCount = 16;
    while (!is_complete_ && row_count_ < kMinPartRowCount && batches_.size() < kMaxPartBatchCount) {
        if (!PollBatch(result, task)) {
            return duckdb::SourceResultType::BLOCKED;
        }
        auto batch = result.TakeBatch();
        is_complete_ = !batch;
        if (batch) {
            row_count_ += ReadBatchRowCount(batches_.emplace_back(std::move(*batch)));
        }
    }
    if (batches_.empty()) {
        return duckdb::SourceResultType::FINISHED;
    }
    part = std::make_unique<DownloadPart>(context, result.GetTypes(), std::exchange(batches_, {}), part_count_++);
    row_count_ = 0;
    return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
}

}  // namespace splitplan
