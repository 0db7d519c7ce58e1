#include "staging/cardinality.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>
#include <cmath>
#include <limits>

#include "plan/column_lineage.hpp"
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "staging/time_buckets.hpp"

namespace splitplan::staging {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::JoinType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

constexpr double kUnknownCount = std::numeric_limits<double>::infinity();
/// Of a pattern, a comparison of an aggregate, or an equality without statistics.
constexpr double kDefaultSelectivity = 0.2;
/// Of one operator, because values can be skewed.
constexpr double kMinSelectivity = 0.01;

/// A leaf column on which an output column depends.
struct SourceColumn {
    LogicalLeaf* leaf = nullptr;
    size_t column_index = 0;
    const Expression* function = nullptr;  ///< The first one that is applied to the column.
    double max_distinct_count = kUnknownCount;
    double leaf_row_count = kUnknownCount;  ///< Bounds the rows of the leaf that contribute to the output.
};

using SourceList = std::vector<SourceColumn>;

struct PlanEstimate {
    double row_count = 1;
    /// Lacks the columns whose sources are unknown.
    duckdb::column_binding_map_t<SourceList> columns;
    /// The fraction of the rows in which the column of a mark join is true.
    duckdb::column_binding_map_t<double> mark_selectivities;
    duckdb::column_binding_set_t aggregate_columns;
};

bool IsConstant(const Expression& expression) { return expression.type == ExpressionType::VALUE_CONSTANT; }

/// Returns true if the first leaf of `plan` was added by view matching.
bool ReadsView(LogicalOperator& plan) {
    const auto* scan = dynamic_cast<LogicalRemoteScan*>(&plan);
    return plan.children.empty() ? scan != nullptr && scan->view_id : ReadsView(*plan.children[0]);
}

std::optional<SourceList> FindSources(const PlanEstimate& input, const Expression& expression) {
    constexpr size_t kMaxSourceCount = 8;
    SourceList sources;
    bool is_known = !IsVolatile(expression);
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(expression, [&](const auto& column) {
        const auto entry = input.columns.find(column.binding);
        is_known = is_known && entry != input.columns.end() && sources.size() < kMaxSourceCount;
        if (is_known) {
            sources.insert(sources.end(), entry->second.begin(), entry->second.end());
        }
    });
    for (SourceColumn& source : sources) {
        source.function = source.function != nullptr || GetEqualColumn(expression) ? source.function : &expression;
    }
    return is_known ? std::optional(std::move(sources)) : std::nullopt;
}

/// Estimates each operator once, from the leaves upward.
class Estimator {
public:
    explicit Estimator(const StageBuilder& builder) : builder_(builder) {}

    [[nodiscard]] PlanEstimate EstimatePlan(LogicalOperator& plan) const {
        PlanEstimate estimate;
        if (plan.children.empty()) {
            estimate = EstimateLeaf(plan);
        } else if (plan.children.size() == 1) {
            estimate = EstimateUnaryOperator(plan, EstimatePlan(*plan.children[0]));
        } else if (IsJoin(plan)) {
            estimate = EstimateJoin(plan, {EstimatePlan(*plan.children[0]), EstimatePlan(*plan.children[1])});
        } else if (plan.type == LOGICAL_UNION && ReadsView(plan)) {
            estimate = EstimateViewUnion(plan);
        } else {
            const double first_count = EstimatePlan(*plan.children[0]).row_count;
            estimate = EstimatePlan(*plan.children[1]);
            estimate.row_count += first_count;
        }
        estimate.row_count = std::max(1.0, estimate.row_count);
        for (auto& [binding, sources] : estimate.columns) {
            for (SourceColumn& source : sources) {
                source.leaf_row_count = std::min(source.leaf_row_count, estimate.row_count);
            }
        }
        return estimate;
    }

