#include "scan/load_queue.hpp"

#include <algorithm>
#include "base/thread.hpp"

namespace splitplan {

LoadQueue::LoadQueue(uint32_t thread_count) {
    while (threads_.size() < thread_count) {
        threads_.push_back(StartThread(std::bind_front(&LoadQueue::RunLoads, this)));
    }
}

void LoadQueue::SubmitLoad(CacheKey key, LoadPriority priority, std::function<void(LoadPriority)> function) {
    const std::scoped_lock lock(mutex_);
    loads_.push_back({.key = key, .priority = priority, .function = std::move(function)});
    load_queued_.notify_one();
}

void LoadQueue::RaisePriority(CacheKey key, LoadPriority priority) {
    const std::scoped_lock lock(mutex_);
    const auto load = std::ranges::find(loads_, key, &Load::key);
    if (load != loads_.end() && priority.delay_factor < load->priority.delay_factor) {
        load->priority = priority;
    }
}

size_t LoadQueue::GetQueuedCount() {
    const std::scoped_lock lock(mutex_);
    return loads_.size();
}

void LoadQueue::RunLoads(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (load_queued_.wait(lock, stop_token, [&] { return !loads_.empty(); }) && !stop_token.stop_requested()) {
        const auto now = std::chrono::steady_clock::now();
        const auto position = std::ranges::max_element(loads_, {}, [&](const Load& load) {
            return (now - load.priority.start_time) / load.priority.delay_factor;
        });
        const Load load = std::move(*position);
        loads_.erase(position);
        lock.unlock();
        load.function(load.priority);
        lock.lock();
    }
}

}  // namespace splitplan
