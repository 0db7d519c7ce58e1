#include "views/maintenance/view_update.hpp"

#include <spdlog/spdlog.h>

#include "base/digest.hpp"
#include "catalog/leader_election.hpp"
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
/// The first window shows the view's size, by which later tasks cover several periods. The windows then grow.
constexpr uint64_t kFirstWindowRowCountPerThread = uint64_t{4} << 20;
constexpr uint64_t kWindowGrowthFactor = 8;
/// Compaction has the same share of the workers, and waits for an older query.
constexpr uint64_t kBacklogWindowRowCountPerThread = uint64_t{8} << 20;

/// Adds the tasks of one view to an update.
class UpdatePlanner {
public:
    UpdatePlanner(ManifestStore& manifests, const ViewLocation& location, const RewriteClient& rewrites,
                  const ViewUpdateRequest& request, ViewTasks& tasks)
        : manifests_(manifests),
          request_(request),
          table_(*location.table),
          view_(*location.view),
          worker_count_(rewrites.CountWorkers()),
          thread_count_(rewrites.CountThreads()),
          max_part_row_count_(GetMaxPartRowCount(thread_count_)),
          tasks_(tasks),
          initial_task_count_(tasks.GetCount()) {}

    void PlanTasks() {
        if (request_.scope == UpdateScope::kBacklog) {
            PlanMerges();
        } else if (IsInFirstBuild(table_, view_)) {
            PlanRollups();
        }
        if (CountTasks() == 0) {
            PlanBuilds();
        }
        if (request_.scope != UpdateScope::kBacklog &&
            (CountTasks() == 0 || input_row_count_ <= kMaxViewBuildRowCount)) {
            PlanMerges();
        }
    }

private:
    [[nodiscard]] size_t CountTasks() const { return tasks_.GetCount() - initial_task_count_; }
    [[nodiscard]] bool IsFull() const {
        return CountTasks() >= kTaskCountPerWorker * worker_count_ ||
               input_row_count_ >= kLargePartCount * max_part_row_count_;
    }

    [[nodiscard]] ViewPriority ChoosePriority() const {
        if (request_.scope == UpdateScope::kBacklog) {
            return ViewPriority::kBackground;
        }
        // Frequent queries scan each uncovered row, and an overloaded worker would defer an ordinary query of them.
        if (view_.urgent_row_count() > 0) {
            return ViewPriority::kUrgent;
        }
        return IsInFirstBuild(table_, view_) ? ViewPriority::kBackground : ViewPriority::kQuery;
    }

