#include "storage/fault_point.hpp"

#include <unistd.h>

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
    if (const FaultHandler handler = GetFaultHandler()) {  // A copy, because the handler can replace itself.
        handler(name);
    }
}

void SetFaultHandler(FaultHandler handler) { GetFaultHandler() = std::move(handler); }

}  // namespace splitplan
