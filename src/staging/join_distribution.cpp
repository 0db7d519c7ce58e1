#include "staging/join_distribution.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>

#include <algorithm>
#include <array>
#include <ranges>

#include "plan/column_lineage.hpp"
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "plan/join_terms.hpp"
#include "plan/value_summaries.hpp"
#include "pruning/scan_constraints.hpp"
#include "staging/broadcast_join.hpp"
#include "staging/cardinality.hpp"
#include "staging/key_range_transfer.hpp"
#include "staging/operator_distribution.hpp"

namespace splitplan::staging {
namespace {

using duckdb::LogicalOperator;

// CPU nanoseconds per row, from journal/join-distribution.md.
constexpr double kShuffleAndJoinCost = 180;
constexpr double kGatherCost = 100;
constexpr double kSharedGatherCost = 25;  ///< Of a broadcast that workers usually hold already.
constexpr double kProbeInOneTaskCost = 80;
constexpr double kDeduplicationCost = 100;
constexpr double kIntegerIndexCost = 15;
constexpr double kByteIndexCost = 60;
constexpr double kDistinctByteKeyCost = 180;  ///< In addition to kByteIndexCost.
constexpr double kTransferCost = 50;          ///< To one more worker.
/// The other costs were measured with this many workers, and include the transfers to them.
constexpr double kCalibrationWorkerCount = 3;
/// While one task does all the work, each further worker adds this share of its cost. See journal/scaling-limits.md.
constexpr double kIdleWorkerCostShare = 0.125;

double CountFurtherWorkers(double worker_count) { return std::max(0.0, worker_count - kCalibrationWorkerCount); }

/// A query is planned again if an input of a join differs from its estimate by this factor.
constexpr double kMaxEstimationError = 4;
constexpr double kMinRestartGain = 2;

/// Returns what a row of `types` adds to the cost of an exchange, beyond that of a key and one value.
double EstimateWidthCost(const duckdb::vector<duckdb::LogicalType>& types) {
    constexpr double kNarrowRowBytes = 40;
    constexpr double kCostPerByte = 5;
    return std::max(0.0, EstimateRowBytes(types) - kNarrowRowBytes) * kCostPerByte;
}

struct SideEstimate {
    double row_count = 0;
    double width_cost = 0;
    bool fits_broadcast = false;
    bool is_distributed = false;
    bool copies_table = false;
    bool is_scan_pipeline = false;
    bool keeps_unmatched_rows = false;
    bool is_observed = false;  ///< An earlier plan of the query has produced `row_count` rows.
};

/// Returns true if the rows of `plan` can come from a scan without an exchange, so that a join can be fused into it.
bool IsScanPipeline(LogicalOperator& plan) {
    const bool is_streaming = plan.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION ||
                              plan.type == duckdb::LogicalOperatorType::LOGICAL_FILTER ||
                              plan.type == duckdb::LogicalOperatorType::LOGICAL_UNION || IsJoin(plan);
    return dynamic_cast<LogicalRemoteScan*>(&plan) != nullptr ||
           (is_streaming &&
            std::ranges::any_of(plan.children, [](const auto& child) { return IsScanPipeline(*child); }));
}

std::vector<uint64_t> ListLeafIndexes(LogicalOperator& plan) {
    std::vector<uint64_t> indexes;
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (const auto* leaf = dynamic_cast<LogicalLeaf*>(&node); leaf != nullptr && !leaf->bindings.empty()) {
            indexes.push_back(leaf->bindings[0].table_index);
        }
    });
    return indexes;
}

/// If `side` is a large aggregate whose groups are all keys of `join`, returns their conditions in the groups' order.
/// The aggregate's shuffle then serves the join too.
std::vector<duckdb::JoinCondition*> FindGroupConditions(const StageBuilder& builder, LogicalOperator& join,
                                                        size_t side) {
    std::map<size_t, duckdb::JoinCondition*> conditions;
    duckdb::LogicalAggregate* aggregate = nullptr;
    for (auto* condition : GetKeyConditions(join)) {
        auto binding = GetReferencedBinding(*GetOperand(*condition, side));
        LogicalOperator* node = join.children[side].get();
        for (; binding && (node->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION ||
                           node->type == duckdb::LogicalOperatorType::LOGICAL_FILTER);
             node = node->children[0].get()) {
            const auto* definition = FindDefinition(*node, *binding);
            binding = definition != nullptr ? GetReferencedBinding(*definition) : binding;
        }
        if (auto* source = dynamic_cast<duckdb::LogicalAggregate*>(node);
            binding && source != nullptr && binding->table_index == source->group_index) {
            aggregate = source;
            conditions[binding->column_index] = condition;
        }
    }
    if (aggregate == nullptr || conditions.size() < aggregate->groups.size() || !IsDistributed(*aggregate) ||
        EstimateRowCount(builder, *aggregate) <= static_cast<double>(builder.GetOptions().max_gather_rows)) {
        return {};
    }
    const auto values = std::views::values(conditions);
    return {values.begin(), values.end()};
}

