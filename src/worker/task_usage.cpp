#include "worker/task_usage.hpp"

#include <absl/time/time.h>
#include <pthread.h>

#include <mutex>

#include "rpc/authentication.hpp"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

struct RunningTimers {
    std::mutex mutex;
    std::list<const TaskCpuTimer*> timers;
};

RunningTimers& GetRunningTimers() {
    static RunningTimers running;
    return running;
}

}  // namespace

TaskCpuTimer::TaskCpuTimer(const proto::RunTasksRequest& request) : request_(request) {
    pthread_getcpuclockid(pthread_self(), &clock_id_);
    start_time_ = GetCpuTime();
    RunningTimers& running = GetRunningTimers();
    const std::scoped_lock lock(running.mutex);
    position_ = running.timers.insert(running.timers.end(), this);
}

TaskCpuTimer::~TaskCpuTimer() {
    RunningTimers& running = GetRunningTimers();
    const std::scoped_lock lock(running.mutex);
    running.timers.erase(position_);
}

void TaskCpuTimer::RunUntimed(const std::function<void()>& operation) {
    const auto initial_cpu_time = GetCpuTime();
    operation();
    const std::scoped_lock lock(GetRunningTimers().mutex);
    start_time_ += GetCpuTime() - initial_cpu_time;
}

std::chrono::nanoseconds TaskCpuTimer::GetCpuTime() const {
    timespec time{};
    clock_gettime(clock_id_, &time);
    return absl::ToChronoNanoseconds(absl::DurationFromTimespec(time)) - start_time_;
}

grpc::Status TaskUsageService::ListRunningTasks(grpc::ServerContext* context,
                                                const proto::ListRunningTasksRequest* /*request*/,
                                                proto::ListRunningTasksResponse* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, security_);
        RunningTimers& running = GetRunningTimers();
        const std::scoped_lock lock(running.mutex);
        for (const TaskCpuTimer* timer : running.timers) {
            proto::RunningTask& task = *response->add_tasks();
            task.set_query_id(timer->GetRequest().query_id());
            task.set_user(timer->GetRequest().user());
            task.set_cpu_microseconds(timer->GetCpuTime() / std::chrono::microseconds(1));
        }
    });
}

}  // namespace splitplan
