#include "containment/execution_guard.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "containment/allocation_hooks.hpp"
#include "containment/cpu_timer.hpp"
#include "containment/duckdb_hooks.hpp"
#include "containment/unwinding.hpp"

namespace splitplan {

/// A region with checks enabled: the guarded operation, or one expression inside it.
struct GuardScope {
    sigjmp_buf* abandon_target = nullptr;  ///< Set in an expression.
    bool is_collation = false;
};

namespace {

/// The first tick can come directly after a check; the second shows that a whole interval has passed.
constexpr uint32_t kOverdueTickCount = 2;
/// A call that has not used an allocator for this long is in a loop, not halfway through changing who owns a block.
constexpr uint32_t kAbandonTickCount = 5;
/// Smaller blocks can belong to lazily initialized static variables, so an abandoned call leaks them.
constexpr size_t kMinTrackedBytes = 1024;
/// A call that would leak more than this first gets half a second to finish.
constexpr int64_t kMaxLeakedBytes = 1 << 20;
constexpr uint32_t kLeakingAbandonTickCount = std::chrono::milliseconds(500) / kCpuTimerInterval;
/// Outside expressions, code that holds a shared mutex makes smaller allocations, which therefore do not block.
constexpr size_t kMinRefusableBytes = 16 << 10;
/// Operators expect an exception from a chunk or an expression, but not from every allocation. After a failed check
/// they can therefore grow by this much to reach one.
constexpr int64_t kGraceBytes = 16 << 20;

}  // namespace

ExecutionGuard::ExecutionGuard(LimitCheck check_limits)
    : check_limits_(std::move(check_limits)),
      initial_heap_bytes_(GetThreadAllocatedBytes()),
      next_check_heap_bytes_(initial_heap_bytes_ + kMemoryStepBytes) {
    LinkDuckDbHooks();
    StartCpuTimer({.handle_tick = HandleTimerTick,
                   .handle_null_access = HandleNullAccess,
                   .handle_stack_overflow = HandleStackOverflow});
    current_guard = this;
}

ExecutionGuard::~ExecutionGuard() {
    current_guard = nullptr;
    if (has_abandoned_call_) {
        for (const auto& [pointer, deallocate] : call_blocks_) {
            deallocate(pointer);
        }
    }
    for (const auto& [deallocate, pointers] : state_blocks_) {
        std::ranges::for_each(pointers, deallocate);
    }
}

bool ExecutionGuard::HasStateBlocks() const {
    return std::ranges::any_of(state_blocks_, [](const auto& blocks) { return !blocks.second.empty(); });
}

void ExecutionGuard::RunGuarded(absl::FunctionRef<void()> operation) {
    try {
        GuardScope scope;
        const Suspension restore_scope(*this);
        handler_address_ = &scope;
        scope_ = &scope;
        operation();
    } catch (...) {
        ThrowIfFailed();
        throw;
    }
    ThrowIfFailed();
}

void ExecutionGuard::RunCheck() {
    CheckLimits(0);
    unchecked_tick_count_ = 0;
    ThrowIfFailed();
}

void ExecutionGuard::RunExempt(absl::FunctionRef<void()> operation) {
    ExecutionGuard* guard = current_guard;
    if (guard == nullptr) {
        operation();
        return;
    }
    const Suspension suspension(*guard);
    const absl::Cleanup exclude_growth = [guard, heap_bytes = GetThreadAllocatedBytes()] {
        guard->initial_heap_bytes_ += GetThreadAllocatedBytes() - heap_bytes;
        guard->next_check_heap_bytes_ += GetThreadAllocatedBytes() - heap_bytes;
    };
    operation();
}

void ExecutionGuard::RunExpression(absl::FunctionRef<void()> execute, bool is_collation) {
    if (IsCheckOverdue()) {
        CheckLimits(0);
        unchecked_tick_count_ = 0;
    }
    if (failure_) {
        has_interrupted_code_ = true;
        ThrowIfFailed();
    }
    sigjmp_buf abandon_target;
    GuardScope scope{.abandon_target = &abandon_target, .is_collation = is_collation};
    const Suspension restore_scope(*this);
    ++expression_depth_;
    quiet_tick_count_ = 0;
    const absl::Cleanup end_expression = [this] { EndExpression(); };
    if (sigsetjmp(abandon_target, /*savemask=*/0) != 0) {  // NOLINT(cert-err52-cpp): see HandleTimerTick.
        ThrowIfFailed();
    }
    std::atomic_signal_fence(std::memory_order_release);
    scope_ = &scope;
    execute();
}

void ExecutionGuard::RunStateUpdate(absl::FunctionRef<void()> update) {
    const absl::Cleanup end_update = [this, was_updating = is_updating_states_] { is_updating_states_ = was_updating; };
    is_updating_states_ = expression_depth_ == 0;  // Abandoning an expression would skip `end_update`.
    update();
}

void ExecutionGuard::HandleChunkBoundary() {
    // After the first exception, DuckDB is handling the error.
    if (scope_ != nullptr && IsCheckOverdue() && !has_thrown_ && std::uncaught_exceptions() == 0) {
        CheckLimits(0);
        unchecked_tick_count_ = 0;
        InterruptIfFailed();
    }
}

void ExecutionGuard::ApproveAllocation(size_t byte_count) {
    // An overflow inside the allocator could not be abandoned.
    if (scope_ != nullptr && !failure_ && IsStackNearlyFull()) {
        RecordStackOverflow();
    }
    if (!NeedsApproval(byte_count)) {
        return;
    }
    if (scope_->abandon_target != nullptr) {
        CheckLimits(byte_count);
        InterruptIfFailed();
        return;
    }
    // A timer tick can fail the check in a loop of small allocations, such as the copy of an aggregate's hash map.
    if (byte_count < kMinRefusableBytes && failure_) {
        unrefused_bytes_ += static_cast<int64_t>(byte_count);
    }
    if ((byte_count >= kMinRefusableBytes || unrefused_bytes_ > kGraceBytes) && !has_thrown_ &&
        ExceedsGraceBytes(byte_count)) {
        InterruptIfFailed();
    }
}

bool ExecutionGuard::ApproveMalloc(size_t byte_count) noexcept {
    if (byte_count < kMinRefusableBytes || has_thrown_ || !NeedsApproval(byte_count) ||
        !ExceedsGraceBytes(byte_count)) {
        return true;
    }
    if (scope_->abandon_target != nullptr) {
        AbandonCall();  // Functions such as nfc_normalize do not test for a null pointer.
    }
    has_interrupted_code_ = true;
    return false;
}

bool ExecutionGuard::NeedsApproval(size_t byte_count) const {
    const bool exceeds_step = std::cmp_greater(byte_count, next_check_heap_bytes_ - GetThreadAllocatedBytes());
    return scope_ != nullptr && (exceeds_step || failure_) && std::uncaught_exceptions() == 0;
}

bool ExecutionGuard::ExceedsGraceBytes(size_t byte_count) noexcept {
    const int64_t approved_heap_bytes = next_check_heap_bytes_;
    CheckLimits(byte_count);
    if (!failure_) {
        return false;
    }
    next_check_heap_bytes_ = approved_heap_bytes;
    return std::cmp_greater(byte_count, approved_heap_bytes + kGraceBytes - GetThreadAllocatedBytes());
}

void ExecutionGuard::RecordAllocation(void* pointer, size_t byte_count, Deallocator deallocate) {
    quiet_tick_count_ = 0;
    if (byte_count < kMinTrackedBytes && scope_ != nullptr && scope_->abandon_target != nullptr) {
        untracked_call_bytes_ += static_cast<int64_t>(byte_count);
    }
    TrackBlock(pointer, byte_count, deallocate);
}

void ExecutionGuard::RecordDeallocation(void* pointer, size_t byte_count) {
    quiet_tick_count_ = 0;
    if (byte_count < kMinTrackedBytes) {
        untracked_call_bytes_ -= static_cast<int64_t>(byte_count);
    }
    UntrackBlock(pointer, byte_count);
}

void ExecutionGuard::TrackBlock(void* pointer, size_t byte_count, Deallocator deallocate) {
    if (scope_ == nullptr || has_abandoned_call_) {
        return;
    }
    if (scope_->abandon_target != nullptr) {
        if (byte_count >= kMinTrackedBytes) {
            call_blocks_.emplace(pointer, deallocate);
        }
    } else if (is_updating_states_) {
        const auto blocks = std::ranges::find(state_blocks_, deallocate, [](const auto& entry) { return entry.first; });
        if (blocks == state_blocks_.end()) {
            state_blocks_.push_back({deallocate, {pointer}});
        } else {
            blocks->second.insert(pointer);
        }
    }
}

void ExecutionGuard::UntrackBlock(void* pointer, size_t byte_count) {
    if (byte_count >= kMinTrackedBytes && !call_blocks_.empty()) {
        call_blocks_.erase(pointer);
    }
    for (auto& [deallocate, pointers] : state_blocks_) {
        pointers.erase(pointer);
    }
}

void ExecutionGuard::HandleTimerTick(void* signal_context) {
    ExecutionGuard* guard = current_guard;
    if (guard == nullptr || guard->scope_ == nullptr) {
        return;
    }
    guard->unchecked_tick_count_ = guard->unchecked_tick_count_ + 1;
    guard->quiet_tick_count_ = guard->quiet_tick_count_ + 1;
    // Such a long time without an allocation or an expression is not spent in the hooks.
    const bool is_in_icu_loop = guard->scope_->is_collation && guard->quiet_tick_count_ >= kAbandonTickCount &&
                                !HasInterruptedSystemCode(signal_context);
    if (guard->unchecked_tick_count_ < kOverdueTickCount || AllocatorScope::IsActive() ||
        std::uncaught_exceptions() > 0 || (!is_in_icu_loop && !HasInterruptedDuckDb(signal_context))) {
        return;
    }
    const uint32_t quiet_tick_count = guard->quiet_tick_count_;
    guard->CheckLimits(0);
    guard->quiet_tick_count_ = quiet_tick_count;  // The check's own allocations do not count.
    if (guard->CanAbandonCall()) {
        // An exception cannot start at an arbitrary instruction: the compiler provides cleanup code only for calls.
        guard->AbandonCall();
    }
}

void ExecutionGuard::HandleNullAccess(void* signal_context) {
    // The cleanup of some functions, such as list_aggregate, follows pointers that the function had not yet set when
    // its allocation was refused. They are null, because allocations are cleared.
    ExecutionGuard* guard = current_guard;
    if (guard != nullptr && guard->has_interrupted_code_ && std::uncaught_exceptions() > 0 &&
        guard->scope_ != nullptr && guard->scope_->abandon_target != nullptr && !AllocatorScope::IsActive() &&
        HasInterruptedDuckDb(signal_context)) {
        ForgetUncaughtExceptions();
        guard->AbandonCall();
    }
}

void ExecutionGuard::HandleStackOverflow(void* signal_context) {
    ExecutionGuard* guard = current_guard;
    if (guard != nullptr && guard->scope_ != nullptr && guard->scope_->abandon_target != nullptr &&
        !AllocatorScope::IsActive() && HasInterruptedDuckDb(signal_context)) {
        ForgetUncaughtExceptions();
        guard->RecordStackOverflow();
        guard->AbandonCall();
    }
}

void ExecutionGuard::RecordStackOverflow() {
    const Suspension suspension(*this);
    failure_ = std::make_exception_ptr(
        Error(ErrorCode::kLimitExceeded, "a value or an expression is nested too deeply for the stack of a thread"));
}

void ExecutionGuard::AbandonCall() {
    has_abandoned_call_ = true;
    has_interrupted_code_ = true;
    UnblockSignals();
    siglongjmp(*scope_->abandon_target, 1);  // NOLINT(cert-err52-cpp)
}

void ExecutionGuard::CheckLimits(size_t pending_byte_count) noexcept {
    if (failure_) {
        return;
    }
    const Suspension suspension(*this);
    // The thread can free blocks that others have allocated.
    initial_heap_bytes_ = std::min(initial_heap_bytes_, GetThreadAllocatedBytes());
    const int64_t heap_bytes =
        GetThreadAllocatedBytes() + static_cast<int64_t>(std::min<size_t>(pending_byte_count, INT64_MAX / 2));
    next_check_heap_bytes_ = heap_bytes + kMemoryStepBytes;
    try {
        check_limits_(heap_bytes - initial_heap_bytes_);
    } catch (...) {
        failure_ = std::current_exception();
    }
}

void ExecutionGuard::ThrowIfFailed() {
    if (failure_) {
        has_thrown_ = true;
        std::rethrow_exception(failure_);
    }
}

void ExecutionGuard::InterruptIfFailed() {
    if (failure_ && CanUnwindTo(handler_address_)) {
        has_interrupted_code_ = true;
        ThrowIfFailed();
    }
}

void ExecutionGuard::EndExpression() {
    quiet_tick_count_ = 0;
    // A function such as list_sort evaluates expressions of its own, and owns what they allocate.
    if (--expression_depth_ > 0) {
        return;
    }
    untracked_call_bytes_ = 0;
    if (!call_blocks_.empty() && !has_abandoned_call_) {
        const AllocatorScope allocator_scope;
        call_blocks_.clear();
    }
}

bool ExecutionGuard::IsCheckOverdue() const {
    return failure_ || unchecked_tick_count_ >= kOverdueTickCount || GetThreadAllocatedBytes() > next_check_heap_bytes_;
}

bool ExecutionGuard::CanAbandonCall() const {
    return failure_ && scope_->abandon_target != nullptr &&
           quiet_tick_count_ >=
               (untracked_call_bytes_ > kMaxLeakedBytes ? kLeakingAbandonTickCount : kAbandonTickCount);
}

}  // namespace splitplan
