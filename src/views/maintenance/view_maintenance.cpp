#include "views/maintenance/view_maintenance.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/thread.hpp"

namespace splitplan {
namespace {

/// Every query pays for each uncovered segment, so new segments get their parts soon.
constexpr std::chrono::milliseconds kPollInterval(250);
/// Limits the share of time in which frequent commits keep the workers busy with views.
constexpr int kIdleFactor = 3;
constexpr std::chrono::minutes kMaxBacklogIdleTime(5);
constexpr std::chrono::minutes kFailedUpdateDelay(5);
/// Bounds the time for which a slow view delays the other views of its table.
constexpr std::chrono::seconds kSharedUpdateTimeout(20);
/// Bounds the concurrency when many tables have changed. Older updates do not count, so slow ones block no others.
constexpr size_t kMaxRecentUpdateCount = 8;
constexpr std::chrono::seconds kRecentUpdateAge(2);

}  // namespace

ViewMaintenance::ViewMaintenance(std::chrono::seconds interval, Committer& committer, const WorkerAccess& workers,
                                 JobElection& election)
    : interval_(interval),
      committer_(committer),
      rewrites_(workers, nullptr, stop_source_.get_token()),
      election_(election),
      task_("view maintenance", kPollInterval, [this] { RunPass(); }) {}

void ViewMaintenance::RunPass() {
    for (auto update = updates_.begin(); update != updates_.end();) {
        if (update->result.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
            Update finished_update = std::move(*update);
            update = updates_.erase(update);
            FinishUpdate(finished_update);
        } else {
            ++update;
        }
    }
    const auto now = Clock::now();
    if (now < next_pass_time_) {
        return;
    }
    next_pass_time_ = now + interval_;
    auto due_updates = ListDueUpdates(*committer_.GetDatabase().PinPublishedHead());
    if (!due_updates.empty() && !election_.TryAcquireLeadership()) {
        return;
    }
    size_t recent_count = std::ranges::count_if(
        updates_, [&](const Update& update) { return now - update.start_time < kRecentUpdateAge; });
    for (std::vector<UpdatedView>& views : due_updates) {
        if (recent_count++ < kMaxRecentUpdateCount) {
            StartUpdate(std::move(views));
        }
    }
    next_pass_time_ = now;
}

std::optional<ViewMaintenance::UpdatedView> ViewMaintenance::DescribeDueView(const proto::TableState& table,
                                                                             const proto::ViewState& view,
                                                                             UpdateScope scope) {
    const bool is_in_first_build = IsInFirstBuild(table, view);
    if (scope == UpdateScope::kBacklog && (view.was_built() || is_in_first_build) &&
        view.segment_root().row_count() <= kMaxSmallMergeRowCount) {
        return std::nullopt;
    }
    UpdatedView updated_view{.key = {view.schema().table_id(), scope},
                             .name = view.name(),
                             .version = std::format("{}/{}/{}", table.root().digest(), view.part_root().digest(),
                                                    table.schema().schema_version()),
                             .uncovered_row_count = view.uncovered_root().row_count(),
                             .is_in_first_build = is_in_first_build};
    const auto now = Clock::now();
    ViewProgress& progress = progress_by_key_[updated_view.key];
    if (std::exchange(progress.is_in_first_build, is_in_first_build) && !is_in_first_build &&
        scope == UpdateScope::kRecent) {
        spdlog::info("materialized view {} has finished its first build with covered_row_count={} of row_count={}",
                     view.name(), CountCoveredRows(table, view), table.root().row_count());
    }
    // A command has covered or deleted rows, which can be those that caused the crashes.
    if (!progress.crash_backoff.CanRun(now) && updated_view.uncovered_row_count < progress.crashed_row_count) {
        progress.crash_backoff = {};
    }
    const bool is_due = !progress.is_updating && progress.complete_version != updated_view.version &&
                        now >= progress.next_update_time && progress.crash_backoff.CanRun(now);
    return is_due ? std::optional(std::move(updated_view)) : std::nullopt;
}

std::vector<std::vector<ViewMaintenance::UpdatedView>> ViewMaintenance::ListDueUpdates(const PinnedSnapshot& head) {
    std::set<uint64_t> view_ids;
    std::vector<std::vector<UpdatedView>> due_updates;
    for (const proto::TableState& table : head.GetManifest().tables()) {
        std::map<std::tuple<UpdateScope, bool, bool>, std::vector<UpdatedView>> shared_updates;
        for (const proto::ViewState& view : table.views()) {
            view_ids.insert(view.schema().table_id());
            for (const UpdateScope scope : {UpdateScope::kRecent, UpdateScope::kBacklog}) {
                auto due_view = DescribeDueView(table, view, scope);
                if (!due_view) {
                    continue;
                }
                const bool is_first = due_view->is_in_first_build;
                // Only upkeep has a timeout, and only a user's view can have a slow expression.
                const bool is_upkeep = scope == UpdateScope::kRecent && !is_first;
                const bool is_alone =
                    progress_by_key_[due_view->key].is_isolated || (!is_upkeep && !view.is_automatic());
                (is_alone ? due_updates.emplace_back()
                          : shared_updates[{scope, is_first, is_first && view.urgent_row_count() > 0}])
                    .push_back(std::move(*due_view));
            }
        }
        std::ranges::move(std::views::values(shared_updates), std::back_inserter(due_updates));
    }
    std::erase_if(progress_by_key_, [&](const auto& entry) {
        return !entry.second.is_updating && !view_ids.contains(entry.first.first);
    });
    std::ranges::sort(due_updates, {},
                      [&](const auto& views) { return progress_by_key_[views.front().key].next_update_time; });
    return due_updates;
}

void ViewMaintenance::StartUpdate(std::vector<UpdatedView> views) {
    const auto now = Clock::now();
    ViewUpdateRequest request{.scope = views.front().key.second, .failed_builds = &failed_builds_};
    std::ranges::transform(views, std::back_inserter(request.names), &UpdatedView::name);
    if (views.size() > 1 && request.scope == UpdateScope::kRecent && !views.front().is_in_first_build) {
        request.deadline = now + kSharedUpdateTimeout;
    }
    auto result =
        StartAsyncTask([this, request = std::move(request)] { return RunViewUpdate(committer_, rewrites_, request); });
    for (const UpdatedView& view : views) {
        progress_by_key_[view.key].is_updating = true;
    }
    updates_.push_back({.views = std::move(views), .start_time = now, .result = std::move(result)});
}

void ViewMaintenance::FinishUpdate(Update& update) {
    const auto now = Clock::now();
    const bool is_backlog = update.views.front().key.second == UpdateScope::kBacklog;
    // An update is collected up to kPollInterval after its end.
    const auto idle_time = std::min<Clock::duration>(kIdleFactor * (now - update.start_time - kPollInterval),
                                                     is_backlog ? kMaxBacklogIdleTime : interval_);
    for (const UpdatedView& view : update.views) {
        ViewProgress& progress = progress_by_key_[view.key];
        progress.is_updating = false;
        progress.next_update_time = now + idle_time;
    }
    try {
        const ViewUpdateResult result = update.result.get();
        for (const UpdatedView& view : update.views) {
            ViewProgress& progress = progress_by_key_[view.key];
            if (result != ViewUpdateResult::kBusy) {
                progress.crash_backoff = {};
            }
            // The tasks of a first build are background ones, which need no further limit.
            if (result == ViewUpdateResult::kCommitted && view.is_in_first_build && !is_backlog) {
                progress.next_update_time = now;
            }
            if (result == ViewUpdateResult::kComplete) {
                progress.complete_version = view.version;
                progress.is_isolated = false;
            }
        }
    } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kCancelled) {
            // The message can quote the table's values.
            spdlog::warn("a view update failed with {}; repeating `materialized-view create` prints the cause",
                         error.GetCodeName());
        }
        for (const UpdatedView& view : update.views) {
            RecordFailure(view, error, /*is_shared=*/update.views.size() > 1, progress_by_key_[view.key]);
        }
    }
}

void ViewMaintenance::RecordFailure(const UpdatedView& view, const Error& error, bool is_shared,
                                    ViewProgress& progress) {
    const bool has_crashed = error.GetCode() == ErrorCode::kWorkersCrashed;
    if (!has_crashed && (error.IsRetryable() || error.GetCode() == ErrorCode::kTableNotFound)) {
        return;
    }
    progress.is_isolated = true;
    if (is_shared || error.GetCode() == ErrorCode::kCancelled) {
        return;
    }
    if (!has_crashed) {
        progress.next_update_time = Clock::now() + kFailedUpdateDelay;
        return;
    }
    progress.crash_backoff.RecordCrash(Clock::now());
    progress.crashed_row_count = view.uncovered_row_count;
    if (progress.crash_backoff.IsSuspended()) {
        spdlog::error(
            "background updates of view_id={} are suspended, because they crashed workers repeatedly; drop "
            "the view, or repeat `materialized-view create` to try again",
            view.key.first);
    }
}

}  // namespace splitplan