SideEstimate EstimateSide(const StageBuilder& builder, LogicalOperator& join, size_t side_index) {
    LogicalOperator& side = *join.children[side_index];
    side.ResolveOperatorTypes();
    const ObservedRowCounts& observed_counts = builder.GetOptions().observed_row_counts;
    const auto observed = observed_counts.find(ListLeafIndexes(side));
    const bool is_observed = observed != observed_counts.end();
    const double row_count =
        is_observed ? std::max(1.0, static_cast<double>(observed->second)) : EstimateRowCount(builder, side);
    const auto max_bytes = static_cast<double>(builder.GetOptions().max_broadcast_bytes);
    return {.row_count = row_count,
            .width_cost = EstimateWidthCost(side.types),
            .fits_broadcast = row_count * EstimateRowBytes(side.types) <= max_bytes,
            .is_distributed = IsDistributed(side),
            .copies_table = CopiesTableColumns(side),
            .is_scan_pipeline = IsScanPipeline(side),
            .keeps_unmatched_rows = PreservesUnmatchedRows(GetJoinType(join), side_index),
            .is_observed = is_observed};
}

/// Returns the selectivity of the range predicates within the segments of the only scan of `side`, or 1. It assumes
/// uniform values, so it only ranks plans and never decides that rows fit in a broadcast.
double EstimateRangeSelectivity(const StagePlannerOptions& options, LogicalOperator& side) {
    constexpr double kMinSelectivity = 1.0 / 16;
    if (side.children.size() == 1) {
        return EstimateRangeSelectivity(options, *side.children[0]);
    }
    const auto* scan = dynamic_cast<LogicalRemoteScan*>(&side);
    return scan != nullptr && !scan->ranges.empty() && options.estimate_range_selectivity
               ? std::max(kMinSelectivity, options.estimate_range_selectivity(pruning::DescribeScan(*scan)))
               : 1;
}

bool IsIntegerKey(const duckdb::JoinCondition* key) {
    return duckdb::TypeIsIntegral(key->left->return_type.InternalType());
}

/// `distinct_fraction` is the number of distinct values per row of the keys that are not integers.
double GetIndexCost(LogicalOperator& join, double distinct_fraction) {
    return std::ranges::all_of(GetKeyConditions(join), IsIntegerKey)
               ? kIntegerIndexCost
               : kByteIndexCost + (distinct_fraction * kDistinctByteKeyCost);
}

/// Returns the cost per row for one worker to index `side`.
double EstimateIndexCost(const StageBuilder& builder, LogicalOperator& join, size_t side, double row_count) {
    ExpressionList byte_keys;
    for (auto* key : GetKeyConditions(join)) {
        if (!IsIntegerKey(key)) {
            byte_keys.push_back(GetOperand(*key, side)->Copy());
        }
    }
    return GetIndexCost(join, std::min(1.0, EstimateGroupCount(builder, *join.children[side], byte_keys) / row_count));
}

/// `index_cost` is that of one row on one of `recipient_count` workers.
double EstimateBroadcastCost(const SideEstimate& side, const SideEstimate& other_side, double index_cost,
                             double recipient_count, double worker_count) {
    const double gather_cost = side.is_distributed ? side.row_count * (kGatherCost + side.width_cost) : 0;
    if (!other_side.is_distributed) {
        return (gather_cost * (1 + (kIdleWorkerCostShare * CountFurtherWorkers(worker_count)))) +
               ((side.row_count + other_side.row_count) * kProbeInOneTaskCost);
    }
    // Workers cache uploads and copies of tables, so those are seldom transferred.
    const double transfer_cost =
        side.is_distributed ? side.row_count * kTransferCost * CountFurtherWorkers(recipient_count) : 0;
    double cost = side.copies_table ? side.row_count * kSharedGatherCost : gather_cost + transfer_cost;
    // Outside a scan, each task builds a hash table of its own.
    cost += other_side.is_scan_pipeline
                ? side.row_count * index_cost * recipient_count
                : ((side.row_count * recipient_count) + other_side.row_count) * kProbeInOneTaskCost;
    if (side.keeps_unmatched_rows) {
        // The tasks report their distinct matching keys to one task, which joins them to the broadcast rows.
        const double key_count = std::min(other_side.row_count, side.row_count * recipient_count);
        cost += (key_count * (kDeduplicationCost + kGatherCost)) + (side.row_count * kProbeInOneTaskCost);
    }
    return cost;
}

