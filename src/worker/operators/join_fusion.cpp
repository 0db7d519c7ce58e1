#include "worker/operators/join_fusion.hpp"

#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/operator/logical_column_data_get.hpp>

#include <algorithm>

#include "base/fast_path_metrics.hpp"
#include "plan/determinism.hpp"
#include "worker/operators/constraint_fusion.hpp"
#include "worker/operators/filter_fusion.hpp"
#include "worker/operators/indexed_join_step.hpp"
#include "worker/operators/lookup_join.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;
using duckdb::JoinType;

const InputRelation* FindInput(ScanPipeline& pipeline, const duckdb::LogicalOperator& plan) {
    if (plan.type == duckdb::LogicalOperatorType::LOGICAL_CHUNK_GET) {  // The constants of a long IN list.
        return &pipeline.AddConstantInput(*plan.Cast<duckdb::LogicalColumnDataGet>().collection);
    }
    const auto* leaf = dynamic_cast<const LogicalInput*>(&plan);
    const auto& inputs = pipeline.GetTask().inputs;
    const auto input = leaf != nullptr ? inputs.find(leaf->input_id) : inputs.end();
    return leaf != nullptr && input != inputs.end() && input->second->GetTypes() == leaf->column_types
               ? input->second.get()
               : nullptr;
}

/// Matches a subplan that yields columns of an in-memory input.
std::optional<BuildSide> MatchBuildSide(ScanPipeline& pipeline, duckdb::LogicalOperator& plan) {
    const auto bindings = plan.GetColumnBindings();
    if (const InputRelation* input = FindInput(pipeline, plan)) {
        BuildSide build_side{.input = input};
        for (uint32_t index = 0; index < bindings.size(); ++index) {
            build_side.column_indexes[bindings[index]] = index;
        }
        return build_side;
    }
    if (plan.type != duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
        return std::nullopt;
    }
    auto build_side = MatchBuildSide(pipeline, *plan.children[0]);
    for (size_t index = 0; build_side && index < bindings.size(); ++index) {
        const auto column_index = build_side->FindColumn(*plan.expressions[index]);
        if (!column_index) {
            return std::nullopt;
        }
        build_side->column_indexes[bindings[index]] = *column_index;
    }
    return build_side;
}

/// Returns the type of the equivalent join that has the scan on the left, or INVALID if its result depends on more
/// than one scanned row at a time.
JoinType GetScanJoinType(JoinType join_type, size_t scan_child_index) {
    switch (join_type) {
        case JoinType::INNER:
            return join_type;
        case JoinType::LEFT:
        case JoinType::SEMI:
        case JoinType::ANTI:
        case JoinType::MARK:
            return scan_child_index == 0 ? join_type : JoinType::INVALID;
        case JoinType::RIGHT:
        case JoinType::RIGHT_SEMI:
        case JoinType::RIGHT_ANTI:
            return scan_child_index == 1 ? duckdb::InverseJoinType(join_type) : JoinType::INVALID;
        default:
            return JoinType::INVALID;
    }
}

struct JoinKeys {
    std::vector<const duckdb::Expression*> probe_expressions;
    std::vector<uint32_t> build_columns;
    bool matches_nulls = false;
    bool has_inequality = false;   ///< Or another predicate that the indexes of an indexed join can narrow.
    bool has_build_casts = false;  ///< Only an index with integer keys can be probed with a wider type.
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> residual_predicates;
};

JoinKeys SplitConditions(const duckdb::LogicalComparisonJoin& join, size_t scan_child_index,
                         const BuildSide& build_side) {
    JoinKeys keys;
    for (const duckdb::JoinCondition& condition : join.conditions) {
        const duckdb::Expression& probe_expression = scan_child_index == 0 ? *condition.left : *condition.right;
        const duckdb::Expression& build_expression =
            SkipWideningCasts(scan_child_index == 0 ? *condition.right : *condition.left);
        const auto build_column = build_side.FindColumn(build_expression);
        const bool matches_nulls = condition.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
        if (build_column && KeyIndex::SupportsType(build_expression.return_type) &&
            (matches_nulls || condition.comparison == ExpressionType::COMPARE_EQUAL)) {
            keys.probe_expressions.push_back(&probe_expression);
            keys.build_columns.push_back(*build_column);
            keys.matches_nulls |= matches_nulls;
            keys.has_build_casts |= build_expression.return_type != probe_expression.return_type;
        } else {
            keys.has_inequality |= IsInequality(condition);
            keys.residual_predicates.push_back(duckdb::make_uniq<duckdb::BoundComparisonExpression>(
                condition.comparison, condition.left->Copy(), condition.right->Copy()));
        }
    }
    if (join.predicate) {
        keys.has_inequality = true;
        keys.residual_predicates.push_back(join.predicate->Copy());
    }
    return keys;
}

