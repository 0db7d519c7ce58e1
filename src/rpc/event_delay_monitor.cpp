#include "rpc/event_delay_monitor.hpp"

#include <grpcpp/alarm.h>

#include <future>

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kTimerDuration{50};

std::chrono::nanoseconds MeasureEventDelay() {
    const auto deadline = std::chrono::steady_clock::now() + kTimerDuration;
    const auto expiry = std::make_shared<std::promise<void>>();
    grpc::Alarm alarm;
    alarm.Set(gpr_time_from_millis(kTimerDuration.count(), GPR_TIMESPAN), [expiry](bool) { expiry->set_value(); });
    expiry->get_future().wait();
    return std::chrono::steady_clock::now() - deadline;
}

}  // namespace

EventDelayMonitor::EventDelayMonitor(std::function<void(std::chrono::nanoseconds delay)> record_delay)
    : task_("event delay monitor", {},
            [record_delay = std::move(record_delay)] { record_delay(MeasureEventDelay()); }) {}

}  // namespace splitplan
