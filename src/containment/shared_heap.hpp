// The heap behind operator new and DuckDB's allocator: the copy of jemalloc in libduckdb. See journal/shared-heap.md.
// All functions are thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

namespace splitplan {

/// Makes all threads allocate from a few arenas on transparent huge pages, which keep freed pages for some seconds.
/// Otherwise each thread has an arena of its own, and most tasks fault in new pages. Only the first call has an effect.
void ShareHeapArenas(uint32_t running_thread_count);

/// Returns the pages of the shared arenas that have been free for too long to the kernel. Call it periodically.
void ReleaseExpiredHeapPages();
/// Returns all free pages to the kernel.
void ReleaseFreeHeapPages();

// These must be called in an AllocatorScope.

/// Returns a block that is cleared as by ClearAllocation, or nullptr.
void* AllocateHeapBlock(size_t byte_count);
/// Does not clear the added bytes.
void* ResizeHeapBlock(void* pointer, size_t byte_count);
void FreeHeapBlock(void* pointer);
/// Returns the allocated size, which can exceed the requested one, or 0 for nullptr.
size_t GetHeapBlockBytes(void* pointer);

}  // namespace splitplan
