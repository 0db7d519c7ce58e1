#include "duckdb_compat/one_sided_predicates.hpp"

#include <duckdb/planner/operator/logical_any_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>

#include "plan/join_properties.hpp"
#include "plan/join_terms.hpp"

namespace splitplan {
namespace {

void AddFilter(OperatorPointer& plan, ExpressionPointer predicate) {
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(std::move(predicate));
    filter->AddChild(std::move(plan));
    plan = std::move(filter);
}

void RewriteJoin(OperatorPointer& plan) {
    auto& join = plan->Cast<duckdb::LogicalAnyJoin>();
    const JoinSides sides(*join.children[kLeftSide]);
    auto terms = sides.SplitPredicate(*join.condition);
    if (terms.comparisons.empty()) {
        return;
    }
    const auto find_side = [&](const ExpressionPointer& residual) {
        return CanFail(*residual) ? std::nullopt : sides.FindOnlySide(*residual);
    };
    const bool becomes_hash_join =
        std::ranges::any_of(terms.comparisons, IsEquality) &&
        std::ranges::all_of(terms.residuals, [&](const auto& residual) { return find_side(residual).has_value(); });
    for (auto& residual : std::exchange(terms.residuals, {})) {
        const auto side = find_side(residual);
        if (side && !PreservesUnmatchedRows(join.join_type, *side)) {
            AddFilter(join.children[*side], std::move(residual));
        } else if (side && becomes_hash_join) {
            terms.comparisons.push_back(MakeTruthComparison(std::move(residual), *side));
        } else {
            terms.residuals.push_back(std::move(residual));
        }
    }
    if (becomes_hash_join) {
        plan = MakeComparisonJoin(join, std::move(terms));
    } else {
        join.condition = CombineTerms(std::move(terms));
    }
}

}  // namespace

void MoveOneSidedPredicates(const PassContext& context, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        MoveOneSidedPredicates(context, child);
    }
    if (IsRewritableAnyJoin(*plan)) {
        RewriteJoin(plan);
    }
}

}  // namespace splitplan
