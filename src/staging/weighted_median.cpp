#include "staging/weighted_median.hpp"

#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

namespace splitplan::staging {
namespace {

Fragment ApplyWindow(StageBuilder& builder, duckdb::unique_ptr<duckdb::LogicalWindow> window, Fragment rows) {
    auto columns = rows.columns;
    for (size_t index = 0; index < window->expressions.size(); ++index) {
        columns.emplace_back(window->window_index, index);
    }
    return ApplyOperator(builder.GetContext(), std::move(window), std::move(rows), columns);
}

/// Appends the unpartitioned window `function` as `binding`, using a sort and a streaming window. DuckDB's blocking
/// window would keep about 3 bytes per row that cannot spill.
Fragment ApplyStreamingWindow(StageBuilder& builder, ExpressionPointer function, duckdb::ColumnBinding binding,
                              Fragment rows) {
    auto& orders = function->Cast<duckdb::BoundWindowExpression>().orders;
    const auto columns = rows.columns;
    rows = ApplyOperator(builder.GetContext(), duckdb::make_uniq<duckdb::LogicalOrder>(std::exchange(orders, {})),
                         std::move(rows), columns);
    auto window = duckdb::make_uniq<duckdb::LogicalWindow>(builder.AllocateTableIndex());
    window->expressions.push_back(std::move(function));
    rows = ApplyWindow(builder, std::move(window), std::move(rows));
    rows.columns.back() = binding;
    return rows;
}

/// Returns `first_value(column) OVER (ORDER BY column DESC)`.
ExpressionPointer MakeWindowMaximum(ExpressionPointer column) {
    auto maximum = duckdb::make_uniq<duckdb::BoundWindowExpression>(duckdb::ExpressionType::WINDOW_FIRST_VALUE,
                                                                    column->return_type, nullptr, nullptr);
    maximum->orders.emplace_back(duckdb::OrderType::DESCENDING, duckdb::OrderByNullType::NULLS_LAST, column->Copy());
    maximum->children.push_back(std::move(column));
    maximum->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
    maximum->end = duckdb::WindowBoundary::CURRENT_ROW_ROWS;
    return maximum;
}

}  // namespace

bool IsMedian(const duckdb::BoundAggregateExpression& aggregate) {
    // median orders TIMETZ values by their local time, and a sort by their time in UTC.
    return aggregate.function.name == "median" && !aggregate.IsDistinct() && !aggregate.filter &&
           aggregate.children[0]->return_type.id() != duckdb::LogicalTypeId::TIME_TZ;
}

ExpressionPointer MakeMiddleRowPredicate(duckdb::ClientContext& context, duckdb::LogicalWindow& window,
                                         const ExpressionList& groups, const duckdb::Expression& value,
                                         const duckdb::Expression& count) {
    const auto sum_counts_until = [&](duckdb::WindowBoundary end) {
        auto sum = BindAggregateCall(context, "sum", MakeExpressionList(count.Copy()));
        auto total = duckdb::make_uniq<duckdb::BoundWindowExpression>(
            duckdb::ExpressionType::WINDOW_AGGREGATE, sum->return_type,
            duckdb::make_uniq<duckdb::AggregateFunction>(sum->function), std::move(sum->bind_info));
        total->children = std::move(sum->children);
        total->partitions = CopyExpressions(groups);
        total->orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, value.Copy());
        total->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
        total->end = end;
        window.expressions.push_back(std::move(total));
        return MakeColumnReference(sum->return_type, {window.window_index, window.expressions.size() - 1});
    };
    const auto multiply_by_two = [&](ExpressionPointer number) {
        return BindScalarCall(context, "*",
                              MakeExpressionList(std::move(number), MakeConstant(duckdb::Value::HUGEINT(2))));
    };
    auto inclusive_count = sum_counts_until(duckdb::WindowBoundary::CURRENT_ROW_ROWS);
    auto group_count = sum_counts_until(duckdb::WindowBoundary::UNBOUNDED_FOLLOWING);
    auto preceding_count = BindScalarCall(context, "-", MakeExpressionList(inclusive_count->Copy(), count.Copy()));
    return duckdb::make_uniq<duckdb::BoundBetweenExpression>(std::move(group_count),
                                                             multiply_by_two(std::move(preceding_count)),
                                                             multiply_by_two(std::move(inclusive_count)), true, true);
}

Fragment ApplyRunningTotals(StageBuilder& builder, duckdb::unique_ptr<duckdb::LogicalWindow> window, Fragment rows) {
    if (!window->expressions[0]->Cast<duckdb::BoundWindowExpression>().partitions.empty()) {
        return ApplyWindow(builder, std::move(window), std::move(rows));
    }
    // Each running total precedes its grand total, which is its maximum.
    for (size_t index = 0; index < window->expressions.size(); ++index) {
        auto function = index % 2 == 0 ? std::move(window->expressions[index])
                                       : MakeWindowMaximum(std::move(rows.MakeReferences().back()));
        rows = ApplyStreamingWindow(builder, std::move(function), {window->window_index, index}, std::move(rows));
    }
    return rows;
}

}  // namespace splitplan::staging
