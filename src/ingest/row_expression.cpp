#include "ingest/row_expression.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder/check_binder.hpp>

#include "bridge/column_bounds.hpp"
#include "ingest/table_definition.hpp"

#include "planner/placement/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionClass;
using duckdb::ExpressionType;

duckdb::unique_ptr<duckdb::ParsedExpression> ParseOneExpression(const std::string& text) {
    auto expressions = duckdb::Parser::ParseExpressionList(text);
    if (expressions.size() != 1) {
        throw duckdb::ParserException("expected one expression; combine several as (a, b)");
    }
    return std::move(expressions[0]);
}

void CollectRanges(duckdb::ClientContext& context, const proto::TableSchema& table, const duckdb::Expression& predicate,
                   std::vector<proto::ColumnRange>& ranges) {
    // Adds the range that lesser <= greater implies if one side is a column and the other a constant.
    const auto add_range = [&](const duckdb::Expression& lesser, const duckdb::Expression& greater) {
        const bool is_lower_bound = lesser.IsFoldable();
        const auto& constant = is_lower_bound ? lesser : greater;
        const auto& column = is_lower_bound ? greater : lesser;
        duckdb::Value minimum;
        duckdb::Value maximum;
        if (column.GetExpressionClass() == ExpressionClass::BOUND_REF && constant.IsFoldable() &&
            duckdb::ExpressionExecutor::TryEvaluateScalar(context, constant, is_lower_bound ? minimum : maximum)) {
            const auto column_index = static_cast<int>(column.Cast<duckdb::BoundReferenceExpression>().index);
            ranges.push_back(
                MakePredicateRange(table.columns(column_index).column_id(), column.return_type, minimum, maximum));
        }
    };
    const ExpressionType type = predicate.GetExpressionType();
    if (type == ExpressionType::CONJUNCTION_AND) {
        for (const auto& child : predicate.Cast<duckdb::BoundConjunctionExpression>().children) {
            CollectRanges(context, table, *child, ranges);
        }
    } else if (predicate.GetExpressionClass() == ExpressionClass::BOUND_COMPARISON) {  // BETWEEN is bound as two.
        const auto& comparison = predicate.Cast<duckdb::BoundComparisonExpression>();
        const bool is_equality = type == ExpressionType::COMPARE_EQUAL;
        if (is_equality || type == ExpressionType::COMPARE_LESSTHAN ||
            type == ExpressionType::COMPARE_LESSTHANOREQUALTO) {
            add_range(*comparison.left, *comparison.right);
        }
        if (is_equality || type == ExpressionType::COMPARE_GREATERTHAN ||
            type == ExpressionType::COMPARE_GREATERTHANOREQUALTO) {
            add_range(*comparison.right, *comparison.left);
        }
    }
}

}  // namespace

RowExpression AnalyzeRowExpression(IngestSession& session, const proto::TableSchema& table,
                                   const std::string& expression, std::string_view parameter_name) {
    duckdb::ColumnList columns;
    for (const auto& column : table.columns()) {
        columns.AddColumn({column.name(), ParseTypeName(session, column.type())});
    }
    duckdb::Connection connection(session.GetDatabase());
    connection.BeginTransaction();
    RowExpression result{.sql = "(" + expression + "\n)"};
    try {
        // Text that parses both with and without parentheses cannot extend beyond them.
        ParseOneExpression(expression);
        auto parsed_expression = ParseOneExpression(result.sql);
        // The rules of a CHECK constraint exclude subqueries, aggregates and windows.
        const auto binder = duckdb::Binder::CreateBinder(*connection.context);
        duckdb::physical_index_set_t bound_columns;
        duckdb::CheckBinder check_binder(*binder, *connection.context, table.name(), columns, bound_columns);
        check_binder.target_type = duckdb::LogicalTypeId::INVALID;
        const auto bound_expression = check_binder.Bind(parsed_expression);
        // IsConsistent does not examine the bodies of lambda functions.
        ForEachSubexpression(*bound_expression, [](const duckdb::Expression& node) {
            if (!node.IsConsistent()) {
                throw duckdb::BinderException("its value changes between evaluations; use a constant instead");
            }
        });
        CollectRanges(*connection.context, table, *bound_expression, result.ranges);
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidArgument, "{}='{}' is not an expression over one row of table '{}': {}",
                    parameter_name, expression, table.name(), duckdb::ErrorData(exception).RawMessage());
    }
    return result;
}

}  // namespace splitplan
