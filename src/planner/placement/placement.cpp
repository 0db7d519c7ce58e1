#include "planner/placement/placement.hpp"

#include <duckdb/planner/operator/logical_column_data_get.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <ranges>

#include "planner/lateral_functions.hpp"
#include "planner/placement/client_function_pullup.hpp"
#include "planner/placement/column_names.hpp"
#include "planner/placement/local_expressions.hpp"
#include "planner/placement/local_join_keys.hpp"
#include "planner/placement/opaque_ids.hpp"
#include "planner/placement/portability.hpp"
#include "planner/placement/remote_table.hpp"
#include "planner/placement/site_assignment.hpp"
#include "planner/plan_builder.hpp"

namespace splitplan {
namespace {

using Plan = duckdb::unique_ptr<duckdb::LogicalOperator>;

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

/// Cuts a plan wherever an operator's site differs from its parent's.
class PlanCutter {
public:
    PlanCutter(duckdb::Binder& binder, duckdb::LogicalOperator& plan, const BridgeFactory& make_bridge)
        : binder_(binder), sites_(binder.context, plan), names_(plan), make_bridge_(make_bridge) {}

    /// Makes `plan` yield its rows on the client. `consumer` is its parent, or nullptr for the root.
    void CutSubtree(Plan& plan, duckdb::LogicalOperator* consumer) {
        if (sites_.GetSite(*plan).empty()) {
            for (auto& child : plan->children) {
                CutSubtree(child, plan.get());
            }
        } else {
            plan = MakeBridge(std::move(plan), DescribeConsumer(consumer));
        }
    }

private:
    struct FragmentParts {
        RemoteFragment fragment;
        duckdb::vector<Plan> local_inputs;
        std::vector<Plan> local_ctes;  ///< Outermost first, without their bodies.
    };

    std::string DescribeConsumer(duckdb::LogicalOperator* consumer) const {
        using enum duckdb::LogicalOperatorType;
        if (consumer == nullptr || consumer->type == LOGICAL_EXPLAIN || consumer->type == LOGICAL_PREPARE ||
            consumer->type == LOGICAL_EXECUTE) {
            return "";
        }
        return FindLocalReason(binder_.context, *consumer)
            .value_or(consumer->GetName() + " shares its rows with a client-only function or another warehouse");
    }

    template <typename Column>
    std::vector<Column> ListColumns(duckdb::LogicalOperator& plan) const {
        std::vector<Column> columns;
        for (const auto& binding : plan.GetColumnBindings()) {
            columns.push_back({.name = names_.GetName(binding), .type = plan.types[columns.size()]});
        }
        return columns;
    }

    Plan MakeBridge(Plan plan, std::string local_reason) {
        FragmentParts parts;
        parts.fragment.catalog_name = sites_.GetSite(*plan);
        parts.fragment.local_reason = std::move(local_reason);
        parts.fragment.downloads = ListColumns<DownloadColumn>(*plan);
        ExtractFragment(plan, parts);
        parts.fragment.plan = std::move(plan);
        ComputeExpressionsLocally(binder_, parts.fragment, parts.local_inputs);
        AssignOpaqueIds(binder_.context, parts.fragment);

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
            if (sites_.GetSite(*child) == parts.fragment.catalog_name) {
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
    ColumnNames names_;
    const BridgeFactory& make_bridge_;
};

}  // namespace

void HideLocalStatistics(duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [](duckdb::LogicalOperator& node) {
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_GET) {
            auto& function = node.Cast<duckdb::LogicalGet>().function;
            function.statistics = nullptr;
            function.late_materialization = false;
        }
    });
}

void PlaceOperators(duckdb::Binder& binder, Plan& plan, const BridgeFactory& make_bridge) {
    SeparateInListBindings(binder, *plan);
    RewriteLateralFunctions(binder.context, plan);
    PullUpClientFunctions(binder.context, plan);
    ComputeJoinKeysLocally(binder, *plan);
    plan->ResolveOperatorTypes();
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        node.estimated_cardinality = node.EstimateCardinality(binder.context);
        // A dynamic filter that crossed a bridge would make an upload depend on the order in which pipelines run.
        auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node);
        if (join != nullptr && ContainsRemoteTable(*join->children[0])) {
            join->filter_pushdown.reset();
        }
    });
    PlanCutter(binder, *plan, make_bridge).CutSubtree(plan, nullptr);
}

}  // namespace splitplan
