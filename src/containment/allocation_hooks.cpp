#include "containment/allocation_hooks.hpp"

#include <malloc.h>
#include <duckdb/common/allocator.hpp>

#include <algorithm>
#include <cerrno>
#include <new>

#include "base/memory_clearing.hpp"
#include "base/thread_extents.hpp"
#include "containment/cpu_timer.hpp"
#include "containment/execution_guard.hpp"
#include "containment/shared_heap.hpp"

// NOLINTBEGIN(readability-identifier-naming): the C library and DuckDB's copy of jemalloc define these names.
extern "C" {
void* __libc_malloc(size_t byte_count);
void* __libc_calloc(size_t element_count, size_t element_bytes);
void __libc_free(void* pointer);
void* __libc_realloc(void* pointer, size_t byte_count);
void* __libc_memalign(size_t alignment, size_t byte_count);
}
// NOLINTEND(readability-identifier-naming)

namespace splitplan {
namespace {

[[gnu::tls_model("initial-exec")]] constinit thread_local int64_t thread_heap_bytes = 0;
[[gnu::tls_model("initial-exec")]] constinit thread_local int64_t thread_duckdb_bytes = 0;

/// Returns nullptr for the allocations that an allocator or the guard makes for its own bookkeeping.
ExecutionGuard* FindGuard() { return AllocatorScope::IsActive() ? nullptr : ExecutionGuard::GetCurrent(); }

/// Calls `allocate` unless the thread's guard refuses `byte_count`. `allocate` can raise `byte_count` to the usable
/// size.
template <typename Function>
void* AllocateCounted(size_t& byte_count, int64_t& counter, ExecutionGuard::Deallocator deallocate,
                      const Function& allocate) {
    ExecutionGuard* guard = FindGuard();
    if (guard != nullptr) {
        guard->ApproveAllocation(byte_count);
    }
    const AllocatorScope scope;
    void* pointer = allocate();
    if (pointer != nullptr) {
        counter += static_cast<int64_t>(byte_count);
        if (guard != nullptr) {
            guard->RecordAllocation(pointer, byte_count, deallocate);
        }
    }
    return pointer;
}

void CountDeallocation(ExecutionGuard* guard, void* pointer, size_t byte_count, int64_t& counter) {
    counter -= static_cast<int64_t>(byte_count);
    if (guard != nullptr) {
        guard->RecordDeallocation(pointer, byte_count);
    }
}

/// Clears the bytes that a reallocation has added, and returns `pointer`.
void* ClearGrowth(void* pointer, size_t old_byte_count, size_t byte_count) {
    if (pointer != nullptr && byte_count > old_byte_count) {
        ClearAllocation(static_cast<char*>(pointer) + old_byte_count, byte_count - old_byte_count);
    }
    return pointer;
}

#ifndef NDEBUG_SANITIZER

// The blocks of malloc count only while a guard checks the thread, because gRPC frees the blocks of other threads.

void CountFree(ExecutionGuard* guard, void* pointer, size_t byte_count) {
    if (guard != nullptr) {
        thread_heap_bytes -= guard->IsSuspended() ? 0 : static_cast<int64_t>(byte_count);
        guard->UntrackBlock(pointer, byte_count);
    }
}

/// Calls `allocate` unless the thread's guard refuses `added_bytes` to the code at `caller_address`.
template <typename Function>
void* CountMalloc(size_t added_bytes, const void* caller_address, const Function& allocate) {
    // The C library's own caches, which outlive a call, are smaller than this. Those of other libraries may not be.
    constexpr size_t kMinTrackedSystemBytes = 1 << 20;
    ExecutionGuard* guard = FindGuard();
    const bool is_counted = guard != nullptr && !guard->IsSuspended();
    // Other libraries can hold a lock that the whole process shares. The next check sees their blocks.
    if (is_counted && IsDuckDbCode(caller_address) && !guard->ApproveMalloc(added_bytes)) {
        errno = ENOMEM;
        return nullptr;
    }
    const AllocatorScope scope;
    void* pointer = allocate();
    if (is_counted && pointer != nullptr) {
        const size_t byte_count = malloc_usable_size(pointer);
        thread_heap_bytes += static_cast<int64_t>(byte_count);
        if (IsDuckDbCode(caller_address) || (byte_count >= kMinTrackedSystemBytes && IsSystemCode(caller_address))) {
            guard->TrackBlock(pointer, byte_count, free);
        }
    }
    return pointer;
}

void* AllocateAligned(size_t alignment, size_t byte_count, const void* caller_address) {
    return CountMalloc(byte_count, caller_address, [&] {
        void* pointer = __libc_memalign(alignment, byte_count);
        return ClearAllocation(pointer, malloc_usable_size(pointer));
    });
}

#endif

}  // namespace

int64_t GetThreadHeapBytes() { return thread_heap_bytes; }

int64_t GetThreadAllocatedBytes() {
    return thread_heap_bytes + thread_duckdb_bytes + static_cast<int64_t>(thread_extent_bytes);
}

}  // namespace splitplan

