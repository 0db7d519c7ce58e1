#include "staging/sliding_windows.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include "duckdb_compat/window_builder.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "staging/range_partitioning.hpp"
#include "staging/rank_limit.hpp"

namespace splitplan::staging {
namespace {

using duckdb::BoundWindowExpression;
using duckdb::OrderByNullType;
using duckdb::OrderType;
using duckdb::Value;
using duckdb::WindowBoundary;
using enum duckdb::ExpressionType;

/// Every task receives this many rows for each range.
constexpr int64_t kMaxDistance = 100;

std::optional<int64_t> GetDistance(const ExpressionPointer& expression, int64_t direction) {
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(expression.get());
    if (constant == nullptr || constant->value.IsNull() || constant->value < Value::BIGINT(-kMaxDistance) ||
        constant->value > Value::BIGINT(kMaxDistance)) {
        return std::nullopt;
    }
    return constant->value.GetValue<int64_t>() * direction;
}

std::optional<int64_t> GetBoundaryOffset(WindowBoundary boundary, const ExpressionPointer& distance) {
    if (boundary == WindowBoundary::EXPR_PRECEDING_ROWS || boundary == WindowBoundary::EXPR_FOLLOWING_ROWS) {
        return GetDistance(distance, boundary == WindowBoundary::EXPR_PRECEDING_ROWS ? -1 : 1);
    }
    return boundary == WindowBoundary::CURRENT_ROW_ROWS ? std::optional<int64_t>(0) : std::nullopt;
}

/// Returns the offsets from the current row between which `function` reads, or none if they are unbounded.
std::vector<int64_t> ListOffsets(const BoundWindowExpression& function) {
    if (function.type == WINDOW_LAG || function.type == WINDOW_LEAD) {
        const int64_t direction = function.type == WINDOW_LAG ? -1 : 1;
        const auto offset = function.offset_expr ? GetDistance(function.offset_expr, direction) : direction;
        return offset && !function.ignore_nulls ? std::vector{*offset} : std::vector<int64_t>();
    }
    const bool reads_frame = function.type == WINDOW_AGGREGATE || function.type == WINDOW_FIRST_VALUE ||
                             function.type == WINDOW_LAST_VALUE || function.type == WINDOW_NTH_VALUE;
    const auto start = GetBoundaryOffset(function.start, function.start_expr);
    const auto end = GetBoundaryOffset(function.end, function.end_expr);
    return reads_frame && start && end ? std::vector{*start, *end} : std::vector<int64_t>();
}

/// Returns a key that tells apart the values of `column` that compare equal, such as 0.0 and -0.0.
ExpressionPointer MakeRepresentationKey(duckdb::ClientContext& context, const duckdb::Expression& column) {
    return column.return_type.IsFloating()
               ? BindScalarCall(context, "signbit", MakeExpressionList(column.Copy()))
               : duckdb::BoundCastExpression::AddCastToType(context, column.Copy(), duckdb::LogicalTypeId::VARCHAR);
}

/// Extends the order by the columns that `functions` read, so that the order of the remaining ties has no effect.
OrderList MakeTotalOrder(duckdb::ClientContext& context, const ExpressionList& functions) {
    OrderList orders;
    duckdb::column_binding_set_t columns;
    for (const auto& order : functions[0]->Cast<BoundWindowExpression>().orders) {
        orders.push_back(order.Copy());
        if (const auto column = GetReferencedBinding(*order.expression);
            column && HasBinaryEquality(order.expression->return_type)) {
            columns.insert(*column);
        }
    }
    for (const auto& function : functions) {
        duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(
            *function, [&](const duckdb::BoundColumnRefExpression& column) {
                if (columns.insert(column.binding).second) {
                    orders.emplace_back(OrderType::ASCENDING, OrderByNullType::NULLS_LAST, column.Copy());
                    if (!HasBinaryEquality(column.return_type)) {
                        orders.emplace_back(OrderType::ASCENDING, OrderByNullType::NULLS_LAST,
                                            MakeRepresentationKey(context, column));
                    }
                }
            });
    }
    return orders;
}

OrderList CopyOrders(const OrderList& orders, bool is_reversed) {
    OrderList copies;
    for (const auto& order : orders) {
        copies.emplace_back(
            (order.type == OrderType::ASCENDING) != is_reversed ? OrderType::ASCENDING : OrderType::DESCENDING,
            (order.null_order == OrderByNullType::NULLS_FIRST) != is_reversed ? OrderByNullType::NULLS_FIRST
                                                                              : OrderByNullType::NULLS_LAST,
            order.expression->Copy());
    }
    return copies;
}

/// Returns, under the id of each range, the `distance` rows that follow it, or that precede it if `is_reversed`. The
/// last column of `rows` is the range id.
Fragment CopyNeighbors(StageBuilder& builder, const Fragment& rows, const OrderList& orders, bool is_reversed,
                       int64_t distance) {
    auto& context = builder.GetContext();
    const auto range_id = std::move(rows.MakeReferences().back());
    const auto make_row_number = [&](ExpressionList partitions) -> ExpressionPointer {
        auto row_number = MakeRowNumber(std::move(partitions));
        row_number->orders = CopyOrders(orders, is_reversed);
        return row_number;
    };
    // The rows that follow a range are among the first rows of the later ranges.
    auto edges = KeepFirstRanks(builder, CopyFragment(context, rows),
                                make_row_number(MakeExpressionList(range_id->Copy())), distance);
    edges.row_count = 1;
    edges = builder.BroadcastRows(
        AppendWindowColumns(builder, builder.GatherRows(std::move(edges)), MakeExpressionList(make_row_number({}))));
    const auto position = std::move(edges.MakeReferences().back());

    const auto group_index = builder.AllocateTableIndex();
    auto grouping = MakeGrouping(group_index, builder.AllocateTableIndex(), MakeExpressionList(range_id->Copy()));
    grouping->expressions.push_back(BindAggregateCall(context, "max", MakeExpressionList(position->Copy())));
    const auto range_columns = grouping->GetColumnBindings();
    auto ranges = ApplyOperator(context, std::move(grouping), CopyFragment(context, edges), range_columns);
    const auto last_position = std::move(ranges.MakeReferences().back());

    auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(duckdb::JoinType::INNER);
    join->conditions.push_back(MakeJoinCondition(COMPARE_GREATERTHAN, position->Copy(), last_position->Copy()));
    join->conditions.push_back(MakeJoinCondition(
        COMPARE_LESSTHANOREQUALTO, position->Copy(),
        BindScalarCall(context, "+",
                       MakeExpressionList(last_position->Copy(), MakeConstant(Value::BIGINT(distance))))));
    auto columns = rows.columns;
    columns.back() = range_columns[0];
    return ApplyOperator(context, std::move(join), std::move(edges), std::move(ranges), columns);
}

Fragment AppendFlag(StageBuilder& builder, Fragment rows, bool flag, const BindingList& columns) {
    auto values = rows.MakeReferences();
    values.push_back(MakeConstant(Value::BOOLEAN(flag)));
    return ProjectFragment(builder.GetContext(), builder.AllocateTableIndex(), std::move(rows), std::move(values),
                           columns);
}

}  // namespace

bool IsSlidingWindow(const BoundWindowExpression& function) {
    return !function.orders.empty() && function.arg_orders.empty() && !ListOffsets(function).empty() &&
           (function.exclude_clause == duckdb::WindowExcludeMode::NO_OTHER ||
            function.exclude_clause == duckdb::WindowExcludeMode::CURRENT_ROW);
}

Fragment EvaluateSlidingWindows(StageBuilder& builder, Fragment rows, ExpressionList functions) {
    auto& context = builder.GetContext();
    auto output_columns = rows.columns;
    const auto orders = MakeTotalOrder(context, functions);
    rows = PartitionByRanges(builder, std::move(rows), functions[0]->Cast<BoundWindowExpression>().orders);
    std::vector<int64_t> offsets{0};
    for (auto& function : functions) {
        auto& call = function->Cast<BoundWindowExpression>();
        std::ranges::copy(ListOffsets(call), std::back_inserter(offsets));
        call.partitions = MakeExpressionList(std::move(rows.MakeReferences().back()));
        call.orders = CopyOrders(orders, /*is_reversed=*/false);
    }
    const duckdb::ColumnBinding is_original(builder.AllocateTableIndex(), 0);
    auto columns = rows.columns;
    columns.push_back(is_original);
    auto all_rows = AppendFlag(builder, CopyFragment(context, rows), true, columns);
    for (const int64_t offset : {std::ranges::min(offsets), std::ranges::max(offsets)}) {
        if (offset != 0) {
            auto copies = CopyNeighbors(builder, rows, orders, offset < 0, std::abs(offset));
            all_rows = ConcatenateFragments(std::move(all_rows), AppendFlag(builder, std::move(copies), false, columns),
                                            columns);
        }
    }
    all_rows = AppendWindowColumns(builder, builder.MergeBranches(builder.AlignColumns(std::move(all_rows))),
                                   std::move(functions));
    output_columns.insert(output_columns.end(), all_rows.columns.begin() + std::ssize(columns), all_rows.columns.end());
    auto filter =
        duckdb::make_uniq<duckdb::LogicalFilter>(MakeColumnReference(duckdb::LogicalTypeId::BOOLEAN, is_original));
    return ApplyOperator(context, std::move(filter), std::move(all_rows), output_columns);
}

}  // namespace splitplan::staging
