#include "views/advice/index_advisor.hpp"

#include <algorithm>
#include <climits>
#include <cmath>
#include <ranges>

namespace splitplan::views {
namespace {

// In values read, per row of the table.
constexpr double kLookupCostPerRow = 10;  ///< Without an index, on warm caches.
constexpr double kIndexBuildCostPerRow = 1000;

struct ColumnLookups {
    double scan_count = 0;
    double saving = 0;
    double first_age_seconds = -INFINITY;
    double last_age_seconds = INFINITY;
};

}  // namespace

double EstimateIndexBytes(const TableStatistics& table) {
    // The differences of sorted hashes and the day take about 3 bytes together, at any table size.
    constexpr double kBytesPerRow = 3.5;
    const auto cluster_column = table.columns.find(table.first_cluster_column);
    const double cluster_key_bytes =
        cluster_column != table.columns.end() ? std::log2(cluster_column->second.distinct_count) / CHAR_BIT : 0;
    return table.row_count * (kBytesPerRow + cluster_key_bytes);
}

std::vector<IndexChoice> ListRepaidIndexes(const TableWorkload& workload, const SelectionPolicy& policy) {
    std::map<std::string, ColumnLookups> lookups_by_column;
    for (const ScanGroup& group : workload.scans) {
        // A lookup with an index is two scans.
        const double saving = (group.selected_row_count * kLookupCostPerRow) - (2 * policy.scan_overhead);
        for (const std::string& column : group.shape.lookup_columns() | std::views::take(saving > 0 ? 1 : 0)) {
            ColumnLookups& lookups = lookups_by_column[column];
            lookups.scan_count += group.scan_count;
            lookups.saving += group.scan_count * saving;
            lookups.first_age_seconds = std::max(lookups.first_age_seconds, group.first_age_seconds);
            lookups.last_age_seconds = std::min(lookups.last_age_seconds, group.last_age_seconds);
        }
    }
    std::multimap<double, IndexChoice, std::greater<>> choices_by_benefit;
    for (const auto& [column, lookups] : lookups_by_column) {
        const double benefit = EstimateNetSaving(workload, policy,
                                                 {.saving = lookups.saving,
                                                  .scan_count = lookups.scan_count,
                                                  .age_seconds = lookups.first_age_seconds,
                                                  .build_cost_per_row = kIndexBuildCostPerRow});
        if (benefit > 0 && lookups.scan_count >= kMinRecurrenceCount &&
            lookups.first_age_seconds - lookups.last_age_seconds >= policy.min_recurrence_seconds) {
            choices_by_benefit.emplace(benefit, IndexChoice{.column = column, .scan_count = lookups.scan_count});
        }
    }
    const auto choices = std::views::values(choices_by_benefit);
    return {choices.begin(), choices.end()};
}

}  // namespace splitplan::views
