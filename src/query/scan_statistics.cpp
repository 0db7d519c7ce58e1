#include "query/scan_statistics.hpp"

#include <absl/functional/overload.h>

#include "bridge/distinct_sketch.hpp"
#include "plan/row_changes.hpp"
#include "storage/column_ranges.hpp"
#include "storage/deletion_vector.hpp"

namespace splitplan {
namespace {

/// Returns the number of integers between the least and the greatest bound of a column, if it has integer bounds.
/// As an estimate, it skips the segments without bounds, which make the result of FindColumnRange unbounded.
std::optional<uint64_t> MeasureIntegerRange(const ResolvedScan& scan, uint32_t column_id) {
    int64_t minimum = INT64_MAX;
    int64_t maximum = INT64_MIN;
    scan.segments.VisitEntries([&](const auto& entry) {
        const proto::ColumnRange& range = GetRange(entry.column_ranges(), column_id);
        if (range.minimum().has_integer() && range.maximum().has_integer()) {
            minimum = std::min(minimum, range.minimum().integer());
            maximum = std::max(maximum, range.maximum().integer());
        }
    });
    const uint64_t width = static_cast<uint64_t>(maximum) - static_cast<uint64_t>(minimum);
    return minimum <= maximum && width < UINT64_MAX ? std::optional(width + 1) : std::nullopt;
}

proto::ColumnRange MergeColumnRanges(const SegmentCover& segments, uint32_t column_id) {
    std::optional<ColumnRanges> ranges;
    segments.VisitEntries([&](const auto& entry) {
        if (!ranges) {
            *ranges.emplace().Add() = GetRange(entry.column_ranges(), column_id);
        }
        WidenRanges(*ranges, entry.column_ranges());
    });
    return GetRange(ranges.value_or(ColumnRanges()), column_id);
}

proto::ColumnRange FindColumnRange(ScanResolver& scans, const proto::StageScan& scan, uint32_t column_id) {
    const PrunedScan& pruned = *scans.ResolveScan(scan).pruned_scan;
    return pruned.column_ranges.GetValue(column_id, [&] { return MergeColumnRanges(pruned.segments, column_id); });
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
    double gap_size = 0;
    for (const proto::ColumnRange& range : ranges) {
        if (range.column_id() == bounds.column_id()) {
            minimum = range.minimum().has_integer() ? std::max(minimum, range.minimum().integer()) : minimum;
            maximum = range.maximum().has_integer() ? std::min(maximum, range.maximum().integer()) : maximum;
            for (int index = 0; index + 1 < range.gaps_size(); index += 2) {
                const int64_t first = std::max(minimum, range.gaps(index));
                const int64_t last = std::min(maximum, range.gaps(index + 1));
                gap_size += first <= last ? static_cast<double>(static_cast<uint64_t>(last) - first) + 1 : 0;
            }
        }
    }
    return minimum <= maximum ? std::max(0.0, count_integers() - gap_size) / total_count : 0;
}

/// Uses only the most selective column of each segment, because columns can be correlated.
double EstimateRangeSelectivity(const ResolvedScan& resolved, const proto::StageScan& scan) {
    double row_count = 0;
    resolved.segments.VisitEntries([&](const auto& entry) {
        double overlap = 1;
        for (const proto::ColumnRange& range : scan.ranges()) {
            overlap =
                std::min(overlap, MeasureOverlap(GetRange(entry.column_ranges(), range.column_id()), scan.ranges()));
        }
        row_count += overlap * static_cast<double>(CountLiveRows(entry));
    });
    return row_count / std::max(1.0, static_cast<double>(resolved.segments.GetRowCount()));
}

}  // namespace

void ProvideScanStatistics(ScanResolver& scans, StagePlannerOptions& options) {
    options.count_scan_rows = [&](const proto::StageScan& scan) {
        return scans.ResolveScan(scan).segments.GetRowCount();
    };
    options.visit_segments = [&](const proto::StageScan& scan, const auto& visit) {
        std::ranges::for_each(scans.ListSegments(scan), std::cref(visit));
    };
    options.visit_subtrees = [&](const proto::StageScan& scan, const auto& visit_subtree, const auto& visit_segment) {
        scans.ResolveScan(scan).segments.VisitEntries(absl::Overload{visit_subtree, visit_segment});
    };
    options.count_range_values = [&](const proto::StageScan& scan, uint32_t column_id) {
        const ResolvedScan& resolved = scans.ResolveScan(scan);
        return resolved.pruned_scan->integer_ranges.GetValue(column_id,
                                                             [&] { return MeasureIntegerRange(resolved, column_id); });
    };
    options.estimate_distinct_count = [&](const proto::StageScan& scan, uint32_t column_id) {
        return EstimateDistinctCount(FindColumnRange(scans, scan, column_id).distinct_sketch());
    };
    options.find_column_range = [&](const proto::StageScan& scan, uint32_t column_id) {
        // The plan of a DELETE, UPDATE or MERGE must also be right for rows that are committed later.
        return ReadsRowIds(scan.column_ids()) ? GetRange(ColumnRanges(), column_id)
                                              : FindColumnRange(scans, scan, column_id);
    };
    options.estimate_range_selectivity = [&](const proto::StageScan& scan) {
        const ResolvedScan& resolved = scans.ResolveScan(scan);
        return resolved.pruned_scan->range_selectivity.GetValue(
            0, [&] { return EstimateRangeSelectivity(resolved, scan); });
    };
}

proto::TableDescription AddDistinctCounts(const Snapshot& snapshot, proto::TableDescription table) {
    const ColumnRanges& ranges = snapshot.GetColumnRanges(table.schema().table_id());
    for (const proto::ColumnSchema& column : table.schema().columns()) {
        const proto::ColumnRange& range = GetRange(ranges, column.column_id());
        uint64_t count = std::min(table.row_count(), EstimateDistinctCount(range.distinct_sketch()).value_or(0));
        if (count > 0 && range.minimum().has_integer() && range.maximum().has_integer()) {
            count =
                1 + std::min(count - 1, static_cast<uint64_t>(range.maximum().integer()) - range.minimum().integer());
        }
        table.add_distinct_counts(count);
    }
    return table;
}

}  // namespace splitplan
