#include "placement/local_join_order.hpp"

#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "placement/site_assignment.hpp"
#include "placement/unused_columns.hpp"
#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "plan/portability.hpp"
#include "plan/projection_map.hpp"

namespace splitplan {
namespace {

using duckdb::JoinCondition;
using duckdb::LogicalOperator;
using Join = duckdb::LogicalComparisonJoin;
using enum duckdb::LogicalOperatorType;

/// An ancestor of the local join.
struct PathStep {
    OperatorPointer* node;
    size_t child_index;
};

/// Returns nullptr unless `node` is an inner join whose conditions can be evaluated anywhere and in any order.
Join* FindReorderableJoin(duckdb::ClientContext& context, LogicalOperator& node) {
    const bool is_reorderable = node.type == LOGICAL_COMPARISON_JOIN && GetJoinType(node) == duckdb::JoinType::INNER &&
                                !HasResidualPredicate(node) && !HasExpression(node, [&](auto& operand) {
                                    return IsVolatile(operand) || FindClientOnlyFunction(context, operand);
                                });
    return is_reorderable ? &node.Cast<Join>() : nullptr;
}

bool IsEquality(const JoinCondition& condition) {
    return condition.comparison == duckdb::ExpressionType::COMPARE_EQUAL ||
           condition.comparison == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM;
}

/// Returns the output columns of one input of `join` other than those that it compares for equality.
BindingList ListOtherColumns(Join& join, size_t side) {
    auto columns = join.children[side]->GetColumnBindings();
    for (auto& condition : join.conditions) {
        if (IsEquality(condition)) {
            std::erase_if(columns,
                          [&](const auto& column) { return ReadsOnly(*GetOperand(condition, side), {column}); });
        }
    }
    return columns;
}

void ClearProjectionMaps(LogicalOperator& node) {
    for (size_t index = 0; index < node.children.size(); ++index) {
        FindProjectionMap(node, index)->clear();
    }
}

/// Moves one input of a local join above the remote join that first needs it.
class JoinDeferral {
public:
    JoinDeferral(duckdb::Binder& binder, OperatorPointer& plan) : binder_(binder), sites_(binder.context, *plan) {}

    /// Returns true if it has rewritten a join in `node`, which invalidates this object. `path` holds the inner joins
    /// and filters directly above `node`, outermost first.
    bool TryDeferJoin(OperatorPointer& node, std::vector<PathStep> path) {
        Join* join = FindReorderableJoin(binder_.context, *node);
        if (join != nullptr && !IsRemote(*node) && (TryDeferInput(node, 1, path) || TryDeferInput(node, 0, path))) {
            return true;
        }
        for (size_t index = 0; index < node->children.size(); ++index) {
            std::vector<PathStep> child_path;
            if (join != nullptr || node->type == LOGICAL_FILTER) {
                child_path = path;
                child_path.push_back({.node = &node, .child_index = index});
            }
            if (TryDeferJoin(node->children[index], std::move(child_path))) {
                return true;
            }
        }
        return false;
    }

private:
    [[nodiscard]] bool IsRemote(const LogicalOperator& node) const { return !sites_.GetSite(node).empty(); }

    /// Returns true if `step` is a join to remote rows with an equality on `columns`.
    [[nodiscard]] bool HasRemoteKey(const PathStep& step, const BindingList& columns) const {
        auto* join = dynamic_cast<Join*>(step.node->get());
        return join != nullptr && IsRemote(*join) && std::ranges::any_of(join->conditions, [&](auto& condition) {
                   return IsEquality(condition) && ReadsOnly(*GetOperand(condition, step.child_index), columns);
               });
    }

