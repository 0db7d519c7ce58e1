#include "pruning/constraint_pushdown.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <algorithm>
#include <set>
#include <tuple>

#include "plan/column_lineage.hpp"
#include "plan/join_properties.hpp"
#include "plan/partition_keys.hpp"
#include "pruning/predicate_ranges.hpp"

namespace splitplan::pruning {
namespace {

using duckdb::ColumnBinding;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Bounds the time that inverting the calls takes.
constexpr size_t kMaxCallCount = 8;

struct Constraint {
    bool accepts_null = false;
    std::vector<MonotonicCall> calls;
};

/// Returns true if `expression` is NULL only if its operand is.
bool IsStrictCast(const duckdb::Expression& expression) {
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression);
    return cast != nullptr && !cast->try_cast;
}

bool RejectsNull(LogicalOperator& filter, ColumnBinding binding) {
    return std::ranges::any_of(filter.expressions, [&](const auto& predicate) {
        return std::ranges::any_of(pruning::ExtractRanges(*predicate),
                                   [&](const auto& range) { return GetEqualColumn(*range.operand) == binding; });
    });
}

class ConstraintPusher {
public:
    void PushToExpression(LogicalOperator& node, const duckdb::Expression& key, Constraint constraint) {
        if (const auto binding = GetEqualColumn(key)) {
            PushToColumn(node, *binding, constraint);
        } else if (const auto call = MatchMonotonicCall(key);
                   call && constraint.calls.size() < kMaxCallCount && (!constraint.accepts_null || IsStrictCast(key))) {
            constraint.calls.push_back(*call);
            PushToExpression(node, *call->argument, std::move(constraint));
        }
    }

    std::vector<ConstrainedColumn> columns;

private:
    void PushToColumn(LogicalOperator& node, ColumnBinding binding, Constraint constraint) {
        if (!visited_columns_.emplace(&node, binding.table_index, binding.column_index).second) {
            return;
        }
        switch (node.type) {
            case LOGICAL_EXTENSION_OPERATOR:
                PushToLeaf(node, binding, constraint);
                break;
            case LOGICAL_PROJECTION:
                PushToExpression(*node.children[0], *FindDefinition(node, binding), constraint);
                break;
            case LOGICAL_FILTER:
                constraint.accepts_null = constraint.accepts_null && !RejectsNull(node, binding);
                [[fallthrough]];
            case LOGICAL_ORDER_BY:
            case LOGICAL_UNNEST:
            case LOGICAL_MATERIALIZED_CTE:
                if (FindBinding(node.children.back()->GetColumnBindings(), binding)) {
                    PushToColumn(*node.children.back(), binding, constraint);
                }
                break;
            case LOGICAL_AGGREGATE_AND_GROUP_BY:
            case LOGICAL_DISTINCT:
            case LOGICAL_WINDOW:
                PushToPartitionKey(node, binding, constraint);
                break;
            case LOGICAL_UNION:
            case LOGICAL_EXCEPT:
            case LOGICAL_INTERSECT:
                for (auto& child : node.children) {
                    PushToColumn(*child, child->GetColumnBindings()[binding.column_index], constraint);
                }
                break;
            default:
                if (IsJoin(node)) {
                    PushThroughJoin(node, binding, constraint);
                }
        }
    }

    void PushToLeaf(LogicalOperator& leaf, ColumnBinding binding, const Constraint& constraint) {
        auto* scan = dynamic_cast<LogicalRemoteScan*>(&leaf);
        const auto index = FindBinding(leaf.GetColumnBindings(), binding);
        if (scan != nullptr && index && !constraint.accepts_null &&
            scan->column_ids[*index] != LogicalRemoteScan::kPlaceholderColumnId) {
            columns.push_back({.scan = scan, .column_index = *index, .calls = constraint.calls});
        }
    }

    /// Removing all rows of a group or window partition does not affect the others.
    void PushToPartitionKey(LogicalOperator& node, ColumnBinding binding, const Constraint& constraint) {
        const auto* definition = FindDefinition(node, binding);
        for (const auto* key : GetPartitionKeys(node)) {
            if (key->get() == definition || GetReferencedBinding(**key) == binding) {
                PushToExpression(*node.children[0], **key, constraint);
            }
        }
    }

    void PushThroughJoin(LogicalOperator& join, ColumnBinding binding, Constraint constraint) {
        const auto owner = FindChildWithBinding(join, binding);
        // Removing a right row of an ASOF join makes a different row match.
        if (!owner || (join.type == LOGICAL_ASOF_JOIN && *owner == kRightSide)) {
            return;
        }
        const size_t side = *owner;
        const auto type = GetJoinType(join);
        // Removing a row of `side` can add a row in which its columns are NULL.
        if (constraint.accepts_null && PreservesUnmatchedRows(type, 1 - side)) {
            return;
        }
        for (auto* condition : GetKeyConditions(join)) {
            if (GetEqualColumn(*GetOperand(*condition, side)) != binding) {
                continue;
            }
            auto transferred = constraint;
            transferred.accepts_null &= condition->comparison != duckdb::ExpressionType::COMPARE_EQUAL;
            PushToExpression(*join.children[1 - side], *GetOperand(*condition, 1 - side), transferred);
            if (!PreservesUnmatchedRows(type, side)) {
                constraint = transferred;
            }
        }
        PushToColumn(*join.children[side], binding, constraint);
    }

    std::set<std::tuple<const LogicalOperator*, duckdb::idx_t, duckdb::idx_t>> visited_columns_;
};

}  // namespace

std::vector<ConstrainedColumn> FindConstrainedColumns(LogicalOperator& plan, const duckdb::Expression& key,
                                                      bool accepts_null) {
    ConstraintPusher pusher;
    pusher.PushToExpression(plan, key, {.accepts_null = accepts_null});
    return std::move(pusher.columns);
}

}  // namespace splitplan::pruning
