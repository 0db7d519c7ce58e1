#include "placement/subtree_copies.hpp"

#include <duckdb/planner/logical_operator_deep_copy.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>

#include <algorithm>
#include <set>

#include "placement/column_names.hpp"
#include "placement/site_assignment.hpp"
#include "plan/determinism.hpp"
#include "plan/projection_map.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

constexpr auto kMaterialize = duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;
/// Nested copies would otherwise grow exponentially.
constexpr size_t kMaxCopiedOperatorCount = 256;

/// Returns true if `node` reads no remote table, no CTE but those in `cte_indexes` and its own, and no outer delim join
/// unless `has_delim_join`.
bool IsLocalSubtree(LogicalOperator& node, std::set<duckdb::idx_t> cte_indexes = {}, bool has_delim_join = false) {
    if (const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node)) {
        return cte_indexes.contains(reader->cte_index);
    }
    if (const auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node)) {
        cte_indexes.insert(cte->table_index);
    }
    return FindRemoteTable(node) == nullptr && (node.type != LOGICAL_DELIM_GET || has_delim_join) &&
           std::ranges::all_of(node.children, [&](auto& child) {
               return IsLocalSubtree(*child, cte_indexes, has_delim_join || IsDelimReaderChild(node, *child));
           });
}

bool IsRepeatable(LogicalOperator& node, bool has_delim_join, size_t& operator_count) {
    ++operator_count;
    if (IsLocalSubtree(node) || FindRemoteTable(node) != nullptr) {
        return true;
    }
    return IsDeterministicOperator(node) && (node.type != LOGICAL_DELIM_GET || has_delim_join) &&
           std::ranges::all_of(node.children, [&](auto& child) {
               return IsRepeatable(*child, has_delim_join || IsDelimReaderChild(node, *child), operator_count);
           });
}

/// DuckDB's deep copy clears each projection map whose child gets new bindings, which shifts the output columns.
void RestoreProjectionMaps(LogicalOperator& original, LogicalOperator& copy) {
    for (size_t index = 0; index < original.children.size(); ++index) {
        if (const auto* map = FindProjectionMap(original, index)) {
            *FindProjectionMap(copy, index) = *map;
        }
        RestoreProjectionMaps(*original.children[index], *copy.children[index]);
    }
}

}  // namespace

bool SubtreeCopier::CanCopy(LogicalOperator& subtree, size_t copy_count) {
    size_t operator_count = 0;
    return IsRepeatable(subtree, false, operator_count) && operator_count * copy_count <= kMaxCopiedOperatorCount;
}

SubtreeCopier::SubtreeCopier(duckdb::Binder& binder, LogicalOperator& plan, OperatorPointer& subtree)
    : binder_(binder), subtree_(subtree) {
    ExtractLocalScans(plan, subtree);
}

OperatorPointer SubtreeCopier::MakeCopy() {
    auto copy = duckdb::LogicalOperatorDeepCopy(binder_, nullptr).DeepCopy(subtree_);
    RestoreProjectionMaps(*subtree_, *copy);
    return copy;
}

void SubtreeCopier::DefineLocalCtes(OperatorPointer& scope) {
    for (auto& [cte_index, definition] : std::exchange(local_ctes_, {})) {
        const size_t column_count = definition->types.size();
        scope = duckdb::make_uniq<duckdb::LogicalMaterializedCTE>(
            "local_input", cte_index, column_count, std::move(definition), std::move(scope), kMaterialize);
    }
}

void SubtreeCopier::ExtractLocalScans(LogicalOperator& plan, OperatorPointer& node) {
    if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(node.get())) {
        join->filter_pushdown.reset();  // It would filter a scan that other operators read too.
    }
    if (!IsLocalSubtree(*node)) {
        for (auto& child : node->children) {
            ExtractLocalScans(plan, child);
        }
        return;
    }
    node->ResolveOperatorTypes();
    const auto bindings = node->GetColumnBindings();
    const ColumnNames column_names(*node);
    duckdb::vector<std::string> names;
    for (const auto& binding : bindings) {
        names.push_back(column_names.GetName(binding));
    }
    const auto cte_index = binder_.GenerateTableIndex();
    auto reader = duckdb::make_uniq<duckdb::LogicalCTERef>(binder_.GenerateTableIndex(), cte_index, node->types,
                                                           std::move(names), kMaterialize);
    reader->SetEstimatedCardinality(node->EstimateCardinality(binder_.context));
    local_ctes_.emplace_back(cte_index, std::exchange(node, std::move(reader)));
    VisitOperators(plan,
                   [&](LogicalOperator& consumer) { ReplaceBindings(consumer, bindings, node->GetColumnBindings()); });
}

std::vector<OperatorPointer*> ListSubtrees(OperatorPointer& plan) {
    std::vector<OperatorPointer*> subtrees;
    for (auto& child : plan->children) {
        std::ranges::copy(ListSubtrees(child), std::back_inserter(subtrees));
    }
    subtrees.push_back(&plan);
    return subtrees;
}

}  // namespace splitplan