    bool TryDeferInput(OperatorPointer& node, size_t side, std::span<const PathStep> path) {
        auto& local_join = node->Cast<Join>();
        const BindingList columns = local_join.children[side]->GetColumnBindings();
        const auto reads_input = [&](duckdb::Expression& expression) { return ReadsAnyOf(expression, columns); };
        // The filters on the path move too.
        size_t depth = path.size();
        while (depth > 0 && ((*path[depth - 1].node)->type == LOGICAL_FILTER ||
                             !HasExpression(**path[depth - 1].node, reads_input))) {
            --depth;
        }
        if (depth == 0) {
            return false;
        }
        path = path.subspan(depth - 1);
        const PathStep& target = path.front();
        const BindingList other_keys = ListOtherColumns(local_join, 1 - side);
        const bool keeps_key = std::ranges::any_of((*target.node)->Cast<Join>().conditions, [&](auto& condition) {
            return IsEquality(condition) && !reads_input(*GetOperand(condition, target.child_index));
        });
        const bool has_mixed_operand = HasExpression(
            **target.node, [&](auto& operand) { return reads_input(operand) && !ReadsOnly(operand, columns); });
        const bool has_unmovable_filter = std::ranges::any_of(path, [&](const PathStep& step) {
            return (*step.node)->type == LOGICAL_FILTER && HasExpression(**step.node, [&](auto& predicate) {
                       return IsVolatile(predicate) || FindClientOnlyFunction(binder_.context, predicate);
                   });
        });
        if (!keeps_key || has_mixed_operand || has_unmovable_filter ||
            !HasRemoteKey(target, ListOtherColumns(local_join, side)) ||
            std::ranges::none_of(path, [&](const PathStep& step) { return HasRemoteKey(step, other_keys); })) {
            return false;
        }
        MoveInput(node, side, path);
        return true;
    }

    void MoveInput(OperatorPointer& node, size_t side, std::span<const PathStep> path) {
        const BindingList columns = node->children[side]->GetColumnBindings();
        OperatorPointer& root = *path.front().node;
        const size_t root_side = path.front().child_index;
        const BindingList output_columns = root->GetColumnBindings();

        auto new_join = duckdb::make_uniq<Join>(duckdb::JoinType::INNER);
        new_join->SetEstimatedCardinality(root->EstimateCardinality(binder_.context));
        const auto add_condition = [&](JoinCondition& condition, size_t input_side) {
            new_join->conditions.push_back(MakeJoinCondition(
                input_side == 1 ? condition.comparison : duckdb::FlipComparisonExpression(condition.comparison),
                std::move(GetOperand(condition, 1 - input_side)), std::move(GetOperand(condition, input_side))));
        };
        for (auto& condition : std::exchange(root->Cast<Join>().conditions, {})) {
            if (ReadsAnyOf(*GetOperand(condition, root_side), columns)) {
                add_condition(condition, root_side);
            } else {
                root->Cast<Join>().conditions.push_back(std::move(condition));
            }
        }
        root->Cast<Join>().join_stats.clear();
        for (auto& condition : node->Cast<Join>().conditions) {
            add_condition(condition, side);
        }
        OperatorPointer input = std::move(node->children[side]);
        node = OperatorPointer(std::move(node->children[1 - side]));

        auto filter = duckdb::make_uniq<duckdb::LogicalFilter>();
        for (const PathStep& step : path | std::views::reverse) {
            LogicalOperator& ancestor = **step.node;
            ClearProjectionMaps(ancestor);
            if (ancestor.type != LOGICAL_FILTER) {
                ancestor.Cast<Join>().filter_pushdown.reset();
                continue;
            }
            // A predicate can rely on the local join, or on an earlier predicate, to drop the rows on which it fails.
            std::ranges::move(ancestor.expressions, std::back_inserter(filter->expressions));
            *step.node = OperatorPointer(std::move(ancestor.children[0]));
        }
        new_join->AddChild(std::move(root));
        new_join->AddChild(std::move(input));
        OperatorPointer rows = std::move(new_join);
        if (!filter->expressions.empty()) {
            filter->AddChild(std::move(rows));
            rows = std::move(filter);
        }
        // Projection maps above `root` rely on the positions of its columns.
        auto order = duckdb::make_uniq<duckdb::LogicalFilter>(MakeConstant(duckdb::Value::BOOLEAN(true)));
        order->projection_map = MakeProjectionMap(rows->GetColumnBindings(), output_columns);
        order->AddChild(std::move(rows));
        root = std::move(order);
    }

    duckdb::Binder& binder_;
    SiteAssignment sites_;
};

}  // namespace

void DeferLocalJoins(duckdb::Binder& binder, OperatorPointer& plan) {
    bool has_changed = false;
    while (JoinDeferral(binder, plan).TryDeferJoin(plan, {})) {
        has_changed = true;
    }
    if (has_changed) {
        PruneUnusedColumns(binder.context, *plan);
    }
}

}  // namespace splitplan
