#include "query/history/workload_totals.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

namespace splitplan {
namespace {

constexpr size_t kMaxTotalsBytes = 1 << 20;
/// Reading one value takes about a nanosecond.
constexpr double kValuesPerCpuMicrosecond = 1000;

double CountSelectedRows(const proto::ScanShape& scan) {
    return static_cast<double>(scan.row_count()) * scan.key_selectivity();
}

}  // namespace

void DecayTotal(proto::ShapeTotal& total, int64_t time_microseconds) {
    const auto age = static_cast<double>(std::max<int64_t>(0, time_microseconds - total.last_time_microseconds()));
    const double factor = std::exp2(-age / static_cast<double>(kTotalsHalfLife.count()));
    total.set_scan_count(total.scan_count() * factor);
    total.set_row_count(total.row_count() * factor);
    total.set_selected_row_count(total.selected_row_count() * factor);
    total.set_predicted_row_count(total.predicted_row_count() * factor);
    total.set_measured_row_count(total.measured_row_count() * factor);
    for (double& count : *total.mutable_unaligned_bound_counts()) {
        count *= factor;
    }
}

void WorkloadAccumulator::AddRecord(const proto::QueryRecord& record, RecordKind kind) {
    const int64_t time = record.start_time_microseconds();
    std::set<uint64_t> view_ids;
    double selected_row_count = 0;
    for (const proto::ScanShape& scan : record.scan_shapes()) {
        view_ids.insert(scan.view_ids().begin(), scan.view_ids().end());
        selected_row_count += CountSelectedRows(scan);
    }
    for (const uint64_t view_id : view_ids) {
        AddUsage(view_id, /*query_count=*/kind == RecordKind::kEnd ? 0 : 1, time);
    }
    // An expression that fails in a query would also fail in its view. A query that timed out still counts.
    if (record.error_code() == "QUERY_FAILED") {
        return;
    }
    for (const proto::ScanShape& scan : record.scan_shapes()) {
        if (CountSelectedRows(scan) <= 0) {
            continue;
        }
        proto::ShapeTotal total;
        total.set_first_time_microseconds(time);
        total.set_last_time_microseconds(time);
        if (kind != RecordKind::kEnd) {
            total.set_scan_count(1);
            total.set_row_count(static_cast<double>(scan.row_count()));
            total.set_max_row_count(scan.row_count());
            total.set_selected_row_count(CountSelectedRows(scan));
            total.mutable_unaligned_bound_counts()->Assign(scan.unaligned_bound_counts().begin(),
                                                           scan.unaligned_bound_counts().end());
        }
        // The measurement accounts for pruning, limits, statistics and cached results.
        if (view_ids.empty() && kind != RecordKind::kStart) {
            const double scanned_row_count = record.error_code().empty()
                                                 ? static_cast<double>(record.rows_scanned())
                                                 : static_cast<double>(record.cpu_microseconds()) *
                                                       kValuesPerCpuMicrosecond / std::max(1, scan.columns_size());
            total.set_predicted_row_count(CountSelectedRows(scan));
            total.set_measured_row_count(std::min(static_cast<double>(scan.row_count()),
                                                  scanned_row_count * CountSelectedRows(scan) / selected_row_count));
        }
        proto::ScanShape& shape = *total.mutable_shape() = scan;
        shape.clear_row_count();
        shape.clear_key_selectivity();
        shape.clear_unaligned_bound_counts();
        shape.clear_view_ids();
        AddShapeTotal(std::move(total));
    }
}

void WorkloadAccumulator::AddTotals(const proto::WorkloadTotals& totals) {
    for (const proto::ShapeTotal& total : totals.shapes()) {
        AddShapeTotal(total);
    }
    for (const auto& [view_id, usage] : totals.usage_by_view_id()) {
        AddUsage(view_id, usage.query_count(), usage.last_time_microseconds());
    }
}

void WorkloadAccumulator::AddUsage(uint64_t view_id, uint64_t query_count, int64_t time_microseconds) {
    proto::ViewUsage& usage = usage_by_view_id_[view_id];
    usage.set_query_count(usage.query_count() + query_count);
    usage.set_last_time_microseconds(std::max(usage.last_time_microseconds(), time_microseconds));
}

void WorkloadAccumulator::AddShapeTotal(proto::ShapeTotal added) {
    const auto [entry, is_new] = shapes_.try_emplace(added.shape().SerializeAsString(), added);
    if (is_new) {
        return;
    }
    proto::ShapeTotal& total = entry->second;
    const int64_t time = std::max(total.last_time_microseconds(), added.last_time_microseconds());
    DecayTotal(total, time);
    DecayTotal(added, time);
    total.set_first_time_microseconds(std::min(total.first_time_microseconds(), added.first_time_microseconds()));
    total.set_last_time_microseconds(time);
    total.set_scan_count(total.scan_count() + added.scan_count());
    total.set_row_count(total.row_count() + added.row_count());
    total.set_max_row_count(std::max(total.max_row_count(), added.max_row_count()));
    total.set_selected_row_count(total.selected_row_count() + added.selected_row_count());
    total.set_predicted_row_count(total.predicted_row_count() + added.predicted_row_count());
    total.set_measured_row_count(total.measured_row_count() + added.measured_row_count());
    auto& counts = *total.mutable_unaligned_bound_counts();
    counts.Resize(std::max(counts.size(), added.unaligned_bound_counts_size()), 0);
    for (int grain = 0; grain < added.unaligned_bound_counts_size(); ++grain) {
        counts[grain] += added.unaligned_bound_counts(grain);
    }
}

void WorkloadAccumulator::RemoveExcessEntries(int64_t time_microseconds) {
    const int64_t oldest_time = time_microseconds - kTotalsRetention.count();
    std::erase_if(usage_by_view_id_,
                  [&](const auto& entry) { return entry.second.last_time_microseconds() < oldest_time; });
    std::erase_if(shapes_, [&](const auto& entry) { return entry.second.last_time_microseconds() < oldest_time; });
    size_t byte_count = 0;
    for (const std::string& key : std::views::keys(shapes_)) {
        byte_count += key.size();
    }
    if (byte_count <= kMaxTotalsBytes) {
        return;
    }
    std::multimap<double, std::string> keys_by_cost;
    for (auto [key, total] : shapes_) {
        DecayTotal(total, time_microseconds);
        keys_by_cost.emplace(total.selected_row_count() * total.shape().columns_size(), key);
    }
    // The free half lets new shapes accumulate their cost before they compete with the old ones.
    for (auto entry = keys_by_cost.begin(); byte_count > kMaxTotalsBytes / 2; ++entry) {
        byte_count -= entry->second.size();
        shapes_.erase(entry->second);
    }
}

proto::WorkloadTotals WorkloadAccumulator::BuildTotals() const {
    proto::WorkloadTotals totals;
    for (const proto::ShapeTotal& total : std::views::values(shapes_)) {
        *totals.add_shapes() = total;
    }
    totals.mutable_usage_by_view_id()->insert(usage_by_view_id_.begin(), usage_by_view_id_.end());
    return totals;
}

}  // namespace splitplan
