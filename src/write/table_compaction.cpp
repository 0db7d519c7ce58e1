#include "write/table_compaction.hpp"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "storage/retention_check.hpp"
#include "storage/segment_tree.hpp"
#include "write/sql/table_queues.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxMergesPerBatch = 64;
/// About one key range.
constexpr uint64_t kBatchBytesPerWorker = uint64_t{1} << 30;
constexpr uint64_t kMaxSmallMergeBytes = uint64_t{128} << 20;
constexpr std::chrono::minutes kFailedMergeDelay(10);
/// Views are about to cover new segments, and a merge would void that work, so it omits them for this long.
constexpr std::chrono::seconds kViewGracePeriod(15);
constexpr std::chrono::milliseconds kBusyPollInterval(100);

MergeClass ClassifyMerge(const PartitionRuns& plan) {
    return SumRuns(plan.runs, &RunSummary::byte_count) > kMaxSmallMergeBytes ? MergeClass::kLarge : MergeClass::kSmall;
}

std::vector<PartitionRuns> ExcludeRuns(const TableLayout& layout, const std::set<uint64_t>& excluded_segment_ids) {
    std::vector<PartitionRuns> partitions = layout.GetPartitions();
    for (PartitionRuns& partition : partitions) {
        for (RunSummary& run : partition.runs) {
            run.is_excluded = layout.ContainsAnySegment(run, excluded_segment_ids);
        }
    }
    return partitions;
}

/// Returns the uncovered segments of each view of `table` that has both those and parts.
std::vector<std::set<uint64_t>> ListUncoveredSegments(ManifestStore& manifests, const proto::TableState& table) {
    std::vector<std::set<uint64_t>> segment_ids;
    for (const proto::ViewState& view : table.views()) {
        if (view.part_root().segment_count() > 0 && view.uncovered_root().segment_count() > 0) {
            std::set<uint64_t>& ids = segment_ids.emplace_back();
            VisitTree(manifests, view.uncovered_root(),
                      {.visit_segment = [&](const proto::Segment& segment) { ids.insert(segment.segment_id()); }});
        }
    }
    return segment_ids;
}

/// A merge with an uncovered input discards the view parts of its other inputs. So this merges only runs that the same
/// views cover, and for each partition only those of one such class, because a commit unites a partition's merges.
std::vector<PartitionRuns> PlanMergesByCoverage(const TableLayout& layout, const std::vector<PartitionRuns>& partitions,
                                                const std::vector<std::set<uint64_t>>& uncovered_segment_ids,
                                                const CompactionPolicy& policy) {
    std::map<uint64_t, size_t> class_by_run;
    size_t class_count = 1;
    for (const PartitionRuns& partition : partitions) {
        std::map<std::vector<bool>, size_t> class_by_coverage;
        for (const RunSummary& run : partition.runs) {
            std::vector<bool> coverage;
            std::ranges::transform(uncovered_segment_ids, std::back_inserter(coverage),
                                   [&](const auto& ids) { return layout.ContainsAnySegment(run, ids); });
            class_by_run[run.first_segment_id] =
                class_by_coverage.try_emplace(std::move(coverage), class_by_coverage.size()).first->second;
        }
        class_count = std::max(class_count, class_by_coverage.size());
    }
    std::vector<PartitionRuns> plans;
    std::map<std::string, size_t> class_by_partition;
    for (size_t class_index = 0; class_index < class_count; ++class_index) {
        std::vector<PartitionRuns> class_partitions = partitions;
        for (PartitionRuns& partition : class_partitions) {
            for (RunSummary& run : partition.runs) {
                run.is_excluded |= class_by_run.at(run.first_segment_id) != class_index;
            }
        }
        for (PartitionRuns& plan : PlanCompaction(layout.GetTable(), class_partitions, policy)) {
            if (class_by_partition.try_emplace(plan.partition_value, class_index).first->second == class_index) {
                plans.push_back(std::move(plan));
            }
        }
    }
    return plans;
}

void LogFailure(const proto::TableSchema& table, const Error& error) {
    // The message can quote the table's values.
    spdlog::warn("compaction of table_id={} failed with {}; `splitplan compact` prints the cause", table.table_id(),
                 error.GetCodeName());
}

}  // namespace