    /// It depends only on the covered rows until the end of an urgent build, so new views of a table share it.
    [[nodiscard]] uint64_t ChooseWindowRowCount() const {
        if (request_.scope == UpdateScope::kBacklog) {
            return kBacklogWindowRowCountPerThread * thread_count_;
        }
        const uint64_t covered_row_count = CountCoveredRows(table_, view_);
        const uint64_t min_row_count = kFirstWindowRowCountPerThread * thread_count_;
        const uint64_t row_count =
            std::clamp(kWindowGrowthFactor * covered_row_count, min_row_count, kLargePartCount * max_part_row_count_);
        return IsInFirstBuild(table_, view_) && view_.urgent_row_count() > 0
                   ? std::min(row_count, view_.urgent_row_count() - covered_row_count + min_row_count)
                   : row_count;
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
                fine_row_count > max_part_row_count_ ||
                GetFailureStatus(base_segments.front()) != FailedBuilds::Status::kUnknown) {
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
                tasks_.AddRollup(view_, std::move(rollup.base_segments), fine_view, std::move(rollup.fine_segments),
                                 ChoosePriority());
            }
        }
    }

    [[nodiscard]] FailedBuilds::Status GetFailureStatus(const proto::Segment& segment) const {
        return request_.failed_builds != nullptr ? request_.failed_builds->GetStatus(view_.schema().table_id(), segment)
                                                 : FailedBuilds::Status::kUnknown;
    }

    /// Most queries read the latest partitions, so those come first.
    void PlanBuilds() {
        const auto accepts_segment = [&](const proto::Segment& segment) {
            // A compaction gives the rows a new segment_id.
            const uint64_t first_arrival_id = segment.run().first_arrival_id();
            return (first_arrival_id != 0 ? first_arrival_id : segment.segment_id()) <= request_.last_segment_id &&
                   GetFailureStatus(segment) != FailedBuilds::Status::kFailed;
        };
        SegmentGroup segments = ListBuildSegments(
            manifests_, table_, view_,
            {.scope = request_.scope, .row_count = ChooseWindowRowCount(), .accepts_segment = accepts_segment});
        SegmentGroups groups;
        std::erase_if(segments, [&](const proto::Segment& segment) {
            const bool is_suspected = GetFailureStatus(segment) == FailedBuilds::Status::kSuspected;
            if (is_suspected) {
                groups.push_back({segment});
            }
            return is_suspected;
        });
        std::ranges::move(PlanViewBuilds(segments, ReadBuildLayout(manifests_, table_, view_, thread_count_)),
                          std::back_inserter(groups));
        // Late rows keep uncovering small segments of recent partitions, which must not take every task.
        const auto is_large = [](const SegmentGroup& group) { return SumRowCounts(group) >= kLargeBuildRowCount; };
        const bool has_large_group = std::ranges::any_of(groups, is_large);
        for (auto& group : std::views::reverse(groups)) {
            const bool has_spare_task = !has_large_group || CountTasks() < kTaskCountPerWorker * worker_count_ / 2;
            if (!IsFull() && (has_spare_task || is_large(group))) {
                input_row_count_ += SumRowCounts(group);
                tasks_.AddBuild(view_, std::move(group), ChoosePriority());
            }
        }
    }

    void PlanMerges() {
        for (auto& group : PlanViewMerges(ReadMergeLayout(manifests_, table_, view_))) {
            const auto scope =
                SumRowCounts(group) > kMaxSmallMergeRowCount ? UpdateScope::kBacklog : UpdateScope::kRecent;
            if (!IsFull() && (request_.scope == scope || request_.scope == UpdateScope::kAll)) {
                tasks_.AddMerge(view_, std::move(group), ChoosePriority());
            }
        }
    }

    ManifestStore& manifests_;
    const ViewUpdateRequest& request_;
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

ViewUpdateResult RunViewUpdate(Committer& committer, const RewriteClient& rewrites, const ViewUpdateRequest& request) {
    Database& database = committer.GetDatabase();
    SnapshotPointer head = database.PinHead();
    const auto plan_tasks = [&](const ViewLocation& location, ViewTasks& tasks) {
        ReadRetainedSnapshot(database, *head, [&] {
            UpdatePlanner(database.GetManifests(), location, rewrites, request, tasks).PlanTasks();
        });
    };
    const std::string table_name = LocateView(*head, request.names.front()).table->schema().name();
    // The elections only avoid duplicate work.
    std::map<uint64_t, LeaderElection> elections;
    bool is_complete = true;
    for (const std::string& name : request.names) {
        const ViewLocation location = LocateView(*head, name);
        ViewTasks tasks(*location.table);
        plan_tasks(location, tasks);
        if (tasks.GetCount() > 0) {
            is_complete = false;
            const uint64_t view_id = location.view->schema().table_id();
            const std::string election_name =
                std::format("view-{}{}", view_id, request.scope == UpdateScope::kBacklog ? "-backlog" : "");
            const auto election =
                elections.try_emplace(view_id, database.GetCatalog().GetClient(), election_name).first;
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
    tasks.LimitTasks(database, request.deadline);
    std::vector<Error> errors;
    for (const auto& [edit, error] : tasks.RunTasks(rewrites, lease->GetId(), change)) {
        if (request.failed_builds != nullptr && edit.kind == ViewEdit::Kind::kBuild &&
            error.GetCode() == ErrorCode::kQueryFailed) {
            // The message can quote the table's values.
            spdlog::warn(
                "view_id={} fails on a row of segment_count={}; repeating `materialized-view create` prints the cause",
                edit.view_id, edit.inputs.size());
            request.failed_builds->RecordFailure(edit.view_id, edit.inputs);
        } else {
            errors.push_back(error);
        }
    }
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
