#include "placement/input_reduction.hpp"

#include "placement/input_join.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

bool ContainsScan(const OperatorPointer& plan) {
    return ContainsOperator(*plan, [](auto& node) { return dynamic_cast<LogicalRemoteScan*>(&node) != nullptr; });
}

bool ReadsOuterRows(const duckdb::LogicalOperator& node) {
    return node.type == duckdb::LogicalOperatorType::LOGICAL_DELIM_GET ||
           node.type == duckdb::LogicalOperatorType::LOGICAL_CTE_REF;
}

}  // namespace

std::optional<LocalExecution> PlanLocalExecution(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                                 uint32_t input_id) {
    LocalExecution plans{.result = CopyPlan(context, plan)};
    auto* subtree = &plans.result;
    while (ListInputIds(**subtree).contains(input_id) || ContainsOperator(**subtree, ReadsOuterRows)) {
        auto& children = (*subtree)->children;
        if (std::ranges::count_if(children, ContainsScan) != 1) {
            return std::nullopt;
        }
        subtree = &*std::ranges::find_if(children, ContainsScan);
    }
    OperatorPointer downloaded_rows = MakeInputForSubtree(**subtree, kDownloadedInputId);
    plans.remote_rows = std::exchange(*subtree, std::move(downloaded_rows));
    return plans;
}

OperatorPointer PlanDeduplication(duckdb::ClientContext& context, duckdb::LogicalOperator& plan, uint32_t input_id) {
    using enum duckdb::JoinType;
    const auto match = FindInputJoin(plan, input_id);
    if (!match) {
        return nullptr;
    }
    const auto type = match->join->join_type;
    const bool is_only_tested = match->input_side == 0 ? type == RIGHT_SEMI || type == RIGHT_ANTI
                                                       : type == SEMI || type == ANTI || type == MARK;
    // An expression can tell apart values that compare equal, such as the intervals of 1 month and of 30 days.
    const auto is_column = [&](duckdb::JoinCondition& condition) {
        return GetReferencedBinding(*GetOperand(condition, match->input_side)).has_value();
    };
    const bool can_merge_equal_rows =
        std::ranges::all_of(match->GetInput().column_types, HasBinaryEquality) ||
        (!match->join->predicate && std::ranges::all_of(match->join->conditions, is_column));
    if (!is_only_tested || !can_merge_equal_rows) {
        return nullptr;
    }
    TableIndexAllocator indexes(plan);
    auto& input = match->GetInput();
    return MakeSort(MakeDistinct(indexes, MakeOutputReferences(input), CopyPlan(context, input)));
}

std::optional<ReverseReduction> PlanReverseReduction(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                                     uint32_t input_id) {
    const auto match = FindInputJoin(plan, input_id);
    // The result of a mark join also depends on whether the input is empty or has a NULL key.
    if (!match || match->PreservesInputRows() || match->join->join_type == duckdb::JoinType::MARK) {
        return std::nullopt;
    }
    TableIndexAllocator indexes(plan);
    ReverseReduction reduction;
    reduction.remote_keys = MakeProjection(indexes.AllocateIndex(), match->CopyKeys(1 - match->input_side),
                                           CopyPlan(context, match->GetRemoteSide()));
    if (reduction.remote_keys->expressions.empty() || !IsDeterministic(*reduction.remote_keys) ||
        ContainsOperator(*reduction.remote_keys, ReadsOuterRows)) {
        return std::nullopt;
    }
    reduction.matching_rows = MakeSort(
        MakeKeyJoin(duckdb::JoinType::SEMI, duckdb::ExpressionType::COMPARE_EQUAL, CopyPlan(context, match->GetInput()),
                    match->CopyKeys(match->input_side), MakeInputForSubtree(*reduction.remote_keys, kDownloadedInputId),
                    MakeOutputReferences(*reduction.remote_keys)));
    return reduction;
}

}  // namespace splitplan
