#include "duckdb_compat/subquery_operands.hpp"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_join.hpp>

#include <map>
#include <ranges>

#include "duckdb_compat/operand_copies.hpp"
#include "plan/determinism.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::LogicalOperatorType;

/// Returns the copies of `x` in `CASE x WHEN`. Its comparisons have no location, unlike those of a searched CASE. A
/// CASE that was not parsed from SQL has none itself.
OperandCopies FindCaseOperandCopies(duckdb::Expression& expression) {
    auto* case_expression = dynamic_cast<duckdb::BoundCaseExpression*>(&expression);
    if (case_expression == nullptr || !expression.GetQueryLocation().IsValid()) {
        return {};
    }
    OperandCopies copies;
    for (auto& check : case_expression->case_checks) {
        if (check.when_expr->type != duckdb::ExpressionType::COMPARE_EQUAL ||
            check.when_expr->GetQueryLocation().IsValid()) {
            return {};
        }
        copies.push_back(&SkipConversions(check.when_expr->Cast<duckdb::BoundComparisonExpression>().left));
    }
    return copies;
}

std::vector<BoundColumnRefExpression*> ListColumnReferences(ExpressionPointer& expression) {
    std::vector<BoundColumnRefExpression*> references;
    duckdb::ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
        expression, [&](BoundColumnRefExpression& reference, ExpressionPointer&) { references.push_back(&reference); });
    return references;
}

/// What computes the result of a subquery or a window call.
struct ColumnSource {
    void AddExpression(duckdb::Expression& expression) {
        is_volatile = is_volatile || IsVolatile(expression);
        std::ranges::copy(ListLocations(expression), std::back_inserter(locations));
    }

    void AddOperator(duckdb::LogicalOperator& node) {
        is_volatile = is_volatile || node.type == LogicalOperatorType::LOGICAL_SAMPLE;
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(node,
                                                             [&](ExpressionPointer* root) { AddExpression(**root); });
    }

    bool is_volatile = false;
    std::vector<duckdb::idx_t> locations;
};

class ColumnSources {
public:
    explicit ColumnSources(duckdb::LogicalOperator& plan) {
        VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
            if (const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node);
                join != nullptr && join->join_type == duckdb::JoinType::MARK) {
                operators_[join->mark_index] = &node;
            } else if (node.type == LogicalOperatorType::LOGICAL_PROJECTION ||
                       node.type == LogicalOperatorType::LOGICAL_WINDOW) {
                operators_[node.GetTableIndex()[0]] = &node;
            }
        });
    }

    /// Makes `copy` read each volatile column that `original` reads at the same position.
    void ShareVolatileColumns(ExpressionPointer& original, ExpressionPointer& copy) const {
        const auto columns = ListColumnReferences(original);
        const auto copied_columns = ListColumnReferences(copy);
        if (columns.size() != copied_columns.size() || ListLocations(*original) != ListLocations(*copy)) {
            return;
        }
        for (size_t index = 0; index < columns.size(); ++index) {
            const BoundColumnRefExpression& column = *columns[index];
            BoundColumnRefExpression& copied_column = *copied_columns[index];
            if (column.binding == copied_column.binding || column.return_type != copied_column.return_type) {
                continue;
            }
            const ColumnSource source = DescribeSource(column.binding);
            if (source.is_volatile && source.locations == DescribeSource(copied_column.binding).locations) {
                copied_column.binding = column.binding;
            }
        }
    }

private:
    [[nodiscard]] ColumnSource DescribeSource(duckdb::ColumnBinding column) const {
        ColumnSource source;
        if (!operators_.contains(column.table_index)) {
            return source;
        }
        duckdb::LogicalOperator& node = *operators_.at(column.table_index);
        if (node.type == LogicalOperatorType::LOGICAL_WINDOW) {
            source.AddExpression(*node.expressions.at(column.column_index));
        } else {
            // The first child of a mark join is the outer query.
            source.AddOperator(node);
            VisitOperators(*node.children.back(), [&](duckdb::LogicalOperator& input) { source.AddOperator(input); });
        }
        return source;
    }

    std::map<duckdb::idx_t, duckdb::LogicalOperator*> operators_;  ///< By table index.
};

}  // namespace

void ShareSubqueryOperands(const PassContext& context, OperatorPointer& plan) {
    const BuiltInMacros macros(context.client);
    const ColumnSources sources(*plan);
    RewriteSubexpressions(*plan, [&](ExpressionPointer& expression) {
        auto groups = macros.FindArgumentCopies(*expression);
        groups.push_back(FindCaseOperandCopies(*expression));
        for (const OperandCopies& copies : groups) {
            for (ExpressionPointer* copy : copies | std::views::drop(1)) {
                sources.ShareVolatileColumns(*copies[0], *copy);
            }
        }
    });
}

}  // namespace splitplan