TableCompactor::TableCompactor(const proto::MaintenanceConfig& config, Committer& committer, WarmOutputs warm_outputs)
    : committer_(committer),
      warm_outputs_(std::move(warm_outputs)),
      policy_{.is_leveled = config.uses_leveled_compaction()},
      row_group_row_count_(config.row_group_row_count()) {
    if (config.max_run_row_count() > 0) {
        policy_.max_run_row_count = config.max_run_row_count();
    }
}

std::shared_ptr<const TableLayout> TableCompactor::ReadLayout(const PinnedSnapshot& snapshot,
                                                              const std::string& table_name) {
    const proto::TableState& table = snapshot.GetTable(table_name);
    std::unique_lock lock(mutex_);
    const auto previous = tables_[table.schema().table_id()].layout;
    lock.unlock();
    auto layout = std::make_shared<const TableLayout>(committer_.GetDatabase().GetManifests(), table, previous.get());
    lock.lock();
    return tables_[table.schema().table_id()].layout = std::move(layout);
}

proto::CompactResponse TableCompactor::CompactTable(const RewriteClient& rewrites, const std::string& table_name) {
    CompactionPolicy policy = policy_;
    policy.is_full = true;
    const uint64_t last_arrival_id = committer_.GetDatabase().PinHead()->GetTable(table_name).last_segment_id();
    BatchResult total;
    while (true) {
        rewrites.CheckNotCancelled();
        const SnapshotPointer head = committer_.GetDatabase().PinHead();
        const auto layout =
            ReadRetainedSnapshot(committer_.GetDatabase(), *head, [&] { return ReadLayout(*head, table_name); });
        std::vector<PartitionRuns> partitions = ExcludeRuns(*layout, total.failed_segment_ids);
        for (PartitionRuns& partition : partitions) {
            std::erase_if(partition.runs, [&](const auto& run) { return run.first_arrival_id > last_arrival_id; });
            for (RunSummary& run : partition.runs) {
                // Concurrent corrections would otherwise keep the loop from ending. The output of another merge can
                // have rows that were deleted before this call.
                if (run.deleted_row_count > 0 && run.first_segment_id > last_arrival_id &&
                    std::ranges::all_of(layout->ListSegments({run}), [&](const proto::Segment& segment) {
                        return !segment.has_deletion_vector() || total.output_run_ids.contains(segment.run().run_id());
                    })) {
                    run.deleted_row_count = 0;
                }
            }
        }
        std::vector<PartitionRuns> plans = PlanCompaction(layout->GetTable(), partitions, policy);
        if (plans.empty()) {
            if (total.error) {
                throw Error(*total.error);
            }
            total.response.set_snapshot_id(total.response.snapshot_id() > 0 ? total.response.snapshot_id()
                                                                            : head->GetId());
            return total.response;
        }
        BatchResult batch = RunBatch(rewrites, *layout, std::move(plans), /*is_background=*/false);
        if (batch.error) {
            CheckNotCollected(committer_.GetDatabase(), *head, *batch.error);
            if (batch.error->IsRetryable()) {
                throw Error(*batch.error);
            }
        }
        if (batch.response.removed_segment_count() == 0) {
            std::this_thread::sleep_for(kBusyPollInterval);
        }
        proto::CompactResponse& response = total.response;
        response.set_snapshot_id(std::max(response.snapshot_id(), batch.response.snapshot_id()));
        response.set_removed_segment_count(response.removed_segment_count() + batch.response.removed_segment_count());
        response.set_added_segment_count(response.added_segment_count() + batch.response.added_segment_count());
        total.failed_segment_ids.merge(batch.failed_segment_ids);
        total.output_run_ids.merge(batch.output_run_ids);
        total.error = total.error ? total.error : batch.error;
    }
}

