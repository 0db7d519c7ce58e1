#include "bridge/batch_buffer.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "base/error.hpp"

namespace splitplan {

BatchStorage::BatchStorage(std::filesystem::path spill_directory, uint64_t memory_capacity_bytes)
    : spill_directory_(std::move(spill_directory)), memory_capacity_bytes_(memory_capacity_bytes) {
    std::filesystem::create_directories(spill_directory_);
}

bool BatchStorage::TryReserveMemory(uint64_t byte_count) {
    if (memory_bytes_.fetch_add(byte_count) + byte_count <= memory_capacity_bytes_) {
        return true;
    }
    memory_bytes_ -= byte_count;
    return false;
}

BatchBuffer::~BatchBuffer() {
    storage_.memory_bytes_ -= memory_bytes_;
    storage_.spilled_bytes_ -= spilled_bytes_;
    if (file_descriptor_ >= 0) {
        close(file_descriptor_);
    }
}

void BatchBuffer::AppendBatch(std::string batch) {
    if (!storage_.TryReserveMemory(batch.size())) {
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
    for (size_t position = 0; position < batch.size();) {
        const ssize_t read_bytes = pread(file_descriptor_, batch.data() + position, batch.size() - position,
                                         static_cast<off_t>(stored.file_offset + position));
        if (read_bytes <= 0) {
            ThrowSpillError("read");
        }
        position += read_bytes;
    }
    return batch;
}

void BatchBuffer::SpillBatch(std::string_view batch) {
    if (file_descriptor_ < 0) {
        std::string path = storage_.spill_directory_ / "batches-XXXXXX";
        file_descriptor_ = mkostemp(path.data(), O_CLOEXEC);
        if (file_descriptor_ < 0 || unlink(path.c_str()) != 0) {
            ThrowSpillError("create");
        }
    }
    for (size_t position = 0; position < batch.size();) {
        const ssize_t written_bytes = pwrite(file_descriptor_, batch.data() + position, batch.size() - position,
                                             static_cast<off_t>(spilled_bytes_ + position));
        if (written_bytes < 0) {
            ThrowSpillError("write");
        }
        position += written_bytes;
    }
    batches_.push_back({.file_offset = spilled_bytes_, .file_byte_count = batch.size()});
    spilled_bytes_ += batch.size();
    storage_.spilled_bytes_ += batch.size();
}

void BatchBuffer::ThrowSpillError(std::string_view operation) const {
    const std::string cause = std::system_category().message(errno);
    throw Error(ErrorCode::kOverloaded, "cannot {} a file in spill_directory={}: {}; check that node's disk", operation,
                storage_.spill_directory_.string(), cause);
}

}  // namespace splitplan
