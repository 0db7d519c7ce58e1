#include "coordinator/running_task_usage.hpp"

#include <spdlog/spdlog.h>

#include <map>

#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "proto/profile.grpc.pb.h"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kWorkerTimeout{250};
constexpr size_t kMaxConcurrentCallCount = 32;

}  // namespace

void AddRunningTaskCpuTime(WorkerPool& worker_pool, ChannelPool& channels, proto::ListQueriesResponse& list) {
    std::map<std::pair<std::string, std::string>, proto::QueryDescription*> queries_by_user_and_id;
    for (proto::QueryDescription& query : *list.mutable_queries()) {
        if (query.completed_task_count() < query.task_count()) {
            queries_by_user_and_id[{query.user(), query.query_id()}] = &query;
        }
    }
    if (queries_by_user_and_id.empty()) {
        return;
    }
    const auto workers = worker_pool.ListRegisteredWorkers();
    std::mutex mutex;
    RunParallelLoop(workers->size(), kMaxConcurrentCallCount, [&](size_t index) {
        const NodeDescription& worker = (*workers)[index]->GetDescription();
        try {
            const auto response = CallUnaryMethod(channels.GetChannel(worker.address), worker.name,
                                                  &proto::TaskUsageService::Stub::ListRunningTasks, {}, kWorkerTimeout);
            const std::scoped_lock lock(mutex);
            for (const proto::RunningTask& task : response.tasks()) {
                // A task's query_id ends with a suffix for the call.
                const auto entry =
                    queries_by_user_and_id.find({task.user(), task.query_id().substr(0, task.query_id().find('.'))});
                if (entry != queries_by_user_and_id.end()) {
                    entry->second->set_cpu_microseconds(entry->second->cpu_microseconds() + task.cpu_microseconds());
                }
            }
        } catch (const Error&) {
            spdlog::debug("skipping the running tasks of worker={}, which did not answer", worker.name);
        }
    });
}

}  // namespace splitplan
