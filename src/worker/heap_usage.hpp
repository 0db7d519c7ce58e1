// Bounds the free memory that the allocators keep resident.
#pragma once

#include <cstdint>

namespace splitplan {

/// Bounds the free memory that malloc keeps, which otherwise grows with the number of threads, running or not.
void ConfigureMalloc(uint32_t thread_count);

uint64_t GetAnonymousResidentBytes();
/// Returns the resident size of the mapped files, which are the program and its libraries.
uint64_t GetFileResidentBytes();

/// Returns the free memory of malloc and of DuckDB's allocator to the kernel if the anonymous resident memory exceeds
/// `limit_bytes`. Returns false if it still does afterwards.
bool TryShrinkResidentMemory(uint64_t limit_bytes);

}  // namespace splitplan
