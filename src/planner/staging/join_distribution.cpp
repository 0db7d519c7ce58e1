#include "planner/staging/join_distribution.hpp"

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
    if ((sides[side].fits_broadcast && is_cheaper) || GetKeyConditions(join).empty()) {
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
    std::vector<Fragment> inputs;
    for (const size_t side : {kLeftSide, kRightSide}) {
        auto rows = DistributeChild(builder, *join, side, required);
        inputs.push_back(builder.ShuffleRows(std::move(rows), GetJoinKeys(*join, side)));
    }
    return ApplyOperator(builder.GetContext(), std::move(join), std::move(inputs), required);
}

}  // namespace splitplan::staging
