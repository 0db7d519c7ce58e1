#include "placement/unused_columns.hpp"

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <map>
#include <set>
#include <utility>

#include "placement/site_assignment.hpp"
#include "plan/join_properties.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/projection_map.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Returns the elements of `columns` that are in `selection`, or the first if there are none: a row needs a column.
BindingList IntersectColumns(const BindingList& columns, const BindingList& selection) {
    auto result = columns;
    std::erase_if(result, [&](auto column) { return !FindBinding(selection, column); });
    return result.empty() && !columns.empty() ? BindingList{columns[0]} : result;
}

/// Returns the columns of a child that `node` reads to produce `used_outputs`, which can be none.
BindingList ListReadInputs(LogicalOperator& node, size_t child_index, BindingList used_outputs) {
    static const std::set kTypesThatReadByBinding = {
        LOGICAL_PROJECTION, LOGICAL_FILTER,    LOGICAL_AGGREGATE_AND_GROUP_BY,
        LOGICAL_ORDER_BY,   LOGICAL_TOP_N,     LOGICAL_LIMIT,
        LOGICAL_SAMPLE,     LOGICAL_WINDOW,    LOGICAL_UNNEST,
        LOGICAL_DISTINCT,   LOGICAL_DELIM_JOIN};
    auto inputs = node.children[child_index]->GetColumnBindings();
    if (node.type == LOGICAL_UNION && node.Cast<duckdb::LogicalSetOperation>().setop_all) {
        for (auto& column : used_outputs) {
            column = inputs[column.column_index];
        }
    } else if (!kTypesThatReadByBinding.contains(node.type) && !IsJoin(node) &&
               (node.type != LOGICAL_MATERIALIZED_CTE || child_index == 0)) {
        return inputs;
    }
    VisitExpressions(node, [&](duckdb::Expression& expression) {
        if (const auto column = GetReferencedBinding(expression)) {
            used_outputs.push_back(*column);
        }
    });
    std::erase_if(inputs, [&](auto column) { return !FindBinding(used_outputs, column); });
    return inputs;
}

void PruneSubtree(const SiteAssignment& sites, LogicalOperator& node, const BindingList& used_outputs) {
    for (size_t index = 0; node.type == LOGICAL_PROJECTION && index < node.expressions.size(); ++index) {
        if (!FindBinding(used_outputs, {node.GetTableIndex()[0], index})) {
            node.expressions[index] = MakeConstant(duckdb::Value(node.expressions[index]->return_type));
        }
    }
    for (size_t index = 0; index < node.children.size(); ++index) {
        auto& child = node.children[index];
        // A union reads by position, so only a projection, which keeps its width, can omit columns below it.
        const bool keeps_width = node.type == LOGICAL_UNION;
        const auto used_inputs =
            keeps_width && child->type != LOGICAL_PROJECTION
                ? child->GetColumnBindings()
                : IntersectColumns(child->GetColumnBindings(), ListReadInputs(node, index, used_outputs));
        auto* map = FindProjectionMap(node, index);
        const auto forwarded_inputs = IntersectColumns(node.GetColumnBindings(), used_outputs);
        // A projection need not compute the column that only keeps its rows.
        PruneSubtree(sites, *child,
                     child->type == LOGICAL_PROJECTION ? ListReadInputs(node, index, used_outputs) : used_inputs);
        if (!keeps_width && !sites.GetSite(*child).empty() && sites.GetSite(node).empty() &&
            used_inputs != child->GetColumnBindings()) {
            auto selection = duckdb::make_uniq<duckdb::LogicalFilter>(MakeConstant(duckdb::Value::BOOLEAN(true)));
            selection->projection_map = MakeProjectionMap(child->GetColumnBindings(), used_inputs);
            selection->AddChild(std::move(child));
            child = std::move(selection);
        }
        if (map != nullptr && !map->empty()) {
            auto selected = forwarded_inputs;
            std::erase_if(selected, [&](auto column) { return !FindBinding(used_inputs, column); });
            *map = MakeProjectionMap(child->GetColumnBindings(), selected);
        }
    }
}

/// Removes the calls of the window or aggregate operator `node` that no expression of `readers` refers to. `readers`
/// must be all the operators that can see its output columns.
void RemoveUnreadCalls(duckdb::ClientContext& context, LogicalOperator& node,
                       const std::vector<LogicalOperator*>& readers) {
    const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node);
    const auto table_index = aggregate != nullptr ? aggregate->aggregate_index : node.GetTableIndex()[0];
    BindingList read_columns;
    for (auto* reader : readers) {
        VisitExpressions(*reader, [&](duckdb::Expression& expression) {
            if (const auto column = GetReferencedBinding(expression)) {
                read_columns.push_back(*column);
            }
        });
    }
    const size_t call_count = node.expressions.size();
    BindingList old_columns;
    BindingList new_columns;
    ExpressionList calls = std::exchange(node.expressions, {});
    for (size_t index = 0; index < call_count; ++index) {
        if (FindBinding(read_columns, {table_index, index}) || calls[index]->IsVolatile()) {
            old_columns.emplace_back(table_index, index);
            new_columns.emplace_back(table_index, node.expressions.size());
            node.expressions.push_back(std::move(calls[index]));
        }
    }
    if (node.expressions.size() == call_count) {
        return;
    }
    if (aggregate != nullptr && aggregate->groups.empty() && node.expressions.empty()) {
        node.expressions.push_back(BindAggregateCall(context, "count_star", {}));  // A row needs a column.
    }
    for (auto* reader : readers) {
        ReplaceBindings(*reader, old_columns, new_columns);
        if (reader->type == LOGICAL_FILTER) {
            reader->Cast<duckdb::LogicalFilter>().projection_map.clear();
        }
    }
}

