#include "worker/operators/join_matcher.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <numeric>

namespace splitplan {
namespace {

using duckdb::JoinType;

/// Returns the build side's operands of the keys, followed by those of the bounds.
std::vector<const duckdb::Expression*> ListBuildOperands(const JoinLookup& lookup) {
    std::vector<const duckdb::Expression*> operands;
    for (const auto* comparisons : {&lookup.keys, &lookup.bounds}) {
        for (const duckdb::JoinCondition& comparison : *comparisons) {
            operands.push_back(comparison.right.get());
        }
    }
    return operands;
}

std::unique_ptr<InputRelation> ComputeOperands(duckdb::ClientContext& context, const JoinLookup& lookup,
                                               const BuildSide& build_side, const BuildScheduler& scheduler) {
    ExpressionList operands;
    duckdb::vector<duckdb::LogicalType> types;
    for (const duckdb::Expression* operand : ListBuildOperands(lookup)) {
        operands.push_back(ResolveColumns(*operand, build_side.column_indexes));
        types.push_back(operand->return_type);
    }
    duckdb::ExpressionExecutor executor(context, operands);
    duckdb::DataChunk rows;
    rows.Initialize(context, build_side.input->GetTypes());
    uint64_t first_row = 0;
    const auto read_chunk = [&](duckdb::DataChunk& chunk) {
        if (first_row >= build_side.input->GetRowCount()) {
            return false;
        }
        build_side.input->ReadChunk(std::exchange(first_row, first_row + kVectorSize), rows);
        chunk.Reset();
        executor.Execute(rows, chunk);
        return true;
    };
    return std::make_unique<InputRelation>(types, read_chunk, scheduler);
}

}  // namespace

std::optional<uint32_t> BuildSide::FindColumn(const duckdb::Expression& expression) const {
    const auto binding = GetReferencedBinding(expression);
    return binding ? std::optional(column_indexes.at(*binding)) : std::nullopt;
}

ExpressionPointer ResolveColumns(const duckdb::Expression& expression,
                                 const duckdb::column_binding_map_t<uint32_t>& column_indexes) {
    auto copy = expression.Copy();
    duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
        copy, [&](duckdb::BoundColumnRefExpression& reference, ExpressionPointer& owner) {
            owner = duckdb::make_uniq<duckdb::BoundReferenceExpression>(reference.return_type,
                                                                        column_indexes.at(reference.binding));
        });
    return copy;
}

bool HasComputedOperand(const JoinLookup& lookup) {
    return std::ranges::any_of(ListBuildOperands(lookup),
                               [](const auto* operand) { return !GetReferencedBinding(*operand); });
}

JoinMatcher::JoinMatcher(duckdb::ClientContext& context, const LookupPlan& plan, const BuildSide& build_side,
                         const BuildScheduler& scheduler)
    : join_type_(plan.join_type),
      needs_one_match_(plan.is_asof || join_type_ == JoinType::SEMI || join_type_ == JoinType::ANTI),
      null_row_(build_side.input->GetRowCount()),
      yield_cpu_(scheduler.yield_cpu) {
    for (const JoinLookup& definition : plan.lookups) {
        Lookup& lookup = lookups_.emplace_back();
        if (HasComputedOperand(definition)) {
            lookup.computed_operands = ComputeOperands(context, definition, build_side, scheduler);
        }
        std::vector<uint32_t> columns;
        for (const duckdb::Expression* operand : ListBuildOperands(definition)) {
            columns.push_back(lookup.computed_operands ? columns.size() : build_side.FindColumn(*operand).value_or(0));
        }
        std::vector<RangeBound> bounds;
        for (const duckdb::JoinCondition& bound : definition.bounds) {
            bounds.push_back(
                {.column_index = columns[definition.keys.size() + bounds.size()], .comparison = bound.comparison});
        }
        columns.resize(definition.keys.size());
        const InputRelation& input = lookup.computed_operands ? *lookup.computed_operands : *build_side.input;
        lookup.key_index = columns.empty() ? nullptr : &input.GetKeyIndex(columns, scheduler);
        lookup.range_index = &input.GetRangeIndex(columns, bounds, scheduler);
        lookup.bound_count = bounds.size();
        lookup.has_residual = definition.residual != nullptr;
    }
}

