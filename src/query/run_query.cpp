#include "query/run_query.hpp"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/digest.hpp"
#include "base/fast_path_metrics.hpp"
#include "catalog/membership.hpp"
#include "plan/pass_names.hpp"
#include "plan/pass_runner.hpp"

namespace splitplan {
namespace {

/// Each revision can repeat all finished stages.
constexpr int kMaxRevisionCount = 2;

/// Ends the execution of a plan, so that the query restarts with QueryRunner::staged_.
struct PlanRevision : std::exception {};

class QueryRunner {
public:
    QueryRunner(const QueryResources& resources, const QueryPlan& plan, QuerySink& sink)
        : resources_(resources), plan_(plan), sink_(sink) {}

    proto::QuerySummary RunWithRestarts() {
        staged_ = plan_.plan_stages(observed_row_counts_);
        while (true) {
            try {
                return RunStages();
            } catch (const PlanRevision&) {
                continue;
            } catch (const Error& error) {
                if (!plan_.can_restart || !plan_.can_restart(error)) {
                    throw;
                }
            }
            staged_ = plan_.plan_stages(observed_row_counts_);
        }
    }

private:
    proto::QuerySummary RunStages() {
        running_ = std::move(staged_);
        CompleteQuery(running_.query);
        sink_.OpenResult(running_);
        QueryExecutor executor(running_.query, resources_.worker_pool, resources_.channels, resources_.result_storage,
                               sink_, std::bind_front(&QueryRunner::RevisePlan, this));
        bool has_finished = false;
        const absl::Cleanup record_cost = [&] {
            resources_.cost_history->RecordQuery(running_.query, executor.GetStatistics(), has_finished);
        };
        proto::QuerySummary summary = executor.RunQuery();
        has_finished = true;
        return summary;
    }

    void CompleteQuery(ExecutableQuery& query) const {
        query.row_cost_factor = resources_.limits.row_cost_factor;
        query.max_task_milliseconds = resources_.limits.max_task_milliseconds;
        query.batch_segment_count = resources_.limits.scan_batch_segments;
        query.start_time = start_time_;
        resources_.cost_history->EstimateCost(query);
        const PlanSettings& settings = query.request_prototype.settings();
        // A background query reads its rows once, from the workers that have them for other queries.
        if (!query.request_prototype.is_background() && !IsPassDisabled(settings, "replica_groups")) {
            query.replicated_scans = FindReplicatedScans(query, *resources_.worker_pool.ListRegisteredWorkers());
        }
        if (!query.replicated_scans.empty()) {
            CountFastPathUse("replica_groups");
        }
        query.chains_stages = !IsPassDisabled(settings, "chain_stages");
        // The suffix separates the units of this run from those of any other with the same query_id.
        query.request_prototype.mutable_query_id()->append("." + GenerateRandomId(8));
        query.request_prototype.set_exchange_version(kExchangeVersion);
    }

    void RevisePlan(const proto::ExpectedRowCount& expected, uint64_t row_count) {
        const std::vector leaf_indexes(expected.leaf_indexes().begin(), expected.leaf_indexes().end());
        if (revision_count_ == kMaxRevisionCount || !observed_row_counts_.emplace(leaf_indexes, row_count).second) {
            return;
        }
        staged_ = plan_.plan_stages(observed_row_counts_);
        if (staged_.query.plan.SerializeAsString() != running_.query.plan.SerializeAsString()) {
            ++revision_count_;
            spdlog::info("revised the plan of query_id={} for an input of row_count={}",
                         staged_.query.request_prototype.query_id(), row_count);
            throw PlanRevision();
        }
    }

    const QueryResources& resources_;
    const QueryPlan& plan_;
    QuerySink& sink_;
    StagedQuery staged_;  ///< For the next call of RunStages.
    StagedQuery running_;
    ObservedRowCounts observed_row_counts_;
    std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
    int revision_count_ = 0;
};

}  // namespace

bool IsPassDisabled(const PlanSettings& settings, std::string_view name) {
    const auto names = settings.find(kDisabledPassesSettingName);
    return names != settings.end() && std::ranges::count(SplitPassNames(names->second), name) > 0;
}

proto::QuerySummary RunQuery(const QueryResources& resources, const QueryPlan& plan, QuerySink& sink) {
    return QueryRunner(resources, plan, sink).RunWithRestarts();
}

}  // namespace splitplan