namespace duckdb {

// DBConfig::allocator is not enough: strings and many other buffers come from Allocator::DefaultAllocator().
data_ptr_t Allocator::DefaultAllocate(PrivateAllocatorData* private_data, idx_t size) {
    return static_cast<data_ptr_t>(splitplan::AllocateCounted(size, splitplan::thread_duckdb_bytes,
                                                              splitplan::FreeHeapBlock,
                                                              [&] { return splitplan::AllocateHeapBlock(size); }));
}

void Allocator::DefaultFree(PrivateAllocatorData* private_data, data_ptr_t pointer, idx_t size) {
    splitplan::CountDeallocation(splitplan::FindGuard(), pointer, size, splitplan::thread_duckdb_bytes);
    const splitplan::AllocatorScope scope;
    splitplan::FreeHeapBlock(pointer);
}

data_ptr_t Allocator::DefaultReallocate(PrivateAllocatorData* private_data, data_ptr_t pointer, idx_t old_size,
                                        idx_t size) {
    splitplan::ExecutionGuard* guard = splitplan::FindGuard();
    return static_cast<data_ptr_t>(
        splitplan::AllocateCounted(size, splitplan::thread_duckdb_bytes, splitplan::FreeHeapBlock, [&] {
            splitplan::CountDeallocation(guard, pointer, old_size, splitplan::thread_duckdb_bytes);
            return splitplan::ClearGrowth(splitplan::ResizeHeapBlock(pointer, size), old_size, size);
        }));
}

}  // namespace duckdb

#ifndef NDEBUG_SANITIZER

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

void* calloc(size_t element_count, size_t element_bytes) {
    return splitplan::CountMalloc(element_count * element_bytes, __builtin_return_address(0),
                                  [&] { return __libc_calloc(element_count, element_bytes); });
}

void free(void* pointer) {
    splitplan::ExecutionGuard* guard = splitplan::FindGuard();
    const splitplan::AllocatorScope scope;
    splitplan::CountFree(guard, pointer, guard != nullptr ? malloc_usable_size(pointer) : 0);
    __libc_free(pointer);
}

void* malloc(size_t byte_count) {
    return splitplan::CountMalloc(byte_count, __builtin_return_address(0), [&] {
        // calloc leaves newly mapped pages untouched, but bypasses the thread cache, which holds blocks up to this
        // size.
        constexpr size_t kMaxThreadCacheBytes = 1024;
        if (byte_count > kMaxThreadCacheBytes && splitplan::allocation_fill_byte == 0) {
            return __libc_calloc(1, byte_count);
        }
        void* pointer = __libc_malloc(byte_count);
        return splitplan::ClearAllocation(pointer, malloc_usable_size(pointer));
    });
}

void* realloc(void* old_pointer, size_t byte_count) {
    splitplan::ExecutionGuard* guard = splitplan::FindGuard();
    const size_t old_byte_count = malloc_usable_size(old_pointer);
    return splitplan::CountMalloc(byte_count - std::min(byte_count, old_byte_count), __builtin_return_address(0), [&] {
        splitplan::CountFree(guard, old_pointer, old_byte_count);
        void* pointer = __libc_realloc(old_pointer, byte_count);
        return splitplan::ClearGrowth(pointer, old_byte_count, malloc_usable_size(pointer));
    });
}

void* memalign(size_t alignment, size_t byte_count) {
    return splitplan::AllocateAligned(alignment, byte_count, __builtin_return_address(0));
}

void* aligned_alloc(size_t alignment, size_t byte_count) {
    return splitplan::AllocateAligned(alignment, byte_count, __builtin_return_address(0));
}

int posix_memalign(void** pointer, size_t alignment, size_t byte_count) {
    *pointer = splitplan::AllocateAligned(alignment, byte_count, __builtin_return_address(0));
    return *pointer == nullptr ? errno : 0;
}
}
// NOLINTEND(readability-identifier-naming)

// The standard library defines the array and nothrow forms in terms of these.
void* operator new(size_t byte_count) {
    void* pointer = splitplan::AllocateCounted(byte_count, splitplan::thread_heap_bytes, operator delete, [&] {
        void* block = splitplan::AllocateHeapBlock(byte_count);
        byte_count = splitplan::GetHeapBlockBytes(block);
        return block;
    });
    if (pointer == nullptr) {
        throw std::bad_alloc();
    }
    return pointer;
}

void operator delete(void* pointer) noexcept {
    splitplan::ExecutionGuard* guard = splitplan::FindGuard();
    const splitplan::AllocatorScope scope;
    splitplan::CountDeallocation(guard, pointer, splitplan::GetHeapBlockBytes(pointer), splitplan::thread_heap_bytes);
    splitplan::FreeHeapBlock(pointer);
}

void operator delete(void* pointer, size_t byte_count) noexcept { operator delete(pointer); }

#endif