    template <typename Keys>
    [[nodiscard]] double CountGroups(const PlanEstimate& input, const Keys& keys) const {
        // The columns of one leaf have at most as many combinations as the leaf has rows.
        std::map<const LogicalLeaf*, double> combination_counts;
        for (const auto& key : keys) {
            const auto sources = FindSources(input, *key);
            if (!sources) {
                return kUnknownCount;
            }
            for (const SourceColumn& source : *sources) {
                double& count = combination_counts.try_emplace(source.leaf, 1).first->second;
                count = std::min(source.leaf_row_count, count * CountValues(source));
            }
        }
        double group_count = 1;
        for (const auto& [leaf, combination_count] : combination_counts) {
            group_count *= combination_count;
        }
        return group_count;
    }

private:
    [[nodiscard]] double CountValues(const SourceColumn& source) const {
        auto* scan = dynamic_cast<LogicalRemoteScan*>(source.leaf);
        if (scan == nullptr) {
            return builder_.EstimateDistinctCount(dynamic_cast<LogicalInput&>(*source.leaf).input_id,
                                                  source.column_index);
        }
        const ColumnCounts counts = builder_.GetColumnCounts(*scan, scan->column_ids[source.column_index]);
        const double range_size = source.function != nullptr
                                      ? EstimateTimeBucketCount(*source.function, counts.range_size)
                                      : counts.range_size;
        return std::min({range_size, counts.distinct_count, source.max_distinct_count});
    }

    /// Returns nullopt unless `key` is a column with a sketch or a column of an input. Any other count can be far too
    /// high, which would make a selectivity too low.
    [[nodiscard]] std::optional<double> FindDistinctCount(const PlanEstimate& input, const Expression& key) const {
        const auto sources = FindSources(input, key);
        if (!sources || sources->size() != 1 || sources->front().function != nullptr) {
            return std::nullopt;
        }
        const SourceColumn& source = sources->front();
        auto* scan = dynamic_cast<LogicalRemoteScan*>(source.leaf);
        if (scan != nullptr &&
            std::isinf(builder_.GetColumnCounts(*scan, scan->column_ids[source.column_index]).distinct_count)) {
            return std::nullopt;
        }
        return std::min(source.leaf_row_count, CountValues(source));
    }

    /// The first child holds a view's parts, whose values are assumed to be typical of the other rows of its table.
    [[nodiscard]] PlanEstimate EstimateViewUnion(LogicalOperator& plan) const {
        const PlanEstimate parts = EstimatePlan(*plan.children[0]);
        PlanEstimate estimate{.row_count = parts.row_count + EstimatePlan(*plan.children[1]).row_count};
        const BindingList part_columns = plan.children[0]->GetColumnBindings();
        for (const duckdb::ColumnBinding& column : plan.GetColumnBindings()) {
            if (const auto entry = parts.columns.find(part_columns[column.column_index]);
                entry != parts.columns.end()) {
                estimate.columns[column] = entry->second;
            }
        }
        return estimate;
    }

    [[nodiscard]] PlanEstimate EstimateLeaf(LogicalOperator& plan) const {
        PlanEstimate estimate{.row_count = static_cast<double>(plan.estimated_cardinality)};
        auto* leaf = dynamic_cast<LogicalLeaf*>(&plan);
        for (size_t index = 0; leaf != nullptr && index < leaf->bindings.size(); ++index) {
            estimate.columns[leaf->bindings[index]] = {{.leaf = leaf, .column_index = index}};
        }
        if (auto* scan = dynamic_cast<LogicalRemoteScan*>(&plan)) {
            ApplyKeyFilters(*scan, estimate);
        }
        return estimate;
    }

    void ApplyKeyFilters(LogicalRemoteScan& scan, PlanEstimate& estimate) const {
        // The value range of a sparse column, such as timestamps or hashes, says nothing.
        constexpr double kMaxRangePerRow = 4;
        double selectivity = 1;
        for (const auto& filter : scan.key_filters) {
            const double key_count = builder_.EstimateDistinctCount(filter.input_id(), filter.input_column_index());
            const ColumnCounts counts = builder_.GetColumnCounts(scan, filter.column_id());
            if (const double count = std::min(counts.range_size, counts.distinct_count);
                count <= kMaxRangePerRow * estimate.row_count) {
                selectivity = std::min(selectivity, key_count / count);
            }
            const size_t index = std::ranges::find(scan.column_ids, filter.column_id()) - scan.column_ids.begin();
            double& max_distinct_count = estimate.columns.at(scan.bindings[index]).front().max_distinct_count;
            max_distinct_count = std::min(max_distinct_count, key_count);
        }
        estimate.row_count *= std::max(selectivity, kMinSelectivity);
    }

    [[nodiscard]] double EstimateEqualitySelectivity(const PlanEstimate& input, const Expression& left,
                                                     const Expression& right) const {
        const auto count = IsConstant(right) ? FindDistinctCount(input, left) : std::nullopt;
        return count ? 1 / *count : kDefaultSelectivity;
    }

