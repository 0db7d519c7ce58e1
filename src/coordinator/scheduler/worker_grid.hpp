// Arranges N workers in groups and columns of about sqrt(N), so that each needs connections only to its own two.
#pragma once

#include <map>

#include "coordinator/scheduler/executable_query.hpp"
#include "dispatch/worker_client.hpp"

namespace splitplan {

using WorkerList = std::vector<std::shared_ptr<WorkerClient>>;

/// Depends only on the names of the workers, and changes little when a few join or leave. Immutable.
class WorkerGrid {
public:
    /// `workers` must not be empty.
    explicit WorkerGrid(WorkerList workers);

    [[nodiscard]] uint32_t GetGroupCount() const { return groups_.size(); }
    [[nodiscard]] uint32_t GetColumnCount() const { return column_count_; }
    /// Also accepts a worker that is not in the grid.
    [[nodiscard]] uint32_t GetGroupIndex(const WorkerClient& worker) const;
    /// Returns the worker in a cell or, if it is unresponsive, the next responsive one of its group. Indexes wrap.
    [[nodiscard]] const std::shared_ptr<WorkerClient>& SelectWorker(uint64_t group_index, uint64_t column_index) const;

private:
    std::vector<WorkerList> groups_;         ///< Each by column. A group can have one worker without a column.
    std::vector<uint64_t> boundary_hashes_;  ///< The least name hash of each group but the first.
    uint32_t column_count_ = 0;
};

/// The paths from a coordinator to the workers during one query. The relays are the workers of one column.
/// A cell keeps its worker while that is responsive, because it can retain output of the query. Not thread-safe.
class QueryRoutes {
public:
    /// `grid` is ignored unless the plan of `query` uses relays.
    QueryRoutes(const ExecutableQuery& query, std::shared_ptr<const WorkerGrid> grid);

    /// Returns nullptr if the query does not use relays.
    [[nodiscard]] const WorkerGrid* GetGrid() const { return grid_.get(); }
    /// Returns the worker to call in order to reach `worker`, which can be `worker` itself.
    [[nodiscard]] std::shared_ptr<WorkerClient> SelectRelay(const std::shared_ptr<WorkerClient>& worker) const;
    /// Returns a worker `column_offset` columns after the relays. Requires a grid.
    [[nodiscard]] std::shared_ptr<WorkerClient> SelectWorker(uint64_t group_index, uint32_t column_offset) const;

private:
    std::shared_ptr<const WorkerGrid> grid_;
    uint32_t relay_column_index_ = 0;
    /// By group index and column offset.
    mutable std::map<std::pair<uint32_t, uint32_t>, std::shared_ptr<WorkerClient>> selected_workers_;
};

}  // namespace splitplan
