// Threads for work that blocks, so that event handlers need not.
#pragma once

#include <absl/functional/any_invocable.h>

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

namespace splitplan {

/// Starts a thread for a job if none is idle, up to `max_thread_count`. At that limit, or if the process cannot create
/// a thread, jobs wait in order. All threads but one exit after a few idle seconds. Thread-safe.
class ThreadPool {
public:
    /// Must not throw.
    using Job = absl::AnyInvocable<void()>;

    explicit ThreadPool(size_t max_thread_count = SIZE_MAX);
    /// Waits for all submitted jobs.
    ~ThreadPool();

    void SubmitJob(Job job);

private:
    using ThreadList = std::list<std::jthread>;

    /// The caller holds `mutex_`.
    void AddThread();
    void RunThread(ThreadList::iterator position);

    const size_t max_thread_count_;
    std::mutex mutex_;
    std::condition_variable job_queued_;
    std::deque<Job> jobs_;
    size_t idle_thread_count_ = 0;
    bool is_stopping_ = false;
    std::jthread exited_thread_;  ///< The next thread that exits joins it.
    ThreadList threads_;
};

}  // namespace splitplan
