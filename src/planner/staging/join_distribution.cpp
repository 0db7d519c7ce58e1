#include "planner/staging/join_distribution.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>

#include <array>

#include "planner/staging/broadcast_join.hpp"
#include "planner/staging/cardinality.hpp"
#include "planner/staging/column_lineage.hpp"
#include "planner/staging/join_properties.hpp"
#include "planner/staging/operator_distribution.hpp"
#include "planner/staging/scan_constraints.hpp"

namespace splitplan::staging {
namespace {

using duckdb::LogicalOperator;

/// The cost of shuffling a row and joining it in DuckDB, relative to one worker receiving and indexing a broadcast row.
constexpr double kShuffleCostPerRow = 2;

struct SideEstimate {
    double row_count = 0;
    bool fits_broadcast = false;
    bool is_distributed = false;
};

SideEstimate EstimateSide(const StageBuilder& builder, LogicalOperator& side) {
    side.ResolveOperatorTypes();
    const double row_count = EstimateRowCount(builder, side);
    const auto max_bytes = static_cast<double>(builder.GetOptions().max_broadcast_bytes);
    return {.row_count = row_count,
            .fits_broadcast = row_count * EstimateRowBytes(side.types) <= max_bytes,
            .is_distributed = IsDistributed(side)};
}

/// Returns nullopt if both sides should be shuffled.
std::optional<size_t> ChooseBroadcastSide(const StageBuilder& builder, LogicalOperator& join) {
    const std::array sides = {EstimateSide(builder, *join.children[kLeftSide]),
                              EstimateSide(builder, *join.children[kRightSide])};
    for (const size_t side : {kRightSide, kLeftSide}) {
        // Workers need an upload for its key filter anyway, and cache its join index between queries.
        if (!sides[side].is_distributed && sides[side].fits_broadcast) {
            return side;
        }
    }
    const size_t side = sides[kLeftSide].row_count < sides[kRightSide].row_count ? kLeftSide : kRightSide;
    const auto& options = builder.GetOptions();
    const double shuffle_cost = kShuffleCostPerRow * (sides[kLeftSide].row_count + sides[kRightSide].row_count);
    const bool is_cheaper = sides[side].row_count <= static_cast<double>(options.max_gather_rows) ||
                            sides[side].row_count * options.worker_count <= shuffle_cost;
    if ((sides[side].fits_broadcast && is_cheaper) || (GetKeyConditions(join).empty() && !IsMembershipTest(join))) {
        return side;
    }
    return std::nullopt;
}

KeyList GetJoinKeys(LogicalOperator& join, size_t side) {
    KeyList keys;
    for (auto* condition : GetKeyConditions(join)) {
        keys.push_back(&GetOperand(*condition, side));
    }
    return keys;
}

/// Broadcasts a child of `join`, and filters the scans of the other child by its keys.
Fragment BroadcastChild(StageBuilder& builder, LogicalOperator& join, size_t side, const BindingList& required) {
    RemoveKeyFilters(join, 1 - side, *join.children[side]);
    auto rows = DistributeChild(builder, join, side, required);
    auto computed_keys = GetJoinKeys(join, side);
    std::erase_if(computed_keys, [](const auto* key) { return GetEqualColumn(**key).has_value(); });
    rows = builder.BroadcastRows(builder.MaterializeKeys(std::move(rows), computed_keys));
    AddKeyFilters(join, 1 - side, *rows.branches[0].plan);
    return rows;
}

/// Shuffles both sides of `x IN (subquery)`. Every partition also gets one NULL and one other value of the subquery, if
/// it has them, because they decide between FALSE and NULL for an x without a match.
Fragment ShuffleMembershipTest(StageBuilder& builder, OperatorPointer join, const BindingList& required) {
    auto& context = builder.GetContext();
    auto& condition = join->Cast<duckdb::LogicalComparisonJoin>().conditions[0];
    auto left = builder.ShuffleRows(DistributeChild(builder, *join, kLeftSide, required), {&condition.left});
    auto right = DistributeChild(builder, *join, kRightSide, required);
    right.partition_columns.clear();  // Forces an exchange, so that both consumers read the same rows.
    right = builder.ShuffleRows(std::move(right), {&condition.right});

    const auto columns = right.columns;
    auto distinct = duckdb::make_uniq<duckdb::LogicalDistinct>(
        MakeExpressionList(MakeIsNotNull(condition.right->Copy())), duckdb::DistinctType::DISTINCT_ON);
    auto witnesses =
        builder.GatherRows(ApplyOperator(context, std::move(distinct), CopyFragment(context, right), columns));
    right = builder.MergeBranches(
        builder.AlignColumns(ConcatenateFragments(std::move(right), std::move(witnesses), columns)));
    return ApplyOperator(context, std::move(join), std::move(left), std::move(right), required);
}

}  // namespace

Fragment DistributeJoin(StageBuilder& builder, OperatorPointer join, const BindingList& required) {
    if (const auto side = ChooseBroadcastSide(builder, *join)) {
        BroadcastJoin inputs{.broadcast_side = *side,
                             .broadcast_rows = BroadcastChild(builder, *join, *side, required),
                             .distributed_rows = DistributeChild(builder, *join, 1 - *side, required)};
        join->children.clear();
        inputs.node = std::move(join);
        return ApplyBroadcastJoin(builder, std::move(inputs), required);
    }
    if (IsMembershipTest(*join)) {
        return ShuffleMembershipTest(builder, std::move(join), required);
    }
    std::vector<Fragment> inputs;
    for (const size_t side : {kLeftSide, kRightSide}) {
        auto rows = DistributeChild(builder, *join, side, required);
        inputs.push_back(builder.ShuffleRows(std::move(rows), GetJoinKeys(*join, side)));
    }
    return ApplyOperator(builder.GetContext(), std::move(join), std::move(inputs), required);
}

}  // namespace splitplan::staging
