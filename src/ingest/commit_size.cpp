#include "ingest/commit_size.hpp"

#include <algorithm>
#include <map>

namespace splitplan {

uint64_t GetMaxCommitSegmentCount(const proto::TableSchema& table) {
    constexpr uint64_t kBytesPerSegment = 5000;  // Includes the longest partition value.
    constexpr uint64_t kBytesPerColumn = 16;
    return kMaxCommitBytes / (kBytesPerSegment + (kBytesPerColumn * table.columns_size()));
}

void TrimStatistics(proto::CommitRequest& request, uint64_t max_bytes) {
    if (request.ByteSizeLong() <= max_bytes) {
        return;
    }
    std::map<uint32_t, std::vector<proto::ColumnRange*>> ranges_by_column_id;
    for (auto& segment : *request.mutable_added_segments()) {
        for (auto& range : *segment.mutable_column_ranges()) {
            range.clear_distinct_sketch();
            ranges_by_column_id[range.column_id()].push_back(&range);
        }
    }
    std::multimap<uint64_t, uint32_t, std::greater<>> column_ids_by_bound_bytes;
    for (const auto& [column_id, ranges] : ranges_by_column_id) {
        uint64_t bound_bytes = 0;
        for (const auto* range : ranges) {
            bound_bytes += range->minimum().ByteSizeLong() + range->maximum().ByteSizeLong();
        }
        column_ids_by_bound_bytes.emplace(bound_bytes, column_id);
    }
    uint64_t request_bytes = request.ByteSizeLong();
    for (const auto& [bound_bytes, column_id] : column_ids_by_bound_bytes) {
        if (request_bytes <= max_bytes) {
            return;
        }
        for (auto* range : ranges_by_column_id[column_id]) {
            request_bytes -= range->ByteSizeLong();
            range->clear_minimum();
            range->clear_maximum();
            request_bytes += range->ByteSizeLong();
        }
    }
}

}  // namespace splitplan