/// A broadcast reaches only the workers that have a task of `plan`, which in a large cluster can be a minority.
double EstimateRecipientCount(const StagePlannerOptions& options, LogicalOperator& plan) {
    constexpr uint64_t kRowsPerRowGroup = 1 << 20;
    uint64_t row_group_count = 0;
    VisitOperators(plan, [&](LogicalOperator& node) {
        row_group_count += node.children.empty() ? node.estimated_cardinality / kRowsPerRowGroup : 0;
    });
    return static_cast<double>(
        std::min<uint64_t>(options.worker_count, std::max<uint64_t>(row_group_count, options.max_fan_out)));
}

/// Returns nullopt if both sides should be shuffled.
std::optional<size_t> ChooseBroadcastSide(const StageBuilder& builder, LogicalOperator& join) {
    const auto& options = builder.GetOptions();
    std::array sides = {EstimateSide(builder, join, kLeftSide), EstimateSide(builder, join, kRightSide)};
    const size_t smaller_side = sides[kLeftSide].row_count < sides[kRightSide].row_count ? kLeftSide : kRightSide;
    const auto is_small = [&](size_t side) {
        return sides[side].fits_broadcast && sides[side].row_count <= static_cast<double>(options.max_gather_rows);
    };
    for (const size_t side : {kRightSide, kLeftSide}) {
        // Finding the unmatched rows of a broadcast would repeat the aggregate.
        if (sides[side].keeps_unmatched_rows && side == smaller_side &&
            !FindGroupConditions(builder, join, 1 - side).empty()) {
            return std::nullopt;
        }
        // Workers need a small upload for its key filter anyway, and cache its join index between queries.
        if (!sides[side].is_distributed && is_small(side)) {
            return side;
        }
    }
    const size_t key_count = IsMembershipTest(join) ? 1 : GetKeyConditions(join).size();
    // One task would probe a small side with every row of a large upload, so the costs decide that case.
    if (key_count == 0 || (is_small(smaller_side) && sides[1 - smaller_side].is_distributed)) {
        return smaller_side;
    }
    double lowest_cost = 0;
    for (const size_t side : {kLeftSide, kRightSide}) {
        sides[side].row_count *= sides[side].is_observed ? 1 : EstimateRangeSelectivity(options, *join.children[side]);
        const bool is_partitioned = !FindGroupConditions(builder, join, side).empty();
        lowest_cost += sides[side].row_count *
                       (is_partitioned ? kProbeInOneTaskCost : kShuffleAndJoinCost + sides[side].width_cost);
    }
    std::optional<size_t> cheapest_side;
    for (const size_t side : {kRightSide, kLeftSide}) {
        const double cost = EstimateBroadcastCost(
            sides[side], sides[1 - side], EstimateIndexCost(builder, join, side, sides[side].row_count),
            EstimateRecipientCount(options, *join.children[1 - side]), options.worker_count);
        // A restart repeats the stages that have produced an observed broadcast.
        if (sides[side].fits_broadcast && cost < lowest_cost * (sides[side].is_observed ? kMinRestartGain : 1)) {
            cheapest_side = side;
            lowest_cost = cost;
        }
    }
    return cheapest_side;
}