bool TableCompactor::RunBackgroundMerges(const RewriteClient& rewrites, MergeClass merge_class) {
    const auto tables = committer_.GetDatabase().PinHead()->GetManifest().tables();
    std::set<uint64_t> table_ids;
    bool has_merged = false;
    for (const proto::TableState& table : tables) {
        if (rewrites.GetStopToken().stop_requested()) {
            return false;
        }
        table_ids.insert(table.schema().table_id());
        try {
            has_merged |= RunBackgroundBatch(rewrites, table, merge_class);
        } catch (const Error& error) {
            LogFailure(table.schema(), error);
        }
    }
    const std::scoped_lock lock(mutex_);
    std::erase_if(tables_, [&](const auto& table) {
        return !table_ids.contains(table.first) && table.second.busy_segment_ids.empty();
    });
    return has_merged;
}

TableCompactor::SegmentIds TableCompactor::ListExcludedSegments(const proto::TableState& table,
                                                                const std::vector<SegmentIds>& uncovered_ids) {
    const auto now = Clock::now();
    std::unique_lock lock(mutex_);
    TableState& state = tables_[table.schema().table_id()];
    if (now >= state.retry_time) {
        state.failed_segment_ids.clear();
    }
    SegmentIds excluded_ids = state.busy_segment_ids;
    excluded_ids.insert(state.failed_segment_ids.begin(), state.failed_segment_ids.end());
    for (const auto& [segment_id, backoff] : state.crash_backoffs) {
        if (!backoff.CanRun(now)) {
            excluded_ids.insert(segment_id);
        }
    }
    auto& recent_ids = state.recent_segment_ids;
    for (; !recent_ids.empty() && now - recent_ids.front().first >= kViewGracePeriod; recent_ids.pop_front()) {
        state.last_overdue_segment_id = recent_ids.front().second;
    }
    if (table.last_segment_id() > (recent_ids.empty() ? state.last_overdue_segment_id : recent_ids.back().second)) {
        recent_ids.emplace_back(now, table.last_segment_id());
    }
    const uint64_t last_overdue_id = state.last_overdue_segment_id;
    lock.unlock();

    for (const SegmentIds& ids : uncovered_ids) {
        excluded_ids.insert(ids.upper_bound(last_overdue_id), ids.end());
    }
    return excluded_ids;
}

void TableCompactor::RecordBackgroundResult(uint64_t table_id, BatchResult& batch) {
    const std::scoped_lock lock(mutex_);
    TableState& state = tables_[table_id];
    if (!batch.failed_segment_ids.empty()) {
        state.failed_segment_ids.merge(batch.failed_segment_ids);
        state.retry_time = Clock::now() + kFailedMergeDelay;
    }
    std::erase_if(state.crash_backoffs,
                  [&](const auto& entry) { return batch.merged_segment_ids.contains(entry.first); });
    size_t suspended_count = 0;
    for (const uint64_t segment_id : batch.crashed_segment_ids) {
        CrashBackoff& backoff = state.crash_backoffs[segment_id];
        backoff.RecordCrash(Clock::now());
        suspended_count += backoff.IsSuspended() ? 1 : 0;
    }
    if (suspended_count > 0) {
        spdlog::error(
            "background compaction of table_id={} omits segment_count={} from now on, because their merge "
            "crashed workers repeatedly; `splitplan compact` tries it again",
            table_id, suspended_count);
    }
}

bool TableCompactor::RunBackgroundBatch(const RewriteClient& rewrites, const proto::TableState& listed_table,
                                        MergeClass merge_class) {
    const uint64_t table_id = listed_table.schema().table_id();
    const std::string version = listed_table.root().digest() + std::to_string(listed_table.schema().schema_version());
    std::unique_lock lock(mutex_);
    if (tables_[table_id].compacted_versions[merge_class] == version) {
        return false;
    }
    lock.unlock();

    const SnapshotPointer head = committer_.GetDatabase().PinHead();
    const auto layout = ReadLayout(*head, listed_table.schema().name());
    const auto uncovered_ids = ListUncoveredSegments(committer_.GetDatabase().GetManifests(), layout->GetTable());
    const SegmentIds excluded_ids = ListExcludedSegments(layout->GetTable(), uncovered_ids);
    std::vector<PartitionRuns> plans =
        PlanMergesByCoverage(*layout, ExcludeRuns(*layout, excluded_ids), uncovered_ids, policy_);
    std::erase_if(plans, [&](const PartitionRuns& plan) { return ClassifyMerge(plan) != merge_class; });
    if (plans.empty()) {
        lock.lock();
        tables_[table_id].compacted_versions[merge_class] =
            excluded_ids.empty() && uncovered_ids.empty() ? version : "";
        return false;
    }
    if (CommitQueue(committer_.GetDatabase().GetCatalog(), MakeMergeBarrierPrefix(table_id)).IsContended()) {
        return false;
    }
    BatchResult batch = RunBatch(rewrites, *layout, std::move(plans), /*is_background=*/true);
    if (batch.error) {
        CheckNotCollected(committer_.GetDatabase(), *head, *batch.error);
        LogFailure(listed_table.schema(), *batch.error);
    }
    RecordBackgroundResult(table_id, batch);
    const proto::CompactResponse& response = batch.response;
    if (response.removed_segment_count() == 0) {
        return false;
    }
    spdlog::info("compacted table_id={} removed_segment_count={} added_segment_count={} snapshot_id={}", table_id,
                 response.removed_segment_count(), response.added_segment_count(), response.snapshot_id());
    return true;
}

