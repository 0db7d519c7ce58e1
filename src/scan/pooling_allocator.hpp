// A DuckDB allocator that reuses large buffers, because faulting in new pages costs as much as decompressing into them.
#pragma once

#include <duckdb/common/allocator.hpp>

namespace splitplan {

/// The allocator retains the most recently freed buffers, up to `capacity_bytes`. It is thread-safe.
duckdb::unique_ptr<duckdb::Allocator> CreatePoolingAllocator(uint64_t capacity_bytes);

}  // namespace splitplan
