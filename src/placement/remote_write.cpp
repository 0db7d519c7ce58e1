#include "placement/remote_write.hpp"

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>

#include "base/error.hpp"
#include "placement/site_assignment.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

class PhysicalUnplacedWrite final : public duckdb::PhysicalOperator {
public:
    explicit PhysicalUnplacedWrite(duckdb::PhysicalPlan& plan)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, {duckdb::LogicalTypeId::BIGINT}, 1) {}

    [[nodiscard]] std::string GetName() const override { return "REMOTE_WRITE"; }
    [[nodiscard]] bool IsSource() const override { return true; }
    duckdb::SourceResultType GetData(duckdb::ExecutionContext& /*context*/, duckdb::DataChunk& /*chunk*/,
                                     duckdb::OperatorSourceInput& /*input*/) const override {
        throw Error(ErrorCode::kUnsupported, "a write to a warehouse needs a value for each of its parameters");
    }
};

/// Links each column of a plan to those from whose values it is computed.
class ValueSources {
public:
    explicit ValueSources(duckdb::LogicalOperator& plan) { AddOperator(plan, nullptr); }

    /// Returns `columns` and all of their direct and indirect sources.
    duckdb::column_binding_set_t CollectSources(BindingList columns) {
        duckdb::column_binding_set_t result;
        while (!columns.empty()) {
            const duckdb::ColumnBinding column = columns.back();
            columns.pop_back();
            if (result.insert(column).second) {
                std::ranges::copy(sources_[column], std::back_inserter(columns));
            }
        }
        return result;
    }

private:
    /// The condition of a CASE only selects among values.
    void AddExpression(duckdb::ColumnBinding column, const duckdb::Expression& expression) {
        if (const auto source = GetReferencedBinding(expression)) {
            sources_[column].push_back(*source);
        } else if (const auto* selection = dynamic_cast<const duckdb::BoundCaseExpression*>(&expression)) {
            for (const duckdb::BoundCaseCheck& check : selection->case_checks) {
                AddExpression(column, *check.then_expr);
            }
            AddExpression(column, *selection->else_expr);
        } else {
            duckdb::ExpressionIterator::EnumerateChildren(
                expression, [&](const duckdb::Expression& child) { AddExpression(column, child); });
        }
    }

    void AddExpressions(duckdb::idx_t table_index, const ExpressionList& expressions) {
        for (size_t index = 0; index < expressions.size(); ++index) {
            AddExpression({table_index, index}, *expressions[index]);
        }
    }

    void AddByPosition(const BindingList& columns, const BindingList& sources) {
        for (size_t index = 0; index < std::min(columns.size(), sources.size()); ++index) {
            sources_[columns[index]].push_back(sources[index]);
        }
    }

    void AddOperator(duckdb::LogicalOperator& node, const duckdb::LogicalComparisonJoin* delim_join) {
        using enum duckdb::LogicalOperatorType;
        if (const auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node)) {
            cte_columns_[cte->table_index] =
                (node.type == LOGICAL_RECURSIVE_CTE ? node : *node.children[0]).GetColumnBindings();
        }
        for (const auto& child : node.children) {
            AddOperator(*child,
                        IsDelimReaderChild(node, *child) ? &node.Cast<duckdb::LogicalComparisonJoin>() : delim_join);
        }
        switch (node.type) {
            case LOGICAL_PROJECTION:
            case LOGICAL_WINDOW:
            case LOGICAL_UNNEST:
                AddExpressions(node.GetTableIndex()[0], node.expressions);
                break;
            case LOGICAL_AGGREGATE_AND_GROUP_BY:
                AddExpressions(node.Cast<duckdb::LogicalAggregate>().group_index,
                               node.Cast<duckdb::LogicalAggregate>().groups);
                AddExpressions(node.Cast<duckdb::LogicalAggregate>().aggregate_index, node.expressions);
                break;
            case LOGICAL_DELIM_GET:
                AddExpressions(node.GetTableIndex()[0], delim_join->duplicate_eliminated_columns);
                break;
            case LOGICAL_CTE_REF:
                AddByPosition(node.GetColumnBindings(), cte_columns_[node.Cast<duckdb::LogicalCTERef>().cte_index]);
                break;
            case LOGICAL_UNION:
            case LOGICAL_RECURSIVE_CTE:
                AddByPosition(node.GetColumnBindings(), node.children[1]->GetColumnBindings());
                [[fallthrough]];
            case LOGICAL_EXCEPT:
            case LOGICAL_INTERSECT:
                AddByPosition(node.GetColumnBindings(), node.children[0]->GetColumnBindings());
                break;
            case LOGICAL_PIVOT:
                for (const duckdb::ColumnBinding& column : node.GetColumnBindings()) {
                    sources_[column] = node.children[0]->GetColumnBindings();
                }
                break;
            default:
                break;
        }
    }

    duckdb::column_binding_map_t<BindingList> sources_;
    std::map<duckdb::idx_t, BindingList> cte_columns_;
};

}  // namespace

duckdb::PhysicalOperator& LogicalRemoteWrite::CreatePlan(duckdb::ClientContext& /*context*/,
                                                         duckdb::PhysicalPlanGenerator& planner) {
    return planner.Make<PhysicalUnplacedWrite>();
}

bool ContainsRemoteWrite(duckdb::LogicalOperator& plan) {
    return ContainsOperator(
        plan, [](duckdb::LogicalOperator& node) { return dynamic_cast<LogicalRemoteWrite*>(&node) != nullptr; });
}

void MoveCtesBelowWrite(OperatorPointer& plan) {
    std::ranges::for_each(plan->children, MoveCtesBelowWrite);
    if (plan->type == duckdb::LogicalOperatorType::LOGICAL_MATERIALIZED_CTE &&
        dynamic_cast<LogicalRemoteWrite*>(plan->children[1].get()) != nullptr) {
        OperatorPointer write = std::move(plan->children[1]);
        plan->children[1] = std::move(write->children[0]);
        write->children[0] = std::move(plan);
        plan = std::move(write);
    }
}

void MarkStoredColumns(RemoteFragment& fragment) {
    const proto::WriteStatement& statement = fragment.write->statement;
    BindingList columns = fragment.plan->GetColumnBindings();
    columns.resize(statement.operation() == proto::WriteStatement::DELETE_ROWS ? 0 : statement.table().columns_size());
    const duckdb::column_binding_set_t sources = ValueSources(*fragment.plan).CollectSources(std::move(columns));
    VisitOperators(*fragment.plan, [&](duckdb::LogicalOperator& node) {
        const auto* input = dynamic_cast<LogicalInput*>(&node);
        for (size_t index = 0; input != nullptr && index < input->bindings.size(); ++index) {
            fragment.uploads[input->input_id][index].is_stored |= sources.contains(input->bindings[index]);
        }
    });
}

}  // namespace splitplan
