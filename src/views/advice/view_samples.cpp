#include "views/advice/view_samples.hpp"

#include <spdlog/spdlog.h>

#include "base/thread.hpp"
#include "storage/view_planner.hpp"
#include "views/maintenance/view_tasks.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kSampleWaitInterval(100);

/// Divides `sample` into the inputs of tasks. A group of several segments has at most `max_row_count` rows.
SegmentGroups GroupSample(const SegmentGroup& sample, uint64_t max_row_count) {
    SegmentGroups groups;
    uint64_t row_count = 0;
    for (const proto::Segment& segment : sample) {
        row_count += segment.row_count();
        if (groups.empty() || row_count > max_row_count) {
            groups.emplace_back();
            row_count = segment.row_count();
        }
        groups.back().push_back(segment);
    }
    return groups;
}

/// Throws `error` unless it shows that a view cannot be built.
void SkipCandidate(const proto::TableState& table, const Error& error) {
    if ((error.IsRetryable() && error.GetCode() != ErrorCode::kWorkersCrashed) ||
        error.GetCode() == ErrorCode::kCancelled) {
        throw Error(error);
    }
    spdlog::info("skipping a candidate view of table_id={}: error_code={}", table.schema().table_id(),
                 error.GetCodeName());
}

/// Garbage collection deletes the outputs, which no commit names.
std::vector<ViewSamples::Result> MeasureViews(Database& database, const RewriteClient& rewrites,
                                              const proto::TableState& table,
                                              const std::vector<views::ViewCandidate>& views,
                                              const SegmentGroup& sample) {
    ViewTasks tasks(table);
    const SegmentGroups groups = GroupSample(sample, GetMaxPartRowCount(rewrites.CountThreads()));
    for (size_t index = 0; index < views.size(); ++index) {
        try {
            proto::ViewState view = DefineView(views[index].query, table.schema());
            view.mutable_schema()->set_table_id(index);
            for (const auto& group : groups) {
                tasks.AddBuild(view, group, ViewPriority::kUrgent);
            }
        } catch (const Error& error) {
            SkipCandidate(table, error);
        }
    }
    TableChange change;
    for (const ViewTasks::Failure& failure : tasks.RunTasks(rewrites, database.CreateWriter()->GetId(), change)) {
        SkipCandidate(table, failure.error);
    }
    std::vector<ViewSamples::Result> results;
    for (size_t index = 0; index < views.size(); ++index) {
        double row_count = 0;
        double byte_count = 0;
        size_t built_group_count = 0;
        for (const ViewEdit& edit : change.view_edits) {
            if (edit.view_id != index) {
                continue;
            }
            ++built_group_count;
            for (const proto::Segment& segment : edit.outputs) {
                row_count += static_cast<double>(segment.row_count());
                byte_count += static_cast<double>(segment.byte_count());
            }
        }
        ViewSamples::Result& result = results.emplace_back(views[index]);
        if (built_group_count > 0 && built_group_count == groups.size()) {
            result.size = {
                .row_fraction = row_count / std::max(1.0, static_cast<double>(SumRowCounts(sample))),
                .value_bytes = byte_count / std::max(1.0, row_count * views::CountViewColumns(views[index].shape))};
        }
    }
    return results;
}

}  // namespace

ViewSamples::ViewSamples(Database& database, const WorkerAccess& workers, proto::TableState table,
                         std::vector<views::ViewCandidate> views, SegmentGroup sample)
    : results_(StartAsyncTask([&database, &workers, stop_token = stop_source_.get_token(), table = std::move(table),
                               views = std::move(views), sample = std::move(sample)] {
          return MeasureViews(database, RewriteClient(workers, nullptr, stop_token), table, views, sample);
      })) {}

bool ViewSamples::WaitForResults(const RewriteClient& caller, std::chrono::steady_clock::time_point deadline) const {
    while (results_.wait_until(std::min(deadline, std::chrono::steady_clock::now() + kSampleWaitInterval)) !=
           std::future_status::ready) {
        caller.CheckNotCancelled();
        if (std::chrono::steady_clock::now() >= deadline) {
            return false;
        }
    }
    return true;
}

}  // namespace splitplan
