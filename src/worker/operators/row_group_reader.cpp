#include "worker/operators/row_group_reader.hpp"

#include <utility>

#include "base/error.hpp"

namespace splitplan {
namespace {

/// Limits on the row groups that are requested ahead. A task retains their columns even if the cache evicts them.
constexpr size_t kMaxRequestedRowGroupCount = 16;
constexpr uint64_t kMaxRequestedValueCount = 12 << 20;
constexpr std::chrono::milliseconds kCancellationCheckInterval{100};

bool WaitForColumn(const ColumnCache::ColumnFuture& column, std::chrono::milliseconds timeout = {}) {
    return column.wait_for(timeout) == std::future_status::ready;
}

}  // namespace

RowGroupReader::RowGroupReader(ScanTask& task) : task_(task) {
    for (const proto::Split& split : task.splits) {
        const auto& row_counts = split.segment().row_group_row_counts();
        const uint64_t end_index = uint64_t{split.first_row_group()} + split.row_group_count();
        if (std::cmp_greater(end_index, row_counts.size())) {
            throw Error(ErrorCode::kInvalidPlan, "a split ends at row group {}, but object_key={} has {}", end_index,
                        split.segment().object_key(), row_counts.size());
        }
        for (uint32_t index = split.first_row_group(); index < end_index; ++index) {
            row_groups_.push_back({.segment = &split.segment(),
                                   .row_group_index = index,
                                   .row_count = row_counts[static_cast<int>(index)]});
        }
    }
}

void RowGroupReader::AddColumn(uint32_t column_id, const duckdb::LogicalType& type) {
    columns_.push_back({.column_id = column_id, .type = type});
}

std::optional<RowGroup> RowGroupReader::ReadRowGroup() {
    if (row_groups_.empty()) {
        return std::nullopt;
    }
    RequestColumns();
    RowGroup row_group{.row_count = row_groups_.front().row_count};
    for (const auto& column : row_groups_.front().columns) {
        while (!WaitForColumn(column)) {
            task_.run_blocking([&] { WaitForColumn(column, kCancellationCheckInterval); });
            task_.yield_cpu();
        }
        row_group.columns.push_back(column.get());
    }
    row_groups_.pop_front();
    task_.statistics.set_rows_scanned(task_.statistics.rows_scanned() + row_group.row_count);
    return row_group;
}

void RowGroupReader::RequestColumns() {
    proto::ExecutionStatistics& statistics = task_.statistics;
    uint64_t value_count = 0;
    for (size_t index = 0; index < std::min(row_groups_.size(), kMaxRequestedRowGroupCount); ++index) {
        PendingRowGroup& row_group = row_groups_[index];
        value_count += row_group.row_count * columns_.size();
        if (index > 0 && value_count > kMaxRequestedValueCount) {
            return;
        }
        while (row_group.columns.size() < columns_.size()) {
            ColumnChunkId& chunk_id = columns_[row_group.columns.size()];
            chunk_id.row_group_index = row_group.row_group_index;
            if (WaitForColumn(
                    row_group.columns.emplace_back(task_.column_cache.RequestColumn(*row_group.segment, chunk_id)))) {
                statistics.set_cache_hit_count(statistics.cache_hit_count() + 1);
            } else {
                statistics.set_cache_miss_count(statistics.cache_miss_count() + 1);
            }
        }
    }
}

}  // namespace splitplan
