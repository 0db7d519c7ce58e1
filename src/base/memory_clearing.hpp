// Clears reused memory, so that an operator that reads a buffer before writing it cannot see another user's data.
// Every allocator of a server process calls ClearAllocation. See journal/memory-clearing.md.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>

namespace splitplan {

/// The value of every byte of a new allocation. Empty in a process that serves one user, such as `splitplan load`.
inline constinit std::optional<uint8_t> allocation_fill_byte;

/// Sets `allocation_fill_byte` to 0, or to SPLITPLAN_ALLOCATION_FILL_BYTE, with which tests expose uninitialized reads.
/// Call it before any thread starts.
void EnableMemoryClearing();

/// Returns `pointer`, which can be null.
inline void* ClearAllocation(void* pointer, size_t byte_count) {
    return pointer != nullptr && allocation_fill_byte ? std::memset(pointer, *allocation_fill_byte, byte_count)
                                                      : pointer;
}

/// Clears the calling thread's stack beyond the caller's frame. Must not be called by the main thread.
void ClearUnusedStack();

}  // namespace splitplan
