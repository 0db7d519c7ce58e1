#include "query/upload_partitioner.hpp"

#include <bit>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/fast_path_metrics.hpp"
#include "bridge/batch_codec.hpp"
#include "plan/plan_codec.hpp"
#include "query/key_grid.hpp"
#include "query/upload_service.hpp"

namespace splitplan {
namespace {

/// Bounds the parts of one upload and batch of segments, whose encoded size the upload's does not.
constexpr uint64_t kMaxPartitionedBytes = 512 << 20;

/// Encodes the rows of one recipient.
class UploadPartWriter {
public:
    UploadPartWriter(const duckdb::vector<duckdb::LogicalType>& types, BatchStorage& storage)
        : encoder_(types, BatchCompression::kFast), batches_(std::make_shared<BatchBuffer>(storage)) {}

    /// Returns the size of the batch that the rows complete, or 0.
    uint64_t AppendRows(duckdb::DataChunk& chunk, std::span<const uint32_t> rows) {
        encoder_.AppendRows(chunk, rows);
        row_count_ += rows.size();
        return encoder_.IsFull() ? FlushBatch() : 0;
    }

    UploadPart FinishPart() {
        if (encoder_.GetRowCount() > 0) {
            FlushBatch();
        }
        UploadPart part{.batches = batches_};
        part.description.set_digest(digest_.FinishDigest());
        part.description.set_row_count(row_count_);
        part.description.set_byte_count(batches_->GetByteCount());
        part.description.set_batch_count(batches_->GetBatchCount());
        return part;
    }

private:
    uint64_t FlushBatch() {
        std::string batch = encoder_.FinishBatch();
        const uint64_t byte_count = batch.size();
        digest_.AddBytes(batch);
        batches_->AppendBatch(std::move(batch));
        return byte_count;
    }

    BatchEncoder encoder_;
    DigestBuilder digest_;
    std::shared_ptr<BatchBuffer> batches_;
    uint64_t row_count_ = 0;
};

/// Appends each row to the parts of its recipients.
class UploadScatter {
public:
    UploadScatter(const KeyGrid& grid, size_t recipient_count, const duckdb::vector<duckdb::LogicalType>& types,
                  BatchStorage& storage)
        : grid_(grid), rows_(recipient_count * STANDARD_VECTOR_SIZE) {
        writers_.reserve(recipient_count);
        while (writers_.size() < recipient_count) {
            writers_.emplace_back(types, storage);
        }
    }

    void ScatterChunk(duckdb::DataChunk& chunk) {
        grid_.FindRecipients(chunk, recipients_);
        std::array<uint32_t, KeyGrid::kMaxRecipientCount> row_counts{};
        const size_t row_count = chunk.size();
        for (uint32_t row = 0; row < row_count; ++row) {
            for (KeyGrid::RecipientSet recipients = recipients_[row]; recipients != 0; recipients &= recipients - 1) {
                const size_t recipient = std::countr_zero(recipients);
                rows_[(recipient * STANDARD_VECTOR_SIZE) + row_counts[recipient]++] = row;
            }
        }
        for (size_t recipient = 0; recipient < writers_.size(); ++recipient) {
            copied_row_count_ += row_counts[recipient];
            byte_count_ += writers_[recipient].AppendRows(
                chunk, std::span(rows_).subspan(recipient * STANDARD_VECTOR_SIZE, row_counts[recipient]));
        }
    }

    [[nodiscard]] uint64_t GetCopiedRowCount() const { return copied_row_count_; }
    [[nodiscard]] uint64_t GetByteCount() const { return byte_count_; }

