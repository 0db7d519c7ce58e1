#include "base/thread_pool.hpp"

#include <spdlog/spdlog.h>

#include "base/thread.hpp"

namespace splitplan {

ThreadPool::ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {
    const std::scoped_lock lock(mutex_);
    AddThread();
}

ThreadPool::~ThreadPool() {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    job_queued_.notify_all();
}

void ThreadPool::SubmitJob(Job job) {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() <= idle_thread_count_) {
        job_queued_.notify_one();
    } else if (threads_.size() < max_thread_count_ && !is_stopping_) {
        try {
            AddThread();
        } catch (const Error& error) {
            spdlog::debug("a job waits for one of thread_count={}: {}", threads_.size(), error.what());
        }
    }
}

void ThreadPool::AddThread() {
    ThreadList thread(1);
    thread.front() = StartThread([this, position = thread.begin()] { RunThread(position); });
    threads_.splice(threads_.end(), thread);
    ++idle_thread_count_;
}

void ThreadPool::RunThread(ThreadList::iterator position) {
    constexpr std::chrono::seconds kIdleTimeout{5};
    std::jthread previous_thread;  // Joined after the lock is released.
    std::unique_lock lock(mutex_);
    while (!jobs_.empty() || !is_stopping_) {
        if (!jobs_.empty()) {
            Job job = std::move(jobs_.front());
            jobs_.pop_front();
            --idle_thread_count_;
            lock.unlock();
            job();
            job = nullptr;
            lock.lock();
            ++idle_thread_count_;
        } else if (!job_queued_.wait_for(lock, kIdleTimeout, [this] { return !jobs_.empty() || is_stopping_; }) &&
                   threads_.size() > 1) {
            --idle_thread_count_;
            previous_thread = std::exchange(exited_thread_, std::move(*position));
            threads_.erase(position);
            return;
        }
    }
}

}  // namespace splitplan
