#include "views/advice/table_workload.hpp"

#include <algorithm>

#include "query/history/workload_totals.hpp"

namespace splitplan::views {
namespace {

constexpr size_t kMaxScanGroupCount = 512;

}  // namespace

std::vector<ScanGroup> ListScanGroups(std::vector<proto::ShapeTotal> totals, const TableStatistics& table,
                                      int64_t time_microseconds) {
    const auto get_age_seconds = [&](int64_t time) { return static_cast<double>(time_microseconds - time) / 1e6; };
    std::vector<ScanGroup> groups;
    for (proto::ShapeTotal& total : totals) {
        DecayTotal(total, time_microseconds);
        // The table can have been replaced, and a client can rename a column.
        if (total.scan_count() <= 0 || !std::ranges::all_of(total.shape().columns(), [&](const std::string& name) {
                return table.columns.contains(name);
            })) {
            continue;
        }
        const double correction =
            total.predicted_row_count() > 0 ? total.measured_row_count() / total.predicted_row_count() : 1;
        const double row_count = std::min(total.row_count() / total.scan_count(), table.row_count);
        const double read_row_count = std::min(row_count, total.selected_row_count() * correction / total.scan_count());
        ScanGroup group{.shape = total.shape(),
                        .scan_count = total.scan_count(),
                        .row_count = row_count,
                        .base_cost = read_row_count * std::max(1, total.shape().columns_size()),
                        .max_row_count = static_cast<double>(total.max_row_count()),
                        .selected_row_count = std::min(row_count, total.selected_row_count() / total.scan_count()),
                        .first_age_seconds = get_age_seconds(total.first_time_microseconds()),
                        .last_age_seconds = get_age_seconds(total.last_time_microseconds())};
        for (const double count : total.unaligned_bound_counts()) {
            group.unaligned_bound_counts.push_back(count / total.scan_count());
        }
        groups.push_back(std::move(group));
    }
    std::ranges::stable_sort(groups, std::greater(), [](const ScanGroup& group) {
        // The measured rows of a lookup are only those that match.
        return group.scan_count * (group.shape.lookup_columns().empty() ? group.base_cost : group.selected_row_count);
    });
    groups.resize(std::min(groups.size(), kMaxScanGroupCount));
    return groups;
}

}  // namespace splitplan::views
