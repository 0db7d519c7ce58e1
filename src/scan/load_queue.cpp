#include "scan/load_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/thread.hpp"

namespace splitplan {
namespace {

uint64_t GetLoadRank(const LoadPriority& priority) {
    return priority ? priority->rank.load(std::memory_order_relaxed) : UINT64_MAX;
}

thread_local std::function<uint64_t()> get_running_rank;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

LoadQueue::LoadQueue(const LoadQueueOptions& options) : options_(options) {
    while (threads_.size() < options.thread_count) {
        threads_.push_back(StartThread(std::bind_front(&LoadQueue::RunLoads, this)));
    }
}

void LoadQueue::SubmitLoad(CacheKey key, LoadPriority priority, LoadFunction function) {
    const std::scoped_lock lock(mutex_);
    if (loads_.empty() && running_loads_.empty()) {
        last_idle_time_ = std::chrono::steady_clock::now();
    }
    loads_.push_back({.key = key, .priority = std::move(priority), .function = std::move(function)});
    load_queued_.notify_one();
}

void LoadQueue::RaisePriority(CacheKey key, const LoadPriority& priority) {
    const std::scoped_lock lock(mutex_);
    for (std::list<Load>* loads : {&running_loads_, &loads_}) {
        const auto load = std::ranges::find(*loads, key, &Load::key);
        if (load != loads->end() && GetLoadRank(priority) < GetLoadRank(load->priority)) {
            load->priority = priority;
        }
    }
}

size_t LoadQueue::GetQueuedCount() {
    const std::scoped_lock lock(mutex_);
    return loads_.size();
}

bool LoadQueue::WaitUntilIdle(std::chrono::nanoseconds timeout) {
    std::unique_lock lock(mutex_);
    return idled_.wait_until(lock, last_idle_time_ + timeout,
                             [this] { return loads_.empty() && running_loads_.empty(); });
}

std::function<uint64_t()> LoadQueue::GetRankSource() {
    return get_running_rank ? get_running_rank : [] { return uint64_t{0}; };
}

void LoadQueue::RunLoads(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (load_queued_.wait(lock, stop_token, [&] { return !loads_.empty(); }) && !stop_token.stop_requested()) {
        const auto position =
            ++started_load_count_ % options_.oldest_load_interval == 0
                ? loads_.begin()
                : std::ranges::min_element(loads_, {}, [](const Load& load) { return GetLoadRank(load.priority); });
        running_loads_.splice(running_loads_.end(), loads_, position);
        const LoadPriority initial_priority = position->priority;
        get_running_rank = [this, position] {
            const std::scoped_lock rank_lock(mutex_);
            return GetLoadRank(position->priority);
        };
        lock.unlock();
        const auto start_time = std::chrono::steady_clock::now();
        const auto start_cpu_time = GetThreadCpuTime();
        std::exchange(position->function, nullptr)(initial_priority);
        if (initial_priority) {
            ChargeLoad(*initial_priority, std::chrono::steady_clock::now() - start_time,
                       GetThreadCpuTime() - start_cpu_time);
        }
        lock.lock();
        running_loads_.erase(position);
        if (running_loads_.empty()) {
            idled_.notify_all();
        }
    }
}

void LoadQueue::ChargeLoad(LoadAccount& account, std::chrono::nanoseconds duration,
                           std::chrono::nanoseconds cpu_time) const {
    const std::chrono::nanoseconds thread_share = duration * options_.slot_count / options_.thread_count;
    const uint64_t cost = std::max(cpu_time, thread_share) / std::chrono::microseconds(1);
    account.uncharged_microseconds += cost / options_.charge_divisor;
    account.*options_.unreported_cost += cost;
}

}  // namespace splitplan
