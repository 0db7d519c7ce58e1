// Interrupts a thread at intervals of its own CPU time, so a sleeping thread receives no signal, and reports its
// faults.
#pragma once

#include <chrono>

namespace splitplan {

/// The kernel checks CPU timers at its scheduler tick, which is 1 to 10 ms.
constexpr std::chrono::milliseconds kCpuTimerInterval{4};

/// `signal_context` is the ucontext_t of the interrupted code.
struct SignalHandlers {
    void (*handle_tick)(void* signal_context) = nullptr;
    /// If one of these returns, the process crashes as it would without them.
    void (*handle_null_access)(void* signal_context) = nullptr;
    void (*handle_stack_overflow)(void* signal_context) = nullptr;
};

/// Starts the calling thread's timer, unless it has one, for the thread's lifetime. All threads must pass the same
/// handlers. Does nothing under a sanitizer, whose allocator the handler could interrupt. Throws OVERLOADED.
void StartCpuTimer(SignalHandlers handlers);

/// Returns true if the calling thread has a timer, and only the stack space that throwing an exception needs.
bool IsStackNearlyFull();

/// A handler must call this before it exits by a jump.
void UnblockSignals();

/// Returns true if the interrupted code is DuckDB's, or the C library's on behalf of DuckDB. Other libraries, such as
/// ICU and gRPC, can hold a lock that the whole process shares.
bool HasInterruptedDuckDb(void* signal_context);

// These return false until a thread has started its timer.
bool IsDuckDbCode(const void* address);
bool IsSystemCode(const void* address);

/// Returns true if the interrupted code is that of the C library.
bool HasInterruptedSystemCode(void* signal_context);

}  // namespace splitplan