bool HasVolatileCondition(const duckdb::LogicalComparisonJoin& join) {
    return (join.predicate && IsVolatile(*join.predicate)) ||
           std::ranges::any_of(join.conditions, [](const duckdb::JoinCondition& condition) {
               return IsVolatile(*condition.left) || IsVolatile(*condition.right);
           });
}

/// Returns true if no key in `columns` of `input` has more than `max_row_count` rows.
bool HasFewRowsPerKey(const ScanPipeline& pipeline, const InputRelation& input, const std::vector<uint32_t>& columns,
                      uint32_t max_row_count) {
    if (pipeline.GetKeyIndex(input, columns).IsUnique()) {
        return true;
    }
    const auto& offsets = input.GetKeyRows(columns, pipeline.GetTask().build_scheduler).offsets;
    return std::ranges::adjacent_find(
               offsets, [&](uint32_t begin, uint32_t end) { return end - begin > max_row_count; }) == offsets.end();
}

/// Returns nullptr if a lookup on `keys` cannot compute a join of `join_type`.
const KeyIndex* FindJoinIndex(const ScanPipeline& pipeline, JoinType join_type, const JoinKeys& keys,
                              const InputRelation& input) {
    if (keys.build_columns.empty() || (join_type != JoinType::INNER && !keys.residual_predicates.empty()) ||
        (join_type == JoinType::MARK && keys.build_columns.size() > 1)) {
        return nullptr;
    }
    const KeyIndex& index = pipeline.GetKeyIndex(input, keys.build_columns);
    const bool is_inexact =
        (keys.matches_nulls && index.HasNullKeys()) || (keys.has_build_casts && !index.HasIntegerKeys());
    // Testing this many pairs costs less than building and searching a range index.
    constexpr uint32_t kMaxRowsPerKey = 4;
    const bool compares_all_pairs =
        keys.has_inequality && !HasFewRowsPerKey(pipeline, input, keys.build_columns, kMaxRowsPerKey);
    return is_inexact || compares_all_pairs ? nullptr : &index;
}

std::vector<Slot> AddKeyColumns(ScanPipeline& pipeline, const JoinKeys& keys, const KeyIndex& index) {
    std::vector<Slot> key_slots;
    for (const duckdb::Expression* expression : keys.probe_expressions) {
        const Slot slot = pipeline.AddExpression(*expression);
        key_slots.push_back(index.HasIntegerKeys() ? pipeline.GetBatch().GetUncastSlot(slot) : slot);
    }
    return key_slots;
}

/// Returns the outcome of the filter that tests the whole key, or nullptr.
const FilterOutcome* PushKeysIntoScan(ScanPipeline& pipeline, JoinType join_type, const std::vector<Slot>& key_slots,
                                      const JoinKeys& keys, const InputRelation& input) {
    const FilterOutcome* outcome = nullptr;
    for (size_t index = 0; index < key_slots.size(); ++index) {
        const Slot slot = pipeline.GetBatch().GetUncastSlot(key_slots[index]);
        const bool discards_unmatched_rows = join_type == JoinType::INNER || join_type == JoinType::SEMI;
        if (!pipeline.IsScannedColumn(slot)) {
            if (discards_unmatched_rows) {
                FuseComputedKeyFilter(pipeline, *keys.probe_expressions[index], input, keys.build_columns[index]);
            }
        } else if (discards_unmatched_rows) {
            outcome =
                pipeline.GetSelector().AddKeyFilter(slot, pipeline.GetKeyIndex(input, {keys.build_columns[index]}));
        } else if (key_slots.size() == 1) {
            pipeline.GetSelector().RequestKeyIds(slot, pipeline.GetKeyIndex(input, keys.build_columns));
        }
    }
    return key_slots.size() == 1 ? outcome : nullptr;
}

