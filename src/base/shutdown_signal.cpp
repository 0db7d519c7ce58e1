#include "base/shutdown_signal.hpp"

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

}  // namespace splitplan
