#include "scan/huge_page_allocator.hpp"

#include <hwy/base.h>
#include <sys/mman.h>

#include <map>
#include <mutex>
#include <new>
#include <set>

namespace splitplan {
namespace {

constexpr size_t kMinExtentBytes = 128 << 10;
constexpr size_t kPageBytes = 4 << 10;
constexpr size_t kRegionBytes = 16 << 20;
/// Free extents stay resident for reuse while they total at most one region plus this fraction of the used bytes.
constexpr size_t kUsedBytesPerRetainedByte = 16;

/// A best-fit allocator over regions that are advised with MADV_HUGEPAGE. malloc cannot do this: it maps each large
/// block by itself and grows its arenas by single pages, so few blocks contain an aligned 2 MiB page.
class ExtentPool {
public:
    char* AllocateExtent(size_t byte_count) {
        const std::scoped_lock lock(mutex_);
        if (extents_by_size_.empty() || extents_by_size_.rbegin()->first < byte_count) {
            MapRegion(hwy::RoundUpTo(byte_count, kRegionBytes));
        }
        const auto [extent_bytes, address] = *extents_by_size_.lower_bound({byte_count, nullptr});
        RemoveFreeExtent(address);
        if (extent_bytes > byte_count) {
            AddFreeExtent(address + byte_count, extent_bytes - byte_count);
        }
        used_bytes_ += byte_count;
        return address;
    }

    void FreeExtent(char* address, size_t byte_count) {
        const std::scoped_lock lock(mutex_);
        used_bytes_ -= byte_count;
        if (mapped_bytes_ - used_bytes_ > kRegionBytes + (used_bytes_ / kUsedBytesPerRetainedByte)) {
            madvise(address, byte_count, MADV_DONTNEED);
        }
        AddFreeExtent(address, byte_count);
    }

private:
    void MapRegion(size_t byte_count) {
        void* region = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (region == MAP_FAILED) {
            throw std::bad_alloc();
        }
        madvise(region, byte_count, MADV_HUGEPAGE);
        mapped_bytes_ += byte_count;
        AddFreeExtent(static_cast<char*>(region), byte_count);
    }

    /// Merges the extent with its free neighbors.
    void AddFreeExtent(char* address, size_t byte_count) {
        if (extents_by_address_.contains(address + byte_count)) {
            byte_count += RemoveFreeExtent(address + byte_count);
        }
        if (const auto next = extents_by_address_.lower_bound(address); next != extents_by_address_.begin()) {
            const auto [previous_address, previous_bytes] = *std::prev(next);
            if (previous_address + previous_bytes == address) {
                address = previous_address;
                byte_count += RemoveFreeExtent(address);
            }
        }
        extents_by_address_.emplace(address, byte_count);
        extents_by_size_.emplace(byte_count, address);
    }

    /// Returns the size of the extent.
    size_t RemoveFreeExtent(char* address) {
        const size_t byte_count = extents_by_address_.extract(address).mapped();
        extents_by_size_.erase({byte_count, address});
        return byte_count;
    }

    std::mutex mutex_;
    std::map<char*, size_t> extents_by_address_;
    std::set<std::pair<size_t, char*>> extents_by_size_;
    size_t mapped_bytes_ = 0;
    size_t used_bytes_ = 0;
};

ExtentPool& GetExtentPool() {
    static auto* const kPool = new ExtentPool();  // Never destroyed, because other threads can outlive main.
    return *kPool;
}

}  // namespace

void* AllocateOnHugePages(size_t byte_count) {
    return byte_count < kMinExtentBytes ? operator new(byte_count)
                                        : GetExtentPool().AllocateExtent(hwy::RoundUpTo(byte_count, kPageBytes));
}

void FreeOnHugePages(void* pointer, size_t byte_count) {
    if (byte_count < kMinExtentBytes) {
        operator delete(pointer);
    } else {
        GetExtentPool().FreeExtent(static_cast<char*>(pointer), hwy::RoundUpTo(byte_count, kPageBytes));
    }
}

}  // namespace splitplan