bool TryFuseEquiJoin(ScanPipeline& pipeline, duckdb::LogicalOperator& node, size_t scan_child_index,
                     const BuildSide& build_side) {
    if (node.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
        return false;
    }
    const auto& join = node.Cast<duckdb::LogicalComparisonJoin>();
    const JoinType join_type = GetScanJoinType(join.join_type, scan_child_index);
    const bool is_correlated_mark =
        join_type == JoinType::MARK && !join.mark_types.empty() && join.conditions.size() > 1;
    if (join_type == JoinType::INVALID || is_correlated_mark || HasVolatileCondition(join)) {
        return false;
    }
    const InputRelation& input = *build_side.input;
    const JoinKeys keys = SplitConditions(join, scan_child_index, build_side);
    const KeyIndex* index = FindJoinIndex(pipeline, join_type, keys, input);
    if (index == nullptr) {
        return false;
    }

    const std::vector<Slot> key_slots = AddKeyColumns(pipeline, keys, *index);
    const FilterOutcome* filter_outcome = PushKeysIntoScan(pipeline, join_type, key_slots, keys, input);
    JoinProbe probe(pipeline, *index, key_slots);
    if (key_slots.size() == 1 && pipeline.GetTask().options.use_dimension_arrays) {
        probe.SetKeyFilter(filter_outcome);
        probe.SetDimension(input, keys.build_columns[0]);
    }
    if (join_type == JoinType::MARK) {
        const Slot mark_slot = probe.AddMarkJoin(/*is_null_unknown=*/!keys.matches_nulls);
        pipeline.BindColumn({join.mark_index, 0}, mark_slot);
        pipeline.GetMarkConditions()[mark_slot] = {.slot = key_slots[0], .index = index};
    } else if (join_type == JoinType::SEMI || join_type == JoinType::ANTI) {
        probe.AddFilteringJoin(/*keeps_unmatched_rows=*/join_type == JoinType::ANTI);
    } else {
        const KeyRows* key_rows =
            index->IsUnique() ? nullptr : &input.GetKeyRows(keys.build_columns, pipeline.GetTask().build_scheduler);
        BindBuildColumns(pipeline, build_side,
                         probe.AddMatchingJoin(key_rows, /*keeps_unmatched_rows=*/join_type == JoinType::LEFT));
    }
    FusePredicates(pipeline, keys.residual_predicates);
    return true;
}

/// Returns true if the keys of `lookup` leave so few rows that testing each costs less than further indexes.
bool HasSelectiveKeys(const ScanPipeline& pipeline, const JoinLookup& lookup, const BuildSide& build_side) {
    constexpr uint32_t kMaxRowsPerKey = 32;
    std::vector<uint32_t> columns;
    for (const duckdb::JoinCondition& key : lookup.keys) {
        if (const auto column = build_side.FindColumn(*key.right)) {
            columns.push_back(*column);
        }
    }
    return !columns.empty() && HasFewRowsPerKey(pipeline, *build_side.input, columns, kMaxRowsPerKey);
}

bool TryFuseIndexedJoin(ScanPipeline& pipeline, duckdb::LogicalOperator& join, size_t scan_child_index,
                        const BuildSide& build_side) {
    // The index of a computed operand belongs to one task, and only an operator that is not fused counts its memory.
    constexpr uint64_t kMaxComputedRowCount = 1 << 18;
    auto plan = PlanLookups(pipeline.GetContext(), join, scan_child_index);
    if (plan && plan->lookups.size() > 1) {
        auto single_lookup = PlanLookups(pipeline.GetContext(), join, scan_child_index, /*expands_disjunction=*/false);
        if (single_lookup && HasSelectiveKeys(pipeline, single_lookup->lookups[0], build_side)) {
            plan = std::move(single_lookup);
        }
    }
    if (!plan || duckdb::IsRightOuterJoin(plan->join_type) ||
        (build_side.input->GetRowCount() > kMaxComputedRowCount &&
         std::ranges::any_of(plan->lookups, HasComputedOperand))) {
        return false;
    }
    AddIndexedJoin(pipeline, *plan, build_side);
    return true;
}

}  // namespace

bool TryFuseJoin(ScanPipeline& pipeline, duckdb::LogicalOperator& join, size_t scan_child_index) {
    const auto build_side = MatchBuildSide(pipeline, *join.children[1 - scan_child_index]);
    const bool is_fused = pipeline.GetTask().options.use_lookup_joins && build_side &&
                          (TryFuseEquiJoin(pipeline, join, scan_child_index, *build_side) ||
                           TryFuseIndexedJoin(pipeline, join, scan_child_index, *build_side));
    if (is_fused) {
        CountFastPathUse("lookup_joins");
    }
    return is_fused;
}

}  // namespace splitplan
