#include "placement/column_origins.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>

#include "plan/column_references.hpp"
#include "plan/portability.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using enum duckdb::LogicalOperatorType;

constexpr ColumnOrigin kLocal{.is_local = true};
constexpr ColumnOrigin kRemote{.is_remote = true};
constexpr ColumnOrigin kUnknown{.is_local = true, .is_remote = true};

}  // namespace

ColumnOrigin ColumnOrigins::GetOrigin(const duckdb::Expression& expression) const {
    ColumnOrigin origin{.is_local = client_ != nullptr && FindClientOnlyFunction(*client_, *expression.Copy())};
    for (const auto& column : ListReferences(expression)) {
        const auto entry = origins_.find(column);
        origin.Merge(entry != origins_.end() ? entry->second : kUnknown);
    }
    return origin;
}

bool ColumnOrigins::AddOperator(duckdb::LogicalOperator& node) {
    const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node);
    bool has_remote_rows = FindRemoteTable(node) != nullptr || node.type == LOGICAL_DELIM_GET ||
                           (reader != nullptr && remote_ctes_.contains(reader->cte_index));
    if (node.type == LOGICAL_RECURSIVE_CTE && ContainsRemoteTable(node)) {
        remote_ctes_[node.Cast<duckdb::LogicalCTE>().table_index] = {};
    }
    for (auto& child : node.children) {
        has_remote_rows |= AddOperator(*child);
        if (node.type == LOGICAL_MATERIALIZED_CTE && has_remote_rows && child == node.children[0]) {
            remote_ctes_[node.Cast<duckdb::LogicalCTE>().table_index] = child->GetColumnBindings();
        }
    }
    if (has_remote_rows && FindRemoteTable(node) == nullptr) {
        AddDerivedColumns(node);
        return true;
    }
    for (const auto& column : node.GetColumnBindings()) {
        origins_[column] = has_remote_rows ? kRemote : kLocal;
    }
    return has_remote_rows;
}

void ColumnOrigins::AddDefinitions(duckdb::idx_t table_index, const ExpressionList& definitions,
                                   ColumnOrigin row_origin) {
    for (size_t index = 0; index < definitions.size(); ++index) {
        ColumnOrigin origin = GetOrigin(*definitions[index]);
        origin.Merge(definitions[index]->IsVolatile() ? kRemote : row_origin);
        origins_[{table_index, index}] = origin;
    }
}

void ColumnOrigins::AddDerivedColumns(duckdb::LogicalOperator& node) {
    const auto merge_by_position = [&](const BindingList& sources) {
        for (size_t index = 0; index < sources.size(); ++index) {
            const auto source = origins_.find(sources[index]);
            const ColumnOrigin origin = source != origins_.end() ? source->second : kUnknown;
            origins_[{node.GetTableIndex()[0], index}].Merge(origin);
        }
    };
    if (node.type == LOGICAL_PROJECTION) {
        AddDefinitions(node.GetTableIndex()[0], node.expressions, {});
    } else if (node.type == LOGICAL_WINDOW || node.type == LOGICAL_UNNEST) {
        AddDefinitions(node.GetTableIndex()[0], node.expressions, kRemote);
    } else if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
        AddDefinitions(aggregate->group_index, aggregate->groups, {});
        AddDefinitions(aggregate->aggregate_index, aggregate->expressions, kRemote);
    } else if (node.type == LOGICAL_CTE_REF) {
        merge_by_position(remote_ctes_.at(node.Cast<duckdb::LogicalCTERef>().cte_index));
    } else if (node.type == LOGICAL_UNION || node.type == LOGICAL_EXCEPT || node.type == LOGICAL_INTERSECT) {
        for (const auto& child : node.children) {
            merge_by_position(child->GetColumnBindings());
        }
    }
}

}  // namespace splitplan
