#include "worker/allocation_hooks.hpp"

#include <malloc.h>
#include <duckdb/common/allocator.hpp>

#include <cerrno>
#include <new>

#include "base/memory_clearing.hpp"

// NOLINTBEGIN(readability-identifier-naming): the C library and DuckDB's copy of jemalloc define these names.
extern "C" {
void* __libc_malloc(size_t byte_count);
void* __libc_realloc(void* pointer, size_t byte_count);
void* __libc_memalign(size_t alignment, size_t byte_count);
void* duckdb_je_malloc(size_t byte_count);
void* duckdb_je_realloc(void* pointer, size_t byte_count);
}
// NOLINTEND(readability-identifier-naming)

namespace splitplan {
namespace {

constinit thread_local int64_t thread_heap_bytes = 0;

/// Clears the bytes that a reallocation has added, and returns `pointer`.
void* ClearGrowth(void* pointer, size_t old_byte_count, size_t byte_count) {
    if (pointer != nullptr && byte_count > old_byte_count) {
        ClearAllocation(static_cast<char*>(pointer) + old_byte_count, byte_count - old_byte_count);
    }
    return pointer;
}

}  // namespace

int64_t GetThreadHeapBytes() { return thread_heap_bytes; }

}  // namespace splitplan

namespace duckdb {

// DBConfig::allocator is not enough: strings and many other buffers come from Allocator::DefaultAllocator().
data_ptr_t Allocator::DefaultAllocate(PrivateAllocatorData* private_data, idx_t size) {
    return static_cast<data_ptr_t>(splitplan::ClearAllocation(duckdb_je_malloc(size), size));
}

data_ptr_t Allocator::DefaultReallocate(PrivateAllocatorData* private_data, data_ptr_t pointer, idx_t old_size,
                                        idx_t size) {
    return static_cast<data_ptr_t>(splitplan::ClearGrowth(duckdb_je_realloc(pointer, size), old_size, size));
}

}  // namespace duckdb

#ifndef NDEBUG_SANITIZER

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

void* malloc(size_t byte_count) {
    // calloc leaves newly mapped pages untouched, but bypasses the thread cache, which holds blocks up to this size.
    constexpr size_t kMaxThreadCacheBytes = 1024;
    if (byte_count > kMaxThreadCacheBytes && splitplan::allocation_fill_byte == 0) {
        return calloc(1, byte_count);
    }
    void* pointer = __libc_malloc(byte_count);
    return splitplan::ClearAllocation(pointer, malloc_usable_size(pointer));
}

void* realloc(void* old_pointer, size_t byte_count) {
    const size_t old_byte_count = malloc_usable_size(old_pointer);
    void* pointer = __libc_realloc(old_pointer, byte_count);
    return splitplan::ClearGrowth(pointer, old_byte_count, malloc_usable_size(pointer));
}

void* memalign(size_t alignment, size_t byte_count) {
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
    void* pointer = malloc(byte_count);
    if (pointer == nullptr) {
        throw std::bad_alloc();
    }
    splitplan::thread_heap_bytes += static_cast<int64_t>(malloc_usable_size(pointer));
    return pointer;
}

void operator delete(void* pointer) noexcept {
    splitplan::thread_heap_bytes -= static_cast<int64_t>(malloc_usable_size(pointer));
    free(pointer);
}

void operator delete(void* pointer, size_t byte_count) noexcept { operator delete(pointer); }

#endif
