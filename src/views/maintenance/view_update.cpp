#include "views/maintenance/view_update.hpp"

#include <spdlog/spdlog.h>

#include "base/digest.hpp"
#include "catalog/leader_election.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/fault_point.hpp"
#include "storage/retention_check.hpp"
#include "storage/segment_tree.hpp"
#include "storage/view_planner.hpp"
#include "views/maintenance/view_layout.hpp"
#include "views/maintenance/view_tasks.hpp"

namespace splitplan {
namespace {

// These bound the work that a crash or a concurrent compaction loses.
constexpr size_t kTaskCountPerWorker = 8;
constexpr uint64_t kLargePartCount = 2;
constexpr uint64_t kLargeBuildRowCount = 64 << 10;

/// Adds the tasks of one view to an update.
class UpdatePlanner {
public:
    UpdatePlanner(ManifestStore& manifests, const ViewLocation& location, const RewriteClient& rewrites,
                  ViewTasks& tasks)
        : manifests_(manifests),
          table_(*location.table),
          view_(*location.view),
          worker_count_(rewrites.CountWorkers()),
          thread_count_(rewrites.CountThreads()),
          max_part_row_count_(GetMaxPartRowCount(thread_count_)),
          tasks_(tasks),
          initial_task_count_(tasks.GetCount()) {}

    void PlanTasks(uint64_t last_segment_id) {
        if (!view_.was_built()) {
            PlanRollups();
        }
        if (CountTasks() == 0) {
            PlanBuilds(last_segment_id);
        }
        if (CountTasks() == 0 || view_.uncovered_root().row_count() <= kMaxViewBuildRowCount) {
            PlanMerges();
        }
    }

private:
    [[nodiscard]] size_t CountTasks() const { return tasks_.GetCount() - initial_task_count_; }
    [[nodiscard]] bool IsFull() const {
        return CountTasks() >= kTaskCountPerWorker * worker_count_ ||
               input_row_count_ >= kLargePartCount * max_part_row_count_;
    }

    /// Uses the smallest finer view that has a part of which this view covers nothing.
    void PlanRollups() {
        std::multimap<uint64_t, const proto::ViewState*> fine_views;
        for (const proto::ViewState& other : table_.views()) {
            if (other.uncovered_root().row_count() < view_.uncovered_root().row_count() &&
                tasks_.CanRollUp(view_, other)) {
                fine_views.emplace(other.segment_root().row_count(), &other);
            }
        }
        for (const auto& [row_count, fine_view] : fine_views) {
            PlanRollupsFrom(*fine_view);
            if (CountTasks() > 0) {
                return;
            }
        }
    }

    /// One task reads the fine parts that lie in one period.
    void PlanRollupsFrom(const proto::ViewState& fine_view) {
        struct Rollup {
            SegmentGroup base_segments;
            SegmentGroup fine_segments;
        };
        const PeriodFinder find_periods = ReadBuildLayout(manifests_, table_, view_, thread_count_).find_periods;
        std::map<PeriodRange, std::vector<Rollup>> rollups;  // The key is nullopt for a part with several periods.
        for (const proto::Segment& entry : SearchTree(manifests_, fine_view.part_root(), {})) {
            const proto::ViewPart& part = entry.view_part();
            auto base_segments = FindSegmentsById(manifests_, view_.uncovered_root(), part.base_segments());
            auto fine_segments = FindSegmentsById(manifests_, fine_view.segment_root(), part.view_segments());
            const uint64_t fine_row_count = SumRowCounts(fine_segments);
            if (base_segments.empty() || SumRowCounts(base_segments) != part.base_row_count() ||
                fine_row_count > max_part_row_count_) {
                continue;
            }
            const PeriodRange periods = find_periods(base_segments.front());
            const bool has_one_period =
                std::ranges::all_of(base_segments, std::bind_front(AreOnePeriod, periods), find_periods);
            std::vector<Rollup>& group = rollups[has_one_period ? periods : std::nullopt];
            if (group.empty() || !has_one_period ||
                SumRowCounts(group.back().fine_segments) + fine_row_count > max_part_row_count_) {
                group.emplace_back();
            }
            std::ranges::move(base_segments, std::back_inserter(group.back().base_segments));
            std::ranges::move(fine_segments, std::back_inserter(group.back().fine_segments));
        }
        for (Rollup& rollup : rollups | std::views::reverse | std::views::values | std::views::join) {
            if (!IsFull()) {
                input_row_count_ += SumRowCounts(rollup.fine_segments);
                tasks_.AddRollup(view_, std::move(rollup.base_segments), fine_view, std::move(rollup.fine_segments));
            }
        }
    }

