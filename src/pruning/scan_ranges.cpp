#include "pruning/scan_ranges.hpp"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_any_join.hpp>

#include <algorithm>

#include "plan/join_properties.hpp"
#include "pruning/constraint_pushdown.hpp"
#include "pruning/preimage.hpp"

namespace splitplan::pruning {
namespace {

using duckdb::LogicalOperator;

struct ColumnConstraint {
    ConstrainedColumn column;
    ValueSet values;  ///< Of the outermost call of `column`.

    /// Constraints with longer cycles go first, because they narrow the days within which the others are inverted.
    [[nodiscard]] int GetRank() const {
        using enum duckdb::DatePartSpecifier;
        constexpr std::array kParts{QUARTER, MONTH, DOY, WEEK, DAY, ISODOW, DOW, HOUR};
        const auto call =
            std::ranges::find_if(column.calls, [](const auto& each) { return each.cyclic_part.has_value(); });
        return call == column.calls.end()
                   ? -1
                   : static_cast<int>(std::ranges::find(kParts, call->cyclic_part) - kParts.begin());
    }
};

ValueSet GetColumnValues(const LogicalRemoteScan& scan, uint32_t column_id) {
    const auto range = std::ranges::find(scan.ranges, column_id, &proto::ColumnRange::column_id);
    return range != scan.ranges.end() ? ValueSet(*range) : ValueSet();
}

/// Returns the predicate that matching rows satisfy, or null.
ExpressionPointer CopyJoinPredicate(LogicalOperator& join) {
    if (const auto* any_join = dynamic_cast<duckdb::LogicalAnyJoin*>(&join)) {
        return any_join->condition->Copy();
    }
    const auto* comparison_join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&join);
    if (comparison_join == nullptr) {
        return nullptr;
    }
    auto conjunction = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(duckdb::ExpressionType::CONJUNCTION_AND);
    for (const auto& condition : comparison_join->conditions) {
        conjunction->children.push_back(
            MakeComparison(condition.comparison, condition.left->Copy(), condition.right->Copy()));
    }
    return conjunction;
}

/// Returns the mark join at the top of `plan` whose mark is `predicate`. DuckDB turns a long IN list into one.
LogicalOperator* FindMarkJoin(LogicalOperator& plan, const duckdb::Expression& predicate) {
    if (!IsJoin(plan) || GetJoinType(plan) != duckdb::JoinType::MARK) {
        return nullptr;
    }
    return GetReferencedBinding(predicate) == duckdb::ColumnBinding(plan.Cast<duckdb::LogicalJoin>().mark_index, 0)
               ? &plan
               : FindMarkJoin(*plan.children[kLeftSide], predicate);
}

bool ReadsOnlyOutputs(const duckdb::Expression& expression, LogicalOperator& plan) {
    const auto bindings = plan.GetColumnBindings();
    bool reads_only_outputs = true;
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(expression, [&](const auto& column) {
        reads_only_outputs &= FindBinding(bindings, column.binding).has_value();
    });
    return reads_only_outputs;
}

class RangeDeriver {
public:
    RangeDeriver(duckdb::ClientContext& context, const RangeSources& sources) : context_(context), sources_(sources) {}

    void CollectConstraints(LogicalOperator& node) {
        if (!sources_.includes_constant_predicates && ListInputIds(node).empty()) {
            return;
        }
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER) {
            for (const auto& predicate : node.expressions) {
                if (auto* join = FindMarkJoin(*node.children[0], *predicate)) {
                    CollectJoinConstraints(*join, {kLeftSide});
                } else {
                    CollectPredicateConstraints(node, *predicate, {0});
                }
            }
        } else if (IsJoin(node) && GetJoinType(node) != duckdb::JoinType::MARK) {
            std::vector sides{kLeftSide, kRightSide};
            std::erase_if(sides, std::bind_front(PreservesUnmatchedRows, GetJoinType(node)));
            CollectJoinConstraints(node, sides);
        }
    }

    void ApplyConstraints() {
        std::ranges::stable_sort(constraints_, {}, &ColumnConstraint::GetRank);
        for (ColumnConstraint& constraint : constraints_) {
            const auto& column = constraint.column;
            for (const MonotonicCall& call : column.calls) {
                constraint.values = FindPreimage(context_, call, constraint.values,
                                                 call.cyclic_part ? FindExpectedDays(column) : std::nullopt);
            }
            RestrictColumn(*column.scan, column.scan->column_ids[column.column_index], constraint.values);
        }
    }

private:
    void CollectJoinConstraints(LogicalOperator& join, const std::vector<size_t>& sides) {
        if (auto predicate = sides.empty() ? nullptr : CopyJoinPredicate(join)) {
            CollectPredicateConstraints(join, *join_predicates_.emplace_back(std::move(predicate)), sides);
        }
    }

    /// Only the rows of the children `sides` of `node` that can satisfy `predicate` matter.
    void CollectPredicateConstraints(LogicalOperator& node, const duckdb::Expression& predicate,
                                     const std::vector<size_t>& sides) {
        for (const OperandRange& range : ExtractRangesWithInputs(context_, node, predicate, sources_.inputs)) {
            for (const size_t side : sides) {
                if (range.values.ContainsAllValues() || !ReadsOnlyOutputs(*range.operand, *node.children[side])) {
                    continue;
                }
                for (auto& column : FindConstrainedColumns(*node.children[side], *range.operand, false)) {
                    constraints_.push_back({.column = std::move(column), .values = range.values});
                }
            }
        }
    }

    /// Returns the days that the remaining values of a date or timestamp column span, in any time zone.
    [[nodiscard]] std::optional<IntegerRange> FindExpectedDays(const ConstrainedColumn& column) const {
        const uint32_t column_id = column.scan->column_ids[column.column_index];
        const int64_t units_per_day = GetUnitsPerDay(column.scan->column_types[column.column_index]);
        if (units_per_day == 0 || !sources_.find_column_range) {
            return std::nullopt;
        }
        const ValueSet stored_values(sources_.find_column_range(*column.scan, column_id));
        const auto range = GetColumnValues(*column.scan, column_id).IntersectWith(stored_values).EncodeRange(column_id);
        if (!range.minimum().has_integer() || !range.maximum().has_integer() ||
            range.minimum().integer() > range.maximum().integer()) {
            return std::nullopt;
        }
        return IntegerRange{.minimum = (range.minimum().integer() / units_per_day) - 1,
                            .maximum = (range.maximum().integer() / units_per_day) + 1};
    }

    duckdb::ClientContext& context_;
    const RangeSources& sources_;
    ExpressionList join_predicates_;  ///< `constraints_` point into them.
    std::vector<ColumnConstraint> constraints_;
};

}  // namespace

void DeriveColumnRanges(duckdb::ClientContext& context, LogicalOperator& plan, const RangeSources& sources) {
    RangeDeriver deriver(context, sources);
    VisitOperators(plan, std::bind_front(&RangeDeriver::CollectConstraints, &deriver));
    deriver.ApplyConstraints();
}

void RestrictColumn(LogicalRemoteScan& scan, uint32_t column_id, const ValueSet& values) {
    if (!values.ContainsAllValues()) {
        auto range = GetColumnValues(scan, column_id).IntersectWith(values).EncodeRange(column_id);
        std::erase_if(scan.ranges, [&](const proto::ColumnRange& other) { return other.column_id() == column_id; });
        scan.ranges.insert(std::ranges::upper_bound(scan.ranges, column_id, {}, &proto::ColumnRange::column_id),
                           std::move(range));
    }
}

}  // namespace splitplan::pruning
