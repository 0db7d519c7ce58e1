#include "staging/range_windows.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include <algorithm>

#include "duckdb_compat/window_builder.hpp"
#include "plan/aggregate_decomposition.hpp"
#include "plan/join_properties.hpp"
#include "staging/range_partitioning.hpp"

namespace splitplan::staging {
namespace {

using duckdb::BoundWindowExpression;
using duckdb::LogicalTypeId;
using duckdb::WindowBoundary;
using enum duckdb::ExpressionType;

bool IsGrandTotal(const BoundWindowExpression& function) {
    return function.end == WindowBoundary::UNBOUNDED_FOLLOWING ||
           (function.orders.empty() && function.end == WindowBoundary::CURRENT_ROW_RANGE);
}

bool IsSupportedAggregate(const BoundWindowExpression& function) {
    const std::string& name = function.aggregate->name;
    const auto& type = function.return_type;
    const bool is_mergeable = name == "count" || name == "count_star" || (name == "sum" && type.IsNumeric()) ||
                              (name == "avg" && type.id() == LogicalTypeId::DOUBLE) ||
                              ((name == "min" || name == "max") && (type.IsNumeric() || type.IsTemporal()) &&
                               type.id() != LogicalTypeId::TIME_TZ && type.id() != LogicalTypeId::INTERVAL);
    const bool is_running_total = !function.orders.empty() && (function.end == WindowBoundary::CURRENT_ROW_ROWS ||
                                                               function.end == WindowBoundary::CURRENT_ROW_RANGE);
    return is_mergeable && !function.distinct && function.start == WindowBoundary::UNBOUNDED_PRECEDING &&
           (is_running_total || IsGrandTotal(function));
}

/// Collects three lists of calls: window functions within a range, aggregates of each range, and window functions that
/// merge those aggregates over the ranges. A result is an expression of the first and of the last.
class RangeWindowBuilder {
public:
    RangeWindowBuilder(StageBuilder& builder, ExpressionPointer range_id)
        : builder_(builder), context_(builder.GetContext()), range_id_(std::move(range_id)) {}

    ExpressionPointer AddFunction(const BoundWindowExpression& function) {
        return Cast(function.aggregate ? AddAggregate(function, function.aggregate->name) : AddRanking(function),
                    function.return_type);
    }

    /// Returns `rows` with the columns that the results of AddFunction read.
    Fragment ApplyCalls(Fragment rows) {
        auto grouping = MakeGrouping(group_index_, total_index_, MakeExpressionList(range_id_->Copy()));
        grouping->expressions = std::move(range_totals_);
        const auto total_columns = grouping->GetColumnBindings();
        auto totals = ApplyOperator(context_, std::move(grouping), CopyFragment(context_, rows), total_columns);
        totals.row_count = 1;
        totals = ApplyWindow(builder_.GatherRows(std::move(totals)), merge_index_, std::move(merges_));
        auto range_id = AddRangeValue(MakeGroupReference());
        const auto value_columns = duckdb::LogicalOperator::GenerateColumnBindings(value_index_, range_values_.size());
        totals = builder_.BroadcastRows(ProjectFragment(context_, builder_.AllocateTableIndex(), std::move(totals),
                                                        std::move(range_values_), value_columns));
        rows = ApplyWindow(std::move(rows), local_index_, std::move(local_calls_));

        auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(duckdb::JoinType::INNER);
        join->conditions.push_back(MakeJoinCondition(COMPARE_EQUAL, range_id_->Copy(), std::move(range_id)));
        auto columns = rows.columns;
        columns.insert(columns.end(), value_columns.begin(), value_columns.end());
        return ApplyOperator(context_, std::move(join), std::move(rows), std::move(totals), columns);
    }

private:
    enum class Ranges : uint8_t { kPreceding, kAll };

    Fragment ApplyWindow(Fragment rows, duckdb::idx_t table_index, ExpressionList calls) {
        const auto columns = duckdb::LogicalOperator::GenerateColumnBindings(table_index, calls.size());
        if (!calls.empty()) {
            rows = AppendWindowColumns(builder_, std::move(rows), std::move(calls));
            std::ranges::copy(columns, rows.columns.end() - std::ssize(columns));
        }
        return rows;
    }

    [[nodiscard]] ExpressionPointer MakeGroupReference() const {
        return MakeColumnReference(range_id_->return_type, {group_index_, 0});
    }

