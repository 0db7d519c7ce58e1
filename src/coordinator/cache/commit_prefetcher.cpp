#include "coordinator/cache/commit_prefetcher.hpp"

#include "coordinator/cache/cache_warmer.hpp"

namespace splitplan {

void CommitPrefetcher::RecordQuery(const ExecutableQuery& query, SchedulerTime now) {
    const std::scoped_lock lock(mutex_);
    routing_query_.plan.set_uses_relays(query.plan.uses_relays());
    routing_query_.upload_address = query.upload_address;
    for (const proto::Stage& stage : query.plan.stages()) {
        if (!stage.has_scan()) {
            continue;
        }
        const proto::TableSchema& schema = stage.scan().table();
        TableUsage& usage = tables_.try_emplace(schema.table_id(), schema).first->second;
        if (usage.schema.schema_version() < schema.schema_version()) {
            usage.schema = schema;
        }
        for (const uint32_t column_id : stage.scan().column_ids()) {
            usage.scan_times[column_id] = now;
        }
    }
}

proto::StageScan CommitPrefetcher::DescribeRecentScans(uint64_t table_id, SchedulerTime now) {
    for (auto& [id, usage] : tables_) {
        std::erase_if(usage.scan_times, [&](const auto& column) { return column.second + kColumnTtl < now; });
    }
    std::erase_if(tables_, [](const auto& table) { return table.second.scan_times.empty(); });
    proto::StageScan scan;
    if (const auto table = tables_.find(table_id); table != tables_.end()) {
        *scan.mutable_table() = table->second.schema;
        for (const auto& [column_id, scan_time] : table->second.scan_times) {
            scan.add_column_ids(column_id);
        }
    }
    return scan;
}

void CommitPrefetcher::PrefetchSegments(uint64_t table_id, std::span<const proto::Segment> segments,
                                        SchedulerTime now) {
    SegmentList segment_list;
    for (const proto::Segment& segment : segments) {
        segment_list.AddSegment(segment, /*owner=*/nullptr);
    }
    const auto row_groups = ListRowGroups(segment_list);
    const auto workers = worker_pool_.ListRegisteredWorkers();
    std::unique_lock lock(mutex_);
    const proto::StageScan scan = DescribeRecentScans(table_id, now);
    if (scan.column_ids().empty() || workers->empty() || SumScanWeights(row_groups) > kMaxScanWeight) {
        return;
    }
    const QueryRoutes routes(routing_query_, worker_pool_.GetGrid(workers));
    lock.unlock();
    const auto placement = PlaceRowGroups(row_groups, ListNameHashes(*workers), /*shares=*/{});
    for (size_t index = 0; index < placement.size(); ++index) {
        if (!placement[index].empty()) {
            proto::WarmCacheRequest request = BuildWarmRequest(scan, placement[index]);
            request.set_loads_into_memory(true);
            StartWarmCall(RouteWarmRequest(std::move(request), (*workers)[index], routes, now));
        }
    }
}

}  // namespace splitplan
