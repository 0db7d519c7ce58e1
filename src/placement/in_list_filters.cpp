#include "placement/in_list_filters.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>
#include <ranges>
#include <utility>

#include "placement/column_origins.hpp"
#include "placement/download_reduction.hpp"
#include "plan/column_references.hpp"
#include "plan/deferred_errors.hpp"
#include "plan/determinism.hpp"
#include "plan/portability.hpp"
#include "plan/projection_map.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

bool IsInListJoin(const LogicalOperator& node) {
    return node.type == LOGICAL_COMPARISON_JOIN &&
           node.Cast<duckdb::LogicalJoin>().join_type == duckdb::JoinType::MARK &&
           node.children[1]->type == LOGICAL_CHUNK_GET;
}

duckdb::ColumnBinding GetMarkBinding(const LogicalOperator& join) {
    return {join.Cast<duckdb::LogicalJoin>().mark_index, 0};
}

bool IsClientInListJoin(duckdb::ClientContext& context, LogicalOperator& node) {
    return IsInListJoin(node) && FindLocalReason(context, node);
}

/// Returns true if a filter directly above `input` runs in the cluster and reads `columns` without an upload of their
/// values.
bool AreStoredRemotely(const SiteAssignment& sites, const ColumnOrigins& origins, LogicalOperator& input,
                       const BindingList& columns) {
    const Site& site = sites.GetSite(input);
    const auto is_local = [&](const duckdb::ColumnBinding& column) {
        return origins.GetOrigin(*MakeColumnReference(duckdb::LogicalType::ANY, column)).is_local;
    };
    // A later rewrite can move a join of two warehouses to the other one.
    const auto can_read_other_warehouse = [&](LogicalOperator& node) {
        return sites.GetSite(node) != site && (!sites.GetSite(node).empty() || node.type == LOGICAL_CTE_REF);
    };
    return !site.empty() && std::ranges::none_of(columns, is_local) &&
           !ContainsOperator(input, can_read_other_warehouse) && !CanReadUpload(sites, site, input, columns);
}

/// Returns the consecutive IN-list joins below `filter`, outermost first.
std::vector<LogicalOperator*> ListInListJoins(LogicalOperator& filter) {
    std::vector<LogicalOperator*> joins;
    for (auto* node = filter.children[0].get(); IsInListJoin(*node); node = node->children[0].get()) {
        joins.push_back(node);
    }
    return joins;
}

/// Moves the joins of `client_marks` to the top of the IN-list joins below `filter`, and inserts `remote_filter` below
/// them. Keeps the output columns of `filter`.
void InsertRemoteFilter(duckdb::LogicalFilter& filter, OperatorPointer remote_filter, const BindingList& client_marks) {
    const auto output_bindings = filter.GetColumnBindings();
    std::vector<OperatorPointer> client_joins;
    auto* input = &filter.children.front();
    while (IsInListJoin(**input)) {
        FindProjectionMap(**input, 0)->clear();
        if (FindBinding(client_marks, GetMarkBinding(**input))) {
            client_joins.push_back(std::move(*input));
            *input = std::move(client_joins.back()->children[0]);
        } else {
            input = &(*input)->children.front();
        }
    }
    remote_filter->AddChild(std::exchange(filter.children[0], nullptr));
    filter.children[0] = std::move(remote_filter);
    for (auto& join : std::views::reverse(client_joins)) {
        join->children[0] = std::move(filter.children[0]);
        filter.children[0] = std::move(join);
    }
    filter.projection_map = MakeProjectionMap(filter.children[0]->GetColumnBindings(), output_bindings);
    filter.ResolveOperatorTypes();
}

void SplitFilter(duckdb::ClientContext& context, const ColumnOrigins& origins, LogicalOperator& plan,
                 duckdb::LogicalFilter& filter) {
    const auto joins = ListInListJoins(filter);
    if (std::ranges::none_of(joins, [&](auto* join) { return IsClientInListJoin(context, *join); })) {
        return;
    }
    BindingList client_marks;
    BindingList remote_marks;
    const SiteAssignment sites(context, plan);
    const auto needs_client = [&](duckdb::Expression& expression) {
        auto columns = ListReferences(expression);
        std::erase_if(columns, [&](const auto& column) { return FindBinding(remote_marks, column).has_value(); });
        return FindClientOnlyFunction(context, expression) || !IsSafeToPushDown(expression) ||
               !AreStoredRemotely(sites, origins, *joins.back()->children[0], columns);
    };
    for (auto* join : std::views::reverse(joins)) {
        auto& operand = *join->Cast<duckdb::LogicalComparisonJoin>().conditions[0].left;
        (needs_client(operand) ? client_marks : remote_marks).push_back(GetMarkBinding(*join));
    }
    if (!HasExpression(filter, needs_client)) {
        return;
    }
    auto remote_filter = duckdb::make_uniq<duckdb::LogicalFilter>();
    for (auto& predicate : std::exchange(filter.expressions, {})) {
        if (needs_client(*predicate) || IsVolatile(*predicate)) {
            filter.expressions.push_back(std::move(predicate));
        } else if (NeedsTry(*predicate)) {
            // The IN list can guard `predicate`, so only the client raises its errors.
            remote_filter->expressions.push_back(MakeTrueOrFailedTest(*predicate));
            filter.expressions.push_back(std::move(predicate));
        } else {
            remote_filter->expressions.push_back(std::move(predicate));
        }
    }
    if (!remote_filter->expressions.empty()) {
        InsertRemoteFilter(filter, std::move(remote_filter), client_marks);
    }
}

