#include "coordinator/views/view_maintenance.hpp"

#include <spdlog/spdlog.h>

#include "coordinator/views/view_update.hpp"

namespace splitplan {
namespace {

/// Every query pays for each uncovered segment, so new segments get their parts soon.
constexpr std::chrono::milliseconds kPollInterval(250);
/// Limits the share of time in which frequent commits keep the workers busy with views.
constexpr int kIdleFactor = 3;
constexpr std::chrono::minutes kFailedUpdateDelay(5);

}  // namespace

ViewMaintenance::ViewMaintenance(std::chrono::seconds interval, Committer& committer, const WorkerAccess& workers)
    : interval_(interval),
      committer_(committer),
      rewrites_(workers, nullptr, stop_source_.get_token()),
      election_(committer.GetDatabase().GetCatalog().GetClient(), "views"),
      task_("view maintenance", kPollInterval, [this] { RunPass(); }) {}

void ViewMaintenance::RunPass() {
    const auto start_time = Clock::now();
    if (start_time < next_pass_time_) {
        return;
    }
    next_pass_time_ = start_time + interval_;
    SnapshotPointer head = committer_.GetDatabase().PinPublishedHead();
    const uint64_t snapshot_id = head->GetId();
    std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= start_time; });
    std::map<uint64_t, std::vector<std::string>> names_by_table_id;
    for (const proto::TableState& table : head->GetManifest().tables()) {
        for (const proto::ViewState& view : table.views()) {
            if (!retry_times_.contains(view.name())) {
                names_by_table_id[table.schema().table_id()].push_back(view.name());
            }
        }
    }
    head.reset();
    if (!names_by_table_id.empty() && snapshot_id != complete_snapshot_id_) {
        if (!election_.TryAcquireLeadership()) {
            return;
        }
        bool is_complete = retry_times_.empty();
        for (const auto& [table_id, names] : names_by_table_id) {
            is_complete &= UpdateViews(names);
        }
        complete_snapshot_id_ = is_complete ? snapshot_id : 0;
    }
    next_pass_time_ = Clock::now() + std::min<Clock::duration>(kIdleFactor * (Clock::now() - start_time), interval_);
}

bool ViewMaintenance::UpdateViews(const std::vector<std::string>& names) {
    try {
        return !stop_source_.stop_requested() &&
               RunViewUpdate(committer_, rewrites_, names) == ViewUpdateResult::kComplete;
    } catch (const Error& error) {
        // The message can quote the table's values.
        spdlog::warn("a view update failed with {}; repeating `materialized-view create` prints the cause",
                     error.GetCodeName());
        if (error.IsRetryable() || error.GetCode() == ErrorCode::kTableNotFound) {
            return false;
        }
    }
    if (names.size() == 1) {
        retry_times_[names.front()] = Clock::now() + kFailedUpdateDelay;
    } else {
        for (const std::string& name : names) {
            UpdateViews({name});
        }
    }
    return false;
}

}  // namespace splitplan
