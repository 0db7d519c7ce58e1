#include "scheduler/fetch_failures.hpp"

#include <absl/strings/match.h>

#include <algorithm>
#include <format>

namespace splitplan {

void FetchFailures::RecordFailure(const std::shared_ptr<WorkerStatus>& consumer,
                                  const std::shared_ptr<WorkerStatus>& producer, const Error& error,
                                  SchedulerTime now) {
    // A worker reports every failed fetch as UNIT_LOST, with the message of CheckStatus.
    const bool is_transport_failure =
        absl::StrContains(error.GetMessage(), std::format("call to {} failed", producer->GetDescription().address));
    // An excluded worker explains the failure, so the other end stays in use.
    if (!is_transport_failure || IsExcluded(consumer) || IsExcluded(producer)) {
        return;
    }
    const auto [entry, is_first_failure] = last_failure_times_.try_emplace(producer, now);
    const bool has_restarted = producer->GetJoinTime() > std::exchange(entry->second, now);
    if (!is_first_failure && !has_restarted && producer->IsResponsive(now)) {
        excluded_workers_.insert({consumer, producer});
    }
}

WorkerList FetchFailures::RemoveExcludedWorkers(WorkerList workers) const {
    const auto is_excluded = [&](const auto& worker) { return IsExcluded(worker); };
    const auto get_rank = [&](const auto& worker) {
        const auto entry = task_counts_.find(worker);
        const TaskCounts counts = entry == task_counts_.end() ? TaskCounts() : entry->second;
        return std::tuple(counts.error_count, IsExcluded(worker), -counts.scan_count);
    };
    if (const auto best = std::ranges::min_element(workers, {}, get_rank); best != workers.end() && IsExcluded(*best)) {
        return {*best};
    }
    std::erase_if(workers, is_excluded);
    return workers;
}

}  // namespace splitplan
