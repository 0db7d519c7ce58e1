// Replaces malloc, operator new and DuckDB's default allocator in every library of the server program, in any role.
// The replacements clear each allocation (base/memory_clearing.hpp), count it and report it to the thread's
// ExecutionGuard. Sanitizers keep their own malloc and operator new.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace splitplan {

/// Returns the bytes that the calling thread has allocated with operator new, or with malloc in guarded code, minus
/// those that it has freed. A task runs on one thread, so the change during a task is the task's own.
int64_t GetThreadHeapBytes();
/// The same, for those, DuckDB's allocator and mapped extents together.
int64_t GetThreadAllocatedBytes();

/// Marks code that can hold an allocator's lock. It is never preempted, and its allocations are not reported.
class AllocatorScope {
public:
    AllocatorScope() : is_nested_(std::exchange(is_active, true)) {
        std::atomic_signal_fence(std::memory_order_seq_cst);
    }
    AllocatorScope(const AllocatorScope&) = delete;
    AllocatorScope& operator=(const AllocatorScope&) = delete;
    ~AllocatorScope() {
        std::atomic_signal_fence(std::memory_order_seq_cst);
        is_active = is_nested_;
    }

    /// Returns true if the calling thread is inside a scope.
    static bool IsActive() { return is_active; }

private:
    [[gnu::tls_model("initial-exec")]] static inline constinit thread_local bool is_active = false;

    bool is_nested_;
};

}  // namespace splitplan
