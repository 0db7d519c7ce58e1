#include "ingest/row_expression.hpp"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_dummy_scan.hpp>

#include "base/digest.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "ingest/table_definition.hpp"
#include "plan/determinism.hpp"
#include "plan/plan_builder.hpp"
#include "plan/subexpressions.hpp"
#include "plan/validation/allow_list.hpp"
#include "pruning/predicate_ranges.hpp"
#include "pruning/preimage.hpp"

namespace splitplan {
namespace {

enum class FunctionSet : uint8_t { kAll, kRemote };

/// Resolves names as a WHERE clause does, but refuses subqueries.
class RowBinder final : public duckdb::ExpressionBinder {
public:
    RowBinder(duckdb::Binder& binder, FunctionSet functions)
        : ExpressionBinder(binder, binder.context), functions_(functions) {}

    using ExpressionBinder::BindExpression;
    duckdb::BindResult BindExpression(duckdb::unique_ptr<duckdb::ParsedExpression>& expression, duckdb::idx_t depth,
                                      bool is_root) override {
        using enum duckdb::ExpressionClass;
        if (const auto type = expression->GetExpressionClass(); type == SUBQUERY || type == WINDOW || type == DEFAULT) {
            throw duckdb::BinderException("it cannot contain a subquery, a window function or DEFAULT");
        }
        return ExpressionBinder::BindExpression(expression, depth, is_root);
    }

private:
    /// The check precedes binding, which already evaluates some calls.
    duckdb::BindResult BindFunction(duckdb::FunctionExpression& call, duckdb::ScalarFunctionCatalogEntry& function,
                                    duckdb::idx_t depth) override {
        // RewriteStructUpdates replaces struct_update.
        if (functions_ == FunctionSet::kRemote && !IsAllowedFunction(function.name) &&
            function.name != "struct_update") {
            throw duckdb::BinderException("the cluster does not evaluate function %s; use a constant instead",
                                          function.name);
        }
        return ExpressionBinder::BindFunction(call, function, depth);
    }

    FunctionSet functions_;
};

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
    OperatorPointer plan = MakeProjection(binder.GenerateTableIndex(), MakeExpressionList(std::move(predicate)),
                                          duckdb::make_uniq<duckdb::LogicalDummyScan>(binder.GenerateTableIndex()));
    PreparePlan(PlanPhase::kBound, {.client = context, .optimizer = &optimizer}, plan);
    FoldConstants(context, plan->expressions[0]);
    std::vector<proto::ColumnRange> ranges;
    for (auto [operand, values] : pruning::ExtractRanges(*plan->expressions[0])) {
        for (; const auto call = MatchMonotonicCall(*operand); operand = call->argument) {
            values = pruning::FindPreimage(context, *call, values);
        }
        const auto binding = GetReferencedBinding(*operand);
        if (binding && !values.ContainsAllValues()) {
            ranges.push_back(values.EncodeRange(table.columns(static_cast<int>(binding->column_index)).column_id()));
        }
    }
    return ranges;
}

/// Passes the bound expression to `use_expression`.
RowExpression BindRowExpression(IngestSession& session, const proto::TableSchema& table, const std::string& expression,
                                std::string_view parameter_name, FunctionSet functions,
                                const std::function<void(duckdb::Binder&, ExpressionPointer)>& use_expression) {
    duckdb::vector<std::string> names;
    duckdb::vector<duckdb::LogicalType> types;
    for (const auto& column : table.columns()) {
        names.push_back(column.name());
        types.push_back(ParseTypeName(session, column.type()));
    }
    // Represents the columns that the evaluating query adds. Only a reference to the whole row reaches it.
    names.push_back("hidden_" + GenerateRandomId());
    types.emplace_back(duckdb::LogicalTypeId::BIGINT);

    duckdb::Connection connection(session.GetDatabase());
    connection.BeginTransaction();
    RowExpression result{.sql = "(" + expression + "\n)"};
    try {
        // Text that parses both with and without parentheses cannot extend beyond them.
        ParseOneExpression(expression);
        auto parsed_expression = ParseOneExpression(result.sql);
        const auto binder = duckdb::Binder::CreateBinder(*connection.context);
        binder->bind_context.AddGenericBinding(binder->GenerateTableIndex(), table.name(), names, types);
        auto bound_expression = RowBinder(*binder, functions).Bind(parsed_expression);
        // IsConsistent does not examine the bodies of lambda functions.
        ForEachSubexpression(*bound_expression, [&](const duckdb::Expression& node) {
            if (!node.IsConsistent() || ReadsCurrentTime(node)) {
                throw duckdb::BinderException("its value changes between evaluations; use a constant instead");
            }
            if (const auto binding = GetReferencedBinding(node)) {
                result.column_indexes.insert(binding->column_index);
            }
        });
        if (result.column_indexes.contains(names.size() - 1)) {
            throw duckdb::BinderException("it must name each column that it reads");
        }
        use_expression(*binder, std::move(bound_expression));
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidArgument, "{}='{}' is not an expression over one row of table '{}': {}",
                    parameter_name, expression, table.name(), duckdb::ErrorData(exception).RawMessage());
    }
    return result;
}

}  // namespace

RowExpression AnalyzeRowExpression(IngestSession& session, const proto::TableSchema& table,
                                   const std::string& expression, std::string_view parameter_name) {
    return BindRowExpression(session, table, expression, parameter_name, FunctionSet::kAll,
                             [](duckdb::Binder& /*binder*/, ExpressionPointer /*expression*/) {});
}

RowExpression AnalyzePartitionExpression(IngestSession& session, const proto::TableSchema& table) {
    return BindRowExpression(session, table, table.partition_by(), "partition_by", FunctionSet::kRemote,
                             [](duckdb::Binder& /*binder*/, ExpressionPointer /*expression*/) {});
}

RowPredicate AnalyzeDeletionPredicate(IngestSession& session, const proto::TableSchema& table,
                                      const std::string& predicate) {
    RowPredicate result;
    const auto find_ranges = [&](duckdb::Binder& binder, ExpressionPointer expression) {
        result.ranges = FindColumnRanges(binder, table, std::move(expression));
    };
    result.sql = BindRowExpression(session, table, predicate, "replace_where", FunctionSet::kRemote, find_ranges).sql;
    return result;
}

}  // namespace splitplan
