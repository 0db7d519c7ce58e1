// Arranges N workers in groups and columns of about sqrt(N), so that each needs connections only to its own two.
#pragma once

#include <map>

#include "scheduler/executable_query.hpp"
#include "transport/worker_status.hpp"

namespace splitplan {

/// Depends only on the names of the workers, and changes little when a few join or leave. Immutable.
class WorkerGrid {
public:
    /// `workers` must not be empty.
    explicit WorkerGrid(WorkerList workers);

    [[nodiscard]] uint32_t GetGroupCount() const { return groups_.size(); }
    [[nodiscard]] uint32_t GetColumnCount() const { return column_count_; }
    /// Also accepts a worker that is not in the grid.
    [[nodiscard]] uint32_t GetGroupIndex(const WorkerStatus& worker) const;
    /// Returns the worker in a cell or, if it is unresponsive, the next responsive one of its group. Indexes wrap.
    [[nodiscard]] const std::shared_ptr<WorkerStatus>& SelectWorker(uint64_t group_index, uint64_t column_index,
                                                                    SchedulerTime now) const;

private:
    std::vector<WorkerList> groups_;         ///< Each by column. A group can have one worker without a column.
    std::vector<uint64_t> boundary_hashes_;  ///< The least name hash of each group but the first.
    uint32_t column_count_ = 0;
};

/// The tree from a coordinator to the workers during one query. Its relays are the workers of one column of the grid.
/// At depth one, each worker is its own relay, and all workers form one group and one column. A cell keeps its worker
/// while that is responsive, because it can retain output of the query. Not thread-safe.
class QueryRoutes {
public:
    /// `grid` is ignored unless the plan of `query` uses relays.
    QueryRoutes(const ExecutableQuery& query, std::shared_ptr<const WorkerGrid> grid);

    /// Returns nullptr at depth one.
    [[nodiscard]] const WorkerGrid* GetGrid() const { return grid_.get(); }
    [[nodiscard]] uint32_t GetGroupIndex(const WorkerStatus& worker) const;
    /// Returns the members of `workers` that are `column_offset` columns after the relays.
    [[nodiscard]] WorkerList ListColumn(uint32_t column_offset, const WorkerList& workers, SchedulerTime now) const;
    /// Returns the worker to call in order to reach `worker`, which can be `worker` itself.
    [[nodiscard]] std::shared_ptr<WorkerStatus> SelectRelay(const std::shared_ptr<WorkerStatus>& worker,
                                                            SchedulerTime now) const;
    /// Returns a worker `column_offset` columns after the relays. Requires a grid.
    [[nodiscard]] std::shared_ptr<WorkerStatus> SelectWorker(uint64_t group_index, uint32_t column_offset,
                                                             SchedulerTime now) const;

private:
    std::shared_ptr<const WorkerGrid> grid_;
    uint32_t relay_column_index_ = 0;
    /// By group index and column offset.
    mutable std::map<std::pair<uint32_t, uint32_t>, std::shared_ptr<WorkerStatus>> selected_workers_;
};

}  // namespace splitplan
