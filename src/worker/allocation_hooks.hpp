// Replaces malloc, operator new and DuckDB's default allocator in every library of the server program, in any role.
// The replacements clear each allocation (base/memory_clearing.hpp) and count it. Sanitizers keep their own malloc and
// operator new.
#pragma once

#include <cstdint>

namespace splitplan {

/// Returns the bytes that the calling thread has allocated with operator new, minus those that it has deleted.
/// A task runs on one thread, so the change during a task is the task's own.
int64_t GetThreadHeapBytes();

}  // namespace splitplan
