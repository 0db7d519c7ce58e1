#include "cli/crash_restart.hpp"

#include <absl/base/no_destructor.h>
#include <absl/strings/str_split.h>
#include <execinfo.h>
#include <fcntl.h>
#include <linux/close_range.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <thread>

#include "base/file.hpp"
#include "base/shutdown_signal.hpp"
#include "deploy/process.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kRestartDelay(1);
constexpr const char* kRestartVariable = "SPLITPLAN_IS_RESTART";
constexpr size_t kStackGuardBytes = size_t{1} << 20;
constexpr std::string_view kCrashRecord = "{\"level\":\"error\",\"message\":\"restarting after a crash\"}\n";

/// All that the signal handler needs, because it cannot allocate.
struct RestartState {
    std::string program_path = std::filesystem::read_symlink("/proc/self/exe");
    std::vector<std::string> arguments = absl::StrSplit(ReadFile("/proc/self/cmdline"), '\0', absl::SkipEmpty());
    std::vector<char*> argument_pointers = CreatePointerArray(arguments);
    std::vector<int> inherited_descriptors = ListOpenDescriptors();
    std::vector<std::string> added_variables{std::string(kRestartVariable) + "=1"};
    std::vector<char*> variable_pointers = CreatePointerArray(added_variables, environ);
    pid_t pid = getpid();
    bool is_restart = false;
};

RestartState& GetRestartState() {
    static absl::NoDestructor<RestartState> state;
    return *state;
}

void RestartProcess(int signal_number) {
    const RestartState& state = GetRestartState();
    if (getpid() == state.pid && !HasReceivedShutdownSignal()) {
        std::ignore = write(STDERR_FILENO, kCrashRecord.data(), kCrashRecord.size());
        std::array<void*, 32> addresses{};
        backtrace_symbols_fd(addresses.data(), backtrace(addresses.data(), addresses.size()), STDERR_FILENO);
        close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
        for (const int descriptor : state.inherited_descriptors) {
            fcntl(descriptor, F_SETFD, 0);
        }
        execve(state.program_path.c_str(), state.argument_pointers.data(), state.variable_pointers.data());
    }
    std::ignore = std::signal(signal_number, SIG_DFL);
    std::ignore = std::raise(signal_number);
}

}  // namespace

void EnableRestartAfterCrash() {
    // NOLINTBEGIN(concurrency-mt-unsafe): the process has one thread.
    if (std::getenv(kRestartVariable) != nullptr) {
        unsetenv(kRestartVariable);
        std::this_thread::sleep_for(kRestartDelay);
        GetRestartState().is_restart = true;
    }
    // NOLINTEND(concurrency-mt-unsafe)
    // The list has the descriptor of its own directory, which is closed by now.
    std::erase_if(GetRestartState().inherited_descriptors,
                  [](int descriptor) { return fcntl(descriptor, F_GETFD) < 0; });
    void* address = nullptr;
    backtrace(&address, 1);  // The first call loads the unwinder, which a signal handler cannot do.
    struct sigaction action{};
    action.sa_handler = RestartProcess;
    action.sa_flags = SA_ONSTACK;
    sigset_t fatal_signals;
    sigemptyset(&fatal_signals);
    for (const int signal_number : {SIGSEGV, SIGABRT, SIGBUS, SIGFPE, SIGILL}) {
        sigaction(signal_number, &action, nullptr);
        sigaddset(&fatal_signals, signal_number);
    }
    // A restarted process inherits the mask of the handler.
    pthread_sigmask(SIG_UNBLOCK, &fatal_signals, nullptr);

    pthread_attr_t attributes;
    pthread_getattr_default_np(&attributes);
    pthread_attr_setguardsize(&attributes, kStackGuardBytes);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
}

bool IsCrashRestart() { return GetRestartState().is_restart; }

}  // namespace splitplan
