#include "scan/load_queue.hpp"

#include <algorithm>

#include "base/thread.hpp"

namespace splitplan {
namespace {

uint64_t GetLoadRank(const LoadPriority& priority) {
    return priority ? priority->rank.load(std::memory_order_relaxed) : UINT64_MAX;
}

}  // namespace

LoadQueue::LoadQueue(const LoadQueueOptions& options) : options_(options) {
    while (threads_.size() < options.thread_count) {
        threads_.push_back(StartThread(std::bind_front(&LoadQueue::RunLoads, this)));
    }
}

void LoadQueue::SubmitLoad(CacheKey key, LoadPriority priority, LoadFunction function) {
    const std::scoped_lock lock(mutex_);
    loads_.push_back({.key = key, .priority = std::move(priority), .function = std::move(function)});
    load_queued_.notify_one();
}

void LoadQueue::RaisePriority(CacheKey key, const LoadPriority& priority) {
    const std::scoped_lock lock(mutex_);
    const auto load = std::ranges::find(loads_, key, &Load::key);
    if (load != loads_.end() && GetLoadRank(priority) < GetLoadRank(load->priority)) {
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
        const auto position =
            ++started_load_count_ % options_.oldest_load_interval == 0
                ? loads_.begin()
                : std::ranges::min_element(loads_, {}, [](const Load& load) { return GetLoadRank(load.priority); });
        const Load load = std::move(*position);
        loads_.erase(position);
        lock.unlock();
        RunLoad(load);
        lock.lock();
    }
}

void LoadQueue::RunLoad(const Load& load) const {
    const auto start_time = std::chrono::steady_clock::now();
    const auto start_cpu_time = GetThreadCpuTime();
    load.function(load.priority);
    if (load.priority) {
        const auto thread_share =
            (std::chrono::steady_clock::now() - start_time) * options_.slot_count / options_.thread_count;
        const uint64_t cost =
            std::max(GetThreadCpuTime() - start_cpu_time, thread_share) / std::chrono::microseconds(1);
        load.priority->uncharged_microseconds += cost / options_.charge_divisor;
        (*load.priority).*options_.unreported_cost += cost;
    }
}

}  // namespace splitplan