    ExpressionPointer AddRangeValue(ExpressionPointer value) {
        return AddOutputColumn(range_values_, value_index_, std::move(value));
    }

    ExpressionPointer Cast(ExpressionPointer value, const duckdb::LogicalType& type) {
        return duckdb::BoundCastExpression::AddCastToType(context_, std::move(value), type);
    }

    ExpressionPointer Call(const std::string& name, const ExpressionPointer& left, const ExpressionPointer& right) {
        return BindScalarCall(context_, name, MakeExpressionList(left->Copy(), right->Copy()));
    }

    ExpressionPointer Divide(ExpressionPointer dividend, ExpressionPointer divisor) {
        return Call("/", Cast(std::move(dividend), LogicalTypeId::DOUBLE),
                    Cast(std::move(divisor), LogicalTypeId::DOUBLE));
    }

    ExpressionPointer AddLocalCall(WindowPointer call, const BoundWindowExpression& function) {
        call->partitions = MakeExpressionList(range_id_->Copy());
        for (const auto& order : function.orders) {
            call->orders.push_back(order.Copy());
        }
        return AddOutputColumn(local_calls_, local_index_, std::move(call));
    }

    ExpressionPointer AddLocalAggregate(const duckdb::BoundAggregateExpression& aggregate,
                                        const BoundWindowExpression& function, WindowBoundary end) {
        auto call = MakeWindowCall(WINDOW_AGGREGATE, aggregate.return_type, {});
        call->aggregate = duckdb::make_uniq<duckdb::AggregateFunction>(aggregate.function);
        call->bind_info = aggregate.bind_info ? aggregate.bind_info->Copy() : nullptr;
        call->children = CopyExpressions(aggregate.children);
        call->filter_expr = aggregate.filter ? aggregate.filter->Copy() : nullptr;
        call->end = end;
        return AddLocalCall(std::move(call), function);
    }

    ExpressionPointer AddTotal(const duckdb::BoundAggregateExpression& aggregate, Ranges ranges) {
        return AddRangeValue(MergeTotals(aggregate, ranges));
    }

    /// Returns the result of `aggregate` over the rows of `ranges`, as an argument for AddRangeValue.
    ExpressionPointer MergeTotals(const duckdb::BoundAggregateExpression& aggregate, Ranges ranges) {
        const bool is_count = aggregate.function.name.starts_with("count");
        auto merge = MakeWindowAggregate(context_, is_count ? "sum" : aggregate.function.name,
                                         AddOutputColumn(range_totals_, total_index_, aggregate.Copy()));
        if (ranges == Ranges::kPreceding) {
            merge->orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST,
                                       MakeGroupReference());
            merge->end = WindowBoundary::CURRENT_ROW_RANGE;
            merge->exclude_clause = duckdb::WindowExcludeMode::GROUP;
        }
        auto total = Cast(AddOutputColumn(merges_, merge_index_, std::move(merge)), aggregate.return_type);
        return is_count ? MakeCoalesce(MakeExpressionList(std::move(total), MakeConstant(duckdb::Value::BIGINT(0))))
                        : std::move(total);
    }

    ExpressionPointer AddAggregate(const BoundWindowExpression& function, const std::string& name) {
        if (name == "avg") {
            auto sum = AddAggregate(function, "sum");
            return MakeAverage(context_, function.children[0]->return_type, std::move(sum),
                               AddAggregate(function, "count"));
        }
        auto aggregate = BindAggregateCall(context_, name == "count" && function.children.empty() ? "count_star" : name,
                                           CopyExpressions(function.children));
        aggregate->filter = function.filter_expr ? function.filter_expr->Copy() : nullptr;
        if (IsGrandTotal(function)) {
            return AddTotal(*aggregate, Ranges::kAll);
        }
        auto preceding = AddTotal(*aggregate, Ranges::kPreceding);
        auto local = AddLocalAggregate(*aggregate, function, function.end);
        if (name == "min" || name == "max") {
            return Call(name == "min" ? "least" : "greatest", preceding, local);
        }
        auto sum = Cast(Call("+", preceding, local), aggregate->return_type);
        return MakeCoalesce(MakeExpressionList(std::move(sum), std::move(preceding), std::move(local)));
    }

