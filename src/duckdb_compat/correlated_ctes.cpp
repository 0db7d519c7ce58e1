#include "duckdb_compat/correlated_ctes.hpp"

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_delim_get.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include <map>

#include <algorithm>
#include "base/error.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::ColumnBinding;
using duckdb::LogicalOperator;
using Join = duckdb::LogicalComparisonJoin;
using enum duckdb::LogicalOperatorType;
using duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM;

void RequireSupport(bool is_supported) {
    if (!is_supported) {
        throw Error(ErrorCode::kUnsupported,
                    "this nested subquery cannot read a CTE that refers to an outer query; replace the reference to "
                    "the CTE by its definition");
    }
}

/// One of the columns by which a CTE is correlated.
struct CteColumn {
    duckdb::idx_t cte_index = 0;
    size_t index = 0;  ///< Among the correlated columns.
    duckdb::LogicalType type;
};

ColumnBinding GetBinding(const duckdb::LogicalCTERef& reference, size_t correlated_index) {
    return {reference.table_index, reference.chunk_types.size() - reference.correlated_columns + correlated_index};
}

/// Returns true for the join that DuckDB puts above a reference to a correlated CTE.
bool IsCteJoin(LogicalOperator& node, duckdb::idx_t cte_index) {
    return node.type == LOGICAL_COMPARISON_JOIN && node.children[0]->type == LOGICAL_CTE_REF &&
           node.children[0]->Cast<duckdb::LogicalCTERef>().cte_index == cte_index &&
           node.children[1]->type == LOGICAL_DELIM_GET;
}

/// Returns the condition of a CTE join for `cte_column`. A join that replaced a cross product starts without
/// conditions. The columns are corrected in order, so a missing condition is the next one.
duckdb::JoinCondition& GetCteCondition(Join& join, const CteColumn& cte_column) {
    return cte_column.index < join.conditions.size() ? join.conditions[cte_column.index]
                                                     : join.conditions.emplace_back();
}

ExpressionPointer AddCorrelatedColumn(OperatorPointer& plan, const CteColumn& cte_column);

ExpressionPointer AddCorrelatedJoinColumn(OperatorPointer& plan, const CteColumn& cte_column) {
    auto left = AddCorrelatedColumn(plan->children[kLeftSide], cte_column);
    auto right = AddCorrelatedColumn(plan->children[kRightSide], cte_column);
    if (!right && !left) {
        return nullptr;
    }
    RequireSupport(IsJoin(*plan));
    const auto join_type = GetJoinType(*plan);
    RequireSupport(!PreservesUnmatchedRows(join_type, kRightSide) && (left || join_type == duckdb::JoinType::INNER));
    if (!left || !right) {
        return left ? std::move(left) : std::move(right);
    }
    if (plan->type == LOGICAL_CROSS_PRODUCT) {
        auto join = duckdb::make_uniq<Join>(duckdb::JoinType::INNER);
        join->children = std::move(plan->children);
        plan = std::move(join);
    }
    RequireSupport(plan->type == LOGICAL_COMPARISON_JOIN && join_type != duckdb::JoinType::MARK);
    auto& join = plan->Cast<Join>();
    auto& condition =
        IsCteJoin(join, cte_column.cte_index) ? GetCteCondition(join, cte_column) : join.conditions.emplace_back();
    condition = MakeJoinCondition(COMPARE_NOT_DISTINCT_FROM, left->Copy(), std::move(right));
    return left;
}

/// Appends a copy of `cte_column` to the delim scans in `plan`, and makes each operator treat its values separately.
/// Returns the column in the output of `plan`, or nullptr if `plan` reads neither a delim scan nor the CTE.
ExpressionPointer AddCorrelatedColumn(OperatorPointer& plan, const CteColumn& cte_column) {
    LogicalOperator& node = *plan;
    const duckdb::LogicalType& type = cte_column.type;
    if (auto* scan = dynamic_cast<duckdb::LogicalDelimGet*>(&node)) {
        scan->chunk_types.push_back(type);
        return MakeColumnReference(type, scan->GetColumnBindings().back());
    }
    if (const auto* reference = dynamic_cast<duckdb::LogicalCTERef*>(&node)) {
        return reference->cte_index == cte_column.cte_index
                   ? MakeColumnReference(type, GetBinding(*reference, cte_column.index))
                   : nullptr;
    }
    if (node.children.size() == 2) {
        return AddCorrelatedJoinColumn(plan, cte_column);
    }
    auto column = node.children.empty() ? nullptr : AddCorrelatedColumn(node.children[0], cte_column);
    if (!column) {
        return nullptr;
    }
    if (node.type == LOGICAL_PROJECTION) {
        node.expressions.push_back(std::move(column));
        return MakeColumnReference(type, node.GetColumnBindings().back());
    }
    if (auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
        // A further key would remove the row that an aggregate without keys yields for no input.
        RequireSupport(!aggregate->groups.empty());
        for (auto& set : aggregate->grouping_sets) {
            RequireSupport(!set.empty());
            set.insert(aggregate->groups.size());
        }
        aggregate->groups.push_back(std::move(column));
        return MakeColumnReference(type, {aggregate->group_index, aggregate->groups.size() - 1});
    }
    if (node.type == LOGICAL_WINDOW) {
        for (auto& call : node.expressions) {
            call->Cast<duckdb::BoundWindowExpression>().partitions.push_back(column->Copy());
        }
    } else if (node.type == LOGICAL_DISTINCT) {
        node.Cast<duckdb::LogicalDistinct>().distinct_targets.push_back(column->Copy());
    } else {
        RequireSupport(node.type == LOGICAL_FILTER || node.type == LOGICAL_UNNEST || node.type == LOGICAL_ORDER_BY);
    }
    return column;
}