    [[nodiscard]] double EstimateSelectivity(const PlanEstimate& input, const Expression& predicate) const {
        if (const auto binding = GetReferencedBinding(predicate)) {
            return input.mark_selectivities.contains(*binding) ? input.mark_selectivities.at(*binding) : 1;
        }
        std::vector<const Expression*> operands;
        bool reads_aggregate = false;
        duckdb::ExpressionIterator::EnumerateChildren(predicate, [&](const Expression& operand) {
            const auto binding = GetEqualColumn(operand);
            reads_aggregate |= binding && input.aggregate_columns.contains(*binding);
            operands.push_back(&operand);
        });
        double selectivity = 0;
        switch (predicate.type) {
            case ExpressionType::COMPARE_EQUAL:
            case ExpressionType::COMPARE_IN:
                for (const Expression* operand : std::span(operands).subspan(1)) {
                    selectivity += EstimateEqualitySelectivity(input, *operands[0], *operand);
                }
                return std::min(1.0, selectivity);
            case ExpressionType::CONJUNCTION_OR:
                for (const Expression* operand : operands) {
                    selectivity += EstimateSelectivity(input, *operand);
                }
                return std::min(1.0, selectivity);
            case ExpressionType::CONJUNCTION_AND:
                return CombineSelectivities(input, operands);
            case ExpressionType::BOUND_FUNCTION:
                return IsPatternMatch(predicate.Cast<duckdb::BoundFunctionExpression>()) ? kDefaultSelectivity : 1;
            case ExpressionType::COMPARE_LESSTHAN:
            case ExpressionType::COMPARE_LESSTHANOREQUALTO:
            case ExpressionType::COMPARE_GREATERTHAN:
            case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
            case ExpressionType::COMPARE_BETWEEN:
                // Segment pruning has already accounted for the ranges of stored columns.
                return reads_aggregate ? kDefaultSelectivity : 1;
            default:
                return 1;
        }
    }

    static bool IsPatternMatch(const duckdb::BoundFunctionExpression& call) {
        constexpr std::array kNames{"prefix", "suffix", "contains", "~~", "~~*", "regexp_matches", "regexp_full_match"};
        return std::ranges::count(kNames, call.function.name) > 0;
    }

    /// Predicates can be correlated, so each further one counts with half the exponent of the preceding one.
    template <typename Predicates>
    [[nodiscard]] double CombineSelectivities(const PlanEstimate& input, const Predicates& predicates) const {
        std::vector<double> selectivities;
        selectivities.reserve(predicates.size());
        for (const auto& predicate : predicates) {
            selectivities.push_back(EstimateSelectivity(input, *predicate));
        }
        std::ranges::sort(selectivities, std::greater());
        double combined = 1;
        for (const double selectivity : selectivities) {
            combined = std::sqrt(combined) * selectivity;
        }
        return combined;
    }

    /// Returns the estimate of `expressions`, which become the columns of `table_index`.
    static PlanEstimate ProjectColumns(const PlanEstimate& input, const ExpressionList& expressions,
                                       duckdb::idx_t table_index) {
        PlanEstimate estimate{.row_count = input.row_count};
        for (size_t index = 0; index < expressions.size(); ++index) {
            if (auto sources = FindSources(input, *expressions[index])) {
                estimate.columns[{table_index, index}] = std::move(*sources);
            } else if (const auto binding = GetEqualColumn(*expressions[index]);
                       binding && input.aggregate_columns.contains(*binding)) {
                estimate.aggregate_columns.emplace(table_index, index);
            }
        }
        return estimate;
    }

    [[nodiscard]] PlanEstimate EstimateUnaryOperator(LogicalOperator& node, PlanEstimate input) const {
        double row_count = input.row_count;
        if (node.type == LOGICAL_PROJECTION) {
            input = ProjectColumns(input, node.expressions, node.GetTableIndex()[0]);
        } else if (node.type == LOGICAL_FILTER) {
            row_count *= std::max(kMinSelectivity, CombineSelectivities(input, node.expressions));
        } else if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
            row_count = CountGroups(input, aggregate->groups);
            input = ProjectColumns(input, aggregate->groups, aggregate->group_index);
            for (size_t index = 0; index < node.expressions.size(); ++index) {
                input.aggregate_columns.emplace(aggregate->aggregate_index, index);
            }
        } else if (node.type == LOGICAL_DISTINCT) {
            row_count = CountGroups(input, node.Cast<duckdb::LogicalDistinct>().distinct_targets);
        } else if (node.type == LOGICAL_TOP_N) {
            row_count = static_cast<double>(node.Cast<duckdb::LogicalTopN>().limit);
        } else if (const auto* limit = dynamic_cast<duckdb::LogicalLimit*>(&node);
                   limit != nullptr && limit->limit_val.Type() == duckdb::LimitNodeType::CONSTANT_VALUE) {
            row_count = static_cast<double>(limit->limit_val.GetConstantValue());
        }
        input.row_count = std::min(input.row_count, row_count);
        return input;
    }

