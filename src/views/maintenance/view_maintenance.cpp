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

std::vector<std::vector<ViewMaintenance::UpdatedView>> ViewMaintenance::ListDueUpdates(const PinnedSnapshot& head) {
    const auto now = Clock::now();
    std::set<uint64_t> view_ids;
    std::vector<std::vector<UpdatedView>> due_updates;
    for (const proto::TableState& table : head.GetManifest().tables()) {
        std::vector<UpdatedView> shared_update;
        for (const proto::ViewState& view : table.views()) {
            UpdatedView updated_view{.view_id = view.schema().table_id(),
                                     .name = view.name(),
                                     .version = std::format("{}/{}/{}", table.root().digest(),
                                                            view.part_root().digest(), table.schema().schema_version()),
                                     .uncovered_row_count = view.uncovered_root().row_count(),
                                     .was_built = view.was_built()};
            view_ids.insert(updated_view.view_id);
            ViewProgress& progress = progress_by_view_id_[updated_view.view_id];
            // A command has covered or deleted rows, which can be those that caused the crashes.
            if (!progress.crash_backoff.CanRun(now) && updated_view.uncovered_row_count < progress.crashed_row_count) {
                progress.crash_backoff = {};
            }
            if (progress.is_updating || progress.complete_version == updated_view.version ||
                now < progress.next_update_time || !progress.crash_backoff.CanRun(now)) {
                continue;
            }
            (progress.is_isolated || !view.was_built() ? due_updates.emplace_back() : shared_update)
                .push_back(std::move(updated_view));
        }
        if (!shared_update.empty()) {
            due_updates.push_back(std::move(shared_update));
        }
    }
    std::erase_if(progress_by_view_id_,
                  [&](const auto& entry) { return !entry.second.is_updating && !view_ids.contains(entry.first); });
    std::ranges::sort(due_updates, {},
                      [&](const auto& views) { return progress_by_view_id_[views.front().view_id].next_update_time; });
    return due_updates;
}

void ViewMaintenance::StartUpdate(std::vector<UpdatedView> views) {
    const auto now = Clock::now();
    std::vector<std::string> names;
    std::ranges::transform(views, std::back_inserter(names), &UpdatedView::name);
    const auto deadline = views.size() > 1 ? now + kSharedUpdateTimeout : Clock::time_point::max();
    auto result = StartAsyncTask([this, names = std::move(names), deadline] {
        return RunViewUpdate(committer_, rewrites_, names, /*last_segment_id=*/UINT64_MAX, deadline);
    });
    for (const UpdatedView& view : views) {
        progress_by_view_id_[view.view_id].is_updating = true;
    }
    updates_.push_back({.views = std::move(views), .start_time = now, .result = std::move(result)});
}

void ViewMaintenance::FinishUpdate(Update& update) {
    const auto now = Clock::now();
    // An update is collected up to kPollInterval after its end.
    const auto idle_time =
        std::min<Clock::duration>(kIdleFactor * (now - update.start_time - kPollInterval), interval_);
    for (const UpdatedView& view : update.views) {
        ViewProgress& progress = progress_by_view_id_[view.view_id];
        progress.is_updating = false;
        progress.next_update_time = now + idle_time;
    }
    try {
        const ViewUpdateResult result = update.result.get();
        for (const UpdatedView& view : update.views) {
            ViewProgress& progress = progress_by_view_id_[view.view_id];
            if (result != ViewUpdateResult::kBusy) {
                progress.crash_backoff = {};
            }
            // The tasks of a first build are background ones, which need no further limit.
            if (result == ViewUpdateResult::kCommitted && !view.was_built) {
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
            RecordFailure(view, error, /*is_shared=*/update.views.size() > 1, progress_by_view_id_[view.view_id]);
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
            view.view_id);
    }
}

}  // namespace splitplan
