#include "ingest/row_expression.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder/check_binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_dummy_scan.hpp>

#include "ingest/table_definition.hpp"
#include "planner/placement/subexpressions.hpp"
#include "planner/plan_builder.hpp"
#include "planner/plan_preparation.hpp"
#include "planner/pruning/predicate_ranges.hpp"
#include "planner/pruning/preimage.hpp"

namespace splitplan {
namespace {

duckdb::unique_ptr<duckdb::ParsedExpression> ParseOneExpression(const std::string& text) {
    auto expressions = duckdb::Parser::ParseExpressionList(text);
    if (expressions.size() != 1) {
        throw duckdb::ParserException("expected one expression; combine several as (a, b)");
    }
    return std::move(expressions[0]);
}

void FoldConstants(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::Expression>& expression) {
    duckdb::Value value;
    if (expression->IsFoldable() && duckdb::ExpressionExecutor::TryEvaluateScalar(context, *expression, value)) {
        expression = duckdb::make_uniq<duckdb::BoundConstantExpression>(std::move(value));
        return;
    }
    duckdb::ExpressionIterator::EnumerateChildren(
        *expression, [&](duckdb::unique_ptr<duckdb::Expression>& child) { FoldConstants(context, child); });
}

std::vector<proto::ColumnRange> FindColumnRanges(duckdb::Binder& binder, const proto::TableSchema& table,
                                                 ExpressionPointer predicate) {
    // The ranges must hold for the predicate as the workers evaluate it.
    duckdb::ClientContext& context = binder.context;
    duckdb::Optimizer optimizer(binder, context);
    OperatorPointer plan =
        MakeProjection(1, MakeExpressionList(std::move(predicate)), duckdb::make_uniq<duckdb::LogicalDummyScan>(0));
    PreparePlan(PlanPhase::kBound, {.client = context, .optimizer = &optimizer}, plan);
    FoldConstants(context, plan->expressions[0]);
    std::vector<proto::ColumnRange> ranges;
    for (auto [operand, values] : pruning::ExtractRanges(*plan->expressions[0])) {
        for (; const auto call = pruning::MatchMonotonicCall(*operand); operand = call->argument) {
            values = pruning::FindPreimage(context, *call, values);
        }
        const auto* column = dynamic_cast<const duckdb::BoundReferenceExpression*>(operand);
        if (column != nullptr && !values.ContainsAllValues()) {
            ranges.push_back(values.EncodeRange(table.columns(static_cast<int>(column->index)).column_id()));
        }
    }
    return ranges;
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
        auto bound_expression = check_binder.Bind(parsed_expression);
        // IsConsistent does not examine the bodies of lambda functions.
        ForEachSubexpression(*bound_expression, [](const duckdb::Expression& node) {
            if (!node.IsConsistent()) {
                throw duckdb::BinderException("its value changes between evaluations; use a constant instead");
            }
        });
        for (const duckdb::PhysicalIndex& column : bound_columns) {
            result.column_indexes.insert(column.index);
        }
        result.ranges = FindColumnRanges(*binder, table, std::move(bound_expression));
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidArgument, "{}='{}' is not an expression over one row of table '{}': {}",
                    parameter_name, expression, table.name(), duckdb::ErrorData(exception).RawMessage());
    }
    return result;
}

}  // namespace splitplan
