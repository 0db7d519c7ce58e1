#include "coordinator/result_stream.hpp"

#include "base/digest.hpp"
#include "base/error.hpp"

namespace splitplan {
namespace {

// A batch has a fixed overhead of a few bytes per column, which is negligible above this size.
constexpr uint64_t kSmallBatchBytes = 4 << 10;
constexpr uint64_t kMaxMergedBytes = 64 << 10;
// A smaller result is one message, which is never resumed and therefore needs no pin of its own.
constexpr uint64_t kMinChunkBytes = 256 << 10;
// The first rows of a table can be wider than the others.
constexpr double kEstimateMargin = 2;

std::vector<std::string> ReencodeBatches(const duckdb::vector<duckdb::LogicalType>& types,
                                         const std::vector<std::string>& batches) {
    std::vector<std::string> merged_batches;
    BatchEncoder encoder(types, BatchCompression::kCompact);
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    for (const std::string& batch : batches) {
        BatchDecoder decoder(types, batch);
        while (decoder.ReadChunk(chunk)) {
            encoder.AppendChunk(chunk);
            if (encoder.IsFull()) {
                merged_batches.push_back(encoder.FinishBatch());
            }
        }
    }
    if (encoder.GetRowCount() > 0) {
        merged_batches.push_back(encoder.FinishBatch());
    }
    return merged_batches;
}

void DrainBatches(std::unique_ptr<BatchBuffer> batches, const std::function<void(std::string)>& consume_batch) {
    for (uint64_t index = 0; index < batches->GetBatchCount(); ++index) {
        consume_batch(batches->ReadBatch(index));
    }
}

}  // namespace

ResultStream::ResultStream(ResultStreamOptions options, BatchStorage& storage,
                           std::function<void(proto::ResultChunk)> send_chunk)
    : options_(std::move(options)),
      storage_(storage),
      send_chunk_(std::move(send_chunk)),
      withheld_batches_(std::make_unique<BatchBuffer>(storage)) {}

void ResultStream::CheckResultSize(uint64_t byte_count) const {
    if (appended_bytes_ + byte_count > options_.max_download_bytes) {
        ThrowDownloadLimitExceeded();
    }
}

void ResultStream::ThrowDownloadLimitExceeded() const {
    const std::string subject = options_.local_consumer.empty()
                                    ? "the result"
                                    : std::format("the input of {:.200}, which runs locally,", options_.local_consumer);
    const std::string cause =
        IsTableTooLarge()
            ? std::format(" by an estimate, as it has all row_count={} rows of a table", options_.table_size.row_count)
            : "";
    throw Error(ErrorCode::kDownloadLimitExceeded,
                "{} exceeds max_download_bytes={}{}; filter or aggregate it, or raise the limit", subject,
                options_.max_download_bytes, cause);
}

void ResultStream::AppendResult(const BatchBuffer& batches) {
    appended_bytes_ += batches.GetByteCount();
    for (uint64_t index = 0; index < batches.GetBatchCount(); ++index) {
        std::string batch = batches.ReadBatch(index);
        // Without room to withhold it, the result streams, and a restart fails with a retryable error.
        if (options_.is_restartable && appended_bytes_ > kMinChunkBytes && !storage_.HasSpareCapacity(batch.size())) {
            options_.is_restartable = false;
            DrainBatches(std::exchange(withheld_batches_, std::make_unique<BatchBuffer>(storage_)),
                         std::bind_front(&ResultStream::AddBatch, this));
        }
        if (options_.is_restartable) {
            withheld_batches_->AppendBatch(std::move(batch));
        } else {
            AddBatch(std::move(batch));
        }
    }
}

void ResultStream::RestartResult() {
    if (appended_bytes_ != withheld_batches_->GetByteCount()) {
        throw Error(ErrorCode::kUnitLost,
                    "a nondeterministic stage restarted after rows were sent; run the query again");
    }
    withheld_batches_ = std::make_unique<BatchBuffer>(storage_);
    appended_bytes_ = 0;
}

std::optional<proto::ResultChunk> ResultStream::FinishResult() {
    DrainBatches(std::exchange(withheld_batches_, std::make_unique<BatchBuffer>(storage_)),
                 std::bind_front(&ResultStream::AddBatch, this));
    MergePendingBatches();
    auto last_chunk = CreateChunk();
    if (position_.chunk_count() < options_.resume_position.chunk_count()) {
        ThrowResumeError();
    }
    return last_chunk;
}

bool ResultStream::IsTableTooLarge() const {
    const auto [row_count, stored_bytes] = options_.table_size;
    if (added_bytes_ < kMinChunkBytes || stored_bytes <= options_.max_download_bytes) {
        return false;
    }
    const double bytes_per_row = static_cast<double>(added_bytes_) / static_cast<double>(added_row_count_);
    return bytes_per_row * static_cast<double>(row_count) >
           kEstimateMargin * static_cast<double>(options_.max_download_bytes);
}

void ResultStream::AddBatch(std::string batch) {
    const bool is_small = batch.size() < kSmallBatchBytes;
    if (!is_small || pending_bytes_ >= kMaxMergedBytes) {
        MergePendingBatches();
    }
    added_bytes_ += batch.size();
    added_row_count_ += ReadBatchRowCount(batch);
    if (IsTableTooLarge()) {
        ThrowDownloadLimitExceeded();
    }
    if (chunk_bytes_ >= kMinChunkBytes) {
        if (auto chunk = CreateChunk()) {
            send_chunk_(std::move(*chunk));
        }
    }
    pending_bytes_ += batch.size();
    pending_batches_.push_back(std::move(batch));
    if (!is_small) {
        MergePendingBatches();
    }
}

void ResultStream::MergePendingBatches() {
    if (pending_batches_.size() > 1) {
        pending_batches_ = ReencodeBatches(options_.types, pending_batches_);
    }
    std::ranges::move(std::exchange(pending_batches_, {}), std::back_inserter(chunk_batches_));
    chunk_bytes_ += std::exchange(pending_bytes_, 0);
}

std::optional<proto::ResultChunk> ResultStream::CreateChunk() {
    if (chunk_batches_.empty()) {
        return std::nullopt;
    }
    chunk_bytes_ = 0;
    proto::ResultChunk chunk;
    chunk.set_chunk_index(position_.chunk_count());
    for (std::string& batch : std::exchange(chunk_batches_, {})) {
        position_.set_checksum(ComputeChecksum(batch, position_.checksum()));
        chunk.add_batches(std::move(batch));
    }
    chunk.set_checksum(position_.checksum());
    chunk.set_max_download_bytes(options_.max_download_bytes);
    position_.set_chunk_count(position_.chunk_count() + 1);

    const proto::ResultPosition& resume_position = options_.resume_position;
    if (position_.chunk_count() > resume_position.chunk_count()) {
        return chunk;
    }
    if (position_.chunk_count() == resume_position.chunk_count() &&
        position_.checksum() != resume_position.checksum()) {
        ThrowResumeError();
    }
    return std::nullopt;
}

void ResultStream::ThrowResumeError() const {
    throw Error(ErrorCode::kUnitLost,
                "the result was interrupted after chunk_count={}, and a second execution did not reproduce those "
                "chunks; run the query again",
                options_.resume_position.chunk_count());
}

}  // namespace splitplan
