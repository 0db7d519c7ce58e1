#include "worker/operators/join_lookups.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/operator/logical_any_join.hpp>

#include <algorithm>

#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "scan/key_index.hpp"

namespace splitplan {
namespace {

using duckdb::JoinCondition;
using duckdb::JoinType;
using enum duckdb::ExpressionType;

/// Each lookup has an index of its own.
constexpr size_t kMaxLookupCount = 16;

void AppendTerms(const JoinTerms& source, JoinTerms& target) {
    for (const auto& comparison : source.comparisons) {
        target.comparisons.push_back(
            MakeJoinCondition(comparison.comparison, comparison.left->Copy(), comparison.right->Copy()));
    }
    std::ranges::move(CopyExpressions(source.residuals), std::back_inserter(target.residuals));
}

JoinTerms GetTerms(duckdb::LogicalOperator& join, const JoinSides& sides, size_t probe_side) {
    if (const auto* any_join = dynamic_cast<duckdb::LogicalAnyJoin*>(&join)) {
        return sides.SplitPredicate(*any_join->condition);
    }
    auto& comparison_join = join.Cast<duckdb::LogicalComparisonJoin>();
    JoinTerms terms = comparison_join.predicate ? sides.SplitPredicate(*comparison_join.predicate) : JoinTerms();
    for (auto& condition : comparison_join.conditions) {
        auto comparison = MakeJoinCondition(
            probe_side == kLeftSide ? condition.comparison : duckdb::FlipComparisonExpression(condition.comparison),
            GetOperand(condition, probe_side)->Copy(), GetOperand(condition, 1 - probe_side)->Copy());
        if (comparison.right->IsFoldable()) {  // An index on a constant narrows nothing.
            terms.residuals.push_back(JoinCondition::CreateExpression(std::move(comparison)));
        } else {
            terms.comparisons.push_back(std::move(comparison));
        }
    }
    return terms;
}

bool HasIndexableType(const JoinCondition& comparison) {
    return KeyIndex::SupportsType(comparison.left->return_type) &&
           comparison.left->return_type == comparison.right->return_type;
}

bool IsBound(const JoinCondition& comparison) { return IsInequality(comparison) && HasIndexableType(comparison); }

/// An overflow is too rare to justify comparing all pairs, and DuckDB also computes join keys for unmatched rows.
bool NeedsGuard(duckdb::Expression& operand) {
    const auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&operand);
    if (call != nullptr && (call->function.name == "+" || call->function.name == "-" || call->function.name == "*")) {
        return std::ranges::any_of(call->children, [](const auto& child) { return NeedsGuard(*child); });
    }
    return CanFail(operand);
}

bool IsLowerBound(const JoinCondition& bound) {
    return bound.comparison == COMPARE_GREATERTHAN || bound.comparison == COMPARE_GREATERTHANOREQUALTO;
}

/// Moves the two inequalities that most resemble an interval to the front.
void PreferIntervals(duckdb::vector<JoinCondition>& bounds) {
    int best_score = 0;
    std::pair<size_t, size_t> best_pair{0, 1};
    for (size_t first = 0; first < bounds.size(); ++first) {
        for (size_t second = first + 1; second < bounds.size(); ++second) {
            const bool shares_operand =
                bounds[first].left->Equals(*bounds[second].left) || bounds[first].right->Equals(*bounds[second].right);
            const int score =
                IsLowerBound(bounds[first]) == IsLowerBound(bounds[second]) ? 0 : 1 + (shares_operand ? 1 : 0);
            if (score > best_score) {
                best_score = score;
                best_pair = {first, second};
            }
        }
    }
    if (best_score > 0) {
        std::swap(bounds[0], bounds[best_pair.first]);
        std::swap(bounds[1], bounds[best_pair.second]);
    }
}

class LookupPlanner {
public:
    LookupPlanner(duckdb::ClientContext& context, const JoinSides& sides) : context_(context), sides_(sides) {}

    [[nodiscard]] JoinLookup MakeLookup(JoinTerms terms) const {
        constexpr size_t kMaxBoundCount = 2;
        JoinLookup lookup;
        for (auto& comparison : std::exchange(terms.comparisons, {})) {
            if (IsBound(comparison)) {
                lookup.bounds.push_back(std::move(comparison));
            } else if (comparison.comparison == COMPARE_EQUAL && HasIndexableType(comparison)) {
                lookup.keys.push_back(std::move(comparison));
            } else {
                if (IsEquality(comparison)) {
                    lookup.keys.push_back(MakeHashKey(comparison));
                }
                terms.comparisons.push_back(std::move(comparison));
            }
        }
        PreferIntervals(lookup.bounds);
        for (; lookup.bounds.size() > kMaxBoundCount; lookup.bounds.pop_back()) {
            terms.comparisons.push_back(std::move(lookup.bounds.back()));
        }
        lookup.residual = CombineTerms(std::move(terms));
        return lookup;
    }

