#include "containment/allocation_hooks.hpp"

#include <malloc.h>
#include <duckdb/common/allocator.hpp>

#include <cerrno>
#include <new>

#include "base/memory_clearing.hpp"
#include "base/thread_extents.hpp"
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
    const splitplan::AllocatorScope scope;
    return __libc_calloc(element_count, element_bytes);
}

void free(void* pointer) {
    const splitplan::AllocatorScope scope;
    __libc_free(pointer);
}

void* malloc(size_t byte_count) {
    const splitplan::AllocatorScope scope;
    // calloc leaves newly mapped pages untouched, but bypasses the thread cache, which holds blocks up to this size.
    constexpr size_t kMaxThreadCacheBytes = 1024;
    if (byte_count > kMaxThreadCacheBytes && splitplan::allocation_fill_byte == 0) {
        return __libc_calloc(1, byte_count);
    }
    void* pointer = __libc_malloc(byte_count);
    return splitplan::ClearAllocation(pointer, malloc_usable_size(pointer));
}

void* realloc(void* old_pointer, size_t byte_count) {
    const splitplan::AllocatorScope scope;
    const size_t old_byte_count = malloc_usable_size(old_pointer);
    void* pointer = __libc_realloc(old_pointer, byte_count);
    return splitplan::ClearGrowth(pointer, old_byte_count, malloc_usable_size(pointer));
}

void* memalign(size_t alignment, size_t byte_count) {
    const splitplan::AllocatorScope scope;
    void* pointer = __libc_memalign(alignment, byte_count);
    return splitplan::ClearAllocation(pointer, malloc_usable_size(pointer));
}

void* aligned_alloc(size_t alignment, size_t byte_count) { return memalign(alignment, byte_count); }

int posix_memalign(void** pointer, size_t alignment, size_t byte_count) {
    *pointer = memalign(alignment, byte_count);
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
