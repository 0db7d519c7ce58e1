// A loop whose iterations wait for other processes, and therefore overlap.
#pragma once

#include <cstddef>
#include <functional>

namespace splitplan {

/// Calls `function` with each index below `index_count` on at most `max_thread_count` threads, the caller's included.
/// After an exception no further call starts, and the exception is rethrown once the running calls have returned.
void RunParallelLoop(size_t index_count, size_t max_thread_count, const std::function<void(size_t index)>& function);

}  // namespace splitplan