class CteRejoiner {
public:
    /// `subquery` is the delim join whose right side contains `node`, if any.
    void VisitOperator(LogicalOperator& node, Join* subquery) {
        const bool is_cte = node.type == LOGICAL_MATERIALIZED_CTE || node.type == LOGICAL_RECURSIVE_CTE;
        if (is_cte) {
            ctes_[node.GetTableIndex()[0]] = {
                .node = &node, .subquery = subquery, .is_recursive = node.type == LOGICAL_RECURSIVE_CTE};
        }
        for (size_t index = 0; index < node.children.size(); ++index) {
            const bool is_subquery = node.type == LOGICAL_DELIM_JOIN && index == kRightSide;
            VisitOperator(*node.children[index], is_subquery ? &node.Cast<Join>() : subquery);
        }
        RecordOrigins(node, subquery);
        if (is_cte) {
            ctes_.erase(node.GetTableIndex()[0]);
        }
        if (node.type != LOGICAL_DELIM_JOIN) {
            return;
        }
        for (const auto& [cte_index, cte] : ctes_) {
            if (!cte.is_recursive && cte.subquery != nullptr) {
                CorrectReferences(node.Cast<Join>(), cte_index);
            }
        }
    }

private:
    struct Cte {
        LogicalOperator* node = nullptr;
        Join* subquery = nullptr;
        bool is_recursive = false;
    };

    /// Returns the column of the outermost query that `column` is a copy of.
    [[nodiscard]] ColumnBinding FindOrigin(ColumnBinding column) const {
        const auto match = origins_.find(column);
        return match == origins_.end() ? column : match->second;
    }

    void RecordCopy(ColumnBinding column, const duckdb::Expression& source) {
        if (const auto binding = GetReferencedBinding(source)) {
            origins_[column] = FindOrigin(*binding);
        }
    }

    void RecordCopies(duckdb::idx_t table_index, size_t first_index, const ExpressionList& sources) {
        for (size_t index = 0; index < sources.size(); ++index) {
            RecordCopy({table_index, first_index + index}, *sources[index]);
        }
    }

