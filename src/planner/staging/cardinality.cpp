#include "planner/staging/cardinality.hpp"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>
#include <limits>

#include "planner/determinism.hpp"
#include "planner/staging/column_lineage.hpp"
#include "planner/staging/join_properties.hpp"
#include "planner/staging/time_buckets.hpp"

namespace splitplan::staging {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

constexpr double kUnknownCount = std::numeric_limits<double>::infinity();
constexpr double kEqualitySelectivity = 0.2;

double EstimateScanRowCount(const StageBuilder& builder, LogicalRemoteScan& scan) {
    // Keys can be skewed, and the value range of a sparse column, such as timestamps or hashes, says nothing.
    constexpr double kMinSelectivity = 0.01;
    constexpr double kMaxRangePerRow = 4;
    const auto row_count = static_cast<double>(scan.estimated_cardinality);
    double selectivity = 1;
    for (const auto& filter : scan.key_filters) {
        const double distinct_count = builder.EstimateDistinctCount(scan, filter.column_id());
        if (distinct_count <= kMaxRangePerRow * row_count) {
            selectivity =
                std::min(selectivity, builder.EstimateDistinctCount(filter.input_id(), filter.input_column_index()) /
                                          distinct_count);
        }
    }
    return row_count * std::max(selectivity, kMinSelectivity);
}

double EstimateJoinRowCount(LogicalOperator& join, double left_count, double right_count) {
    switch (GetJoinType(join)) {
        case JoinType::SEMI:
        case JoinType::ANTI:
        case JoinType::MARK:
        case JoinType::SINGLE:
            return left_count;
        case JoinType::RIGHT_SEMI:
        case JoinType::RIGHT_ANTI:
            return right_count;
        default:
            if (join.type == LOGICAL_ASOF_JOIN) {
                return left_count;
            }
            return std::max({left_count, right_count, GetKeyConditions(join).empty() ? left_count * right_count : 0});
    }
}

double EstimateUnaryRowCount(const StageBuilder& builder, LogicalOperator& node, double input_count) {
    auto& input = *node.children[0];
    switch (node.type) {
        case LOGICAL_FILTER: {
            // Segment pruning has already accounted for range predicates.
            const bool has_equality = std::ranges::any_of(node.expressions, [](const auto& predicate) {
                return predicate->GetExpressionType() == duckdb::ExpressionType::COMPARE_EQUAL;
            });
            return has_equality ? input_count * kEqualitySelectivity : input_count;
        }
        case LOGICAL_AGGREGATE_AND_GROUP_BY:
            return EstimateGroupCount(builder, input, node.Cast<duckdb::LogicalAggregate>().groups);
        case LOGICAL_DISTINCT:
            return EstimateGroupCount(builder, input, node.Cast<duckdb::LogicalDistinct>().distinct_targets);
        case LOGICAL_TOP_N:
            return static_cast<double>(node.Cast<duckdb::LogicalTopN>().limit);
        case LOGICAL_LIMIT: {
            const auto& limit = node.Cast<duckdb::LogicalLimit>().limit_val;
            return limit.Type() == duckdb::LimitNodeType::CONSTANT_VALUE ? static_cast<double>(limit.GetConstantValue())
                                                                         : input_count;
        }
        default:
            return input_count;
    }
}

/// Returns the expressions of `keys` if `plan` is a projection and each key is one of its non-volatile columns.
std::optional<ExpressionList> FindProjectedKeys(LogicalOperator& plan, const ExpressionList& keys) {
    if (plan.type != LOGICAL_PROJECTION || HasVolatileExpression(plan)) {
        return std::nullopt;
    }
    ExpressionList expressions;
    for (const auto& key : keys) {
        const auto binding = GetReferencedBinding(*key);
        if (!binding) {
            return std::nullopt;
        }
        expressions.push_back(plan.expressions[binding->column_index]->Copy());
    }
    return expressions;
}

}  // namespace

double EstimateRowCount(const StageBuilder& builder, LogicalOperator& plan) {
    if (plan.children.empty()) {
        auto* scan = dynamic_cast<LogicalRemoteScan*>(&plan);
        return std::max(1.0, scan != nullptr ? EstimateScanRowCount(builder, *scan)
                                             : static_cast<double>(plan.estimated_cardinality));
    }
    const double first_count = EstimateRowCount(builder, *plan.children[0]);
    if (plan.children.size() == 1) {
        return std::clamp(EstimateUnaryRowCount(builder, plan, first_count), 1.0, first_count);
    }
    const double second_count = EstimateRowCount(builder, *plan.children[1]);
    return IsJoin(plan) ? EstimateJoinRowCount(plan, first_count, second_count) : first_count + second_count;
}

double EstimateGroupCount(const StageBuilder& builder, LogicalOperator& plan, const ExpressionList& keys) {
    if (const auto projected_keys = FindProjectedKeys(plan, keys)) {
        return EstimateGroupCount(builder, *plan.children[0], *projected_keys);
    }
    // The columns of one leaf have at most as many combinations as the leaf has rows.
    std::map<const LogicalLeaf*, double> combination_counts;
    double group_count = 1;
    const auto add_column = [&](const duckdb::Expression* key, const duckdb::BoundColumnRefExpression& reference) {
        const auto column = FindLeafColumn(plan, reference.binding);
        if (!column) {
            group_count = kUnknownCount;
            return;
        }
        auto* scan = dynamic_cast<LogicalRemoteScan*>(column->leaf);
        const double distinct_count =
            scan != nullptr ? builder.EstimateDistinctCount(*scan, scan->column_ids[column->column_index])
                            : builder.EstimateDistinctCount(dynamic_cast<LogicalInput&>(*column->leaf).input_id,
                                                            column->column_index);
        combination_counts.try_emplace(column->leaf, 1).first->second *=
            scan != nullptr ? EstimateTimeBucketCount(*key, distinct_count) : distinct_count;
    };
    for (const auto& key : keys) {
        duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(
            *key, std::bind_front(add_column, key.get()));
    }
    for (const auto& [leaf, combination_count] : combination_counts) {
        group_count *= std::clamp(static_cast<double>(leaf->estimated_cardinality), 1.0, combination_count);
    }
    return group_count;
}

double EstimateRowBytes(const duckdb::vector<duckdb::LogicalType>& types) {
    constexpr duckdb::idx_t kVariableWidthBytes = 32;
    duckdb::idx_t byte_count = 0;
    for (const auto& type : types) {
        const auto physical_type = type.InternalType();
        byte_count +=
            duckdb::TypeIsConstantSize(physical_type) ? duckdb::GetTypeIdSize(physical_type) : kVariableWidthBytes;
    }
    return static_cast<double>(byte_count);
}

}  // namespace splitplan::staging
