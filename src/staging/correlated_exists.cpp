#include "staging/correlated_exists.hpp"

#include <duckdb/planner/operator/logical_any_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>
#include <cmath>

#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "plan/join_terms.hpp"
#include "staging/broadcast_join.hpp"
#include "staging/cardinality.hpp"
#include "staging/fragment.hpp"

namespace splitplan::staging {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Returns the operator below the projections of the subquery, if `delim_join` compares each correlated column with a
/// column of that operator. Writes the latter to `inner_columns`.
LogicalOperator* SkipProjections(duckdb::LogicalComparisonJoin& delim_join, BindingList& inner_columns) {
    LogicalOperator* node = delim_join.children[kRightSide].get();
    if (delim_join.conditions.size() != delim_join.duplicate_eliminated_columns.size()) {
        return nullptr;
    }
    for (const auto& column : delim_join.duplicate_eliminated_columns) {
        const auto condition = std::ranges::find_if(delim_join.conditions, [&](const auto& candidate) {
            return candidate.comparison == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM &&
                   candidate.left->Equals(*column);
        });
        auto binding =
            condition != delim_join.conditions.end() ? GetReferencedBinding(*condition->right) : std::nullopt;
        for (node = delim_join.children[kRightSide].get(); binding && node->type == LOGICAL_PROJECTION;
             node = node->children[0].get()) {
            binding = GetReferencedBinding(*node->expressions[binding->column_index]);
        }
        if (!binding) {
            return nullptr;
        }
        inner_columns.push_back(*binding);
    }
    return node;
}

/// Without an exact index, testing each distinct value once can cost less than testing each row.
bool HasExactIndex(const JoinSides& sides, const duckdb::Expression& predicate) {
    const auto is_exact = [](const JoinTerms& terms) {
        const auto inequality_count = std::ranges::count_if(terms.comparisons, IsInequality);
        return inequality_count <= 2 &&
               inequality_count + std::ranges::count_if(terms.comparisons, IsEquality) == std::ssize(terms.comparisons);
    };
    const JoinTerms terms = sides.SplitPredicate(predicate);
    if (terms.residuals.size() != 1) {
        return terms.residuals.empty() && is_exact(terms);
    }
    const auto disjuncts = ListDisjuncts(*terms.residuals[0]);
    return is_exact(terms) && ComparesSides(sides, disjuncts) && !CanFail(*terms.residuals[0]) &&
           std::ranges::all_of(disjuncts, [&](const auto& disjunct) {
               const JoinTerms disjunct_terms = sides.SplitPredicate(*disjunct);
               return is_exact(disjunct_terms) &&
                      std::ranges::all_of(disjunct_terms.residuals, [&](const auto& residual) {
                          return sides.FindOnlySide(*residual).has_value();
                      });
           });
}

/// Returns true if `columns` are those of the side `scan_side` of the inner `join`, or columns that it equates to them.
bool OutputsScannedColumns(LogicalOperator& join, size_t scan_side, const BindingList& columns) {
    const auto is_equal = [&](duckdb::ColumnBinding scanned_column, duckdb::ColumnBinding column) {
        return column == scanned_column || std::ranges::any_of(GetKeyConditions(join), [&](auto* condition) {
                   return GetReferencedBinding(*GetOperand(*condition, scan_side)) == scanned_column &&
                          GetReferencedBinding(*GetOperand(*condition, 1 - scan_side)) == column;
               });
    };
    return std::ranges::equal(join.children[scan_side]->GetColumnBindings(), columns, is_equal);
}

bool HasFewDuplicates(const StageBuilder& builder, duckdb::LogicalComparisonJoin& delim_join) {
    constexpr double kMaxRowsPerValue = 2;
    LogicalOperator& rows = *delim_join.children[kLeftSide];
    const double value_count = EstimateGroupCount(builder, rows, delim_join.duplicate_eliminated_columns);
    return std::isfinite(value_count) && value_count * kMaxRowsPerValue >= EstimateRowCount(builder, rows);
}

OperatorPointer RewriteDelimJoin(const StageBuilder& builder, OperatorPointer node) {
    auto& delim_join = node->Cast<duckdb::LogicalComparisonJoin>();
    const bool is_filter =
        delim_join.join_type == duckdb::JoinType::SEMI || delim_join.join_type == duckdb::JoinType::ANTI;
    BindingList inner_columns;
    LogicalOperator* join = is_filter && !delim_join.delim_flipped && IsDistributed(*node->children[kLeftSide])
                                ? SkipProjections(delim_join, inner_columns)
                                : nullptr;
    if (join == nullptr || HasVolatileExpression(*join)) {
        return node;
    }
    JoinTerms terms;
    if (join->type == LOGICAL_FILTER) {
        terms.residuals = CopyExpressions(join->expressions);
        join = join->children[0].get();
    }
    if ((join->type != LOGICAL_COMPARISON_JOIN && join->type != LOGICAL_ANY_JOIN) || HasResidualPredicate(*join) ||
        GetJoinType(*join) != duckdb::JoinType::INNER || HasVolatileExpression(*join)) {
        return node;
    }
    const auto is_delim_scan = [](LogicalOperator& child) { return child.type == LOGICAL_DELIM_GET; };
    const size_t scan_side = is_delim_scan(*join->children[kLeftSide]) ? kLeftSide : kRightSide;
    if (!is_delim_scan(*join->children[scan_side]) || !OutputsScannedColumns(*join, scan_side, inner_columns) ||
        ContainsOperator(*join->children[1 - scan_side], is_delim_scan)) {
        return node;
    }

    auto result = duckdb::make_uniq<duckdb::LogicalAnyJoin>(delim_join.join_type);
    if (join->type == LOGICAL_ANY_JOIN) {
        terms.residuals.insert(terms.residuals.begin(), join->Cast<duckdb::LogicalAnyJoin>().condition->Copy());
    } else {
        for (const auto& condition : join->Cast<duckdb::LogicalComparisonJoin>().conditions) {
            terms.comparisons.push_back(
                MakeJoinCondition(condition.comparison, condition.left->Copy(), condition.right->Copy()));
        }
    }
    result->condition = CombineTerms(std::move(terms));
    BindingList outer_columns;
    for (const auto& column : delim_join.duplicate_eliminated_columns) {
        outer_columns.push_back(GetReferencedBinding(*column).value_or(duckdb::ColumnBinding()));
    }
    if (!result->condition) {
        return node;
    }
    ReplaceBindings(*result, join->children[scan_side]->GetColumnBindings(), outer_columns);
    if (!HasExactIndex(JoinSides(*node->children[kLeftSide]), *result->condition) &&
        !HasFewDuplicates(builder, delim_join)) {
        return node;
    }
    result->AddChild(std::move(node->children[kLeftSide]));
    result->AddChild(std::move(join->children[1 - scan_side]));
    result->SetEstimatedCardinality(node->estimated_cardinality);
    auto selection = duckdb::make_uniq<duckdb::LogicalFilter>();
    selection->projection_map = delim_join.left_projection_map;
    selection->AddChild(std::move(result));
    return selection;
}

bool YieldsCorrelatedValues(const LogicalOperator& node) {
    return node.type == LOGICAL_PROJECTION || node.type == LOGICAL_FILTER ? YieldsCorrelatedValues(*node.children[0])
                                                                          : node.type == LOGICAL_DELIM_GET;
}

/// Returns true if `node` is a join with an inequality whose semi join need not enumerate the matching pairs.
bool CanSkipMatches(duckdb::ClientContext& context, LogicalOperator& node) {
    if (node.type != LOGICAL_COMPARISON_JOIN || HasResidualPredicate(node) || HasVolatileExpression(node)) {
        return false;
    }
    const auto& conditions = node.Cast<duckdb::LogicalComparisonJoin>().conditions;
    // DuckDB's nested loop semi join does not support every type.
    const bool has_supported_types = std::ranges::none_of(conditions, [](const auto& condition) {
        const auto& type = condition.left->return_type;
        return type.IsNested() || type.id() == duckdb::LogicalTypeId::INTERVAL ||
               type.id() == duckdb::LogicalTypeId::TIME_TZ;
    });
    return FindOnlyInequality(context, node) != nullptr ||
           (has_supported_types && std::ranges::any_of(conditions, IsInequality));
}

/// If only the existence of a match matters, replaces the subquery's inner join on inequalities with a semi join. The
/// former would enumerate all matching pairs.
void UseSemiJoinInSubquery(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& delim_join) {
    using enum duckdb::JoinType;
    if (delim_join.delim_flipped ||
        (delim_join.join_type != SEMI && delim_join.join_type != ANTI && delim_join.join_type != MARK)) {
        return;
    }
    LogicalOperator* parent = &delim_join;
    while (parent->children.back()->type == LOGICAL_PROJECTION && !HasVolatileExpression(*parent->children.back())) {
        parent = parent->children.back().get();
    }
    LogicalOperator& node = *parent->children.back();
    if (parent == &delim_join || !CanSkipMatches(context, node) || GetJoinType(node) != INNER) {
        return;
    }
    auto& join = node.Cast<duckdb::LogicalComparisonJoin>();
    const size_t scan_side = YieldsCorrelatedValues(*join.children[kLeftSide]) ? kLeftSide : kRightSide;
    if (!YieldsCorrelatedValues(*join.children[scan_side])) {
        return;
    }
    // DuckDB can select either column of an equality.
    BindingList other_keys;
    BindingList scanned_keys;
    for (auto* condition : GetKeyConditions(join)) {
        const auto other_key = GetReferencedBinding(*GetOperand(*condition, 1 - scan_side));
        const auto scanned_key = GetReferencedBinding(*GetOperand(*condition, scan_side));
        if (other_key && scanned_key && HasBinaryEquality(condition->left->return_type)) {
            other_keys.push_back(*other_key);
            scanned_keys.push_back(*scanned_key);
        }
    }
    BindingList other_columns = join.children[1 - scan_side]->GetColumnBindings();
    std::erase_if(other_columns, [&](auto column) { return FindBinding(other_keys, column).has_value(); });
    if (HasExpression(*parent, [&](auto& output) { return ReadsAnyOf(output, other_columns); })) {
        return;
    }
    ReplaceBindings(*parent, other_keys, scanned_keys);
    if (scan_side == kRightSide) {
        SwapJoinSides(join);
    }
    join.join_type = SEMI;
    join.left_projection_map.clear();
    join.right_projection_map.clear();
}

}  // namespace

OperatorPointer RewriteCorrelatedExists(const StageBuilder& builder, OperatorPointer node) {
    if (node->type != LOGICAL_DELIM_JOIN) {
        return node;
    }
    const duckdb::JoinType type = GetJoinType(*node);
    const bool is_mirrored = type == duckdb::JoinType::RIGHT_SEMI || type == duckdb::JoinType::RIGHT_ANTI;
    const auto mirror_join = [&] {
        if (is_mirrored && node->type == LOGICAL_DELIM_JOIN) {
            SwapJoinSides(node->Cast<duckdb::LogicalComparisonJoin>());
        }
    };
    mirror_join();
    node = RewriteDelimJoin(builder, std::move(node));
    if (node->type == LOGICAL_DELIM_JOIN && !IsDistributed(*node->children[kLeftSide])) {
        UseSemiJoinInSubquery(builder.GetContext(), node->Cast<duckdb::LogicalComparisonJoin>());
    }
    mirror_join();
    return node;
}

}  // namespace splitplan::staging
