#include "staging/range_partitioning.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include <algorithm>

#include "duckdb_compat/sort_keys.hpp"
#include "duckdb_compat/window_builder.hpp"
#include "plan/join_properties.hpp"
#include "staging/cardinality.hpp"

namespace splitplan::staging {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalTypeId;
using enum duckdb::LogicalOperatorType;

double EstimateLowRowCount(const StageBuilder& builder, LogicalOperator& plan) {
    constexpr double kSelectivity = 0.5;
    constexpr double kGroupsPerRow = 0.01;
    double row_count = plan.children.empty() ? EstimateRowCount(builder, plan) : 0;
    for (auto& child : plan.children) {
        row_count = std::max(row_count, EstimateLowRowCount(builder, *child));
    }
    if (plan.type == LOGICAL_FILTER || (IsJoin(plan) && GetJoinType(plan) != duckdb::JoinType::LEFT)) {
        row_count *= kSelectivity;
    }
    if (plan.type == LOGICAL_AGGREGATE_AND_GROUP_BY || plan.type == LOGICAL_DISTINCT) {
        row_count *= kGroupsPerRow;
    }
    return plan.type == LOGICAL_PROJECTION ? row_count : std::min(row_count, EstimateRowCount(builder, plan));
}

/// Returns true if evaluating `rows` again costs less than an exchange.
bool IsCheapToRepeat(const Fragment& rows) {
    return std::ranges::none_of(rows.branches, [](const Branch& branch) {
        return ContainsOperator(*branch.plan, [](LogicalOperator& node) {
            return !node.children.empty() && node.type != LOGICAL_PROJECTION && node.type != LOGICAL_FILTER;
        });
    });
}

Fragment ProjectExpressions(StageBuilder& builder, Fragment rows, ExpressionList expressions) {
    const auto columns = LogicalOperator::GenerateColumnBindings(builder.AllocateTableIndex(), expressions.size());
    return ProjectFragment(builder.GetContext(), builder.AllocateTableIndex(), std::move(rows), std::move(expressions),
                           columns);
}

/// Returns the sort keys of the rows with the lowest hashes, which makes a retry or a resumed query choose the same.
Fragment SampleSortKeys(StageBuilder& builder, Fragment rows, const OrderList& orders, uint64_t sample_row_count) {
    auto& context = builder.GetContext();
    auto hash = rows.columns.empty() ? MakeConstant(duckdb::Value::UBIGINT(0))
                                     : BindScalarCall(context, "hash", rows.MakeReferences());
    const size_t hash_index = rows.columns.size();
    rows = builder.MaterializeKeys(std::move(rows), {&hash});
    const auto keep_lowest_hashes = [&](Fragment candidates) {
        OrderList hash_order;
        hash_order.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, hash->Copy());
        const auto required = candidates.columns;
        candidates =
            ApplyOperator(context, duckdb::make_uniq<duckdb::LogicalTopN>(std::move(hash_order), sample_row_count, 0),
                          std::move(candidates), required);
        candidates.row_count = static_cast<double>(sample_row_count);
        return candidates;
    };
    rows = keep_lowest_hashes(std::move(rows));
    auto key = MakeSortKey(context, orders);
    rows = builder.MaterializeKeys(std::move(rows), {&key});
    const BindingList columns{rows.columns[hash_index], rows.columns.back()};
    rows = SelectColumns(std::move(rows), columns);
    rows = keep_lowest_hashes(builder.GatherRows(std::move(rows), std::nullopt, keep_lowest_hashes));
    return ProjectExpressions(builder, std::move(rows), MakeExpressionList(std::move(key)));
}