/// Returns the row-by-row operators below `filter`, down to the lowest client IN-list join that is below a projection.
std::vector<LogicalOperator*> ListPathToClientJoin(duckdb::ClientContext& context, LogicalOperator& filter) {
    std::vector<LogicalOperator*> path;
    size_t path_length = 0;
    bool has_projection = false;
    for (auto* node = filter.children[0].get();
         node->type == LOGICAL_PROJECTION || node->type == LOGICAL_FILTER || IsInListJoin(*node);
         node = node->children[0].get()) {
        path.push_back(node);
        has_projection |= node->type == LOGICAL_PROJECTION;
        if (has_projection && IsClientInListJoin(context, *node)) {
            path_length = path.size();
        }
    }
    path.resize(path_length);
    return path;
}

/// Returns `predicate` in terms of the probe side of `path.back()`, or nullptr if the cluster cannot evaluate it there.
ExpressionPointer RebindBelowPath(duckdb::ClientContext& context, const duckdb::Expression& predicate,
                                  const std::vector<LogicalOperator*>& path) {
    auto result = predicate.Copy();
    for (auto* node : path) {
        if (node->type == LOGICAL_PROJECTION) {
            if (!ReadsOnly(*result, node->GetColumnBindings())) {
                return nullptr;
            }
            result = InlineWithinLimit(*result, node->expressions);
            if (!result) {
                return nullptr;
            }
        }
    }
    if (!ReadsOnly(*result, path.back()->children[0]->GetColumnBindings()) || IsVolatile(*result) ||
        FindClientOnlyFunction(context, *result) || !IsSafeToPushDown(*result)) {
        return nullptr;
    }
    return NeedsTry(*result) ? MakeTrueOrFailedTest(*result) : std::move(result);
}

/// DuckDB keeps a predicate that can fail above a projection, such as a view's. Repeats the predicates of `filter`
/// below a client IN-list join under that projection.
void CopyPredicatesBelowProjections(duckdb::ClientContext& context, const ColumnOrigins& origins, LogicalOperator& plan,
                                    LogicalOperator& filter) {
    const auto path = ListPathToClientJoin(context, filter);
    if (path.empty()) {
        return;
    }
    const SiteAssignment sites(context, plan);
    auto& probe_side = path.back()->children[0];
    auto remote_filter = duckdb::make_uniq<duckdb::LogicalFilter>();
    for (const auto& predicate : filter.expressions) {
        if (auto copy = RebindBelowPath(context, *predicate, path);
            copy && AreStoredRemotely(sites, origins, *probe_side, ListReferences(*copy))) {
            remote_filter->expressions.push_back(std::move(copy));
        }
    }
    if (!remote_filter->expressions.empty()) {
        remote_filter->AddChild(std::move(probe_side));
        remote_filter->ResolveOperatorTypes();
        probe_side = std::move(remote_filter);
    }
}

void RewriteFilters(duckdb::ClientContext& context, const ColumnOrigins& origins, LogicalOperator& plan,
                    LogicalOperator& node) {
    for (auto& child : node.children) {
        RewriteFilters(context, origins, plan, *child);
    }
    if (node.type == LOGICAL_FILTER) {
        CopyPredicatesBelowProjections(context, origins, plan, node);
        SplitFilter(context, origins, plan, node.Cast<duckdb::LogicalFilter>());
    }
}

}  // namespace

void PushFiltersBelowClientInLists(duckdb::ClientContext& context, LogicalOperator& plan) {
    if (ContainsOperator(plan, [&](LogicalOperator& node) { return IsClientInListJoin(context, node); })) {
        RewriteFilters(context, ColumnOrigins(plan), plan, plan);
    }
}

}  // namespace splitplan