    /// Returns a lookup for each of `disjuncts` in conjunction with `other_terms`, or none if one has no index.
    [[nodiscard]] std::vector<JoinLookup> ExpandDisjunction(const ExpressionList& disjuncts,
                                                            const JoinTerms& other_terms) const {
        // Lookups evaluate their operands for every row, even one that another term would have excluded.
        const bool has_guards = !other_terms.comparisons.empty() || !other_terms.residuals.empty() ||
                                std::ranges::any_of(disjuncts, [&](const auto& disjunct) {
                                    return sides_.SplitPredicate(*disjunct).comparisons.empty();
                                });
        std::vector<JoinLookup> lookups;
        ExpressionList earlier_disjuncts;
        for (const auto& disjunct : disjuncts) {
            JoinTerms terms = SplitDisjunct(*disjunct, has_guards);
            if (std::ranges::none_of(terms.comparisons, [](const auto& comparison) {
                    return IsEquality(comparison) || IsBound(comparison);
                })) {
                return {};
            }
            AppendTerms(other_terms, terms);
            if (auto is_repeated = MakeConjunction(CONJUNCTION_OR, CopyExpressions(earlier_disjuncts))) {
                terms.residuals.push_back(MakeUnaryOperator(
                    OPERATOR_IS_NULL, duckdb::LogicalTypeId::BOOLEAN,
                    MakeValueOrNull(std::move(is_repeated), MakeConstant(duckdb::Value::BOOLEAN(true)))));
            }
            lookups.push_back(MakeLookup(std::move(terms)));
            earlier_disjuncts.push_back(disjunct->Copy());
        }
        return lookups;
    }

private:
    /// Returns a key that is equal wherever `equality` holds, for any type and for NULL.
    [[nodiscard]] JoinCondition MakeHashKey(const JoinCondition& equality) const {
        const auto hash_operand = [&](const duckdb::Expression& operand) {
            auto hash = BindScalarCall(context_, "hash", MakeExpressionList(operand.Copy()));
            auto key = duckdb::BoundCastExpression::AddCastToType(
                context_,
                BindScalarCall(context_, ">>",
                               MakeExpressionList(std::move(hash), MakeConstant(duckdb::Value::UBIGINT(1)))),
                duckdb::LogicalTypeId::BIGINT);
            return equality.comparison == COMPARE_EQUAL ? MakeValueOrNull(MakeIsNotNull(operand.Copy()), std::move(key))
                                                        : std::move(key);
        };
        return MakeJoinCondition(COMPARE_EQUAL, hash_operand(*equality.left), hash_operand(*equality.right));
    }

    /// A term of one side, as in `a.code = b.code OR b.code IS NULL`, becomes a key.
    [[nodiscard]] JoinTerms SplitDisjunct(const duckdb::Expression& disjunct, bool has_guards) const {
        JoinTerms terms = sides_.SplitPredicate(disjunct);
        for (auto& comparison : std::exchange(terms.comparisons, {})) {
            if (has_guards && (NeedsGuard(*comparison.left) || NeedsGuard(*comparison.right))) {
                terms.residuals.push_back(JoinCondition::CreateExpression(std::move(comparison)));
            } else {
                terms.comparisons.push_back(std::move(comparison));
            }
        }
        for (auto& residual : std::exchange(terms.residuals, {})) {
            if (const auto side = sides_.FindOnlySide(*residual); side && !CanFail(*residual)) {
                terms.comparisons.push_back(MakeTruthComparison(std::move(residual), *side));
            } else {
                terms.residuals.push_back(std::move(residual));
            }
        }
        return terms;
    }

    duckdb::ClientContext& context_;
    const JoinSides& sides_;
};

/// Returns the type of the equivalent join with `probe_side` on the left, or INVALID if lookups cannot compute it.
JoinType GetProbeJoinType(duckdb::LogicalOperator& join, size_t probe_side) {
    JoinType type = GetJoinType(join);
    if (probe_side != kLeftSide) {
        const bool can_swap =
            duckdb::HasInverseJoinType(type) && join.type != duckdb::LogicalOperatorType::LOGICAL_ASOF_JOIN;
        type = can_swap ? duckdb::InverseJoinType(type) : JoinType::INVALID;
    }
    const bool is_supported = type == JoinType::INNER || type == JoinType::LEFT || type == JoinType::RIGHT ||
                              type == JoinType::OUTER || type == JoinType::SEMI || type == JoinType::ANTI;
    return is_supported ? type : JoinType::INVALID;
}

}  // namespace

std::optional<LookupPlan> PlanLookups(duckdb::ClientContext& context, duckdb::LogicalOperator& join, size_t probe_side,
                                      bool expands_disjunction) {
    if (!IsJoin(join) || join.type == duckdb::LogicalOperatorType::LOGICAL_CROSS_PRODUCT) {
        return std::nullopt;
    }
    bool is_volatile = false;
    VisitExpressions(join,
                     [&](duckdb::Expression& expression) { is_volatile = is_volatile || IsVolatile(expression); });
    LookupPlan plan{.join_type = GetProbeJoinType(join, probe_side),
                    .is_asof = join.type == duckdb::LogicalOperatorType::LOGICAL_ASOF_JOIN};
    if (plan.join_type == JoinType::INVALID || is_volatile) {
        return std::nullopt;
    }
    const JoinSides sides(*join.children[probe_side]);
    const LookupPlanner planner(context, sides);
    JoinTerms terms = GetTerms(join, sides, probe_side);
    for (size_t index = 0; index < terms.residuals.size() && expands_disjunction && !plan.is_asof; ++index) {
        const auto disjuncts = ListDisjuncts(*terms.residuals[index]);
        if (disjuncts.size() <= kMaxLookupCount && ComparesSides(sides, disjuncts)) {
            JoinTerms other_terms;
            AppendTerms(terms, other_terms);
            other_terms.residuals.erase_at(index);
            plan.lookups = planner.ExpandDisjunction(disjuncts, other_terms);
            if (!plan.lookups.empty()) {
                return plan;
            }
        }
    }
    const auto inequality_count = std::ranges::count_if(terms.comparisons, IsInequality);
    const JoinLookup& lookup = plan.lookups.emplace_back(planner.MakeLookup(std::move(terms)));
    const bool is_usable = plan.is_asof ? inequality_count == 1 && lookup.bounds.size() == 1
                                        : !lookup.keys.empty() || !lookup.bounds.empty() || HasResidualPredicate(join);
    return is_usable ? std::optional(std::move(plan)) : std::nullopt;
}

}  // namespace splitplan