/// Returns the id and the first sort key of each range. The ids spread evenly over the values of UINTEGER.
Fragment ChooseRanges(StageBuilder& builder, Fragment rows, const OrderList& orders) {
    constexpr uint64_t kSampleRowsPerRange = 8;
    const auto& options = builder.GetOptions();
    const uint32_t range_count = options.worker_count > options.max_fan_out ? 4096 : 256;
    auto& context = builder.GetContext();
    auto sample = SampleSortKeys(builder, std::move(rows), orders, range_count * kSampleRowsPerRange);
    auto key = std::move(sample.MakeReferences()[0]);

    auto quantile = MakeWindowCall(duckdb::ExpressionType::WINDOW_CUME_DIST, LogicalTypeId::DOUBLE, {});
    quantile->orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, key->Copy());
    sample =
        AppendWindowColumns(builder, std::move(sample), MakeExpressionList(ExpressionPointer(std::move(quantile))));
    const auto multiply = [&](ExpressionPointer value, duckdb::Value factor) {
        return BindScalarCall(context, "*", MakeExpressionList(std::move(value), MakeConstant(std::move(factor))));
    };
    auto range_index = duckdb::BoundCastExpression::AddCastToType(
        context, multiply(std::move(sample.MakeReferences().back()), duckdb::Value::DOUBLE(range_count - 1)),
        LogicalTypeId::UINTEGER);
    const auto group_index = builder.AllocateTableIndex();
    auto grouping = MakeGrouping(
        group_index, builder.AllocateTableIndex(),
        MakeExpressionList(multiply(std::move(range_index), duckdb::Value::UINTEGER((UINT32_MAX / range_count) + 1))));
    grouping->expressions.push_back(BindAggregateCall(context, "min", MakeExpressionList(std::move(key))));
    const auto columns = grouping->GetColumnBindings();
    auto ranges = ApplyOperator(context, std::move(grouping), std::move(sample), columns);
    ranges.row_count = range_count;
    return builder.BroadcastRows(std::move(ranges));
}

}  // namespace

bool IsProbablyLarge(const StageBuilder& builder, LogicalOperator& plan) {
    constexpr double kMinGatherCount = 2;
    return IsDistributed(plan) && EstimateLowRowCount(builder, plan) >
                                      kMinGatherCount * static_cast<double>(builder.GetOptions().max_gather_rows);
}

ExpressionPointer MakeSortKey(duckdb::ClientContext& context, const OrderList& orders) {
    ExpressionList arguments;
    for (const auto& order : orders) {
        PinBinaryCollation(context, arguments.emplace_back(order.expression->Copy()));
        arguments.push_back(MakeConstant(duckdb::Value(order.GetOrderModifier())));
    }
    return BindScalarCall(context, "create_sort_key", std::move(arguments));
}

Fragment PartitionByRanges(StageBuilder& builder, Fragment rows, const OrderList& orders) {
    auto& context = builder.GetContext();
    if (!IsCheapToRepeat(rows)) {
        auto keys = rows.MakeReferences();
        rows.partition_columns.clear();
        rows = builder.ShuffleRows(std::move(rows), MakeKeyList(keys));
    }
    auto ranges = ChooseRanges(builder, CopyFragment(context, rows), orders);
    auto range_columns = ranges.MakeReferences();

    auto lookup = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(duckdb::JoinType::LEFT, LOGICAL_ASOF_JOIN);
    lookup->conditions.push_back(MakeJoinCondition(duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO,
                                                   MakeSortKey(context, orders), std::move(range_columns[1])));
    auto columns = rows.columns;
    columns.push_back(ranges.columns[0]);
    rows = ApplyOperator(context, std::move(lookup), std::move(rows), std::move(ranges), columns);
    auto values = rows.MakeReferences();
    values.back() =
        MakeCoalesce(MakeExpressionList(std::move(values.back()), MakeConstant(duckdb::Value::UINTEGER(0))));
    columns.back() = {builder.AllocateTableIndex(), 0};
    return builder.ShuffleRanges(
        ProjectFragment(context, builder.AllocateTableIndex(), std::move(rows), std::move(values), columns));
}

Fragment AppendWindowColumns(StageBuilder& builder, Fragment rows, ExpressionList functions) {
    auto window = duckdb::make_uniq<duckdb::LogicalWindow>(builder.AllocateTableIndex());
    auto columns = rows.columns;
    std::ranges::copy(LogicalOperator::GenerateColumnBindings(window->window_index, functions.size()),
                      std::back_inserter(columns));
    window->expressions = std::move(functions);
    return ApplyOperator(builder.GetContext(), std::move(window), std::move(rows), columns);
}

}  // namespace splitplan::staging
