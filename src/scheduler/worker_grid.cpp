#include "scheduler/worker_grid.hpp"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/digest.hpp"
#include "scheduler/split_placement.hpp"

namespace splitplan {
namespace {

/// More columns spread the work of relaying; fewer keep a coordinator's connections few and busy.
constexpr uint64_t kRelayColumnsPerCoordinator = 8;
/// A worker passes its column to the next one if its backlog is this many times as long. There is a margin because the
/// substitute can need new connections.
constexpr double kOverloadFactor = 1.5;

/// Matches workers to columns in descending order of rendezvous score, so that most keep theirs when the group changes.
WorkerList AssignColumns(WorkerList workers) {
    std::vector<std::tuple<uint64_t, size_t, size_t>> candidates;
    for (size_t worker_index = 0; worker_index < workers.size(); ++worker_index) {
        for (size_t column_index = 0; column_index < workers.size(); ++column_index) {
            candidates.emplace_back(ComputeRendezvousScore(column_index, workers[worker_index]->GetNameHash()),
                                    worker_index, column_index);
        }
    }
    std::ranges::sort(candidates, std::greater());
    WorkerList columns(workers.size());
    for (const auto& [score, worker_index, column_index] : candidates) {
        if (!columns[column_index]) {
            columns[column_index] = std::exchange(workers[worker_index], nullptr);
        }
    }
    return columns;
}

}  // namespace

WorkerGrid::WorkerGrid(WorkerList workers) {
    // The power of two nearest to the square root, which rarely changes with the membership.
    const auto group_count = ptrdiff_t{1} << (std::bit_width(workers.size()) / 2);
    column_count_ = std::ssize(workers) / group_count;
    std::ranges::sort(workers, {}, &WorkerStatus::GetNameHash);
    const auto get_boundary = [&](ptrdiff_t index) {
        return workers.begin() + (index * std::ssize(workers) / group_count);
    };
    for (ptrdiff_t index = 0; index < group_count; ++index) {
        groups_.push_back(AssignColumns({get_boundary(index), get_boundary(index + 1)}));
        if (index > 0) {
            boundary_hashes_.push_back((*get_boundary(index))->GetNameHash());
        }
    }
}

uint32_t WorkerGrid::GetGroupIndex(const WorkerStatus& worker) const {
    return std::ranges::upper_bound(boundary_hashes_, worker.GetNameHash()) - boundary_hashes_.begin();
}

const std::shared_ptr<WorkerStatus>& WorkerGrid::SelectWorker(uint64_t group_index, uint64_t column_index,
                                                              SchedulerTime now) const {
    const WorkerList& group = groups_[group_index % groups_.size()];
    column_index %= column_count_;
    const bool is_overloaded =
        group[column_index]->EstimateBacklog(now) >
        kOverloadFactor * (group[(column_index + 1) % group.size()]->EstimateBacklog(now) + kBacklogOffset);
    for (size_t offset = is_overloaded ? 1 : 0; offset < group.size(); ++offset) {
        if (const auto& worker = group[(column_index + offset) % group.size()]; worker->IsUsable(now)) {
            return worker;
        }
    }
    return group[column_index];
}

QueryRoutes::QueryRoutes(const ExecutableQuery& query, std::shared_ptr<const WorkerGrid> grid) {
    if (!query.plan.uses_relays()) {
        return;
    }
    grid_ = std::move(grid);
    const uint64_t seed = ComputeChecksum(
        query.upload_address, ComputeChecksum(query.request_prototype.query_id()) % kRelayColumnsPerCoordinator);
    relay_column_index_ = std::ranges::max(std::views::iota(0U, grid_->GetColumnCount()), {},
                                           [&](uint32_t index) { return ComputeRendezvousScore(seed, index); });
}

uint32_t QueryRoutes::GetGroupIndex(const WorkerStatus& worker) const {
    return grid_ ? grid_->GetGroupIndex(worker) : 0;
}

WorkerList QueryRoutes::ListColumn(uint32_t column_offset, const WorkerList& workers, SchedulerTime now) const {
    if (!grid_) {
        return workers;
    }
    WorkerList column;
    while (column.size() < grid_->GetGroupCount()) {
        column.push_back(SelectWorker(column.size(), column_offset, now));
    }
    return column;
}

std::shared_ptr<WorkerStatus> QueryRoutes::SelectRelay(const std::shared_ptr<WorkerStatus>& worker,
                                                       SchedulerTime now) const {
    return grid_ ? SelectWorker(grid_->GetGroupIndex(*worker), 0, now) : worker;
}

std::shared_ptr<WorkerStatus> QueryRoutes::SelectWorker(uint64_t group_index, uint32_t column_offset,
                                                        SchedulerTime now) const {
    auto& worker = selected_workers_[{group_index % grid_->GetGroupCount(), column_offset % grid_->GetColumnCount()}];
    if (!worker || !worker->IsUsable(now)) {
        worker = grid_->SelectWorker(group_index, relay_column_index_ + column_offset, now);
    }
    return worker;
}

}  // namespace splitplan