void JoinMatcher::StartBatch(ProbeBatch& batch, size_t row_count) {
    row_count_ = row_count;
    lookup_index_ = 0;
    std::fill_n(first_matches_.begin(), row_count, null_row_);
    for (size_t lookup_index = 0; lookup_index < lookups_.size() && null_row_ > 0; ++lookup_index) {
        Lookup& lookup = lookups_[lookup_index];
        VectorArray<uint32_t> key_ids;
        if (lookup.key_index != nullptr) {
            batch.LookUpKeys(lookup_index, *lookup.key_index, key_ids.data());
        } else {
            std::fill_n(key_ids.begin(), row_count, 0);
        }
        std::vector<duckdb::Vector*> values(lookup.bound_count);
        for (size_t bound_index = 0; bound_index < values.size(); ++bound_index) {
            values[bound_index] = &batch.EvaluateBound(lookup_index, bound_index);
        }
        lookup.range_index->OpenCursors({key_ids.data(), row_count}, values, lookup.cursors.data());
        lookup.open_indexes.resize(row_count);
        std::iota(lookup.open_indexes.begin(), lookup.open_indexes.end(), 0);
    }
}

void JoinMatcher::ReadCandidates(Lookup& lookup) {
    size_t open_count = 0;
    for (const uint32_t index : lookup.open_indexes) {
        lookup.open_indexes[open_count] = index;
        open_count +=
            lookup.cursors[index].HasRow() && (!needs_one_match_ || first_matches_[index] == null_row_) ? 1 : 0;
    }
    lookup.open_indexes.resize(open_count);
    const size_t share = needs_one_match_ && !lookup.has_residual ? 1 : kVectorSize / std::max<size_t>(open_count, 1);
    size_t count = 0;
    for (const uint32_t index : lookup.open_indexes) {
        RangeIndex::Cursor cursor = lookup.cursors[index];
        for (const size_t end = count + share; count < end && cursor.HasRow(); ++count) {
            pairs_.probe_indexes[count] = index;
            pairs_.build_rows[count] = lookup.range_index->ReadRow(cursor);
        }
        lookup.cursors[index] = cursor;
    }
    pairs_.count = count;
}

void JoinMatcher::ListRemainingRows() {
    const bool keeps_matched_rows = needs_one_match_ && join_type_ != JoinType::ANTI;
    const bool keeps_unmatched_rows = duckdb::IsLeftOuterJoin(join_type_) || join_type_ == JoinType::ANTI;
    size_t count = 0;
    for (size_t index = 0; index < row_count_; ++index) {
        pairs_.probe_indexes[count] = index;
        pairs_.build_rows[count] = first_matches_[index];
        count += (first_matches_[index] == null_row_ ? keeps_unmatched_rows : keeps_matched_rows) ? 1 : 0;
    }
    pairs_.count = count;
    row_count_ = 0;
}

const RowPairs* JoinMatcher::FindPairs(ProbeBatch& batch) {
    while (lookup_index_ < lookups_.size()) {
        yield_cpu_();
        ReadCandidates(lookups_[lookup_index_]);
        if (pairs_.count == 0) {
            ++lookup_index_;
            continue;
        }
        if (lookups_[lookup_index_].has_residual) {
            VectorArray<uint32_t> indexes;
            pairs_.count = batch.SelectPairs(lookup_index_, pairs_, indexes.data());
            CompactValues({indexes.data(), pairs_.count}, pairs_.probe_indexes.data());
            CompactValues({indexes.data(), pairs_.count}, pairs_.build_rows.data());
        }
        for (size_t index = pairs_.count; index-- > 0;) {
            first_matches_[pairs_.probe_indexes[index]] = pairs_.build_rows[index];
        }
        if (!needs_one_match_ && pairs_.count > 0) {
            return &pairs_;
        }
    }
    ListRemainingRows();
    return pairs_.count > 0 ? &pairs_ : nullptr;
}

}  // namespace splitplan
