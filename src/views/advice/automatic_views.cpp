#include "views/advice/automatic_views.hpp"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>
#include <duckdb/parser/keyword_helper.hpp>

#include "base/digest.hpp"
#include "storage/view_change.hpp"
#include "views/advice/index_advisor.hpp"
#include "views/definition_cache.hpp"
#include "views/index/key_index_definition.hpp"
#include "views/maintenance/view_backlog.hpp"
#include "views/maintenance/view_tasks.hpp"
#include "write/maintenance.hpp"

namespace splitplan {
namespace {

constexpr double kDefaultBudgetPercent = 5;
constexpr double kDefaultIndexBudgetPercent = 20;
constexpr std::chrono::seconds kDefaultRecurrenceTime = std::chrono::minutes(1);
constexpr std::chrono::seconds kDefaultUnusedTime = std::chrono::days(8);
/// A query that reads a view still takes about 2 ms on the workers.
constexpr uint64_t kDefaultScanOverhead = 2'000'000;
constexpr size_t kMaxAutomaticViewCount = 24;
/// The rest of the budget is for errors in the estimates, and for parts that are not yet merged.
constexpr double kSelectedBudgetFraction = 0.8;
/// A superseded view is dropped once it has been unused for this multiple of the recurrence time.
constexpr int kSupersededIdleFactor = 5;
/// The statistics and samples of a table are renewed after this time, or once its rows have changed by the fraction.
constexpr std::chrono::hours kAdvisorLifetime{24};
constexpr double kMaxRowCountChange = 0.25;
/// A pass waits this long for samples, so that the views which it selects usually share their first build.
constexpr std::chrono::seconds kMaxSampleWaitTime{5};
/// The ranges of later queries can be slightly longer than the recorded ones.
constexpr double kUrgentRowCountMargin = 1.1;
constexpr uint32_t kFirstAutomaticViewFormatVersion = 4;

}  // namespace

AutomaticViews::AutomaticViews(const proto::MaintenanceConfig& config, HistoryService& history, Committer& committer,
                               const WorkerAccess& workers, JobElection& election)
    : budget_percent_(config.automatic_views().has_budget_percent() ? config.automatic_views().budget_percent()
                                                                    : kDefaultBudgetPercent),
      index_budget_percent_(config.automatic_views().has_index_budget_percent()
                                ? config.automatic_views().index_budget_percent()
                                : kDefaultIndexBudgetPercent),
      min_recurrence_time_(config.automatic_views().has_min_recurrence_seconds()
                               ? std::chrono::seconds(config.automatic_views().min_recurrence_seconds())
                               : kDefaultRecurrenceTime),
      max_unused_time_(config.automatic_views().has_max_unused_seconds()
                           ? std::chrono::seconds(config.automatic_views().max_unused_seconds())
                           : kDefaultUnusedTime),
      scan_overhead_(static_cast<double>(config.automatic_views().has_scan_overhead_value_count()
                                             ? config.automatic_views().scan_overhead_value_count()
                                             : kDefaultScanOverhead)),
      interval_(GetCompactionInterval(config)),
      history_(history),
      committer_(committer),
      election_(election),
      rewrites_(workers, nullptr, stop_source_.get_token()),
      task_("automatic views", interval_, [this] { RunPass(); }) {}

void AutomaticViews::RunPass() {
    Database& database = committer_.GetDatabase();
    if (!election_.TryAcquireLeadership() || database.GetWritableFormatVersion() < kFirstAutomaticViewFormatVersion) {
        return;
    }
    const proto::WorkloadTotals totals = budget_percent_ > 0 ? history_.CollectTotals() : proto::WorkloadTotals();
    const ShapesByTableId shapes_by_table_id = GroupShapesByTable(totals);
    sample_deadline_ = Clock::now() + kMaxSampleWaitTime;
    const SnapshotPointer head = database.PinPublishedHead();
    std::set<uint64_t> table_ids;
    for (const proto::TableState& table : head->GetManifest().tables()) {
        std::vector<proto::ShapeTotal> shapes = ListTableShapes(shapes_by_table_id, table);
        if (stop_source_.stop_requested() ||
            (std::ranges::none_of(table.views(), &proto::ViewState::is_automatic) &&
             (table.root().row_count() == 0 || !views::CanRepayView(shapes, {.scan_overhead = scan_overhead_})))) {
            continue;
        }
        table_ids.insert(table.schema().table_id());
        try {
            UpdateTable(*head, table, std::move(shapes), totals);
        } catch (const Error& error) {
            // The message can quote the table's values.
            spdlog::warn("choosing the views of table_id={} failed with {}", table.schema().table_id(),
                         error.GetCodeName());
        }
    }
    std::erase_if(progress_by_table_id_, [&](const auto& entry) { return !table_ids.contains(entry.first); });
}

AutomaticViews::TableProgress& AutomaticViews::UpdateProgress(const Snapshot& head, const proto::TableState& table) {
    const TableSample sample{
        .time = Clock::now(), .row_count = table.root().row_count(), .last_segment_id = table.last_segment_id()};
    TableProgress& progress =
        progress_by_table_id_.try_emplace(table.schema().table_id(), TableProgress{.rate_sample = sample})
            .first->second;
    const auto count_new_rows = [&](const TableSample& earlier) {
        return static_cast<double>(sample.row_count) - static_cast<double>(earlier.row_count);
    };
    if (!progress.advisor || progress.schema_version != table.schema().schema_version() ||
        sample.time - progress.advisor_sample.time > kAdvisorLifetime ||
        std::abs(count_new_rows(progress.advisor_sample)) >
            kMaxRowCountChange * static_cast<double>(progress.advisor_sample.row_count)) {
        progress.advisor = std::make_unique<TableAdvisor>(committer_.GetDatabase(), head, table);
        progress.advisor_sample = sample;
        progress.schema_version = table.schema().schema_version();
    }
    // Only recent rates count, so that a finished bulk load does not look like upkeep.
    const std::chrono::duration<double> elapsed = sample.time - progress.rate_sample.time;
    if (elapsed >= std::max(min_recurrence_time_ / 2, interval_)) {
        const auto segment_count = static_cast<double>(sample.last_segment_id - progress.rate_sample.last_segment_id);
        progress.appended_rows_per_second = std::max(0.0, count_new_rows(progress.rate_sample)) / elapsed.count();
        // One update of a view covers all commits since the previous one.
        progress.commits_per_second = std::min(segment_count, elapsed / interval_) / elapsed.count();
        progress.rate_sample = sample;
    }
    return progress;
}

void AutomaticViews::UpdateTable(const Snapshot& head, const proto::TableState& table,
                                 std::vector<proto::ShapeTotal> shapes, const proto::WorkloadTotals& totals) {
    if (budget_percent_ <= 0) {
        for (const proto::ViewState& view : table.views() | std::views::filter(&proto::ViewState::is_automatic)) {
            DropView(table, view.schema().table_id(), "budget_percent is 0");
        }
        return;
    }
    TableProgress& progress = UpdateProgress(head, table);
    TableAdvisor& table_advisor = *progress.advisor;
    const views::TableStatistics& statistics = table_advisor.GetStatistics();
    // The totals outlast max_unused_time_, but must not bring back a view that was dropped for it.
    const int64_t oldest_time = absl::ToUnixMicros(absl::Now() - absl::FromChrono(max_unused_time_));
    std::erase_if(shapes, [&](const proto::ShapeTotal& total) { return total.last_time_microseconds() < oldest_time; });
    const views::TableWorkload workload{
        .table = statistics,
        .scans = views::ListScanGroups(std::move(shapes), statistics, absl::ToUnixMicros(absl::Now())),
        .appended_rows_per_second = progress.appended_rows_per_second,
        .commits_per_second = progress.commits_per_second};
    std::vector<views::ViewCandidate> descriptions = table_advisor.DescribeViews(table);
    for (int index = 0; index < table.views_size(); ++index) {
        descriptions[index].is_replaceable = table.views(index).is_automatic() && !descriptions[index].is_key_index;
    }
    const double growth = static_cast<double>(table.root().row_count()) / statistics.row_count;
    views::SelectionPolicy policy{.budget_bytes = statistics.byte_count * growth * budget_percent_ / 100,
                                  .max_view_count = kMaxAutomaticViewCount,
                                  .scan_overhead = scan_overhead_,
                                  .min_recurrence_seconds = static_cast<double>(min_recurrence_time_.count())};
    if (DropObsoleteViews(table, descriptions, views::ViewAdvisor(workload, descriptions, policy), totals,
                          table_advisor) ||
        table.root().row_count() == 0) {
        return;
    }
    CreateViews(table, UpdateIndexes(table, descriptions, workload, policy, table_advisor), table_advisor);
    policy.budget_bytes *= kSelectedBudgetFraction;
    const views::ViewAdvisor advisor(workload, descriptions, policy);
    CreateViews(
        table,
        table_advisor.SelectViews(rewrites_, table, workload, advisor, /*verifies_sizes=*/false, sample_deadline_),
        table_advisor);
}

std::chrono::microseconds AutomaticViews::MeasureIdleTime(const proto::ViewState& view,
                                                          const proto::WorkloadTotals& totals) {
    const auto usage = totals.usage_by_view_id().find(view.schema().table_id());
    if (usage == totals.usage_by_view_id().end()) {
        history_.StartViewUsage(view.schema().table_id());
        return {};
    }
    return std::chrono::microseconds(absl::ToUnixMicros(absl::Now()) - usage->second.last_time_microseconds());
}

bool AutomaticViews::DropObsoleteViews(const proto::TableState& table,
                                       const std::vector<views::ViewCandidate>& descriptions,
                                       const views::ViewAdvisor& advisor, const proto::WorkloadTotals& totals,
                                       TableAdvisor& table_advisor) {
    std::vector<uint64_t> built_view_ids;
    for (const proto::ViewState& view : table.views()) {
        if (!IsInFirstBuild(table, view)) {
            built_view_ids.push_back(view.schema().table_id());
        }
    }
    // Each drop changes the value of the other views, so a pass has only one reason.
    for (int index = 0; index < table.views_size(); ++index) {
        const proto::ViewState& view = table.views(index);
        const uint64_t view_id = view.schema().table_id();
        if (!view.is_automatic()) {
            continue;
        }
        const auto idle_time = MeasureIdleTime(view, totals);
        const bool is_unused = idle_time > max_unused_time_;
        if (is_unused || (idle_time > kSupersededIdleFactor * min_recurrence_time_ &&
                          advisor.IsSuperseded(view_id, built_view_ids))) {
            DropView(table, view_id, is_unused ? "it is unused" : "other views answer its queries");
            return true;
        }
    }
    const std::vector<uint64_t> excess_view_ids = advisor.ListExcessViews();
    for (const uint64_t view_id : excess_view_ids) {
        const views::ViewCandidate& view = *std::ranges::find(descriptions, view_id, &views::ViewCandidate::view_id);
        table_advisor.RecordSize(view);
        table_advisor.RejectView(view);
        DropView(table, view_id, "the views exceed their budget");
    }
    return !excess_view_ids.empty();
}

views::ViewSelection AutomaticViews::UpdateIndexes(const proto::TableState& table,
                                                   const std::vector<views::ViewCandidate>& descriptions,
                                                   const views::TableWorkload& workload,
                                                   const views::SelectionPolicy& policy, TableAdvisor& table_advisor) {
    const double bytes_per_row = views::EstimateIndexBytes(workload.table) / workload.table.row_count;
    double free_bytes = policy.budget_bytes / budget_percent_ * index_budget_percent_;
    std::set<uint32_t> indexed_column_ids;
    for (int index = 0; index < table.views_size(); ++index) {
        const proto::ViewState& view = table.views(index);
        if (!descriptions[index].is_key_index) {
            continue;
        }
        indexed_column_ids.insert(GetViewDefinition(view, table.schema())->key_column_id);
        if (view.is_automatic()) {
            free_bytes -= descriptions[index].byte_count +
                          (bytes_per_row * static_cast<double>(view.uncovered_root().row_count()));
            if (free_bytes < 0) {
                table_advisor.RejectView(descriptions[index]);
                DropView(table, view.schema().table_id(), "the indexes exceed their budget");
                return {};
            }
        }
    }
    if (bytes_per_row * static_cast<double>(table.root().row_count()) > free_bytes) {
        return {};
    }
    for (const views::IndexChoice& choice : views::ListRepaidIndexes(workload, policy)) {
        const auto column = std::ranges::find(table.schema().columns(), choice.column, [](const auto& column) {
            return duckdb::KeywordHelper::WriteOptionallyQuoted(column.name());
        });
        if (column == table.schema().columns().end() || indexed_column_ids.contains(column->column_id()) ||
            !views::IsIndexableType(duckdb::TransformStringToLogicalType(column->type()))) {
            continue;
        }
        views::ViewCandidate index{.query = views::MakeKeyIndexQuery(table.schema(), column->name()),
                                   .is_key_index = true};
        index.shape.set_table_name(table.schema().name());
        if (!table_advisor.IsRejected(index.query)) {
            return {.added_views = {{.candidate = std::move(index), .scan_count = choice.scan_count}}};
        }
    }
    return {};
}

void AutomaticViews::CreateViews(const proto::TableState& table, const views::ViewSelection& selection,
                                 TableAdvisor& table_advisor) {
    std::vector<TableChange> changes;
    for (const views::SelectedView& selected : selection.added_views) {
        try {
            TableChange change{.operation = TableOperation::kCreateView,
                               .table = table.schema(),
                               .view = DefineBuildableView(MakeViewName("auto_", selected.candidate),
                                                           selected.candidate.query, table, rewrites_)};
            change.view.set_is_automatic(true);
            change.view.set_urgent_row_count(std::llround(kUrgentRowCountMargin * selected.urgent_row_count));
            changes.push_back(std::move(change));
        } catch (const Error& error) {
            if (!error.IsRetryable()) {
                table_advisor.RejectView(selected.candidate);
            }
            throw;
        }
    }
    for (const uint64_t view_id : selection.replaced_view_ids) {
        DropView(table, view_id, "a new view saves more per byte");
    }
    for (size_t index = 0; index < changes.size(); ++index) {
        try {
            CommitChange(changes[index]);
        } catch (const Error& error) {
            if (error.GetCode() == ErrorCode::kCommitConflict) {  // A user's view has the name.
                table_advisor.RejectView(selection.added_views[index].candidate);
            }
            throw;
        }
        spdlog::info("created materialized view {} of table_id={} for scan_count={:.0f} with urgent_row_count={}",
                     changes[index].view.name(), table.schema().table_id(), selection.added_views[index].scan_count,
                     changes[index].view.urgent_row_count());
    }
}

void AutomaticViews::DropView(const proto::TableState& table, uint64_t view_id, std::string_view reason) {
    TableChange change{.operation = TableOperation::kDropView, .table = table.schema()};
    change.view.mutable_schema()->set_table_id(view_id);
    CommitChange(change);
    spdlog::info("dropped the automatic view_id={} of table_id={}, because {}", view_id, table.schema().table_id(),
                 reason);
}

void AutomaticViews::CommitChange(const TableChange& change) {
    const auto lease = committer_.GetDatabase().CreateWriter();
    committer_.CommitChange({.lease_id = lease->GetId(), .batch_id = "view-" + GenerateRandomId()}, change);
}

}  // namespace splitplan
