#include "query/cache/commit_prefetcher.hpp"

#include <future>

#include "query/cache/cache_warmer.hpp"
#include "transport/worker_client.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kStopCheckInterval{100};

SegmentList MakeSegmentList(std::span<const proto::Segment> segments) {
    SegmentList segment_list;
    for (const proto::Segment& segment : segments) {
        segment_list.AddSegment(segment, /*owner=*/nullptr);
    }
    return segment_list;
}

}  // namespace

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
    const SegmentList segment_list = MakeSegmentList(segments);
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

void CommitPrefetcher::WarmRewrittenSegments(uint64_t table_id, std::span<const proto::Segment> segments,
                                             const std::stop_token& stop_token) {
    const SchedulerTime start_time = SchedulerClock::now();
    const auto workers = worker_pool_.ListRegisteredWorkers();
    std::unique_lock lock(mutex_);
    const proto::StageScan scan = DescribeRecentScans(table_id, start_time);
    lock.unlock();
    if (scan.column_ids().empty() || workers->empty()) {
        return;
    }
    const SegmentList segment_list = MakeSegmentList(segments);
    const std::vector<uint64_t> worker_hashes = ListNameHashes(*workers);
    std::map<size_t, std::vector<RowGroupReference>> row_groups_by_worker;
    for (const RowGroupReference& row_group : ListRowGroups(segment_list)) {
        const WorkerChoices choices = RankWorkers(row_group, worker_hashes);
        for (const size_t worker_index : std::set{choices[0], choices[1]}) {
            row_groups_by_worker[worker_index].push_back(row_group);
        }
    }
    // A relay would not wait for the load, so these calls are direct.
    std::map<size_t, std::future<void>> completions;
    for (const auto& [worker_index, row_groups] : row_groups_by_worker) {
        const auto completion = std::make_shared<std::promise<void>>();
        completions[worker_index] = completion->get_future();
        (*workers)[worker_index]->GetClient().WarmCache(BuildWarmRequest(scan, row_groups),
                                                        [completion](bool) { completion->set_value(); });
    }
    for (const auto& [worker_index, completion] : completions) {
        while (completion.wait_for(kStopCheckInterval) != std::future_status::ready) {
            const SchedulerTime now = SchedulerClock::now();
            if (stop_token.stop_requested() || now > start_time + kWarmingTimeout) {
                return;
            }
            if (!(*workers)[worker_index]->IsResponsive(now)) {
                break;
            }
        }
    }
}

}  // namespace splitplan
