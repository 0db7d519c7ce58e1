// A background thread that runs a function repeatedly.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

namespace splitplan {

/// Waits for `interval`, runs `function`, and repeats until destruction, which waits for a run in progress. Declare it
/// after the members that `function` uses. An exception is logged with `name` and does not end the loop, so its message
/// must hold no private values. Thread-safe.
class PeriodicTask {
public:
    PeriodicTask(std::string name, std::chrono::milliseconds interval, std::function<void()> function);

    /// Ends the current wait, or skips the next one if `function` is running.
    void RequestRun();

private:
    void RunLoop(const std::stop_token& stop_token);
    /// Returns false if a stop was requested.
    bool WaitForNextRun(const std::stop_token& stop_token);

    std::string name_;
    std::chrono::milliseconds interval_;
    std::function<void()> function_;
    std::mutex mutex_;
    std::condition_variable_any condition_;
    bool is_run_requested_ = false;
    std::jthread thread_;
};

}  // namespace splitplan
