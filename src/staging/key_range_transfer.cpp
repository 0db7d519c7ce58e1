#include "staging/key_range_transfer.hpp"

#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>

#include "plan/column_lineage.hpp"
#include "plan/join_properties.hpp"
#include "pruning/constraint_pushdown.hpp"
#include "pruning/scan_constraints.hpp"
#include "pruning/scan_ranges.hpp"

namespace splitplan::staging {
namespace {

using duckdb::ExpressionType;
using duckdb::LogicalTypeId;

/// A filter that keeps more of a key range costs about as much as it saves.
constexpr double kMaxRetainedFraction = 7.0 / 8;

/// Inclusive bounds on the physical values of a column.
struct IntegerRange {
    int64_t minimum = 0;
    int64_t maximum = 0;

    [[nodiscard]] double CountValues() const {
        return static_cast<double>(static_cast<uint64_t>(maximum) - minimum) + 1;
    }
};

std::optional<IntegerRange> FindIntegerRange(const StageBuilder& builder, const LogicalRemoteScan& scan,
                                             size_t column_index) {
    const auto range =
        builder.GetOptions().find_column_range(pruning::DescribeScan(scan), scan.column_ids[column_index]);
    if (!range.minimum().has_integer() || !range.maximum().has_integer()) {
        return std::nullopt;
    }
    return IntegerRange{.minimum = range.minimum().integer(), .maximum = range.maximum().integer()};
}

/// Returns true if equal values of the two types have equal integer bounds.
bool HaveComparableBounds(const duckdb::LogicalType& left, const duckdb::LogicalType& right) {
    const bool is_temporal = left.id() == LogicalTypeId::DATE || left.id() == LogicalTypeId::TIMESTAMP ||
                             left.id() == LogicalTypeId::TIMESTAMP_TZ;
    return (left.IsIntegral() && right.IsIntegral()) || (is_temporal && left == right);
}

void FilterScan(OperatorPointer& plan, const pruning::ConstrainedColumn& column, IntegerRange range) {
    if (plan.get() != column.scan) {
        for (auto& child : plan->children) {
            FilterScan(child, column, range);
        }
        return;
    }
    const auto& type = column.scan->column_types[column.column_index];
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>();
    for (const auto& [comparison, bound] : {std::pair(ExpressionType::COMPARE_GREATERTHANOREQUALTO, range.minimum),
                                            std::pair(ExpressionType::COMPARE_LESSTHANOREQUALTO, range.maximum)}) {
        filter->expressions.push_back(
            MakeComparison(comparison, MakeColumnReference(type, column.scan->bindings[column.column_index]),
                           MakeConstant(duckdb::Value::Numeric(type, bound))));
    }
    filter->children.push_back(std::move(plan));
    plan = std::move(filter);
    plan->ResolveOperatorTypes();
    pruning::RestrictColumn(*column.scan, column.scan->column_ids[column.column_index],
                            pruning::ValueSet({{.begin = range.minimum, .end = pruning::GetSuccessor(range.maximum)}}));
}

void TransferKeyRange(const StageBuilder& builder, duckdb::LogicalOperator& join, duckdb::JoinCondition& condition,
                      size_t target_side) {
    const auto binding = GetEqualColumn(*GetOperand(condition, 1 - target_side));
    const auto source = binding ? FindLeafColumn(*join.children[1 - target_side], *binding) : std::nullopt;
    if (!source) {
        return;
    }
    const auto* scan = dynamic_cast<LogicalRemoteScan*>(source->leaf);
    const auto keys = scan != nullptr ? FindIntegerRange(builder, *scan, source->column_index) : std::nullopt;
    if (!keys) {
        return;
    }
    OperatorPointer& target = join.children[target_side];
    for (const auto& column : pruning::FindConstrainedColumns(*target, *GetOperand(condition, target_side), false)) {
        const auto values = FindIntegerRange(builder, *column.scan, column.column_index);
        if (!values || !column.calls.empty() ||
            !HaveComparableBounds(scan->column_types[source->column_index],
                                  column.scan->column_types[column.column_index])) {
            continue;
        }
        // Clamping makes the bounds representable in the column's type.
        const IntegerRange range{.minimum = std::clamp(keys->minimum, values->minimum, values->maximum),
                                 .maximum = std::clamp(keys->maximum, values->minimum, values->maximum)};
        if (range.CountValues() <= values->CountValues() * kMaxRetainedFraction) {
            FilterScan(target, column, range);
            builder.SetLeafRowCounts(*column.scan);
        }
    }
}

}  // namespace

void TransferKeyRanges(const StageBuilder& builder, duckdb::LogicalOperator& join) {
    for (auto* condition : GetKeyConditions(join)) {
        for (const size_t side : {kLeftSide, kRightSide}) {
            if (builder.GetOptions().find_column_range && condition->comparison == ExpressionType::COMPARE_EQUAL &&
                !PreservesUnmatchedRows(GetJoinType(join), side)) {
                TransferKeyRange(builder, join, *condition, side);
            }
        }
    }
}

}  // namespace splitplan::staging
