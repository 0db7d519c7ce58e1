// One QueryService.Execute call, from its first message to the summary.
#pragma once

#include "base/periodic_task.hpp"
#include "coordinator/query_planner.hpp"
#include "coordinator/query_registry.hpp"
#include "coordinator/recent_head.hpp"
#include "coordinator/write_timeout.hpp"
#include "proto/query.grpc.pb.h"
#include "query/cache/cache_warmer.hpp"
#include "query/cache/commit_prefetcher.hpp"
#include "query/cache/result_cache_merger.hpp"
#include "query/history/query_history.hpp"
#include "query/run_query.hpp"
#include "query/token_registry.hpp"
#include "query/upload_service.hpp"
#include "rpc/event_delay_monitor.hpp"
#include "worker/cancellation_monitor.hpp"

namespace splitplan {

class SqlWriter;

/// What the queries of one coordinator share. Every member is thread-safe.
struct QueryEnvironment {
    const proto::NodeConfig& config;
    QueryLimits limits;
    TokenRegistry& tokens;
    Database& database;
    ChannelPool& channels;
    WorkerPool& worker_pool;
    UploadService& uploads;
    BatchStorage result_storage;
    QueryResources resources{limits, worker_pool, channels, result_storage};
    QueryRegistry registry{limits.admission};
    EventDelayMonitor delay_monitor{
        [this](auto delay) { registry.RecordQueueDelay(worker_pool.UpdateQueueDelay(delay, SchedulerClock::now())); }};
    PeriodicTask timeout_check{"statement timeout check", std::chrono::milliseconds(100),
                               [this] { registry.CancelExpiredQueries(); }};
    QueryHistory history{database, limits.query_history_bytes};
    WriteTimeout write_timeout{limits.unread_result_timeout};
    RecentHead recent_head;
    QueryPlanner planner{limits.planner_options, limits.row_cost_factor};
    ScanCache scan_cache{limits.upload_ttl};
    CancellationMonitor cancellation_monitor;
    CacheWarmer cache_warmer{worker_pool};
    CommitPrefetcher commit_prefetcher{worker_pool};
    ResultCache result_cache{limits.result_cache_bytes, limits.upload_ttl};
    ResultCacheMerger result_cache_merger{result_cache, worker_pool};
    SqlWriter* sql_writer = nullptr;  ///< Set before the first call.
};

using ExecuteStream = grpc::ServerReaderWriter<proto::ExecuteResponse, proto::ExecuteRequest>;

/// Serves the call of the authenticated `principal` on the calling thread.
void ServeExecuteCall(QueryEnvironment& environment, const Principal& principal, grpc::ServerContext& context,
                      ExecuteStream& stream);

}  // namespace splitplan