    std::vector<UploadPart> FinishParts() {
        std::vector<UploadPart> parts(writers_.size());
        std::ranges::transform(writers_, parts.begin(), &UploadPartWriter::FinishPart);
        return parts;
    }

private:
    const KeyGrid& grid_;
    std::vector<UploadPartWriter> writers_;
    std::array<KeyGrid::RecipientSet, STANDARD_VECTOR_SIZE> recipients_{};
    std::vector<uint32_t> rows_;  ///< A vector's length for each recipient.
    uint64_t copied_row_count_ = 0;
    uint64_t byte_count_ = 0;
};

/// Returns the most copies of an upload, summed over its parts, that cost less than a copy for each recipient. A copy
/// in parts costs about twice as much, because the coordinator encodes it, and decoding the upload takes another 1.5.
double ComputeMaxCopyCount(size_t recipient_count, uint64_t row_cost_factor) {
    const auto count = static_cast<double>(recipient_count);
    return count - (((count / 2) + 1.5) / static_cast<double>(row_cost_factor));
}

}  // namespace

const UploadParts* UploadPartitioner::FindParts(const StageState& stage, uint32_t task_index) {
    if (query_.uploads == nullptr || !HasPartitionableUpload(query_, *stage.stage)) {
        return nullptr;
    }
    auto& task_parts = parts_[stage.stage->stage_id()];
    if (task_index >= task_parts.size()) {
        PartitionUploads(stage, task_parts);
    }
    return task_parts[task_index] && !task_parts[task_index]->empty() ? task_parts[task_index].get() : nullptr;
}

void UploadPartitioner::PartitionUploads(const StageState& stage,
                                         std::vector<std::shared_ptr<UploadParts>>& task_parts) {
    std::map<uint64_t, size_t> recipient_indexes;
    std::vector<std::vector<RowGroupReference>> row_groups;
    std::vector<std::shared_ptr<UploadParts>> recipient_parts;
    for (const TaskState& task : std::span(stage.tasks).subspan(task_parts.size())) {
        if (!task.preferred_worker) {  // Its output is cached.
            task_parts.emplace_back();
            continue;
        }
        const uint64_t recipient = query_.plan.uses_relays() ? task.group_index : task.preferred_worker->GetNameHash();
        const size_t index = recipient_indexes.try_emplace(recipient, recipient_indexes.size()).first->second %
                             KeyGrid::kMaxRecipientCount;
        if (index == row_groups.size()) {
            row_groups.emplace_back();
            recipient_parts.push_back(std::make_shared<UploadParts>());
        }
        std::ranges::copy(task.row_groups, std::back_inserter(row_groups[index]));
        task_parts.push_back(recipient_parts[index]);
    }
    for (const proto::StageInput& input : stage.stage->inputs()) {
        if (row_groups.size() < 2 || !IsPartitionableUpload(query_, input)) {
            continue;
        }
        for (size_t index = 0; UploadPart& part : PartitionUpload(*stage.stage, input, row_groups)) {
            recipient_parts[index++]->emplace(input.input_id(), std::move(part));
        }
    }
}

std::vector<UploadPart> UploadPartitioner::PartitionUpload(const proto::Stage& stage, const proto::StageInput& input,
                                                           std::span<const std::vector<RowGroupReference>> row_groups) {
    const QueryUploads& uploads = *query_.uploads;
    const proto::Upload& upload = query_.uploads_by_digest.at(input.upload_digest());
    const auto batches = uploads.FindBatches(upload);
    const auto types = DeserializeTypes(input.column_types());
    const double max_copy_count = ComputeMaxCopyCount(row_groups.size(), query_.row_cost_factor);
    const KeyGrid grid(stage.scan().table(), input, types, row_groups);
    // Workers cache a whole upload for later batches and queries, so one that keeps recurring is cheaper to send whole.
    if (!batches || grid.EstimateCopyCount() > max_copy_count ||
        2 * uploads.CountPartitioning(batches) > row_groups.size() * query_.row_cost_factor) {
        return {};
    }
    UploadScatter scatter(grid, row_groups.size(), types, uploads.GetStorage());
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    for (uint64_t index = 0, row_count = 0; index < batches->GetBatchCount(); ++index) {
        check_cancellation_();
        const std::string batch = batches->ReadBatch(index);
        for (BatchDecoder decoder(types, batch); decoder.ReadChunk(chunk);) {
            row_count += chunk.size();
            if (row_count > upload.row_count()) {
                throw Error(ErrorCode::kInvalidBatch, "input_id={} exceeds its declared row_count={}", input.input_id(),
                            upload.row_count());
            }
            scatter.ScatterChunk(chunk);
            if (scatter.GetByteCount() > kMaxPartitionedBytes || !uploads.HasCapacityForParts() ||
                static_cast<double>(scatter.GetCopiedRowCount()) >
                    max_copy_count * static_cast<double>(upload.row_count())) {
                return {};
            }
        }
    }
    std::vector<UploadPart> parts = scatter.FinishParts();
    if (!uploads.HasCapacityForParts()) {
        return {};
    }
    for (UploadPart& part : parts) {
        part.description.set_input_id(upload.input_id());
        part.batches = uploads.ServePart(part.description.digest(), std::move(part.batches));
    }
    CountFastPathUse("partition_uploads");
    return parts;
}

}  // namespace splitplan
