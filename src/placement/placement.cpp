#include "placement/placement.hpp"

#include <duckdb/planner/operator/logical_column_data_get.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "placement/client_function_pullup.hpp"
#include "placement/column_names.hpp"
#include "placement/column_origins.hpp"
#include "placement/download_reduction.hpp"
#include "placement/enum_definitions.hpp"
#include "placement/function_tables.hpp"
#include "placement/local_expressions.hpp"
#include "placement/local_join_keys.hpp"
#include "placement/local_join_order.hpp"
#include "placement/merge_filter.hpp"
#include "placement/opaque_ids.hpp"
#include "placement/raw_downloads.hpp"
#include "placement/remote_write.hpp"
#include "placement/shared_rows.hpp"
#include "placement/site_assignment.hpp"
#include "placement/unused_columns.hpp"
#include "plan/column_references.hpp"
#include "plan/lateral_functions.hpp"
#include "plan/pass_runner.hpp"
#include "plan/plan_builder.hpp"
#include "plan/portability.hpp"
#include "plan/remote_table.hpp"
#include "plan/validation/allow_list.hpp"

namespace splitplan {
namespace {

using Plan = OperatorPointer;
using enum duckdb::LogicalOperatorType;

/// Throws UNSUPPORTED if remote rows reach an operator that is not known to return, store or compute on them. ANALYZE,
/// for example, would download a table for nothing.
void RequireAllowedConsumers(duckdb::LogicalOperator& plan) {
    static const std::set kClientConsumers = {
        LOGICAL_GET,          LOGICAL_INSERT,      LOGICAL_DELETE,       LOGICAL_UPDATE, LOGICAL_MERGE_INTO,
        LOGICAL_CREATE_TABLE, LOGICAL_CREATE_TYPE, LOGICAL_COPY_TO_FILE, LOGICAL_EXPORT, LOGICAL_SET,
        LOGICAL_EXPLAIN,      LOGICAL_PREPARE,     LOGICAL_EXECUTE};
    VisitOperators(plan, [](duckdb::LogicalOperator& node) {
        if (!IsAllowedOperator(node.type) && !kClientConsumers.contains(node.type) && ContainsRemoteTable(node)) {
            throw Error(ErrorCode::kUnsupported,
                        "{} cannot read a remote table, because it would download every row; the cluster maintains "
                        "the statistics and storage of its tables itself",
                        node.type == LOGICAL_VACUUM ? "ANALYZE or VACUUM" : node.GetName());
        }
    });
}

Plan MakeDistinctRows(Plan child) {
    auto distinct =
        duckdb::make_uniq<duckdb::LogicalDistinct>(MakeOutputReferences(*child), duckdb::DistinctType::DISTINCT);
    distinct->AddChild(std::move(child));
    return distinct;
}

/// Returns true if `seed` selects columns and the initial values of counters, as in `SELECT id, 0 AS depth`.
bool InitializesCounters(const duckdb::LogicalOperator& seed) {
    const auto counter_count = std::ranges::count_if(seed.expressions, [](const auto& output) {
        return output->Equals(*MakeConstant(0)) || output->Equals(*MakeConstant(1));
    });
    const auto column_count = std::ranges::count_if(
        seed.expressions, [](const auto& output) { return GetReferencedBinding(*output).has_value(); });
    return seed.type == LOGICAL_PROJECTION && counter_count > 0 && column_count > 0 &&
           counter_count + column_count == std::ssize(seed.expressions);
}

/// DuckDB rewrites an IN list into a mark join whose result has the same binding as the list. Gives the list its own.
void SeparateInListBindings(duckdb::Binder& binder, duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node);
        auto* list = join != nullptr && join->join_type == duckdb::JoinType::MARK
                         ? dynamic_cast<duckdb::LogicalColumnDataGet*>(join->children[1].get())
                         : nullptr;
        if (list != nullptr && list->table_index == join->mark_index) {
            const auto bindings = list->GetColumnBindings();
            list->table_index = binder.GenerateTableIndex();
            ReplaceBindings(node, bindings, list->GetColumnBindings());
        }
    });
}

/// Returns true if an operator above remote rows has an expression with a client-only function and a local column.
bool HasJoinedLocalCall(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    const ColumnOrigins origins(plan);
    return ContainsOperator(plan, [&](duckdb::LogicalOperator& node) {
        return HasExpression(node, [&](auto& root) {
            return FindClientOnlyFunction(context, root) && origins.GetOrigin(root).is_local &&
                   ContainsRemoteTable(node);
        });
    });
}

