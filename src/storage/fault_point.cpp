#include "storage/fault_point.hpp"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

namespace splitplan {
namespace {

FaultHandler& GetFaultHandler() {
    thread_local FaultHandler handler;
    return handler;
}

}  // namespace

void ReachFaultPoint(std::string_view name) {
    static const char* const crash_point = std::getenv("SPLITPLAN_CRASH_AT");
    if (crash_point != nullptr && name == crash_point) {
        kill(getpid(), SIGKILL);
    }
    static const char* const pause_point = std::getenv("SPLITPLAN_PAUSE_AT");
    static std::atomic_flag has_paused;
    if (pause_point != nullptr && name == pause_point && !has_paused.test_and_set()) {
        raise(SIGSTOP);
    }
    if (const FaultHandler handler = GetFaultHandler()) {  // A copy, because the handler can replace itself.
        handler(name);
    }
}

void SetFaultHandler(FaultHandler handler) { GetFaultHandler() = std::move(handler); }

}  // namespace splitplan