    /// Returns the uncovered segments up to `last_segment_id` among the last `row_count` uncovered rows, or slightly
    /// more.
    [[nodiscard]] SegmentGroup ListNewestSegments(uint64_t row_count, uint64_t last_segment_id) const {
        uint64_t remaining_row_count = view_.uncovered_root().row_count();
        const auto try_skip_rows = [&](uint64_t skipped_row_count) {
            const bool is_skipped = remaining_row_count >= row_count + skipped_row_count;
            remaining_row_count -= is_skipped ? skipped_row_count : 0;
            return is_skipped;
        };
        SegmentGroup segments;
        const auto enter_node = [&](const proto::NodeReference& node) {
            return !segments.empty() || !try_skip_rows(node.row_count());
        };
        const auto visit_segment = [&](const proto::Segment& segment) {
            if (!segments.empty() || !try_skip_rows(CountLiveRows(segment))) {
                segments.push_back(segment);
            }
        };
        VisitTree(manifests_, view_.uncovered_root(), {.enter_node = enter_node, .visit_segment = visit_segment});
        std::erase_if(segments, [&](const proto::Segment& segment) {
            // A compaction gives the rows a new segment_id.
            const uint64_t arrival_id = segment.run().first_arrival_id();
            return segment.segment_id() > last_segment_id && (arrival_id == 0 || arrival_id > last_segment_id);
        });
        return segments;
    }

    /// Most queries read the latest partitions, so those come first.
    void PlanBuilds(uint64_t last_segment_id) {
        SegmentGroup segments;
        for (uint64_t row_count = (kLargePartCount + 1) * max_part_row_count_;; row_count *= 2) {
            segments = ListNewestSegments(row_count, last_segment_id);
            if (!segments.empty() || row_count > view_.uncovered_root().row_count()) {
                break;
            }
        }
        SegmentGroups groups = PlanViewBuilds(segments, ReadBuildLayout(manifests_, table_, view_, thread_count_));
        // Late rows keep uncovering small segments of recent partitions, which must not take every task.
        const auto is_large = [](const SegmentGroup& group) { return SumRowCounts(group) >= kLargeBuildRowCount; };
        const bool has_large_group = std::ranges::any_of(groups, is_large);
        for (auto& group : std::views::reverse(groups)) {
            const bool has_spare_task = !has_large_group || CountTasks() < kTaskCountPerWorker * worker_count_ / 2;
            if (!IsFull() && (has_spare_task || is_large(group))) {
                input_row_count_ += SumRowCounts(group);
                tasks_.AddBuild(view_, std::move(group), /*is_background=*/!view_.was_built());
            }
        }
    }

    void PlanMerges() {
        for (auto& group : PlanViewMerges(ReadMergeLayout(manifests_, table_, view_))) {
            if (!IsFull()) {
                tasks_.AddMerge(view_, std::move(group));
            }
        }
    }

