// Sequences of encoded batches that stay in memory within a shared budget and spill to disk beyond it.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file.hpp"

namespace splitplan {

/// The memory budget and spill directory of a set of BatchBuffers, which it must outlive. Thread-safe.
class BatchStorage {
public:
    /// Creates `spill_directory` if it is missing.
    BatchStorage(std::filesystem::path spill_directory, uint64_t memory_capacity_bytes,
                 uint64_t disk_capacity_bytes = UINT64_MAX);

    [[nodiscard]] const std::filesystem::path& GetSpillDirectory() const { return spill_directory_; }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return memory_bytes_; }
    [[nodiscard]] uint64_t GetSpilledBytes() const { return spilled_bytes_; }
    /// Returns true if `byte_count` more bytes fit in memory, or leave half of the disk capacity unused and as much of
    /// the file system free as is spilled.
    [[nodiscard]] bool HasSpareCapacity(uint64_t byte_count) const;

private:
    friend class BatchBuffer;

    [[nodiscard]] uint64_t GetMemoryLimitBytes(bool is_small_buffer) const;
    bool TryReserveMemory(uint64_t byte_count, uint64_t buffer_bytes);

    std::filesystem::path spill_directory_;
    uint64_t memory_capacity_bytes_;
    uint64_t disk_capacity_bytes_;
    std::atomic<uint64_t> memory_bytes_ = 0;
    std::atomic<uint64_t> spilled_bytes_ = 0;
};

/// An append-only sequence of batches. Its spill file is unlinked, so it cannot outlive the buffer or the process.
/// Concurrent reads are safe once appending has ended.
class BatchBuffer {
public:
    explicit BatchBuffer(BatchStorage& storage) : storage_(storage) {}
    BatchBuffer(const BatchBuffer&) = delete;
    BatchBuffer& operator=(const BatchBuffer&) = delete;
    ~BatchBuffer();

    /// If the batch must spill, throws OVERLOADED beyond the disk capacity, and UNAVAILABLE if it cannot be written.
    void AppendBatch(std::string batch);
    [[nodiscard]] std::string ReadBatch(uint64_t batch_index) const;
    [[nodiscard]] uint64_t GetBatchCount() const { return batches_.size(); }
    [[nodiscard]] uint64_t GetByteCount() const { return memory_bytes_ + spilled_bytes_; }
    [[nodiscard]] uint64_t GetSpilledBytes() const { return spilled_bytes_; }

private:
    struct StoredBatch {
        std::string content;  ///< Empty if the batch is in the spill file.
        uint64_t file_offset = 0;
        uint64_t file_byte_count = 0;
    };

    void SpillBatch(std::string_view batch);

    BatchStorage& storage_;
    std::vector<StoredBatch> batches_;
    std::optional<File> spill_file_;
    uint64_t memory_bytes_ = 0;
    uint64_t spilled_bytes_ = 0;
};

}  // namespace splitplan