/// Rewrites `plan` so that its client operators keep as little work as possible from the cluster.
ArgumentDownloads MinimizeDownloads(duckdb::Binder& binder, Plan& plan, const PlacementOptions& options) {
    ArgumentDownloads argument_downloads;
    const bool has_client_function = CallsClientFunction(binder.context, *plan);
    NarrowCteScopes(plan);
    bool has_copies = false;
    while (InlineDownloadedCte(binder, plan)) {
        has_copies = true;
        NarrowCteScopes(plan);
    }
    // A call that its copy of the CTE does not need would count as a download, and prevent a semi-join. Without that
    // download, a call on a local column could be tabulated, which uploads its results.
    if (has_client_function && has_copies && !HasJoinedLocalCall(binder.context, *plan)) {
        PruneUnusedColumns(binder.context, *plan);
    }
    if (has_client_function) {
        PullUpClientFunctions(binder, plan, options);
        ReduceDownloads(binder, plan, !options.possible_labels.empty());
        // A semi-join can have added a reader below a download.
        while (InlineDownloadedCte(binder, plan)) {
        }
        PassRunner(binder.context).RunPass("tabulate_client_functions", plan, [&] {
            argument_downloads = TabulateClientFunctions(binder, plan, options);
        });
    }
    MoveCtesBelowWrite(plan);
    if (has_client_function || has_copies) {
        PruneUnusedColumns(binder.context, *plan);
    }
    return argument_downloads;
}

/// A join or a top-N operator resets its filter on a scan when it starts. A scan that feeds an upload or has moved into
/// a CTE can run before that, and would apply the filter of the previous execution or iteration.
void RemoveUnorderedDynamicFilter(duckdb::LogicalOperator& node) {
    const auto has_unordered_input = [&] {
        return ContainsOperator(*node.children[0], [](duckdb::LogicalOperator& input) {
            return input.type == LOGICAL_CTE_REF || FindRemoteTable(input) != nullptr;
        });
    };
    if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node); join != nullptr && has_unordered_input()) {
        join->filter_pushdown.reset();
    }
    if (node.type == LOGICAL_TOP_N && has_unordered_input()) {
        node.Cast<duckdb::LogicalTopN>().dynamic_filter.reset();
    }
}

/// Cuts a plan wherever an operator's site differs from its parent's.
class PlanCutter {
public:
    PlanCutter(duckdb::Binder& binder, duckdb::LogicalOperator& plan, const PlacementOptions& options,
               const ArgumentDownloads& argument_downloads, const BridgeFactory& make_bridge)
        : binder_(binder),
          sites_(binder.context, plan),
          raw_downloads_(FindRawDownloads(binder, plan, sites_, !options.possible_labels.empty())),
          argument_downloads_(argument_downloads),
          names_(plan),
          options_(options),
          make_bridge_(make_bridge) {}

    /// Makes `plan` yield its rows on the client. `consumer` is its parent, or nullptr for the root. `is_deduplicated`
    /// is true if a local UNION removes duplicate rows, which then need not be downloaded.
    void CutSubtree(Plan& plan, duckdb::LogicalOperator* consumer, bool is_deduplicated = false) {
        if (const auto* write = dynamic_cast<LogicalRemoteWrite*>(plan.get())) {
            FragmentParts parts{
                .fragment = {.catalog_name = write->GetWrite()->catalog_name, .write = write->GetWrite()}};
            auto rows = MakeProjection(binder_.GenerateTableIndex(), std::move(plan->expressions),
                                       std::move(plan->children[0]));
            rows->ResolveOperatorTypes();
            plan = MakeBridge(std::move(rows), std::move(parts), consumer, false);
            return;
        }
        if (!sites_.GetSite(*plan).empty() && (is_deduplicated || !sites_.AppendsLocalRows(*plan))) {
            FragmentParts parts{.fragment = {.catalog_name = sites_.GetSite(*plan)}};
            plan = MakeBridge(std::move(plan), std::move(parts), consumer, is_deduplicated);
            return;
        }
        const bool deduplicates_children =
            plan->type == LOGICAL_UNION && (is_deduplicated || !plan->Cast<duckdb::LogicalSetOperation>().setop_all);
        for (auto& child : plan->children) {
            CutSubtree(child, plan.get(), deduplicates_children);
        }
    }

private:
    struct FragmentParts {
        RemoteFragment fragment;
        duckdb::vector<Plan> local_inputs;
        std::vector<Plan> local_ctes;  ///< Outermost first, without their bodies.
    };

    std::string DescribeConsumer(duckdb::LogicalOperator* consumer) const {
        if (consumer == nullptr || consumer->type == LOGICAL_EXPLAIN || consumer->type == LOGICAL_PREPARE ||
            consumer->type == LOGICAL_EXECUTE) {
            return "";
        }
        return FindLocalReason(binder_.context, *consumer)
            .value_or(consumer->GetName() + " also reads rows that stay on the client");
    }

    template <typename Column>
    std::vector<Column> ListColumns(duckdb::LogicalOperator& plan) const {
        std::vector<Column> columns;
        for (const auto& binding : plan.GetColumnBindings()) {
            columns.push_back({.name = names_.GetName(binding), .type = plan.types[columns.size()]});
        }
        return columns;
    }