    struct MatchEstimate {
        double pair_count = 0;
        std::array<double, 2> matched_fractions{1, 1};  ///< By side.
    };

    /// Assumes that the keys of the side with fewer distinct keys all occur in the other.
    [[nodiscard]] MatchEstimate EstimateMatches(LogicalOperator& join, const std::array<PlanEstimate, 2>& sides) const {
        const double product = sides[kLeftSide].row_count * sides[kRightSide].row_count;
        const double larger_count = std::max(sides[kLeftSide].row_count, sides[kRightSide].row_count);
        const auto conditions = IsMembershipTest(join)
                                    ? std::vector{join.Cast<duckdb::LogicalComparisonJoin>().conditions.data()}
                                    : GetKeyConditions(join);
        MatchEstimate matches{.pair_count = conditions.empty() ? product : larger_count};
        std::array<std::vector<const Expression*>, 2> keys;
        double key_count = 0;
        for (const auto* condition : conditions) {
            const auto left_count = FindDistinctCount(sides[kLeftSide], *condition->left);
            const auto right_count = FindDistinctCount(sides[kRightSide], *condition->right);
            if (!left_count || !right_count) {
                return {.pair_count = larger_count};
            }
            keys[kLeftSide].push_back(condition->left.get());
            keys[kRightSide].push_back(condition->right.get());
            key_count = std::max({key_count, *left_count, *right_count});
            auto& fractions = matches.matched_fractions;
            fractions[kLeftSide] = std::clamp(*right_count / *left_count, kMinSelectivity, fractions[kLeftSide]);
            fractions[kRightSide] = std::clamp(*left_count / *right_count, kMinSelectivity, fractions[kRightSide]);
        }
        if (!conditions.empty()) {
            // The columns of a composite key are correlated, so the smaller count of their combinations is nearer.
            const auto count_keys = [&](size_t side) {
                return std::min(sides[side].row_count, CountGroups(sides[side], keys[side]));
            };
            key_count = std::max(key_count, std::min(count_keys(kLeftSide), count_keys(kRightSide)));
            matches.pair_count = std::max(product / key_count, larger_count * kMinSelectivity);
        }
        return matches;
    }

    [[nodiscard]] PlanEstimate EstimateJoin(LogicalOperator& join, std::array<PlanEstimate, 2> sides) const {
        const JoinType type = GetJoinType(join);
        const MatchEstimate matches = EstimateMatches(join, sides);
        if (type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI) {
            sides[kRightSide].row_count *= type == JoinType::RIGHT_SEMI ? matches.matched_fractions[kRightSide] : 1;
            return std::move(sides[kRightSide]);
        }
        PlanEstimate estimate = std::move(sides[kLeftSide]);
        if (type == JoinType::SEMI) {
            estimate.row_count *= matches.matched_fractions[kLeftSide];
        } else if (type == JoinType::MARK) {
            estimate.mark_selectivities[{join.Cast<duckdb::LogicalJoin>().mark_index, 0}] =
                matches.matched_fractions[kLeftSide];
        } else if (type != JoinType::ANTI && type != JoinType::SINGLE && join.type != LOGICAL_ASOF_JOIN) {
            estimate.row_count =
                std::max({matches.pair_count, PreservesUnmatchedRows(type, kLeftSide) ? estimate.row_count : 0,
                          PreservesUnmatchedRows(type, kRightSide) ? sides[kRightSide].row_count : 0});
        }
        estimate.columns.merge(sides[kRightSide].columns);
        estimate.aggregate_columns.merge(sides[kRightSide].aggregate_columns);
        return estimate;
    }

    const StageBuilder& builder_;
};

}  // namespace

double EstimateRowCount(const StageBuilder& builder, LogicalOperator& plan) {
    return Estimator(builder).EstimatePlan(plan).row_count;
}

double EstimateGroupCount(const StageBuilder& builder, LogicalOperator& plan, const ExpressionList& keys) {
    const Estimator estimator(builder);
    return estimator.CountGroups(estimator.EstimatePlan(plan), keys);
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