/// Removes the unread calls of the windows and the aggregate of the SELECT clause `projection`.
void RemoveUnreadCallsBelow(duckdb::ClientContext& context, LogicalOperator& projection) {
    std::vector<LogicalOperator*> readers = {&projection};
    auto* input = &projection.children.front();
    while ((*input)->type == LOGICAL_FILTER || (*input)->type == LOGICAL_WINDOW) {
        auto& node = **input;
        if (node.type == LOGICAL_WINDOW) {
            RemoveUnreadCalls(context, node, readers);
        }
        if (node.type == LOGICAL_WINDOW && node.expressions.empty()) {
            *input = std::exchange(node.children[0], nullptr);
        } else {
            readers.push_back(&node);
            input = &node.children.front();
        }
    }
    if ((*input)->type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
        RemoveUnreadCalls(context, **input, readers);
    }
    projection.ResolveOperatorTypes();
}

class UnreadUploadClearer {
public:
    explicit UnreadUploadClearer(duckdb::Binder& binder) : binder_(binder) {}

    /// `is_retained` is true below a union or a CTE, where DuckDB leaves unread columns.
    void VisitOperator(LogicalOperator& node, const BindingList& read_outputs, bool is_retained) {
        if (const auto* reference = dynamic_cast<duckdb::LogicalCTERef*>(&node)) {
            for (const auto& column : read_outputs) {
                read_cte_columns_[reference->cte_index].insert(column.column_index);
            }
        } else if (node.type == LOGICAL_MATERIALIZED_CTE) {
            VisitCte(node, read_outputs);
            return;
        } else if (node.type == LOGICAL_PROJECTION && is_retained && ReadsUpload(node)) {
            ClearProjection(node, read_outputs);
            RemoveUnreadCallsBelow(binder_.context, node);
        }
        const bool is_union = node.type == LOGICAL_UNION && node.Cast<duckdb::LogicalSetOperation>().setop_all;
        if (is_union && read_outputs.size() < node.GetColumnBindings().size() && ReadsUpload(node)) {
            ClearUnion(node, read_outputs);
        }
        for (size_t index = 0; index < node.children.size(); ++index) {
            VisitOperator(*node.children[index], ListReadInputs(node, index, read_outputs), is_retained || is_union);
        }
    }

private:
    bool ReadsUpload(LogicalOperator& plan) const {
        return ContainsOperator(plan, [&](LogicalOperator& node) {
            const auto* reference = dynamic_cast<duckdb::LogicalCTERef*>(&node);
            return dynamic_cast<LogicalInput*>(&node) != nullptr ||
                   (reference != nullptr && ctes_with_uploads_.contains(reference->cte_index));
        });
    }

    static void ClearProjection(LogicalOperator& projection, const BindingList& read_outputs) {
        for (size_t index = 0; index < projection.expressions.size(); ++index) {
            auto& expression = projection.expressions[index];
            if (!FindBinding(read_outputs, {projection.GetTableIndex()[0], index}) && !expression->IsVolatile()) {
                expression = MakeConstant(duckdb::Value(expression->return_type));
            }
        }
    }

    void ClearUnion(LogicalOperator& node, const BindingList& read_outputs) {
        for (size_t index = 0; index < node.children.size(); ++index) {
            auto& child = node.children[index];
            if (child->type != LOGICAL_PROJECTION) {
                auto columns = MakeOutputReferences(*child);
                const auto row_count = child->estimated_cardinality;
                child = MakeProjection(binder_.GenerateTableIndex(), std::move(columns), std::move(child));
                child->SetEstimatedCardinality(row_count);
            }
            ClearProjection(*child, ListReadInputs(node, index, read_outputs));
        }
    }

    /// Visits the readers first, which determine the read columns of the definition.
    void VisitCte(LogicalOperator& node, const BindingList& read_outputs) {
        const auto cte_index = node.Cast<duckdb::LogicalMaterializedCTE>().table_index;
        if (ReadsUpload(*node.children[0])) {
            ctes_with_uploads_.insert(cte_index);
        }
        VisitOperator(*node.children[1], read_outputs, true);
        const auto columns = node.children[0]->GetColumnBindings();
        BindingList read_columns;
        for (const auto index : read_cte_columns_[cte_index]) {
            read_columns.push_back(columns[index]);
        }
        VisitOperator(*node.children[0], read_columns, true);
    }

    duckdb::Binder& binder_;
    std::set<duckdb::idx_t> ctes_with_uploads_;
    std::map<duckdb::idx_t, std::set<duckdb::idx_t>> read_cte_columns_;  ///< By CTE index.
};

}  // namespace

void PruneUnusedColumns(duckdb::ClientContext& context, LogicalOperator& plan) {
    PruneSubtree(SiteAssignment(context, plan), plan, plan.GetColumnBindings());
}

void ClearUnreadUploads(duckdb::Binder& binder, LogicalOperator& fragment) {
    UnreadUploadClearer(binder).VisitOperator(fragment, fragment.GetColumnBindings(), false);
}

}  // namespace splitplan
