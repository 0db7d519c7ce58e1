// Named points in the storage protocols and in task execution at which tests inject faults.
#pragma once

#include <functional>
#include <string_view>

namespace splitplan {

using FaultHandler = std::function<void(std::string_view name)>;

/// Invokes the calling thread's handler. Kills the process with SIGKILL if SPLITPLAN_CRASH_AT equals `name`, and
/// stops it once with SIGSTOP if SPLITPLAN_PAUSE_AT does.
void ReachFaultPoint(std::string_view name);

/// Sets or clears the calling thread's handler.
void SetFaultHandler(FaultHandler handler);

}  // namespace splitplan
