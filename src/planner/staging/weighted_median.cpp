#include "planner/staging/weighted_median.hpp"

#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>

namespace splitplan::staging {

bool IsMedian(const duckdb::BoundAggregateExpression& aggregate) {
    return aggregate.function.name == "median" && !aggregate.IsDistinct() && !aggregate.filter;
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
        return AddOutputColumn(window.expressions, window.window_index, std::move(total));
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

}  // namespace splitplan::staging
