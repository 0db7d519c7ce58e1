#include "base/shutdown_signal.hpp"

#include <absl/time/time.h>

#include <csignal>

namespace splitplan {
namespace {

sigset_t GetShutdownSignals() {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    sigaddset(&signals, SIGINT);
    return signals;
}

}  // namespace

void BlockShutdownSignals() {
    const sigset_t signals = GetShutdownSignals();
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void WaitForShutdownSignal() {
    const sigset_t signals = GetShutdownSignals();
    int signal_number = 0;
    sigwait(&signals, &signal_number);
}

bool WaitForShutdownSignal(std::chrono::milliseconds timeout) {
    const sigset_t signals = GetShutdownSignals();
    const timespec duration = absl::ToTimespec(absl::FromChrono(timeout));
    return sigtimedwait(&signals, nullptr, &duration) > 0;
}

}  // namespace splitplan
