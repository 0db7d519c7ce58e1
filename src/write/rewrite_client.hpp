// Runs segment rewrites on the workers.
#pragma once

#include <grpcpp/server_context.h>

#include <exception>
#include <stop_token>
#include <vector>

#include "bridge/batch_buffer.hpp"
#include "catalog/membership.hpp"
#include "proto/compaction.grpc.pb.h"
#include "query/run_query.hpp"
#include "rpc/channel.hpp"
#include "scheduler/worker_pool.hpp"
#include "storage/database.hpp"
#include "storage/table_change.hpp"
#include "storage/table_layout.hpp"
#include "write/rewrite_placement.hpp"

namespace splitplan {

class RewriteClient;

/// What a coordinator needs to run rewrites and its own queries.
struct WorkerAccess {
    const NodeDirectory& directory;
    QueryResources queries;
    /// Adds parts to `change` so that the views of its table cover the segments that it adds.
    std::function<void(Database& database, const PinnedSnapshot& head, const RewriteClient& rewrites, LeaseId lease_id,
                       TableChange& change)>
        cover_new_segments = [](auto&&...) {};
    /// Adds edits to `change` that keep view parts valid although it deletes rows from their segments.
    decltype(cover_new_segments) correct_view_parts = [](auto&&...) {};
    std::shared_ptr<RewritePlacement> rewrite_placement = std::make_shared<RewritePlacement>();
};

struct Rewrite {
    SegmentGroup input_segments;
    SegmentGroup removed_segments;  ///< The inputs that output_segments replace.
    SegmentGroup output_segments;
    std::vector<SegmentUpdate> updated_segments;
    std::exception_ptr error;  ///< If set, the rewrite has no removed or output segments.

    void AddToChange(TableChange& change) const;
};

/// Serves one operation, which ends early if `parent_call` is cancelled or `stop_token` is stopped. Thread-safe.
class RewriteClient {
public:
    RewriteClient(const WorkerAccess& workers, const grpc::ServerContext* parent_call, std::stop_token stop_token = {});

    /// Runs `request` once with each group as its segments, one at a time per worker. A retryable failure moves the
    /// group to another worker. Once a group has failed, the groups that have not started get its error.
    [[nodiscard]] std::vector<Rewrite> RewriteGroups(const proto::RewriteSegmentsRequest& request,
                                                     std::span<const SegmentGroup> groups) const;
    /// Runs `request` on the input segments of `rewrite`, starting with one worker, and sets its other members.
    void RunRewrite(proto::RewriteSegmentsRequest request, size_t worker_index, Rewrite& rewrite) const;
    /// Calls one worker, and after a retryable failure the next.
    [[nodiscard]] proto::MergeSegmentsResponse MergeSegments(const proto::MergeSegmentsRequest& request,
                                                             size_t worker_index) const;
    /// Calls `run_task` with each index below `task_count`, one at a time per worker index.
    void DistributeTasks(size_t task_count,
                         const std::function<void(size_t task_index, size_t worker_index)>& run_task) const;
    /// Returns at least 1.
    [[nodiscard]] size_t CountWorkers() const { return std::max<size_t>(workers_.directory.ListNodes()->size(), 1); }
    /// Returns the sum over the workers, and at least 1.
    [[nodiscard]] size_t CountThreads() const;
    [[nodiscard]] const WorkerAccess& GetWorkers() const { return workers_; }
    [[nodiscard]] const std::stop_token& GetStopToken() const { return stop_token_; }
    /// Throws CANCELLED if the operation must end.
    void CheckNotCancelled() const;

private:
    using WorkerCall = std::function<grpc::Status(proto::CompactionService::Stub&, grpc::ClientContext&)>;

    /// Throws WORKERS_CRASHED if the call is the likely cause of lost workers.
    void CallWithFailover(const WorkerCall& call, size_t worker_index, bool is_background) const;
    /// Sets `has_lost_worker` if an established connection fails during the call. Appends the worker to
    /// `unavailable_worker_names`, those of the earlier attempts, if it reports UNAVAILABLE itself.
    void CallWorker(const WorkerCall& call, size_t worker_index, size_t attempt_index, bool& has_lost_worker,
                    std::vector<std::string>& unavailable_worker_names) const;

    const WorkerAccess& workers_;
    const grpc::ServerContext* parent_call_;
    std::stop_token stop_token_;
};

}  // namespace splitplan
