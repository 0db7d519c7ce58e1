#include "base/periodic_task.hpp"

#include <spdlog/spdlog.h>
#include "base/thread.hpp"

namespace splitplan {

PeriodicTask::PeriodicTask(std::string name, std::chrono::milliseconds interval, std::function<void()> function)
    : name_(std::move(name)),
      interval_(interval),
      function_(std::move(function)),
      thread_(StartThread([this](const std::stop_token& stop_token) { RunLoop(stop_token); })) {}

void PeriodicTask::RequestRun() {
    const std::scoped_lock lock(mutex_);
    is_run_requested_ = true;
    condition_.notify_one();
}

void PeriodicTask::RunLoop(const std::stop_token& stop_token) {
    while (WaitForNextRun(stop_token)) {
        try {
            function_();
        } catch (const std::exception& error) {
            spdlog::warn("periodic task \"{}\" failed: {}", name_, error.what());
        }
    }
}

bool PeriodicTask::WaitForNextRun(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, interval_, [this] { return is_run_requested_; });
    is_run_requested_ = false;
    return !stop_token.stop_requested();
}

}  // namespace splitplan
