#include "coordinator/query/query_planner.hpp"

#include <duckdb/common/error_data.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/valid_checker.hpp>

#include "base/error.hpp"
#include "planner/plan_codec.hpp"
#include "storage/column_ranges.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kPlanningMemoryBytes = 1ULL << 30U;

/// Returns the number of integers between the least and the greatest bound of a column, if it has integer bounds.
/// As an estimate, it skips the segments without bounds, which make the result of FindColumnRange unbounded.
std::optional<uint64_t> MeasureIntegerRange(const ResolvedScan& scan, uint32_t column_id) {
    int64_t minimum = INT64_MAX;
    int64_t maximum = INT64_MIN;
    for (const proto::Segment& segment : scan.segments) {
        const proto::ColumnRange& range = GetRange(segment.column_ranges(), column_id);
        if (range.minimum().has_integer() && range.maximum().has_integer()) {
            minimum = std::min(minimum, range.minimum().integer());
            maximum = std::max(maximum, range.maximum().integer());
        }
    }
    const uint64_t width = static_cast<uint64_t>(maximum) - static_cast<uint64_t>(minimum);
    return minimum <= maximum && width < UINT64_MAX ? std::optional(width + 1) : std::nullopt;
}

proto::ColumnRange FindColumnRange(ScanResolver& scans, const proto::StageScan& scan, uint32_t column_id) {
    std::optional<ColumnRanges> ranges;
    for (const proto::Segment& segment : scans.ResolveScan(scan).segments) {
        if (!ranges) {
            *ranges.emplace().Add() = GetRange(segment.column_ranges(), column_id);
        }
        WidenRanges(*ranges, segment.column_ranges());
    }
    return GetRange(ranges.value_or(ColumnRanges()), column_id);
}

/// Returns the fraction of the integers in `bounds` that all `ranges` on its column contain.
double MeasureOverlap(const proto::ColumnRange& bounds,
                      const google::protobuf::RepeatedPtrField<proto::ColumnRange>& ranges) {
    if (!bounds.minimum().has_integer() || !bounds.maximum().has_integer()) {
        return 1;
    }
    int64_t minimum = bounds.minimum().integer();
    int64_t maximum = bounds.maximum().integer();
    const auto count_integers = [&] { return static_cast<double>(static_cast<uint64_t>(maximum) - minimum) + 1; };
    const double total_count = count_integers();
    for (const proto::ColumnRange& range : ranges) {
        if (range.column_id() == bounds.column_id()) {
            minimum = range.minimum().has_integer() ? std::max(minimum, range.minimum().integer()) : minimum;
            maximum = range.maximum().has_integer() ? std::min(maximum, range.maximum().integer()) : maximum;
        }
    }
    return minimum <= maximum ? count_integers() / total_count : 0;
}

/// Uses only the most selective column of each segment, because columns can be correlated.
double EstimateRangeSelectivity(ScanResolver& scans, const proto::StageScan& scan) {
    const ResolvedScan& resolved = scans.ResolveScan(scan);
    double row_count = 0;
    for (const proto::Segment& segment : resolved.segments) {
        double overlap = 1;
        for (const proto::ColumnRange& bounds : segment.column_ranges()) {
            overlap = std::min(overlap, MeasureOverlap(bounds, scan.ranges()));
        }
        row_count += overlap * static_cast<double>(segment.row_count());
    }
    return row_count / std::max(1.0, static_cast<double>(resolved.row_count));
}

}  // namespace

QueryPlanner::QueryPlanner(StagePlannerOptions options) : options_(std::move(options)) {
    GetValidInstance(IcuLibrary::kShared);
}

PlannedQuery QueryPlanner::PlanQuery(const proto::StartQuery& start, ScanResolver& scans, uint32_t worker_count) {
    StagePlannerOptions options = options_;
    options.uploads.assign(start.uploads().begin(), start.uploads().end());
    options.count_scan_rows = [&](const proto::StageScan& scan) { return scans.ResolveScan(scan).row_count; };
    options.estimate_distinct_count = [&](const proto::StageScan& scan, uint32_t column_id) {
        return MeasureIntegerRange(scans.ResolveScan(scan), column_id);
    };
    options.find_column_range = std::bind_front(FindColumnRange, std::ref(scans));
    options.estimate_range_selectivity = std::bind_front(EstimateRangeSelectivity, std::ref(scans));
    options.worker_count = std::max(worker_count, 1U);
    try {
        duckdb::Connection connection(*GetValidInstance(SelectIcuLibrary(start.icu_version())));
        ApplyPlanSettings(*connection.context, start.settings());
        connection.context->transaction.BeginTransaction();
        auto plan = DeserializeClientPlan(*connection.context, start.plan());
        PlannedQuery planned{.result_types = plan->types, .redacted_plan = RedactedPlan(*plan)};
        if (start.uses_result_cache()) {
            options.output_mergers = &planned.output_mergers;
        }
        planned.plan = PlanStages(*connection.context, std::move(plan), options);
        // The client receives every task of the last stage, so a row limit cannot end it early.
        planned.plan.mutable_stages()->rbegin()->clear_row_limit();
        return planned;
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidPlan, "{}", duckdb::ErrorData(exception).Message());
    }
}

std::shared_ptr<duckdb::DuckDB> QueryPlanner::GetValidInstance(IcuLibrary icu_library) {
    const std::scoped_lock lock(mutex_);
    auto& instance = instances_[icu_library];
    if (!instance || duckdb::ValidChecker::IsInvalidated(*instance->instance)) {
        instance = CreatePlanDatabase(kPlanningMemoryBytes, /*spill_directory=*/"", icu_library);
    }
    return instance;
}

}  // namespace splitplan