    ManifestStore& manifests_;
    const proto::TableState& table_;
    const proto::ViewState& view_;
    size_t worker_count_;
    size_t thread_count_;
    uint64_t max_part_row_count_;
    uint64_t input_row_count_ = 0;
    ViewTasks& tasks_;
    size_t initial_task_count_;
};

void CommitEdits(Committer& committer, LeaseId lease_id, const TableChange& change) {
    if (!change.view_edits.empty()) {
        committer.CommitChange({.lease_id = lease_id, .batch_id = "view-" + GenerateRandomId()}, change);
    }
}

}  // namespace

ViewLocation LocateView(const PinnedSnapshot& snapshot, const std::string& name) {
    if (const auto location = FindView(snapshot, name)) {
        return *location;
    }
    throw Error(ErrorCode::kTableNotFound,
                "materialized view \"{}\" does not exist in snapshot_id={}; `materialized-view list` shows the views",
                name, snapshot.GetId());
}

ViewUpdateResult RunViewUpdate(Committer& committer, const RewriteClient& rewrites, std::span<const std::string> names,
                               uint64_t last_segment_id, std::chrono::steady_clock::time_point deadline) {
    Database& database = committer.GetDatabase();
    SnapshotPointer head = database.PinHead();
    const auto plan_tasks = [&](const ViewLocation& location, ViewTasks& tasks) {
        ReadRetainedSnapshot(database, *head, [&] {
            UpdatePlanner(database.GetManifests(), location, rewrites, tasks).PlanTasks(last_segment_id);
        });
    };
    const std::string table_name = LocateView(*head, names.front()).table->schema().name();
    // The elections only avoid duplicate work.
    std::map<uint64_t, LeaderElection> elections;
    bool is_complete = true;
    for (const std::string& name : names) {
        const ViewLocation location = LocateView(*head, name);
        ViewTasks tasks(*location.table);
        plan_tasks(location, tasks);
        if (tasks.GetCount() > 0) {
            is_complete = false;
            const uint64_t view_id = location.view->schema().table_id();
            const auto election =
                elections.try_emplace(view_id, database.GetCatalog().GetClient(), std::format("view-{}", view_id))
                    .first;
            if (!election->second.TryAcquireLeadership()) {
                elections.erase(election);
            }
        }
    }
    if (elections.empty()) {
        return is_complete ? ViewUpdateResult::kComplete : ViewUpdateResult::kBusy;
    }
    head = database.PinHead();  // A previous leader can have committed since the first plan.
    const proto::TableState& table = head->GetTable(table_name);
    ViewTasks tasks(table);
    for (const proto::ViewState& view : table.views()) {
        if (elections.contains(view.schema().table_id())) {
            plan_tasks({.table = &table, .view = &view}, tasks);
        }
    }
    const auto lease = database.CreateWriter();
    TableChange change{.operation = TableOperation::kUpdateView, .table = table.schema()};
    tasks.LimitTasks(database, deadline);
    std::vector<Error> errors = tasks.RunTasks(rewrites, lease->GetId(), change);
    CommitEdits(committer, lease->GetId(), change);
    for (const Error& error : errors) {
        CheckNotCollected(database, *head, error);
    }
    std::erase_if(errors, [&](const Error& error) {
        return std::ranges::any_of(table.views(), [&](const proto::ViewState& view) {
            return database.GetDamagedViewSegments().AddLostSegment(
                error, SearchTree(database.GetManifests(), view.segment_root(), {}));
        });
    });
    DiscardDamagedParts(committer);
    if (!errors.empty()) {
        throw Error(*std::ranges::min_element(errors, {}, [](const Error& error) {
            return std::pair(error.GetCode() != ErrorCode::kWorkersCrashed, error.IsRetryable());
        }));
    }
    return ViewUpdateResult::kCommitted;
}

void DiscardDamagedParts(Committer& committer) {
    Database& database = committer.GetDatabase();
    // If the commit fails, the next reader of a segment reports it again.
    const std::set<std::string> object_keys = database.GetDamagedViewSegments().TakeKeys();
    if (object_keys.empty()) {
        return;
    }
    const SnapshotPointer head = database.PinHead();
    for (const proto::TableState& table : head->GetManifest().tables()) {
        TableChange change{.operation = TableOperation::kUpdateView, .table = table.schema()};
        for (const proto::ViewState& view : table.views()) {
            for (const proto::Segment& segment : SearchTree(database.GetManifests(), view.segment_root(), {})) {
                if (object_keys.contains(segment.object_key())) {
                    spdlog::warn("object_key={} of view_id={} is missing or corrupt; its part will be rebuilt",
                                 segment.object_key(), view.schema().table_id());
                    change.view_edits.push_back(
                        {.kind = ViewEdit::Kind::kDiscard, .view_id = view.schema().table_id(), .inputs = {segment}});
                }
            }
        }
        if (!change.view_edits.empty()) {
            ReachFaultPoint("view.before_discard");
            CommitEdits(committer, database.CreateWriter()->GetId(), change);
        }
    }
}

}  // namespace splitplan
