// Measures the memory that DuckDB's memory limit does not cover, such as the state of median, mode and string_agg.
#pragma once

#include <cstdint>

namespace splitplan {

/// Returns the bytes that the calling thread has allocated with operator new, minus those that it has deleted.
/// A task runs on one thread, so the change during a task is the task's own.
int64_t GetThreadHeapBytes();

/// Returns the process's resident memory that is not backed by files.
uint64_t GetAnonymousResidentBytes();

}  // namespace splitplan
