#include "write/merge_batch.hpp"

#include <algorithm>

#include "base/digest.hpp"
#include "storage/fault_point.hpp"
#include "write/correction_barrier.hpp"

namespace splitplan {
namespace {

constexpr int kMaxConflictCount = 8;
/// The first conflict covers the corrections of the whole merge, so no correction waits while those are applied.
constexpr int kConflictCountBeforeBarrier = 2;

bool HasSameSortOrder(const proto::TableSchema& left, const proto::TableSchema& right) {
    return left.table_id() == right.table_id() &&
           std::ranges::equal(left.cluster_column_ids(), right.cluster_column_ids());
}

}  // namespace

MergeBatch::MergeBatch(Committer& committer, const RewriteClient& rewrites, const TableLayout& layout,
                       std::vector<RunMerge> merges)
    : committer_(committer), rewrites_(rewrites), layout_(layout), merges_(std::move(merges)) {}

proto::CompactResponse MergeBatch::CommitMerges(proto::MergeSegmentsRequest request, const WarmOutputs& warm_outputs) {
    Database& database = committer_.GetDatabase();
    const auto lease = database.CreateWriter();
    const WriteIdentity write{.lease_id = lease->GetId(), .batch_id = "compact-" + GenerateRandomId()};
    request.set_lease_id(write.lease_id);
    proto::CompactResponse response;
    std::optional<CorrectionBarrier> barrier;
    for (int conflict_count = 0;; ++conflict_count) {
        ReachFaultPoint("compaction.before_rewrite");
        TableChange change = RunMerges(request);
        if (change.removed_segments.empty()) {
            return response;
        }
        ReachFaultPoint("compaction.before_warming");
        if (warm_outputs && conflict_count == 0) {
            warm_outputs(change.table.table_id(), change.rewritten_segments, rewrites_.GetStopToken());
        }
        try {
            // In the background, view maintenance builds the parts.
            if (!request.is_background() && !barrier) {
                rewrites_.GetWorkers().cover_new_segments(database, *database.PinHead(), rewrites_, write.lease_id,
                                                          change);
            }
            ReachFaultPoint("compaction.before_commit");
            response.set_snapshot_id(committer_.CommitChange(write, change).snapshot().snapshot_id());
            for (const proto::Segment& output : change.rewritten_segments) {
                output_run_ids_.insert(output.run().run_id());
            }
            response.set_removed_segment_count(change.removed_segments.size());
            response.set_added_segment_count(change.rewritten_segments.size());
            return response;
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kCommitConflict || conflict_count == kMaxConflictCount) {
                throw;
            }
        }
        if (conflict_count + 1 == kConflictCountBeforeBarrier) {
            barrier.emplace(database.GetCatalog().GetClient(), change.table.table_id());
        }
        const SnapshotPointer head = database.PinHead();
        const TableLayout layout(database.GetManifests(), head->GetTable(change.table.name()), &layout_);
        if (!HasSameSortOrder(layout.GetTable().schema(), change.table)) {
            return response;
        }
        for (RunMerge& merge : merges_) {
            merge.UpdateInputs(layout);
        }
    }
}

TableChange MergeBatch::RunMerges(const proto::MergeSegmentsRequest& request) {
    std::vector<std::pair<size_t, size_t>> tasks;
    for (size_t merge_index = 0; merge_index < merges_.size(); ++merge_index) {
        for (const size_t range_index : merges_[merge_index].ListPendingRanges()) {
            tasks.emplace_back(merge_index, range_index);
        }
    }
    std::vector<std::atomic_flag> has_failed(merges_.size());
    std::vector<std::optional<Error>> errors(merges_.size());
    std::atomic_flag is_unavailable;
    std::optional<Error> outage_error;
    rewrites_.DistributeTasks(tasks.size(), [&](size_t task_index, size_t worker_index) {
        const auto [merge_index, range_index] = tasks[task_index];
        try {
            if (!has_failed[merge_index].test() && !is_unavailable.test()) {
                merges_[merge_index].RunRange(range_index, rewrites_, request, worker_index);
            }
        } catch (const Error& error) {
            if (!has_failed[merge_index].test_and_set()) {
                errors[merge_index] = error;
            }
            // Each further merge would wait for the same timeouts.
            if (error.GetCode() == ErrorCode::kUnavailable && !is_unavailable.test_and_set()) {
                outage_error = error;
            }
        }
    });
    rewrites_.CheckNotCancelled();
    TableChange change{.operation = TableOperation::kCompact, .table = layout_.GetTable().schema()};
    for (size_t index = 0; RunMerge& merge : std::exchange(merges_, {})) {
        std::optional<Error>& merge_error = errors[index++];
        if (!merge_error && !merge.ListPendingRanges().empty()) {
            merge_error = outage_error;
        }
        try {
            if (!merge_error) {
                merge.AddToChange(change);
            }
        } catch (const Error& error) {
            merge_error = error;
        }
        if (merge_error) {
            failures_.push_back({.merge = std::move(merge), .error = *merge_error});
        } else {
            merges_.push_back(std::move(merge));
        }
    }
    return change;
}

}  // namespace splitplan