    Plan MakeBridge(Plan plan, FragmentParts parts, duckdb::LogicalOperator* consumer, bool is_deduplicated) {
        parts.fragment.settings = CapturePlanSettings(binder_.context);
        parts.fragment.possible_labels = options_.possible_labels;
        parts.fragment.local_reason = DescribeConsumer(consumer);
        if (const auto raw = raw_downloads_.find(plan.get()); raw != raw_downloads_.end() && !is_deduplicated) {
            parts.fragment.has_raw_rows = true;
            parts.fragment.raw_download = raw->second;
        }
        for (const auto& column : plan->GetColumnBindings()) {
            if (const auto budget = argument_downloads_.find(column.table_index); budget != argument_downloads_.end()) {
                parts.fragment.raw_download = budget->second;
            }
        }
        parts.fragment.downloads = ListColumns<DownloadColumn>(*plan);
        ExtractFragment(plan, parts);
        parts.fragment.plan = is_deduplicated ? MakeDistinctRows(std::move(plan)) : std::move(plan);
        if (!parts.local_inputs.empty()) {
            ClearUnreadUploads(binder_, *parts.fragment.plan);
        }
        ComputeExpressionsLocally(binder_, parts.fragment, parts.local_inputs, options_.can_upload_values);
        AssignOpaqueIds(binder_.context, parts.fragment);
        if (parts.fragment.write) {
            MarkStoredColumns(parts.fragment);
            parts.fragment.downloads = {{.name = "Count", .type = duckdb::LogicalTypeId::BIGINT}};
        }

        Plan result = make_bridge_(std::move(parts.fragment), std::move(parts.local_inputs));
        for (auto& cte : std::views::reverse(parts.local_ctes)) {
            cte->children[1] = std::move(result);
            result = std::move(cte);
        }
        return result;
    }

    /// Replaces the table scans and the inputs of the remote operator `plan` with leaves.
    void ExtractFragment(Plan& plan, FragmentParts& parts) {
        while (sites_.IsLocalCte(*plan)) {
            CutSubtree(plan->children[0], plan.get());
            Plan body = std::move(plan->children[1]);
            parts.local_ctes.push_back(std::exchange(plan, std::move(body)));
        }
        if (FindRemoteTable(*plan) != nullptr) {
            plan = MakeRemoteScan(*plan);
        }
        for (auto& child : plan->children) {
            // As an uploaded column, a counter would be a value that the policy keys_only refuses.
            if (sites_.GetSite(*child) == parts.fragment.catalog_name ||
                (plan->type == LOGICAL_RECURSIVE_CTE && child == plan->children[0] && InitializesCounters(*child))) {
                ExtractFragment(child, parts);
                continue;
            }
            Plan input = MakeInputForSubtree(*child, static_cast<uint32_t>(parts.local_inputs.size()));
            parts.fragment.uploads.push_back(ListColumns<UploadColumn>(*child));
            CutSubtree(child, plan.get());
            parts.local_inputs.push_back(std::exchange(child, std::move(input)));
        }
    }

    duckdb::Binder& binder_;
    SiteAssignment sites_;
    RawDownloads raw_downloads_;
    const ArgumentDownloads& argument_downloads_;
    ColumnNames names_;
    const PlacementOptions& options_;
    const BridgeFactory& make_bridge_;
};

}  // namespace

void PlaceOperators(duckdb::Binder& binder, Plan& plan, const PlacementOptions& options,
                    const BridgeFactory& make_bridge) {
    RequireAllowedConsumers(*plan);
    const PassRunner runner(binder.context);
    const auto run_pass = [&](std::string_view name, absl::FunctionRef<void()> run) {
        runner.RunPass(name, plan, run);
    };
    run_pass("separate_in_list_bindings", [&] { SeparateInListBindings(binder, *plan); });
    run_pass("rewrite_lateral_functions", [&] { RewriteLateralFunctions(binder.context, plan); });
    run_pass("remove_pushdown_barriers", [&] { RemovePushdownBarriers(plan); });
    run_pass("defer_local_joins", [&] { DeferLocalJoins(binder, plan); });
    run_pass("filter_merge_inputs", [&] { FilterMergeInputs(binder.context, *plan, options.can_upload_values); });
    run_pass("deduplicate_enum_definitions", [&] { DeduplicateEnumDefinitions(binder.context, *plan); });
    ArgumentDownloads argument_downloads;
    run_pass("minimize_downloads", [&] { argument_downloads = MinimizeDownloads(binder, plan, options); });
    run_pass("compute_join_keys_locally", [&] { ComputeJoinKeysLocally(binder, *plan); });
    run_pass("estimate_cardinalities", [&] {
        plan->ResolveOperatorTypes();
        VisitOperators(*plan,
                       [&](auto& node) { node.estimated_cardinality = node.EstimateCardinality(binder.context); });
    });
    run_pass("remove_unordered_dynamic_filters", [&] { VisitOperators(*plan, RemoveUnorderedDynamicFilter); });
    run_pass("insert_bridges",
             [&] { PlanCutter(binder, *plan, options, argument_downloads, make_bridge).CutSubtree(plan, nullptr); });
}

}  // namespace splitplan
