// Makes DuckDB code preemptible, cancellable and subject to a memory limit, whichever operator or function it runs.
// See journal/isolation.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <exception>
#include <functional>
#include <vector>

namespace splitplan {

struct GuardScope;

/// While it exists, calls a limit check on the creating thread: before the thread's memory grows by kMemoryStepBytes,
/// and at each CPU timer tick while the thread makes no call of RunCheck. The check can block, which preempts the code.
///
/// If the check throws, the guarded code receives the exception at its next expression, chunk or allocation. A function
/// call that reaches none of them is abandoned: its stack frames are discarded, and the guard's destructor frees their
/// memory, and that of the aggregate states that DuckDB has not destroyed. So all DuckDB state that the guarded code
/// created must be destroyed before the guard. Not thread-safe.
class ExecutionGuard {
public:
    static constexpr int64_t kMemoryStepBytes = 4 << 20;

    /// `memory_bytes` is the growth of the thread's memory, with the allocation that is about to be made.
    /// It can run inside a signal handler, but never inside an allocator. It must not use the guarded DuckDB instance.
    using LimitCheck = std::function<void(uint64_t memory_bytes)>;
    using Deallocator = void (*)(void* pointer);

    /// Disables the checks, except inside expressions, for code that holds a resource that other threads need.
    class Suspension {
    public:
        explicit Suspension(ExecutionGuard& guard) : guard_(guard), previous_scope_(guard.scope_) {
            guard_.scope_ = nullptr;
        }
        Suspension(const Suspension&) = delete;
        Suspension& operator=(const Suspension&) = delete;
        ~Suspension() { guard_.scope_ = previous_scope_; }

    private:
        ExecutionGuard& guard_;
        GuardScope* previous_scope_;
    };

    explicit ExecutionGuard(LimitCheck check_limits);
    ExecutionGuard(const ExecutionGuard&) = delete;
    ExecutionGuard& operator=(const ExecutionGuard&) = delete;
    ~ExecutionGuard();

    /// Runs `operation` with checks enabled. Once a check has failed, it throws that check's exception, even if
    /// `operation` has caught or replaced it.
    void RunGuarded(absl::FunctionRef<void()> operation);
    /// A cooperative yield point. Throws if this check or an earlier one has failed.
    void RunCheck();
    /// Runs `operation` with the thread's guard, if any, suspended. Its memory does not count, so it needs a budget.
    static void RunExempt(absl::FunctionRef<void()> operation);
    /// Returns true if code has received an exception other than from RunCheck. Its DuckDB instance must not be reused.
    [[nodiscard]] bool HasInterruptedCode() const { return has_interrupted_code_; }

    /// Call it after the plan is destroyed. Returns true if blocks that updates of aggregate states have allocated
    /// remain. The destructor frees them, so the DuckDB instance, which can own some, must be destroyed first.
    [[nodiscard]] bool HasStateBlocks() const;

    // The hooks call the remaining methods.

    /// Returns the calling thread's guard, or nullptr.
    static ExecutionGuard* GetCurrent() { return current_guard; }
    /// `is_collation` marks a call that computes sort keys in ICU, which takes no lock for that.
    void RunExpression(absl::FunctionRef<void()> execute, bool is_collation = false);
    /// `update` must allocate only for aggregate states and other objects of the DuckDB instance.
    void RunStateUpdate(absl::FunctionRef<void()> update);
    void HandleChunkBoundary();
    [[nodiscard]] bool IsSuspended() const { return scope_ == nullptr; }
    /// Throws to refuse the allocation.
    void ApproveAllocation(size_t byte_count);
    void RecordAllocation(void* pointer, size_t byte_count, Deallocator deallocate);
    void RecordDeallocation(void* pointer, size_t byte_count);
    /// The callers of malloc expect no exception. To refuse the allocation, it abandons the current expression, or
    /// returns false outside one.
    [[nodiscard]] bool ApproveMalloc(size_t byte_count) noexcept;
    // Unlike RecordAllocation and RecordDeallocation, these do not delay the abandonment of a call.
    void TrackBlock(void* pointer, size_t byte_count, Deallocator deallocate);
    void UntrackBlock(void* pointer, size_t byte_count);

private:
    static void HandleTimerTick(void* signal_context);
    static void HandleNullAccess(void* signal_context);
    static void HandleStackOverflow(void* signal_context);
    void RecordStackOverflow();
    /// Continues in the innermost RunExpression.
    [[noreturn]] void AbandonCall();
    /// Records the check's exception instead of throwing it.
    void CheckLimits(size_t pending_byte_count) noexcept;
    /// Runs the check. Returns true if it has failed, and `byte_count` exceeds what the code can still allocate.
    [[nodiscard]] bool ExceedsGraceBytes(size_t byte_count) noexcept;
    [[nodiscard]] bool NeedsApproval(size_t byte_count) const;
    void ThrowIfFailed();
    /// Like ThrowIfFailed, but returns if an exception would terminate the process.
    void InterruptIfFailed();
    void EndExpression();
    [[nodiscard]] bool IsCheckOverdue() const;
    [[nodiscard]] bool CanAbandonCall() const;

    static inline constinit thread_local ExecutionGuard* current_guard = nullptr;

    LimitCheck check_limits_;
    int64_t initial_heap_bytes_;
    int64_t next_check_heap_bytes_;
    std::exception_ptr failure_;
    const void* handler_address_ = nullptr;  ///< In the stack frame of RunGuarded.
    bool has_thrown_ = false;
    bool has_interrupted_code_ = false;
    bool has_abandoned_call_ = false;
    // The signal handler accesses these at any instruction.
    GuardScope* volatile scope_ = nullptr;        ///< Null while suspended.
    volatile uint32_t unchecked_tick_count_ = 0;  ///< Since the last RunCheck.
    volatile uint32_t quiet_tick_count_ = 0;      ///< Since the last allocation, deallocation or expression.
    uint32_t expression_depth_ = 0;
    // The live allocations of the outermost expression.
    absl::flat_hash_map<void*, Deallocator> call_blocks_;
    int64_t untracked_call_bytes_ = 0;
    int64_t unrefused_bytes_ = 0;  ///< The sum of the small allocations outside expressions since a check failed.
    bool is_updating_states_ = false;
    /// The live allocations of RunStateUpdate.
    std::vector<std::pair<Deallocator, absl::flat_hash_set<void*>>> state_blocks_;
};

}  // namespace splitplan
