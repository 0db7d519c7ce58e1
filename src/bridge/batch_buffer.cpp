#include "bridge/batch_buffer.hpp"

#include <absl/cleanup/cleanup.h>

#include "base/digest.hpp"
#include "base/error.hpp"

namespace splitplan {
namespace {

/// Creating a spill file costs more than writing this much, so larger buffers leave a quarter of the memory free.
constexpr uint64_t kMaxSmallBufferBytes = 256 << 10;

}  // namespace

BatchStorage::BatchStorage(std::filesystem::path spill_directory, uint64_t memory_capacity_bytes,
                           uint64_t disk_capacity_bytes)
    : spill_directory_(std::move(spill_directory)),
      memory_capacity_bytes_(memory_capacity_bytes),
      disk_capacity_bytes_(disk_capacity_bytes) {
    CreatePrivateDirectory(spill_directory_);
}

bool BatchStorage::HasSpareCapacity(uint64_t byte_count) const {
    if (memory_bytes_ + byte_count <= GetMemoryLimitBytes(false)) {
        return true;
    }
    std::error_code error;  // If the directory is missing, `available` is the maximum value.
    return spilled_bytes_ + byte_count <=
           std::min<uint64_t>(disk_capacity_bytes_ / 2, std::filesystem::space(spill_directory_, error).available);
}

uint64_t BatchStorage::GetMemoryLimitBytes(bool is_small_buffer) const {
    return memory_capacity_bytes_ - (is_small_buffer ? 0 : memory_capacity_bytes_ / 4);
}

bool BatchStorage::TryReserveMemory(uint64_t byte_count, uint64_t buffer_bytes) {
    const uint64_t limit_bytes = GetMemoryLimitBytes(buffer_bytes + byte_count <= kMaxSmallBufferBytes);
    if (memory_bytes_.fetch_add(byte_count) + byte_count <= limit_bytes) {
        return true;
    }
    memory_bytes_ -= byte_count;
    return false;
}

BatchBuffer::~BatchBuffer() {
    storage_.memory_bytes_ -= memory_bytes_;
    storage_.spilled_bytes_ -= spilled_bytes_;
}

void BatchBuffer::AppendBatch(std::string batch) {
    if (!storage_.TryReserveMemory(batch.size(), GetByteCount())) {
        SpillBatch(batch);
        return;
    }
    memory_bytes_ += batch.size();
    batch.shrink_to_fit();
    batches_.push_back({.content = std::move(batch)});
}

std::string BatchBuffer::ReadBatch(uint64_t batch_index) const {
    const StoredBatch& stored = batches_.at(batch_index);
    if (stored.file_byte_count == 0) {
        return stored.content;
    }
    std::string batch(stored.file_byte_count, '\0');
    if (!spill_file_ || spill_file_->ReadAt(stored.file_offset, batch) != batch.size()) {
        throw Error(ErrorCode::kUnavailable, "a file in spill_directory={} was truncated",
                    storage_.spill_directory_.string());
    }
    return batch;
}

void BatchBuffer::SpillBatch(std::string_view batch) {
    const uint64_t other_bytes = storage_.spilled_bytes_.fetch_add(batch.size());
    absl::Cleanup release_bytes = [&] { storage_.spilled_bytes_ -= batch.size(); };
    if (other_bytes + batch.size() > storage_.disk_capacity_bytes_) {
        throw Error(ErrorCode::kOverloaded, "buffered batches fill disk_capacity_bytes={}; run the query again later",
                    storage_.disk_capacity_bytes_);
    }
    if (!spill_file_) {
        CreatePrivateDirectory(storage_.spill_directory_);  // A cleaner of temporary files can have removed it.
        const auto path = storage_.spill_directory_ / GenerateRandomId();
        spill_file_.emplace(path, O_RDWR | O_CREAT | O_EXCL);
        std::filesystem::remove(path);
    }
    spill_file_->WriteAt(spilled_bytes_, batch);
    batches_.push_back({.file_offset = spilled_bytes_, .file_byte_count = batch.size()});
    spilled_bytes_ += batch.size();
    std::move(release_bytes).Cancel();
}

}  // namespace splitplan
