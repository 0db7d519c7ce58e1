// Lets an allocator that maps its own memory take part in the accounting of containment/allocation_hooks.hpp.
#pragma once

#include <cstdint>

namespace splitplan {

/// The mapped bytes that the calling thread has allocated and not freed.
inline constinit thread_local uint64_t thread_extent_bytes = 0;

}  // namespace splitplan
