#include "scan/pooling_allocator.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <deque>
#include <mutex>
#include <span>

#include "base/memory_clearing.hpp"

namespace splitplan {
namespace {

using duckdb::Allocator;
using duckdb::data_ptr_t;
using duckdb::idx_t;
using Buffer = std::span<duckdb::data_t>;

/// The Parquet reader rounds the sizes of its page buffers up to powers of 2.
bool IsPooledSize(idx_t byte_count) { return byte_count >= (256 << 10) && std::has_single_bit(byte_count); }

class BufferPool final : public duckdb::PrivateAllocatorData {
public:
    explicit BufferPool(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
    ~BufferPool() override { ShrinkPool(0); }

    data_ptr_t AllocateBuffer(idx_t byte_count) {
        if (IsPooledSize(byte_count)) {
            std::unique_lock lock(mutex_);
            const auto position =
                std::ranges::find_if(buffers_, [&](Buffer buffer) { return buffer.size() == byte_count; });
            if (position != buffers_.end()) {
                auto* pointer = position->data();
                buffers_.erase(position);
                pooled_bytes_ -= byte_count;
                lock.unlock();
                return static_cast<data_ptr_t>(ClearAllocation(pointer, byte_count));
            }
        }
        return Allocator::DefaultAllocate(nullptr, byte_count);
    }

    void FreeBuffer(Buffer buffer) {
        if (!IsPooledSize(buffer.size()) || buffer.size() > capacity_bytes_) {
            Allocator::DefaultFree(nullptr, buffer.data(), buffer.size());
            return;
        }
        const std::scoped_lock lock(mutex_);
        buffers_.push_front(buffer);
        pooled_bytes_ += buffer.size();
        ShrinkPool(capacity_bytes_);
    }

private:
    void ShrinkPool(uint64_t byte_count) {
        for (; pooled_bytes_ > byte_count; buffers_.pop_back()) {
            Allocator::DefaultFree(nullptr, buffers_.back().data(), buffers_.back().size());
            pooled_bytes_ -= buffers_.back().size();
        }
    }

    uint64_t capacity_bytes_;
    std::mutex mutex_;
    std::deque<Buffer> buffers_;  ///< Most recently freed first.
    uint64_t pooled_bytes_ = 0;
};

data_ptr_t AllocateData(duckdb::PrivateAllocatorData* pool, idx_t byte_count) {
    return pool->Cast<BufferPool>().AllocateBuffer(byte_count);
}

void FreeData(duckdb::PrivateAllocatorData* pool, data_ptr_t pointer, idx_t byte_count) {
    pool->Cast<BufferPool>().FreeBuffer({pointer, byte_count});
}

data_ptr_t ReallocateData(duckdb::PrivateAllocatorData* pool, data_ptr_t pointer, idx_t old_byte_count,
                          idx_t byte_count) {
    auto* new_pointer = AllocateData(pool, byte_count);
    if (new_pointer != nullptr) {
        std::memcpy(new_pointer, pointer, std::min(old_byte_count, byte_count));
        FreeData(pool, pointer, old_byte_count);
    }
    return new_pointer;
}

}  // namespace

duckdb::unique_ptr<Allocator> CreatePoolingAllocator(uint64_t capacity_bytes) {
    return duckdb::make_uniq<Allocator>(AllocateData, FreeData, ReallocateData,
                                        duckdb::make_uniq<BufferPool>(capacity_bytes));
}

}  // namespace splitplan
