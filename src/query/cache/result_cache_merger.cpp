#include "query/cache/result_cache_merger.hpp"

#include <prometheus/counter.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/digest.hpp"
#include "base/metrics.hpp"
#include "transport/task_calls.hpp"

namespace splitplan {
namespace {

/// A merge must save a repeated query about a millisecond.
constexpr size_t kMinSavedOutputCount = 48;
/// A saturated cluster runs merges slowly, so this bound drops most of them.
constexpr size_t kMaxQueuedMergeCount = 16;
/// Bounds the connections that merges add in a cluster with relays.
constexpr size_t kMaxMergingWorkerCount = 48;
constexpr std::chrono::seconds kMergeTimeout{3};

using TaskGroup = std::vector<const CachedTask*>;

uint64_t GetNewestSegmentId(const CachedTask& task) {
    return std::ranges::max(task.row_group_ids, {}, &RowGroupId::segment_id).segment_id;
}

/// Groups by the logarithm of a task's age in segments. A rewritten segment invalidates its whole group, and
/// compaction mostly rewrites recent segments.
std::map<uint32_t, TaskGroup> GroupTasksByAge(const std::vector<CachedTask>& tasks) {
    const uint64_t newest_id = std::ranges::max(tasks | std::views::transform(GetNewestSegmentId));
    std::map<uint32_t, TaskGroup> groups;
    for (const CachedTask& task : tasks) {
        groups[std::bit_width(newest_id - GetNewestSegmentId(task))].push_back(&task);
    }
    return groups;
}

bool ShouldMerge(const std::vector<CachedTask>* tasks) {
    return tasks != nullptr && !tasks->empty() &&
           tasks->size() >= GroupTasksByAge(*tasks).size() + kMinSavedOutputCount;
}

/// Adds the task that merges `group` to `request`. Returns the merged CachedTask, without its output.
CachedTask AddMergeTask(uint32_t task_index, const TaskGroup& group, proto::RunTasksRequest& request) {
    proto::Task& task = *request.add_tasks();
    task.set_task_index(task_index);
    task.set_attempt_id(task_index);
    proto::TaskInput& input = *task.add_partitioned_inputs();
    input.set_input_id(request.stage().inputs(0).input_id());
    CachedTask merged_task;
    for (const CachedTask* member : group) {
        std::ranges::copy(member->row_group_ids, std::back_inserter(merged_task.row_group_ids));
        for (const auto& units : member->part_units) {
            input.mutable_units()->MergeFrom(units);
        }
    }
    return merged_task;
}

/// Fills in the output of `merged_tasks`. Returns false unless every task yields inline output within the timeout.
bool TryRunMergeTasks(const std::shared_ptr<WorkerStatus>& worker, const proto::RunTasksRequest& request,
                      std::map<uint32_t, CachedTask>& merged_tasks) {
    TaskCalls calls;
    calls.StartCall(worker, request);
    const auto deadline = SchedulerClock::now() + kMergeTimeout;
    size_t inline_count = 0;
    while (calls.HasUnfinishedAttempts() && SchedulerClock::now() < deadline) {
        for (TaskOutcome& outcome : calls.WaitForOutcomes(deadline - SchedulerClock::now())) {
            proto::TaskResult& result = outcome.result;
            if (!result.units().empty() && result.units(0).worker_address().empty()) {
                merged_tasks.at(result.task_index()).part_units.push_back(std::move(*result.mutable_units()));
                ++inline_count;
            }
        }
    }
    return inline_count == merged_tasks.size();
}

}  // namespace

ResultCacheMerger::ResultCacheMerger(ResultCache& cache, WorkerPool& worker_pool)
    : cache_(cache),
      worker_pool_(worker_pool),
      merge_task_("result cache merge", std::chrono::minutes(1), [this] { RunNextMerge(); }) {}

void ResultCacheMerger::RequestMerge(const std::string& fingerprint, proto::RunTasksRequest request) {
    if (!ShouldMerge(cache_.FindTasks(fingerprint).get())) {
        return;
    }
    const std::scoped_lock lock(mutex_);
    if (requests_.size() < kMaxQueuedMergeCount) {
        requests_.emplace_back(fingerprint, std::move(request));
    }
    merge_task_.RequestRun();
}

void ResultCacheMerger::RunNextMerge() {
    std::unique_lock lock(mutex_);
    if (requests_.empty()) {
        return;
    }
    auto [fingerprint, request] = std::move(requests_.front());
    requests_.pop_front();
    lock.unlock();
    merge_task_.RequestRun();
    MergeEntry(fingerprint, request);
}

void ResultCacheMerger::MergeEntry(const std::string& fingerprint, proto::RunTasksRequest& request) {
    static auto& merges = prometheus::BuildCounter()
                              .Name("splitplan_result_cache_merges_total")
                              .Help("Partial-result cache entries whose task outputs were merged")
                              .Register(*GetMetricsRegistry());
    const auto tasks = cache_.FindTasks(fingerprint);
    const WorkerList workers =
        SelectUsableWorkers(*worker_pool_.ListRegisteredWorkers(), ProbeWorker, SchedulerClock::now());
    if (!ShouldMerge(tasks.get()) || workers.empty()) {
        return;
    }
    request.set_query_id(GenerateRandomId());
    std::map<uint32_t, CachedTask> merged_tasks;
    for (const auto& [task_index, group] : GroupTasksByAge(*tasks)) {
        merged_tasks[task_index] = AddMergeTask(task_index, group, request);
    }
    const auto& worker = workers[ComputeChecksum(fingerprint) % std::min(workers.size(), kMaxMergingWorkerCount)];
    if (!TryRunMergeTasks(worker, request, merged_tasks)) {
        proto::ReleaseQueriesRequest release;
        release.add_query_ids(request.query_id());
        worker->GetClient().ReleaseQueries(release);
        return;
    }
    // If a later query has replaced the entry meanwhile, the next one scans the additional row groups again.
    const auto values = std::views::values(merged_tasks);
    cache_.StoreTasks(fingerprint, {values.begin(), values.end()});
    merges.Add({}).Increment();
}

}  // namespace splitplan
