#include "scan/zone_pruning.hpp"

#include <algorithm>

namespace splitplan {
namespace {

/// More fragments show that the column's order is unrelated to the filter.
constexpr size_t kMaxRunsPerTestedZone = 4;

void AppendRun(RowRun run, std::vector<RowRun>& runs) {
    if (!runs.empty() && runs.back().end == run.begin && runs.back().key_id == run.key_id) {
        runs.back().end = run.end;
    } else {
        runs.push_back(run);
    }
}

FilterOutcome TestZone(const EncodedColumn& column, const ColumnFilter& filter, uint64_t zone) {
    const FrameOfReference& frame = column.GetFrame();
    const PackedArray zones = column.GetZoneMap();
    const uint64_t minimum_code = zones.GetValue(2 * zone);
    if (minimum_code == frame.null_code) {
        return FilterOutcome::kSomeRows;
    }
    const ValueRange range{.minimum = frame.DecodeValue(minimum_code),
                           .maximum = frame.DecodeValue(zones.GetValue((2 * zone) + 1))};
    return filter.TestBounds({.range = range, .can_have_nulls = column.HasNulls()});
}

/// Replaces `parts`, each within one zone, with their rows that pass. Returns false, without a change, if those form
/// too many runs.
bool TrySelectRows(const EncodedColumn& column, ColumnFilter& filter, std::vector<RowRun>& parts) {
    column.GetCodes(parts);
    std::vector<RowRun> runs;
    VectorArray<uint32_t> rows;
    VectorArray<uint32_t> indexes;
    for (const RowRun& part : parts) {
        const RowSelection selection = SelectRange(part.begin, part.end - part.begin, rows);
        const uint32_t* const end = indexes.data() + filter.SelectRows(column, selection, indexes.data());
        for (const uint32_t* first = indexes.data(); first != end;) {
            const uint32_t* next = std::partition_point(
                first, end, [&](const uint32_t& index) { return std::cmp_equal(index - *first, &index - first); });
            AppendRun({.begin = part.begin + *first, .end = part.begin + next[-1] + 1, .key_id = part.key_id}, runs);
            first = next;
        }
        if (runs.size() > kMaxRunsPerTestedZone * parts.size()) {
            return false;
        }
    }
    parts.swap(runs);
    return true;
}

}  // namespace

uint64_t CountRows(std::span<const RowRun> runs) {
    uint64_t row_count = 0;
    for (const RowRun& run : runs) {
        row_count += run.end - run.begin;
    }
    return row_count;
}

bool PruneZones(const EncodedColumn& column, ColumnFilter& filter, std::vector<RowRun>& runs) {
    if (!column.HasZoneMap() || runs.size() * kZoneRowCount > column.GetRowCount()) {
        return false;
    }
    std::vector<RowRun> parts;
    std::vector<RowRun> undecided_parts;
    for (const RowRun& run : runs) {
        for (RowRun part = run; part.begin < run.end; part.begin = part.end) {
            const uint32_t zone = part.begin / kZoneRowCount;
            part.end = std::min(run.end, (zone + 1) * kZoneRowCount);
            if (const FilterOutcome outcome = TestZone(column, filter, zone); outcome == FilterOutcome::kAllRows) {
                AppendRun(part, parts);
            } else if (outcome != FilterOutcome::kNoRows) {
                undecided_parts.push_back(part);
            }
        }
    }
    const bool is_exact =
        2 * CountRows(undecided_parts) <= CountRows(runs) && TrySelectRows(column, filter, undecided_parts);
    const auto middle = parts.insert(parts.end(), undecided_parts.begin(), undecided_parts.end());
    std::ranges::inplace_merge(parts, middle, {}, &RowRun::begin);
    runs.clear();
    for (const RowRun& part : parts) {
        AppendRun(part, runs);
    }
    return is_exact;
}

}  // namespace splitplan