TableCompactor::BatchResult TableCompactor::RunBatch(const RewriteClient& rewrites, const TableLayout& layout,
                                                     std::vector<PartitionRuns> plans, bool is_background) {
    const uint64_t table_id = layout.GetTable().schema().table_id();
    SegmentIds claimed_ids;
    const absl::Cleanup release_inputs = [&] {
        const std::scoped_lock lock(mutex_);
        std::erase_if(tables_[table_id].busy_segment_ids, [&](uint64_t id) { return claimed_ids.contains(id); });
    };
    proto::MergeSegmentsRequest request;
    request.set_is_background(is_background);
    request.set_row_group_row_count(layout.GetTable().schema().cluster_column_ids().empty() ? 0 : row_group_row_count_);
    request.set_is_large(ClassifyMerge(plans.front()) == MergeClass::kLarge);
    std::erase_if(plans, [merge_class = ClassifyMerge(plans.front())](const auto& plan) {
        return ClassifyMerge(plan) != merge_class;
    });
    MergeBatch batch(
        committer_, rewrites, layout,
        ClaimMerges(layout, std::move(plans), kBatchBytesPerWorker * rewrites.CountWorkers(), claimed_ids));
    if (claimed_ids.empty()) {
        return {};
    }
    BatchResult result{.response = batch.CommitMerges(request, warm_outputs_),
                       .merged_segment_ids = claimed_ids,
                       .output_run_ids = batch.GetOutputRunIds()};
    for (const auto& [merge, error] : batch.GetFailures()) {
        SegmentIds input_ids = CollectSegmentIds(merge.GetInputs());
        std::erase_if(result.merged_segment_ids, [&](uint64_t id) { return input_ids.contains(id); });
        if (error.GetCode() == ErrorCode::kWorkersCrashed) {
            result.crashed_segment_ids.merge(input_ids);
        } else if (!error.IsRetryable()) {
            result.failed_segment_ids.merge(input_ids);
        }
        if (!result.error || error.IsRetryable()) {
            result.error = error;
        }
    }
    return result;
}

std::vector<RunMerge> TableCompactor::ClaimMerges(const TableLayout& layout, std::vector<PartitionRuns> plans,
                                                  uint64_t max_byte_count, SegmentIds& claimed_ids) {
    const uint64_t table_id = layout.GetTable().schema().table_id();
    std::vector<RunMerge> merges;
    uint64_t byte_count = 0;
    for (PartitionRuns& plan : plans) {
        byte_count += SumRuns(plan.runs, &RunSummary::byte_count);
        if (merges.size() == kMaxMergesPerBatch || (!merges.empty() && byte_count > max_byte_count)) {
            break;
        }
        RunMerge merge(layout, std::move(plan));
        SegmentIds input_ids = CollectSegmentIds(merge.GetInputs());
        const std::scoped_lock lock(mutex_);
        SegmentIds& busy_ids = tables_[table_id].busy_segment_ids;
        if (std::ranges::none_of(input_ids, [&](uint64_t id) { return busy_ids.contains(id); })) {
            busy_ids.insert(input_ids.begin(), input_ids.end());
            claimed_ids.merge(input_ids);
            merges.push_back(std::move(merge));
        }
    }
    return merges;
}

}  // namespace splitplan
