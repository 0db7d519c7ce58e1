// Measures how long gRPC's events wait for a thread and a core in this process.
#pragma once

#include "base/periodic_task.hpp"

namespace splitplan {

/// Calls `record_delay` every 50 ms, from its own thread, with the lateness of a gRPC timer's callback. Such callbacks
/// share their threads with pings, handshakes and responses. Declare it after the objects that `record_delay` uses.
class EventDelayMonitor {
public:
    explicit EventDelayMonitor(std::function<void(std::chrono::nanoseconds delay)> record_delay);

private:
    PeriodicTask task_;
};

}  // namespace splitplan
