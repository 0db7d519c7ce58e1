#include "containment/cpu_timer.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <csignal>
#include <memory>
#include <span>
#include <system_error>

#include "base/error.hpp"
#include "containment/allocation_hooks.hpp"

namespace splitplan {
namespace {

/// Its default action is none, and neither gRPC nor debuggers use it.
constexpr int kTimerSignal = SIGURG;
constexpr uintptr_t kNullPageBytes = 4096;
constexpr size_t kStackReserveBytes = size_t{256} << 10;
constexpr size_t kSignalStackBytes = size_t{256} << 10;

/// The lowest address of the stack of a thread that has a timer.
constinit thread_local uintptr_t stack_limit_address = 0;

struct CodeRange {
    [[nodiscard]] bool Contains(const void* address) const {
        return reinterpret_cast<uintptr_t>(address) - start_address < byte_count;
    }

    std::string_view library_name;
    uintptr_t start_address = 0;
    size_t byte_count = 0;
};

// Written once, before the first timer starts.
SignalHandlers signal_handlers;
struct sigaction previous_fault_action;
CodeRange duckdb_code{.library_name = "/libduckdb.so"};
CodeRange c_library_code{.library_name = "/libc.so"};
CodeRange math_library_code{.library_name = "/libm.so"};

int RecordCodeRanges(dl_phdr_info* library, size_t /*size*/, void* /*data*/) {
    for (CodeRange* range : {&duckdb_code, &c_library_code, &math_library_code}) {
        for (const auto& header : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
            if (header.p_type == PT_LOAD && (header.p_flags & PF_X) != 0 &&
                std::string_view(library->dlpi_name).find(range->library_name) != std::string_view::npos) {
                range->start_address = library->dlpi_addr + header.p_vaddr;
                range->byte_count = header.p_memsz;
            }
        }
    }
    return 0;
}

void* GetInstructionAddress(void* signal_context) {
    const mcontext_t& registers = static_cast<ucontext_t*>(signal_context)->uc_mcontext;
#ifdef __aarch64__
    return std::bit_cast<void*>(registers.pc);
#else
    return std::bit_cast<void*>(registers.gregs[REG_RIP]);
#endif
}

bool InstallSignalHandlers(SignalHandlers handlers) {
    signal_handlers = handlers;
    dl_iterate_phdr(RecordCodeRanges, nullptr);
    void* address = nullptr;
    backtrace(&address, 1);  // The first call loads the unwinder, which a signal handler cannot do.
    struct sigaction action{};
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    action.sa_sigaction = [](int /*signal*/, siginfo_t* /*info*/, void* signal_context) {
        const int saved_errno = errno;
        signal_handlers.handle_tick(signal_context);
        errno = saved_errno;
    };
    struct sigaction fault_action{};
    fault_action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    fault_action.sa_sigaction = [](int signal, siginfo_t* info, void* signal_context) {
        const auto fault_address = reinterpret_cast<uintptr_t>(info->si_addr);
        if (info->si_code == SEGV_MAPERR && fault_address < kNullPageBytes) {
            signal_handlers.handle_null_access(signal_context);
        } else if (info->si_code == SEGV_ACCERR && stack_limit_address - fault_address <= kStackReserveBytes) {
            signal_handlers.handle_stack_overflow(signal_context);
        }
        sigaction(signal, &previous_fault_action, nullptr);
        (void)std::raise(signal);
    };
    return sigaction(kTimerSignal, &action, nullptr) == 0 &&
           sigaction(SIGSEGV, &fault_action, &previous_fault_action) == 0;
}

/// Lets the thread handle an overflow of its stack.
class SignalStack {
public:
    SignalStack() {
        const stack_t stack{.ss_sp = memory_.get(), .ss_size = kSignalStackBytes};
        sigaltstack(&stack, nullptr);
        pthread_attr_t attributes;
        void* lowest_address = nullptr;
        size_t byte_count = 0;
        if (pthread_getattr_np(pthread_self(), &attributes) == 0) {
            pthread_attr_getstack(&attributes, &lowest_address, &byte_count);
            pthread_attr_destroy(&attributes);
        }
        stack_limit_address = reinterpret_cast<uintptr_t>(lowest_address);
    }
    SignalStack(const SignalStack&) = delete;
    SignalStack& operator=(const SignalStack&) = delete;
    ~SignalStack() {
        const stack_t stack{.ss_flags = SS_DISABLE};
        sigaltstack(&stack, nullptr);
    }

private:
    /// The allocator would clear a block, and so make it resident.
    std::unique_ptr<void, void (*)(void*)> memory_{
        mmap(nullptr, kSignalStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0),
        [](void* address) { munmap(address, kSignalStackBytes); }};
};

class ThreadTimer {
public:
    ThreadTimer() {
        sigevent event{};
        event.sigev_notify = SIGEV_THREAD_ID;
        event.sigev_signo = kTimerSignal;
        event._sigev_un._tid = gettid();
        if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) != 0) {
            throw Error(ErrorCode::kOverloaded, "cannot create a CPU timer: {}; raise the limit on pending signals",
                        std::generic_category().message(errno));
        }
        const timespec interval{.tv_sec = 0, .tv_nsec = std::chrono::nanoseconds(kCpuTimerInterval).count()};
        const itimerspec schedule{.it_interval = interval, .it_value = interval};
        timer_settime(timer_, 0, &schedule, nullptr);
        UnblockSignals();
    }
    ThreadTimer(const ThreadTimer&) = delete;
    ThreadTimer& operator=(const ThreadTimer&) = delete;
    ~ThreadTimer() { timer_delete(timer_); }

private:
    timer_t timer_{};
};

}  // namespace

void StartCpuTimer([[maybe_unused]] SignalHandlers handlers) {
#ifndef NDEBUG_SANITIZER
    [[maybe_unused]] static const bool kIsInstalled = InstallSignalHandlers(handlers);
    thread_local const SignalStack kSignalStack;
    thread_local const ThreadTimer kTimer;
#endif
}

bool IsStackNearlyFull() {
    return reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) - stack_limit_address < kStackReserveBytes;
}

void UnblockSignals() {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, kTimerSignal);
    sigaddset(&signals, SIGSEGV);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

bool IsDuckDbCode(const void* address) { return duckdb_code.Contains(address); }

bool IsSystemCode(const void* address) {
    return c_library_code.Contains(address) || math_library_code.Contains(address);
}

bool HasInterruptedSystemCode(void* signal_context) { return IsSystemCode(GetInstructionAddress(signal_context)); }

bool HasInterruptedDuckDb(void* signal_context) {
    void* const instruction = GetInstructionAddress(signal_context);
    if (!IsSystemCode(instruction)) {
        return duckdb_code.Contains(instruction);
    }
    std::array<void*, 12> addresses{};
    const auto frames = std::span(addresses).first(backtrace(addresses.data(), addresses.size()));
    const auto caller = std::find_if_not(std::ranges::find(frames, instruction), frames.end(), IsSystemCode);
    return caller != frames.end() && duckdb_code.Contains(*caller);
}

}  // namespace splitplan

#ifndef NDEBUG_SANITIZER
// The unwinder calls this function, which takes a lock of the whole process. A tick inside it must not unwind.
// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int dl_iterate_phdr(int (*visit)(dl_phdr_info*, size_t, void*), void* data) {
    const splitplan::AllocatorScope scope;
    static auto* const kOriginal = reinterpret_cast<decltype(&dl_iterate_phdr)>(dlsym(RTLD_NEXT, "dl_iterate_phdr"));
    return kOriginal(visit, data);
}
#endif
