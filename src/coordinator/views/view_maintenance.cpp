#include "coordinator/views/view_maintenance.hpp"

#include <spdlog/spdlog.h>

#include "coordinator/views/view_update.hpp"

namespace splitplan {
namespace {

/// New segments wait this many intervals for a compaction, which gives many of them one part.
constexpr int kBuildDelayIntervalCount = 12;
constexpr std::chrono::minutes kFailedUpdateDelay(10);

}  // namespace

ViewMaintenance::ViewMaintenance(std::chrono::seconds interval, Committer& committer, const NodeDirectory& workers,
                                 ChannelPool& channels)
    : interval_(interval),
      committer_(committer),
      rewrites_(workers, channels, nullptr, stop_source_.get_token()),
      election_(committer.GetDatabase().GetCatalog().GetClient(), "views"),
      task_("view maintenance", interval, [this] {
          while (RunPass()) {
          }
      }) {}

bool ViewMaintenance::RunPass() {
    const auto tables = committer_.GetDatabase().PinPublishedHead()->GetManifest().tables();
    if (std::ranges::all_of(tables, [](const auto& table) { return table.views().empty(); }) ||
        !election_.TryAcquireLeadership()) {
        return false;
    }
    auto previous_progress = std::exchange(progress_by_view_id_, {});
    bool has_committed = false;
    for (const proto::TableState& table : tables) {
        for (const proto::ViewState& view : table.views()) {
            const uint64_t view_id = view.schema().table_id();
            ViewProgress& progress = progress_by_view_id_[view_id] = std::move(previous_progress[view_id]);
            has_committed |= !stop_source_.stop_requested() && TryUpdateView(table, view, progress);
        }
    }
    return has_committed;
}

bool ViewMaintenance::TryUpdateView(const proto::TableState& table, const proto::ViewState& view,
                                    ViewProgress& progress) {
    const auto now = Clock::now();
    auto& history = progress.last_segment_ids;
    history.emplace_back(now, table.last_segment_id());
    while (history.size() > 1 && history[1].first + kBuildDelayIntervalCount * interval_ <= now) {
        history.pop_front();
    }
    try {
        return now >= progress.retry_time &&
               UpdateView(committer_, rewrites_, view.name(),
                          {.last_segment_id = history.front().second, .includes_large_builds = true}) ==
                   ViewUpdateResult::kCommitted;
    } catch (const Error& error) {
        if (!error.IsRetryable()) {
            progress.retry_time = now + kFailedUpdateDelay;
        }
        // The message can quote the table's values.
        spdlog::warn("the update of view_id={} failed with {}; repeating `materialized-view create` prints the cause",
                     view.schema().table_id(), error.GetCodeName());
        return false;
    }
}

}  // namespace splitplan