    ExpressionPointer AddRanking(const BoundWindowExpression& function) {
        const auto row_count = BindAggregateCall(context_, "count_star", {});
        const auto one = MakeConstant(duckdb::Value::BIGINT(1));
        const auto add_rank = [&](duckdb::ExpressionType type, const duckdb::BoundAggregateExpression& counter) {
            return Call("+", AddTotal(counter, Ranges::kPreceding),
                        AddLocalCall(MakeWindowCall(type, LogicalTypeId::BIGINT, {}), function));
        };
        switch (function.type) {
            case WINDOW_RANK_DENSE: {
                auto key_count =
                    BindAggregateCall(context_, "count", MakeExpressionList(MakeSortKey(context_, function.orders)));
                key_count->aggr_type = duckdb::AggregateType::DISTINCT;
                return add_rank(function.type, *key_count);
            }
            case WINDOW_PERCENT_RANK:
                return Divide(Call("-", add_rank(WINDOW_RANK, *row_count), one),
                              Call("greatest", Call("-", AddTotal(*row_count, Ranges::kAll), one), one));
            case WINDOW_CUME_DIST:
                return Divide(Call("+", AddTotal(*row_count, Ranges::kPreceding),
                                   AddLocalAggregate(*row_count, function, WindowBoundary::CURRENT_ROW_RANGE)),
                              AddTotal(*row_count, Ranges::kAll));
            case WINDOW_NTILE: {
                // The first `total % tile_count` tiles have one more row than the others.
                const auto total = MergeTotals(*row_count, Ranges::kAll);
                const auto tile_count = Call("least", Cast(function.children[0]->Copy(), LogicalTypeId::BIGINT), total);
                const auto tile_size = Call("//", total, tile_count);
                const auto index = Call("-", add_rank(WINDOW_ROW_NUMBER, *row_count), one);
                return Call("+", one,
                            Call("greatest", Call("//", index, AddRangeValue(Call("+", tile_size, one))),
                                 Call("//", Call("-", index, AddRangeValue(Call("%", total, tile_count))),
                                      AddRangeValue(tile_size->Copy()))));
            }
            default:
                return add_rank(function.type, *row_count);
        }
    }

    StageBuilder& builder_;
    duckdb::ClientContext& context_;
    ExpressionPointer range_id_;
    duckdb::idx_t local_index_ = builder_.AllocateTableIndex();
    duckdb::idx_t group_index_ = builder_.AllocateTableIndex();
    duckdb::idx_t total_index_ = builder_.AllocateTableIndex();
    duckdb::idx_t merge_index_ = builder_.AllocateTableIndex();
    duckdb::idx_t value_index_ = builder_.AllocateTableIndex();
    ExpressionList local_calls_;
    ExpressionList range_totals_;
    ExpressionList merges_;
    ExpressionList range_values_;  ///< Over `merges_`. They are joined to the rows.
};

}  // namespace

bool CanEvaluateByRanges(const BoundWindowExpression& function) {
    if (!function.arg_orders.empty() || function.exclude_clause != duckdb::WindowExcludeMode::NO_OTHER) {
        return false;
    }
    switch (function.type) {
        case WINDOW_AGGREGATE:
            return IsSupportedAggregate(function);
        case WINDOW_NTILE: {
            const auto* tile_count = dynamic_cast<const duckdb::BoundConstantExpression*>(function.children[0].get());
            return !function.orders.empty() && tile_count != nullptr && !tile_count->value.IsNull() &&
                   tile_count->value > duckdb::Value::BIGINT(0);
        }
        case WINDOW_ROW_NUMBER:
        case WINDOW_RANK:
        case WINDOW_RANK_DENSE:
        case WINDOW_PERCENT_RANK:
        case WINDOW_CUME_DIST:
            return !function.orders.empty();
        default:
            return false;
    }
}

Fragment EvaluateByRanges(StageBuilder& builder, Fragment rows, const ExpressionList& functions) {
    auto columns = rows.columns;
    auto outputs = rows.MakeReferences();
    rows = PartitionByRanges(builder, std::move(rows), functions[0]->Cast<BoundWindowExpression>().orders);
    RangeWindowBuilder calls(builder, std::move(rows.MakeReferences().back()));
    for (const auto& function : functions) {
        columns.emplace_back(builder.AllocateTableIndex(), 0);
        outputs.push_back(calls.AddFunction(function->Cast<BoundWindowExpression>()));
    }
    rows = calls.ApplyCalls(std::move(rows));
    return ProjectFragment(builder.GetContext(), builder.AllocateTableIndex(), std::move(rows), std::move(outputs),
                           columns);
}

}  // namespace splitplan::staging
