// Reports the CPU time of the tasks that are running in this process.
#pragma once

#include <chrono>
#include <functional>
#include <list>

#include "proto/config.pb.h"
#include "proto/profile.grpc.pb.h"
#include "proto/task.pb.h"

namespace splitplan {

/// Measures the CPU time of the creating thread, and lists it in TaskUsageService for this object's lifetime.
class TaskCpuTimer {
public:
    /// `request` must outlive the timer.
    explicit TaskCpuTimer(const proto::RunTasksRequest& request);
    TaskCpuTimer(const TaskCpuTimer&) = delete;
    TaskCpuTimer& operator=(const TaskCpuTimer&) = delete;
    ~TaskCpuTimer();

    /// Subtracts the CPU time of `operation` once it returns. Only the creating thread can call it.
    void RunUntimed(const std::function<void()>& operation);
    /// Another thread must hold the lock of the running timers.
    [[nodiscard]] std::chrono::nanoseconds GetCpuTime() const;
    [[nodiscard]] const proto::RunTasksRequest& GetRequest() const { return request_; }

private:
    const proto::RunTasksRequest& request_;
    clockid_t clock_id_{};
    std::chrono::nanoseconds start_time_{0};
    std::list<const TaskCpuTimer*>::iterator position_;
};

class TaskUsageService final : public proto::TaskUsageService::Service {
public:
    explicit TaskUsageService(const proto::SecurityConfig& security) : security_(security) {}

    grpc::Status ListRunningTasks(grpc::ServerContext* context, const proto::ListRunningTasksRequest* request,
                                  proto::ListRunningTasksResponse* response) override;

private:
    const proto::SecurityConfig& security_;
};

}  // namespace splitplan
