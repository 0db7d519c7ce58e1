// Virtual time.
#pragma once

#include <algorithm>

#include "transport/worker_status.hpp"

namespace splitplan {

inline SchedulerDuration ConvertSeconds(double seconds) {
    return std::chrono::duration_cast<SchedulerDuration>(std::chrono::duration<double>(seconds));
}

/// Runs events in the order of their times, and of their creation if those are equal. Not thread-safe.
class EventQueue {
public:
    /// Not the clock's epoch, which the scheduler's default time points mean to be long past.
    static constexpr SchedulerTime kStartTime{std::chrono::hours(24)};

    [[nodiscard]] SchedulerTime GetTime() const { return now_; }
    [[nodiscard]] double GetElapsedSeconds() const { return std::chrono::duration<double>(now_ - kStartTime).count(); }

    void ScheduleEvent(SchedulerTime time, std::function<void()> function) {
        events_.emplace_back(std::pair(std::max(time, now_), event_count_++), std::move(function));
        std::ranges::push_heap(events_, std::greater(), &Event::order);
    }

    void ScheduleEventAfter(double seconds, std::function<void()> function) {
        ScheduleEvent(now_ + ConvertSeconds(seconds), std::move(function));
    }

    void RunUntil(double elapsed_seconds) {
        while (!events_.empty() && events_.front().order.first < kStartTime + ConvertSeconds(elapsed_seconds)) {
            std::ranges::pop_heap(events_, std::greater(), &Event::order);
            const Event event = std::move(events_.back());
            events_.pop_back();
            now_ = event.order.first;
            event.function();
        }
    }

private:
    struct Event {
        std::pair<SchedulerTime, uint64_t> order;
        std::function<void()> function;
    };

    std::vector<Event> events_;  ///< A heap.
    uint64_t event_count_ = 0;
    SchedulerTime now_ = kStartTime;
};

}  // namespace splitplan
