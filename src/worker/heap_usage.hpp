// The memory that DuckDB's limit does not cover: the state of aggregates such as median, and allocators' free memory.
#pragma once

#include <cstdint>

namespace splitplan {

/// Returns the bytes that the calling thread has allocated with operator new, minus those that it has deleted.
/// A task runs on one thread, so the change during a task is the task's own.
int64_t GetThreadHeapBytes();

/// Bounds the free memory that malloc keeps, which otherwise grows with the number of threads, running or not.
void ConfigureMalloc(uint32_t thread_count);

/// Returns the free memory of malloc and of DuckDB's allocator to the kernel if the anonymous resident memory exceeds
/// `limit_bytes`. Returns false if it still does afterwards.
bool TryShrinkResidentMemory(uint64_t limit_bytes);

}  // namespace splitplan
