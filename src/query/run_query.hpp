// The one entry point through which clients' queries, view builds and writes run on the workers.
#pragma once

#include <duckdb/common/types.hpp>

#include "base/error.hpp"
#include "plan/plan_codec.hpp"
#include "query/query_executor.hpp"
#include "query/query_limits.hpp"
#include "scheduler/cost_history.hpp"

namespace splitplan {

/// What all queries of one coordinator share. Every member is thread-safe.
struct QueryResources {
    const QueryLimits& limits;
    WorkerPool& worker_pool;
    ChannelPool& channels;
    BatchStorage& result_storage;
    std::shared_ptr<CostHistory> cost_history = std::make_shared<CostHistory>();
};

struct StagedQuery {
    /// RunQuery sets the members that QueryLimits has, and makes the query_id unique.
    ExecutableQuery query;
    duckdb::vector<duckdb::LogicalType> result_types;
    bool returns_whole_table = false;  ///< The result has one row for each row of the last stage's scan.
};

struct QueryPlan {
    /// Is called again if a join's input has an unexpected size. The query restarts if that changes the stages.
    std::function<StagedQuery(const ObservedRowCounts& observed_row_counts)> plan_stages;
    /// Optional. Returns true if the query restarts after `error`, with the next result of plan_stages.
    std::function<bool(const Error& error)> can_restart;
};

/// Receives the result of a query, on the thread of RunQuery. Any exception ends the query.
class QuerySink : public QueryListener {
public:
    /// Precedes the tasks of each start and restart, and withdraws the output of any earlier one.
    virtual void OpenResult(const StagedQuery& staged) = 0;
};

/// Returns true if the `settings` of a query turn off the fast path `name`.
bool IsPassDisabled(const PlanSettings& settings, std::string_view name);

/// Returns once `sink` has received the whole result.
proto::QuerySummary RunQuery(const QueryResources& resources, const QueryPlan& plan, QuerySink& sink);

}  // namespace splitplan
