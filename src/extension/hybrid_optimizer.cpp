#include "extension/hybrid_optimizer.hpp"

#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_parameter_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "duckdb_compat/collated_arguments.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "duckdb_compat/repeated_group_keys.hpp"
#include "extension/bridge/bridge_download.hpp"
#include "extension/bridge/explain.hpp"
#include "extension/bridge/kept_rows.hpp"
#include "extension/bridge/view_explanation.hpp"
#include "extension/catalog/pivot_labels.hpp"
#include "extension/catalog/schema_validation.hpp"
#include "extension/catalog/statement_pins.hpp"
#include "extension/catalog/statement_text.hpp"
#include "extension/connection_state.hpp"
#include "extension/csv/date_order.hpp"
#include "extension/equal_parameters.hpp"
#include "extension/file_cache/file_cache.hpp"
#include "extension/settings.hpp"
#include "extension/status_functions.hpp"
#include "extension/write/write_binding.hpp"
#include "placement/client_function_pullup.hpp"
#include "placement/folded_labels.hpp"
#include "placement/local_statistics.hpp"
#include "placement/placement.hpp"
#include "placement/remote_write.hpp"
#include "plan/pass_runner.hpp"
#include "plan/remote_table.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using Plan = duckdb::unique_ptr<duckdb::LogicalOperator>;

/// Makes DuckDB bind `plan` again for each execution, with constants for its parameters. Returns false if it has none.
bool InvalidateParameters(duckdb::LogicalOperator& plan) {
    bool has_parameters = false;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node, [&](duckdb::Expression& expression) {
            if (expression.type == duckdb::ExpressionType::VALUE_PARAMETER) {
                expression.Cast<duckdb::BoundParameterExpression>().parameter_data->return_type =
                    duckdb::LogicalType::INVALID;
                has_parameters = true;
            }
        });
    });
    return has_parameters;
}

/// Marks the bridges of `plan` if it can make several remote calls, which must then share one pin.
void MarkBridges(duckdb::LogicalOperator& plan, bool has_unscanned_tables) {
    std::vector<LogicalBridge*> bridges;
    bool has_recursion = false;
    bool lists_snapshots = false;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        has_recursion = has_recursion || node.type == duckdb::LogicalOperatorType::LOGICAL_RECURSIVE_CTE;
        const auto* get = dynamic_cast<duckdb::LogicalGet*>(&node);
        lists_snapshots = lists_snapshots || (get != nullptr && get->function.name == kSnapshotsFunctionName);
        if (auto* bridge = dynamic_cast<LogicalBridge*>(&node)) {
            bridges.push_back(bridge);
        }
    });
    for (auto* bridge : bridges) {
        bridge->shares_pin = has_recursion || lists_snapshots || bridges.size() > 1;
        bridge->has_recursion = has_recursion;
        bridge->has_unscanned_tables = has_unscanned_tables;
    }
}

void PrepareBoundPlan(duckdb::OptimizerExtensionInput& input, Plan& plan) {
    const auto state = ConnectionState::Get(input.context);
    const auto pins = StatementPins::Get(input.context);
    pins->InspectPlan(input.context, *plan);
    PivotLabels::Get(input.context)->InspectBoundPlan(input.context, *plan);
    state->is_bound_to_remote_table = BindRemoteWrite(input.optimizer.binder, plan) || ContainsRemoteTable(*plan);
    state->bound_tables.clear();
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (const auto* table = FindRemoteTable(node); table != nullptr && !table->at_snapshot_id) {
            state->bound_tables.emplace(table->catalog_name, table->description.schema().name());
        }
    });
    if (state->is_bound_to_remote_table) {
        RestartPassTrace(input.context);
        const PassRunner runner(input.context);
        EqualParameters::InspectBoundPlan(input.context, *plan);
        state->can_fold_enum_labels = CanFoldEnumLabels(input.context, *plan);
        PreparePlan(PlanPhase::kBound, {.client = input.context, .optimizer = &input.optimizer}, plan);
        runner.RunPass("block_client_filter_pushdown", plan, [&] { BlockClientFilterPushdown(input.context, *plan); });
        state->binds_every_column = BindsEveryColumn(*plan) || HasBoundHiddenSql(input.context);
        if (state->binds_every_column || pins->IsInPivot()) {
            RequireCurrentSchemas(input.context);
        }
        runner.RunPass("hide_local_statistics", plan, [&] { HideLocalStatistics(input.optimizer, plan); });
    }
}