/// Removes the key filters of `side` whose upload has too many keys. BroadcastChild restores them, because a broadcast
/// is indexed anyway. The scheduler decides on the filters from stages, once their row counts are known.
void RemoveExpensiveKeyFilters(const StageBuilder& builder, LogicalOperator& join, size_t side) {
    pruning::RemoveKeyFilters(join, side, *join.children[1 - side],
                              [&](LogicalRemoteScan& scan, const proto::KeyFilter& filter) {
                                  return builder.IsUpload(filter.input_id()) &&
                                         builder.EstimateDistinctCount(filter.input_id(), filter.input_column_index()) >
                                             ComputeMaxUsefulKeyCount(builder, scan, filter);
                              });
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
    pruning::RemoveKeyFilters(join, 1 - side, *join.children[side]);
    const auto leaf_indexes = ListLeafIndexes(*join.children[side]);
    auto rows = DistributeChild(builder, join, side, required);
    auto computed_keys = GetJoinKeys(join, side);
    if (auto* comparison_join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&join);
        comparison_join != nullptr && !rows.IsComplete()) {
        // Workers share the range index of a column between their tasks.
        for (auto& condition : comparison_join->conditions | std::views::filter(IsInequality)) {
            computed_keys.push_back(&GetOperand(condition, side));
        }
    }
    std::erase_if(computed_keys, [](const auto* key) { return GetEqualColumn(**key).has_value(); });
    rows = builder.BroadcastRows(builder.MaterializeKeys(std::move(rows), computed_keys));
    const auto max_gather_rows = static_cast<double>(builder.GetOptions().max_gather_rows);
    builder.ExpectRowCount(rows, leaf_indexes, 0, kMaxEstimationError * std::max(rows.row_count, max_gather_rows));
    pruning::AddKeyFilters(join, 1 - side, *rows.branches[0].plan);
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

/// Returns the side whose rows the tasks of the shuffled `join` are expected not to hold; see ChooseBuildSides.
std::optional<size_t> PredictProbeSide(const StageBuilder& builder, LogicalOperator& join) {
    const auto type = GetJoinType(join);
    if (!IsEquiJoin(join) || type == duckdb::JoinType::MARK || type == duckdb::JoinType::SINGLE) {
        return std::nullopt;
    }
    return EstimateRowCount(builder, *join.children[kLeftSide]) >= EstimateRowCount(builder, *join.children[kRightSide])
               ? kLeftSide
               : kRightSide;
}

/// Shuffles one side first, and offers its keys to the scans of the other. An estimate can be far too high, and such a
/// filter applies only if the side turns out to be small.
Fragment ShuffleBothSides(StageBuilder& builder, OperatorPointer join, const BindingList& required) {
    const auto has_known_size = [&](size_t side) {
        return !IsDistributed(*join->children[side]) || CopiesTableColumns(*join->children[side]);
    };
    const auto rank_side = [&](size_t side) {
        return std::pair(has_known_size(side), EstimateRowCount(builder, *join->children[side]));
    };
    const size_t first_side = rank_side(kRightSide) <= rank_side(kLeftSide) ? kRightSide : kLeftSide;
    const bool can_shrink = !has_known_size(first_side);
    auto conditions = GetKeyConditions(*join);
    for (const size_t side : {first_side, 1 - first_side}) {
        if (auto group_conditions = FindGroupConditions(builder, *join, side); !group_conditions.empty()) {
            conditions = std::move(group_conditions);
        }
    }
    const auto leaf_indexes = ListLeafIndexes(*join->children[first_side]);
    // No key filter can spare such a scan its shuffle.
    const bool shuffles_all_rows =
        PreservesUnmatchedRows(GetJoinType(*join), 1 - first_side) && IsScanPipeline(*join->children[1 - first_side]);
    const auto probe_side = PredictProbeSide(builder, *join);
    std::vector<Fragment> inputs(2);
    for (const size_t side : {first_side, 1 - first_side}) {
        auto rows = DistributeChild(builder, *join, side, required);
        KeyList keys(conditions.size());
        std::ranges::transform(conditions, keys.begin(),
                               [&](auto* condition) { return &GetOperand(*condition, side); });
        inputs[side] = side == probe_side ? builder.ShuffleProbeRows(std::move(rows), keys)
                                          : builder.ShuffleRows(std::move(rows), keys);
        if (side == first_side && shuffles_all_rows) {
            builder.ExpectRowCount(inputs[side], leaf_indexes, inputs[side].row_count / kMaxEstimationError, INFINITY);
        }
        if (side == first_side && can_shrink) {
            pruning::AddKeyFilters(*join, 1 - side, *inputs[side].branches[0].plan);
        }
    }
    return ApplyOperator(builder.GetContext(), std::move(join), std::move(inputs), required);
}

