#include "scan/huge_page_allocator.hpp"

#include <hwy/base.h>
#include <sys/mman.h>

#include <map>
#include <mutex>
#include <new>
#include <set>
#include <span>

#include "base/memory_clearing.hpp"
#include "base/thread_extents.hpp"

namespace splitplan {
namespace {

constexpr size_t kMinExtentBytes = 128 << 10;
/// Larger arrays seldom find retained pages, and under a hypervisor new huge pages can cost more than ordinary ones.
constexpr size_t kMaxExtentBytes = 32 << 20;
constexpr size_t kPageBytes = 4 << 10;
constexpr size_t kRegionBytes = 16 << 20;
/// Free extents stay resident for reuse while they total at most this size plus a fraction of the used bytes. Clearing
/// a new page costs more than decoding an input into it.
constexpr size_t kMinRetainedBytes = 128 << 20;
constexpr size_t kUsedBytesPerRetainedByte = 2;

/// A pooled buffer costs no page faults, but all of it is resident.
constexpr size_t kMaxPooledSparseBytes = 6 << 20;

char* MapMemory(size_t byte_count, int advice) {
    void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) {
        throw std::bad_alloc();
    }
    madvise(address, byte_count, advice);
    return static_cast<char*>(address);
}

/// Free address ranges, with best-fit lookup. Not thread-safe.
class ExtentSet {
public:
    /// Merges `extent` with its neighbors.
    void AddExtent(std::span<char> extent) {
        if (char* end = std::to_address(extent.end()); sizes_by_address_.contains(end)) {
            extent = {extent.data(), extent.size() + RemoveExtent(end)};
        }
        if (const auto next = sizes_by_address_.lower_bound(extent.data()); next != sizes_by_address_.begin()) {
            const auto [previous_address, previous_bytes] = *std::prev(next);
            if (previous_address + previous_bytes == extent.data()) {
                extent = {previous_address, extent.size() + RemoveExtent(previous_address)};
            }
        }
        sizes_by_address_.emplace(extent.data(), extent.size());
        extents_by_size_.emplace(extent.size(), extent.data());
        byte_count_ += extent.size();
    }

    /// Returns nullptr if no extent has `byte_count` bytes.
    char* TakeBytes(size_t byte_count) {
        const auto best_fit = extents_by_size_.lower_bound({byte_count, nullptr});
        if (best_fit == extents_by_size_.end()) {
            return nullptr;
        }
        char* address = best_fit->second;
        if (const size_t extent_bytes = RemoveExtent(address); extent_bytes > byte_count) {
            AddExtent({address + byte_count, extent_bytes - byte_count});
        }
        return address;
    }

    /// Requires at least one extent.
    [[nodiscard]] size_t GetSmallestExtentBytes() const { return extents_by_size_.begin()->first; }
    [[nodiscard]] size_t GetByteCount() const { return byte_count_; }

private:
    /// Returns the size of the extent.
    size_t RemoveExtent(char* address) {
        const size_t byte_count = sizes_by_address_.extract(address).mapped();
        extents_by_size_.erase({byte_count, address});
        byte_count_ -= byte_count;
        return byte_count;
    }

    std::map<char*, size_t> sizes_by_address_;
    std::set<std::pair<size_t, char*>> extents_by_size_;
    size_t byte_count_ = 0;
};

/// An allocator over regions that are advised with MADV_HUGEPAGE. malloc cannot do this: it maps each large block by
/// itself and grows its arenas by single pages, so few blocks contain an aligned 2 MiB page.
class ExtentPool {
public:
    void* AllocateExtent(size_t byte_count, bool must_clear) {
        std::unique_lock lock(mutex_);
        if (char* address = resident_extents_.TakeBytes(byte_count)) {
            used_bytes_ += byte_count;
            lock.unlock();
            return must_clear ? ClearAllocation(address, byte_count) : address;
        }
        char* address = released_extents_.TakeBytes(byte_count);  // The kernel clears these pages.
        if (address == nullptr) {
            MapRegion(hwy::RoundUpTo(byte_count, kRegionBytes));
            address = released_extents_.TakeBytes(byte_count);
        }
        used_bytes_ += byte_count;
        return address;
    }

    void FreeExtent(std::span<char> extent) {
        std::unique_lock lock(mutex_);
        used_bytes_ -= extent.size();
        resident_extents_.AddExtent(extent);
        const size_t retained_bytes = kMinRetainedBytes + (used_bytes_ / kUsedBytesPerRetainedByte);
        lock.unlock();
        ReleaseExtents(retained_bytes);
    }

    /// Returns the smallest free extents to the kernel until at most `retained_bytes` are resident.
    void ReleaseExtents(size_t retained_bytes) {
        const std::scoped_lock lock(mutex_);
        while (resident_extents_.GetByteCount() > retained_bytes) {
            const size_t byte_count =
                std::min(resident_extents_.GetSmallestExtentBytes(),
                         hwy::RoundUpTo(resident_extents_.GetByteCount() - retained_bytes, kRegionBytes));
            char* address = resident_extents_.TakeBytes(byte_count);
            madvise(address, byte_count, MADV_DONTNEED);
            released_extents_.AddExtent({address, byte_count});
        }
    }

private:
    void MapRegion(size_t byte_count) {
        released_extents_.AddExtent({MapMemory(byte_count, MADV_HUGEPAGE), byte_count});
    }

    std::mutex mutex_;
    ExtentSet resident_extents_;
    ExtentSet released_extents_;
    size_t used_bytes_ = 0;
};

bool IsExtentSize(size_t byte_count) { return byte_count >= kMinExtentBytes && byte_count <= kMaxExtentBytes; }

ExtentPool& GetExtentPool() {
    static auto* const kPool = new ExtentPool();  // Never destroyed, because other threads can outlive main.
    return *kPool;
}

}  // namespace

void* AllocateOnHugePages(size_t byte_count) {
    if (!IsExtentSize(byte_count)) {
        return operator new(byte_count);
    }
    byte_count = hwy::RoundUpTo(byte_count, kPageBytes);
    thread_extent_bytes += byte_count;
    return GetExtentPool().AllocateExtent(byte_count, /*must_clear=*/true);
}

void FreeOnHugePages(void* pointer, size_t byte_count) {
    if (!IsExtentSize(byte_count)) {
        operator delete(pointer);
        return;
    }
    byte_count = hwy::RoundUpTo(byte_count, kPageBytes);
    thread_extent_bytes -= std::min<uint64_t>(thread_extent_bytes, byte_count);  // Any thread can free it.
    GetExtentPool().FreeExtent({static_cast<char*>(pointer), byte_count});
}

std::shared_ptr<char> AllocateSparseBuffer(size_t byte_count) {
    byte_count = hwy::RoundUpTo(byte_count, kPageBytes);
    if (byte_count > kMaxPooledSparseBytes) {
        return {MapMemory(byte_count, MADV_NOHUGEPAGE), [byte_count](char* address) { munmap(address, byte_count); }};
    }
    // Tests set another fill byte to expose reads of unwritten bytes.
    const bool must_clear = allocation_fill_byte.value_or(0) != 0;
    return {static_cast<char*>(GetExtentPool().AllocateExtent(byte_count, must_clear)),
            [byte_count](char* address) { GetExtentPool().FreeExtent({address, byte_count}); }};
}

void ReleaseFreeHugePages() { GetExtentPool().ReleaseExtents(/*retained_bytes=*/0); }

}  // namespace splitplan