void SplitOptimizedPlan(duckdb::OptimizerExtensionInput& input, Plan& plan) {
    PivotLabels::Get(input.context)->InspectPlan(input.context, *plan);
    RejectAmbiguousDates(input.context, *plan);
    const bool has_write = ContainsRemoteWrite(*plan);
    if (!has_write && !ContainsRemoteTable(*plan)) {
        if (ConnectionState::Get(input.context)->is_bound_to_remote_table) {
            for (const auto phase : {PlanPhase::kOptimized, PlanPhase::kExecutable, PlanPhase::kFinal}) {
                PreparePlan(phase, {.client = input.context}, plan);
            }
        }
        // No coordinator will check the schemas that a statement such as DESCRIBE was bound to.
        RequireCurrentSchemas(input.context);
        return;
    }
    if (InvalidateParameters(*plan)) {
        return;
    }
    PreparePlan(PlanPhase::kOptimized, {.client = input.context}, plan);
    const PassRunner runner(input.context);
    runner.RunPass("enable_file_cache_recording", plan, [&] { EnableFileCacheRecording(*plan); });
    PlacementOptions options{.has_default_budget = GetMaxDownloadBytes(input.context) == 0,
                             .can_upload_values = GetUploadPolicy(input.context) != UploadPolicy::kKeysOnly};
    if (ConnectionState::Get(input.context)->can_fold_enum_labels) {
        options.possible_labels = CollectConstantStrings(*plan);
    }
    bool has_bridge = false;
    // DESCRIBE, for example, looks a table up without scanning it, and the optimizer can remove a scan.
    auto unscanned_tables = ConnectionState::Get(input.context)->bound_tables;
    const bool describes_table = ConnectionState::Get(input.context)->remote_lookup_count > unscanned_tables.size();
    const bool is_explained = IsPlainExplain(*plan);
    PlaceOperators(
        input.optimizer.binder, plan, options, [&](RemoteFragment fragment, duckdb::vector<Plan> local_inputs) {
            has_bridge = true;
            VisitOperators(*fragment.plan, [&](duckdb::LogicalOperator& node) {
                if (const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
                    scan != nullptr && !scan->at_snapshot_id) {
                    unscanned_tables.erase({fragment.catalog_name, scan->table.name()});
                }
            });
            fragment.binds_every_column = describes_table || ConnectionState::Get(input.context)->binds_every_column;
            fragment.view_description = is_explained && !fragment.write ? ExplainViews(input.context, fragment) : "";
            return duckdb::make_uniq<LogicalBridge>(std::move(fragment), std::move(local_inputs));
        });
    // A write looks its table up too. It needs no pin, because its coordinator checks that table.
    const bool has_unscanned_tables = !has_write && (describes_table || !unscanned_tables.empty());
    if (has_bridge && has_unscanned_tables) {
        PinOpenWarehouses(input.context);
    }
    if (!has_bridge || has_unscanned_tables || has_write) {
        RequireCurrentSchemas(input.context);  // A coordinator checks only the schemas of the scans that it receives.
    }
    PreparePlan(PlanPhase::kExecutable, {.client = input.context}, plan);
    PreparePlan(PlanPhase::kFinal, {.client = input.context}, plan);
    runner.RunPass("mark_bridges", plan, [&] { MarkBridges(*plan, has_unscanned_tables); });
    runner.RunPass("add_kept_row_counters", plan, [&] { AddKeptRowCounters(plan); });
    runner.RunPass("mark_parallel_download", plan, [&] { MarkParallelDownload(*plan); });
    AnnotateExplain(*plan);
}

}  // namespace

void RegisterHybridOptimizer(duckdb::DatabaseInstance& database) {
    ObserveReplacementScans(database);
    RegisterCollationTags(database);
    duckdb::OptimizerExtension extension;
    extension.pre_optimize_function = PrepareBoundPlan;
    extension.optimize_function = SplitOptimizedPlan;
    duckdb::DBConfig::GetConfig(database).optimizer_extensions.push_back(std::move(extension));
}

}  // namespace splitplan