/// Groups the side of a semi, anti or mark join that only supplies keys, if they repeat and the other side has too many
/// to filter them. The distinct keys can then be broadcast.
void DeduplicateKeySide(StageBuilder& builder, LogicalOperator& join) {
    using enum duckdb::JoinType;
    constexpr double kMinRowsPerKey = 4;
    const auto type = GetJoinType(join);
    const size_t side = type == RIGHT_SEMI || type == RIGHT_ANTI ? kLeftSide : kRightSide;
    if ((side == kRightSide && type != SEMI && type != ANTI && type != MARK) ||
        !(IsEquiJoin(join) || IsMembershipTest(join)) || HasVolatileExpression(join)) {
        return;
    }
    auto& comparison_join = join.Cast<duckdb::LogicalComparisonJoin>();
    ExpressionList keys;
    for (auto& condition : comparison_join.conditions) {
        keys.push_back(GetOperand(condition, side)->Copy());
    }
    const SideEstimate rows = EstimateSide(builder, join, side);
    const double other_row_count = EstimateRowCount(builder, *join.children[1 - side]) *
                                   EstimateRangeSelectivity(builder.GetOptions(), *join.children[1 - side]);
    // The grouping forgoes the other side's key filter. This bounds the loss if that side was overestimated.
    const double max_key_count = kMaxEstimationError * static_cast<double>(builder.GetOptions().max_gather_rows);
    // Workers cache the index of a table's broadcast.
    if (!rows.is_scan_pipeline || (rows.copies_table && rows.fits_broadcast) ||
        other_row_count <= static_cast<double>(builder.GetOptions().max_gather_rows) ||
        !std::ranges::all_of(keys, HasBitwiseEquality, &duckdb::Expression::return_type) ||
        EstimateGroupCount(builder, *join.children[side], keys) >
            std::min({EstimateRowCount(builder, *join.children[side]) / kMinRowsPerKey, 2 * other_row_count,
                      max_key_count})) {
        return;
    }
    const auto group_index = builder.AllocateTableIndex();
    auto grouping = MakeGrouping(group_index, builder.AllocateTableIndex(), std::move(keys));
    grouping->AddChild(std::move(join.children[side]));
    for (auto condition = comparison_join.conditions.begin(); auto& column : MakeOutputReferences(*grouping)) {
        GetOperand(*condition++, side) = std::move(column);
    }
    (side == kLeftSide ? comparison_join.left_projection_map : comparison_join.right_projection_map).clear();
    join.children[side] = std::move(grouping);
}

}  // namespace

double ComputeMaxUsefulKeyCount(const StageBuilder& builder, LogicalRemoteScan& scan, const proto::KeyFilter& filter) {
    const auto& options = builder.GetOptions();
    const size_t index = std::ranges::find(scan.column_ids, filter.column_id()) - scan.column_ids.begin();
    const double index_cost = duckdb::TypeIsIntegral(scan.column_types[index].InternalType())
                                  ? kIntegerIndexCost
                                  : kByteIndexCost + kDistinctByteKeyCost;
    const double recipient_count = EstimateRecipientCount(options, scan);
    // Only the rows that pass the other filters can repay the transfer.
    const double selectivity = std::max(1e-6, builder.EstimateKeySelectivity(scan, /*excluded_filter=*/&filter));
    const double transfer_cost =
        builder.IsUpload(filter.input_id()) ? 0 : kTransferCost * CountFurtherWorkers(recipient_count) / selectivity;
    const double key_cost = kDeduplicationCost + kGatherCost + (index_cost * recipient_count) + transfer_cost;
    const double shuffle_cost =
        static_cast<double>(scan.estimated_cardinality) * (kShuffleAndJoinCost + EstimateWidthCost(scan.column_types));
    // A filter is assumed to save the shuffle of half of the rows, which takes at most half of the column's values.
    return std::max(
        static_cast<double>(options.max_gather_rows),
        std::min(shuffle_cost / key_cost, builder.GetColumnCounts(scan, filter.column_id()).distinct_count) / 2);
}

Fragment DistributeJoin(StageBuilder& builder, OperatorPointer join, const BindingList& required) {
    RemoveExpensiveKeyFilters(builder, *join, kLeftSide);
    RemoveExpensiveKeyFilters(builder, *join, kRightSide);
    DeduplicateKeySide(builder, *join);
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
    TransferKeyRanges(builder, *join);
    return ShuffleBothSides(builder, std::move(join), required);
}

}  // namespace splitplan::staging
