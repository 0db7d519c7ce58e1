#include "query/cache/commit_prefetcher.hpp"

#include <future>
#include <ranges>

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
    routing_query_.plan.set_uses_relays(routing_query_.plan.uses_relays() || query.plan.uses_relays());
    routing_query_.upload_address = query.upload_address;
    for (const proto::Stage& stage : query.plan.stages()) {
        if (!stage.has_scan()) {
            continue;
        }
        const proto::TableSchema& schema = stage.scan().table();
        const ReplicatedScan* replicated_scan = query.FindReplicatedScan(stage);
        const std::pair key(schema.table_id(), replicated_scan != nullptr ? replicated_scan->group_hash : 0);
        TableUsage& usage = tables_.try_emplace(key, schema).first->second;
        if (replicated_scan != nullptr) {
            usage.replicated_scan = *replicated_scan;
        }
        if (usage.schema.schema_version() < schema.schema_version()) {
            usage.schema = schema;
        }
        for (const uint32_t column_id : stage.scan().column_ids()) {
            usage.scan_times[column_id] = now;
        }
    }
}

std::vector<CommitPrefetcher::TableUsage> CommitPrefetcher::ListRecentUsages(uint64_t table_id, SchedulerTime now) {
    const std::scoped_lock lock(mutex_);
    std::vector<TableUsage> usages;
    for (auto& [key, usage] : tables_) {
        std::erase_if(usage.scan_times, [&](const auto& column) { return column.second + kColumnTtl < now; });
        if (key.first == table_id && !usage.scan_times.empty()) {
            usages.push_back(usage);
        }
    }
    std::erase_if(tables_, [](const auto& table) { return table.second.scan_times.empty(); });
    return usages;
}

CommitPrefetcher::WorkerRequests CommitPrefetcher::BuildRequests(uint64_t table_id,
                                                                 std::span<const RowGroupReference> row_groups,
                                                                 size_t spare_count, SchedulerTime now) {
    const auto workers = worker_pool_.ListRegisteredWorkers();
    const std::vector<uint64_t> worker_hashes = ListNameHashes(*workers);
    WorkerRequests requests;
    for (const auto& [schema, scan_times, replicated_scan] : ListRecentUsages(table_id, now)) {
        proto::StageScan scan;
        *scan.mutable_table() = schema;
        for (const uint32_t column_id : std::views::keys(scan_times)) {
            scan.add_column_ids(column_id);
        }
        std::vector<size_t> replicas;
        if (replicated_scan) {
            const size_t replica_count = worker_pool_.GetReplicaGroups().CountReplicas(*replicated_scan, now);
            replicas = RankReplicas(replicated_scan->group_hash, worker_hashes, replica_count + spare_count);
        }
        // By whether they are spare copies, and by worker.
        std::map<std::pair<bool, size_t>, std::vector<RowGroupReference>> row_groups_by_worker;
        for (const RowGroupReference& row_group : row_groups) {
            const bool is_replicated = replicated_scan && IsReplicated(*replicated_scan, *row_group.segment);
            const WorkerChoices choices = RankWorkers(row_group, worker_hashes);
            const auto worker_indexes = is_replicated
                                            ? std::span<const size_t>(replicas)
                                            : std::span(choices).first(std::min(1 + spare_count, workers->size()));
            for (size_t rank = 0; rank < worker_indexes.size(); ++rank) {
                const bool is_spare = rank > 0 && rank + spare_count >= worker_indexes.size();
                row_groups_by_worker[{is_spare, worker_indexes[rank]}].push_back(row_group);
            }
        }
        for (const auto& [key, worker_row_groups] : row_groups_by_worker) {
            const auto [is_spare, worker_index] = key;
            requests.emplace_back((*workers)[worker_index], BuildWarmRequest(scan, worker_row_groups));
            requests.back().second.set_is_first_copy(!is_spare);
        }
    }
    return requests;
}

void CommitPrefetcher::PrefetchSegments(uint64_t table_id, std::span<const proto::Segment> segments,
                                        SchedulerTime now) {
    const SegmentList segment_list = MakeSegmentList(segments);
    const auto row_groups = ListRowGroups(segment_list);
    const auto workers = worker_pool_.ListRegisteredWorkers();
    if (workers->empty() || SumScanWeights(row_groups) > kMaxScanWeight) {
        return;
    }
    std::unique_lock lock(mutex_);
    const QueryRoutes routes(routing_query_, worker_pool_.GetGrid(workers));
    lock.unlock();
    for (auto& [worker, request] : BuildRequests(table_id, row_groups, /*spare_count=*/0, now)) {
        request.set_loads_into_memory(true);
        StartWarmCall(RouteWarmRequest(std::move(request), worker, routes, now));
    }
}

void CommitPrefetcher::WarmRewrittenSegments(uint64_t table_id, std::span<const proto::Segment> segments,
                                             const std::stop_token& stop_token) {
    const SchedulerTime start_time = SchedulerClock::now();
    const SegmentList segment_list = MakeSegmentList(segments);
    // A relay would not wait for the load, so these calls are direct.
    std::vector<std::pair<std::shared_ptr<WorkerStatus>, std::future<void>>> completions;
    for (const auto& [worker, request] :
         BuildRequests(table_id, ListRowGroups(segment_list), /*spare_count=*/1, start_time)) {
        const auto completion = std::make_shared<std::promise<void>>();
        completions.emplace_back(worker, completion->get_future());
        worker->GetClient().WarmCache(request, [completion](bool) { completion->set_value(); });
    }
    for (const auto& [worker, completion] : completions) {
        while (completion.wait_for(kStopCheckInterval) != std::future_status::ready) {
            const SchedulerTime now = SchedulerClock::now();
            if (stop_token.stop_requested() || now > start_time + kWarmingTimeout) {
                return;
            }
            if (!worker->IsResponsive(now)) {
                break;
            }
        }
    }
}

}  // namespace splitplan