    void RecordOrigins(LogicalOperator& node, const Join* subquery) {
        if (subquery == nullptr) {
            return;
        }
        if (node.type == LOGICAL_DELIM_GET) {
            RecordCopies(node.GetTableIndex()[0], 0, subquery->duplicate_eliminated_columns);
        } else if (node.type == LOGICAL_PROJECTION) {
            RecordCopies(node.GetTableIndex()[0], 0, node.expressions);
        } else if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
            RecordCopies(aggregate->group_index, 0, aggregate->groups);
        } else if (const auto* reference = dynamic_cast<duckdb::LogicalCTERef*>(&node);
                   reference != nullptr && reference->correlated_columns > 0 && ctes_.contains(reference->cte_index) &&
                   ctes_[reference->cte_index].subquery != nullptr) {
            RecordCopies(reference->table_index, reference->chunk_types.size() - reference->correlated_columns,
                         ctes_[reference->cte_index].subquery->duplicate_eliminated_columns);
        } else if (node.type == LOGICAL_UNION || node.type == LOGICAL_EXCEPT || node.type == LOGICAL_INTERSECT) {
            RecordCopies(node.GetTableIndex()[0], 0, MakeOutputReferences(*node.children[0]));
        }
    }

    /// Returns the element of `columns` that has the origin of `column`, or nullptr.
    ExpressionPointer FindCopy(ExpressionList columns, const duckdb::Expression& column) const {
        const auto find_origin = [&](const duckdb::Expression& reference) {
            return FindOrigin(GetReferencedBinding(reference).value_or(ColumnBinding()));
        };
        const auto match = std::ranges::find_if(
            columns, [&](const auto& candidate) { return find_origin(*candidate) == find_origin(column); });
        return match == columns.end() ? nullptr : std::move(*match);
    }

    /// Appends to `readers` the parent of each correlated reference to the CTE below `node`, except in nested
    /// subqueries.
    static void ListReaders(LogicalOperator& node, duckdb::idx_t cte_index, std::vector<LogicalOperator*>& readers) {
        const size_t child_count = node.type == LOGICAL_DELIM_JOIN ? 1 : node.children.size();
        for (size_t index = 0; index < child_count; ++index) {
            const auto* reference = dynamic_cast<duckdb::LogicalCTERef*>(node.children[index].get());
            if (reference != nullptr && reference->cte_index == cte_index && reference->correlated_columns > 0) {
                readers.push_back(&node);
            }
            ListReaders(*node.children[index], cte_index, readers);
        }
    }

    /// Corrects the condition of `reader` for `cte_column`, if its delim scan has a copy of `outer_column`.
    bool TryCorrectCondition(LogicalOperator& reader, const CteColumn& cte_column,
                             const duckdb::Expression& outer_column) const {
        auto copy = IsCteJoin(reader, cte_column.cte_index)
                        ? FindCopy(MakeOutputReferences(*reader.children[1]), outer_column)
                        : nullptr;
        if (!copy) {
            return false;
        }
        const auto binding = GetBinding(reader.children[0]->Cast<duckdb::LogicalCTERef>(), cte_column.index);
        GetCteCondition(reader.Cast<Join>(), cte_column) = MakeJoinCondition(
            COMPARE_NOT_DISTINCT_FROM, MakeColumnReference(cte_column.type, binding), std::move(copy));
        return true;
    }

    /// Adds the copy of `outer_column` on the left side of `subquery` to its correlated columns.
    void CorrelateSubquery(Join& subquery, const CteColumn& cte_column, const duckdb::Expression& outer_column) const {
        auto left_column = FindCopy(MakeOutputReferences(*subquery.children[kLeftSide]), outer_column);
        RequireSupport(left_column != nullptr);
        auto right_column = AddCorrelatedColumn(subquery.children[kRightSide], cte_column);
        // The comparison of an ANY subquery must remain the last condition.
        subquery.conditions.insert(
            subquery.conditions.begin(),
            MakeJoinCondition(COMPARE_NOT_DISTINCT_FROM, left_column->Copy(), std::move(right_column)));
        subquery.mark_types.insert(subquery.mark_types.begin(), cte_column.type);
        subquery.duplicate_eliminated_columns.push_back(std::move(left_column));
    }

    /// `subquery` is nested in the one that defines the CTE.
    void CorrectReferences(Join& subquery, duckdb::idx_t cte_index) const {
        const ExpressionList& outer_columns = ctes_.at(cte_index).subquery->duplicate_eliminated_columns;
        for (size_t index = 0; index < outer_columns.size(); ++index) {
            const CteColumn cte_column{
                .cte_index = cte_index, .index = index, .type = outer_columns[index]->return_type};
            std::vector<LogicalOperator*> readers;
            ListReaders(*subquery.children[kRightSide], cte_index, readers);
            if (!readers.empty()) {
                // Once inlined, the definition would read the correlated columns of `subquery` instead of its own.
                ctes_.at(cte_index).node->Cast<duckdb::LogicalMaterializedCTE>().materialize =
                    duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;
            }
            if (!std::ranges::all_of(readers, [&](LogicalOperator* reader) {
                    return TryCorrectCondition(*reader, cte_column, *outer_columns[index]);
                })) {
                CorrelateSubquery(subquery, cte_column, *outer_columns[index]);
            }
        }
    }

    std::map<duckdb::idx_t, Cte> ctes_;  ///< Those above the visited operator.
    duckdb::column_binding_map_t<ColumnBinding> origins_;
};

/// For a correlation on a list, DuckDB numbers the outer rows with a window, and repeats it under the same table index
/// for each CTE of the subquery. References mean the lowest one, but placement needs unique bindings.
void SeparateRowNumberBindings(duckdb::Binder& binder, LogicalOperator& plan) {
    VisitOperators(plan, [&](LogicalOperator& node) {
        auto* window = dynamic_cast<duckdb::LogicalWindow*>(&node);
        if (window != nullptr && FindBinding(node.children[0]->GetColumnBindings(), {window->window_index, 0})) {
            window->window_index = binder.GenerateTableIndex();
        }
    });
}

}  // namespace

void RejoinCorrelatedCtes(const PassContext& context, OperatorPointer& plan) {
    SeparateRowNumberBindings(context.optimizer->binder, *plan);
    CteRejoiner().VisitOperator(*plan, nullptr);
}

}  // namespace splitplan
