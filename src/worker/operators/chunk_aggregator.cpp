#include "worker/operators/chunk_aggregator.hpp"

#include <algorithm>

namespace splitplan {
namespace {

/// Each combination takes a pass over all rows of a run, which is this much cheaper per row than grouping single rows,
/// and has a fixed cost of this many rows.
constexpr double kPassSpeedup = 16;
constexpr double kPassFixedRowCount = 384;

}  // namespace

bool ChunkAggregator::BindRowGroup(const RowSelector::RunStatistics& statistics) {
    const double max_combination_count = kPassSpeedup * statistics.pass_rate * statistics.row_count /
                                         (statistics.row_count + (kPassFixedRowCount * statistics.run_count));
    if (max_combination_count < 1 || !coder_.ListVaryingDigits(digits_)) {
        return false;
    }
    evaluator_.StartRowGroup();
    cell_offsets_ = {0};
    for (const auto [slot, code_count, stride] : digits_) {
        if (static_cast<double>(cell_offsets_.size() * code_count) > max_combination_count) {
            return false;
        }
        for (const uint32_t offset : std::exchange(cell_offsets_, {})) {
            for (uint32_t code = 0; code < code_count; ++code) {
                cell_offsets_.push_back(offset + (code * stride));
            }
        }
        evaluator_.BindCodes(slot);
    }
    combination_masks_.resize(cell_offsets_.size());
    combination_row_counts_.resize(cell_offsets_.size());
    cell_rows_.resize(cell_offsets_.size());
    return std::ranges::all_of(accumulators_, [&](const Accumulator& accumulator) {
        return BindAccumulator(accumulator.GetDefinition(), statistics.row_count);
    });
}

bool ChunkAggregator::BindAccumulator(const AccumulatorDefinition& definition, double row_count) {
    const auto bind = [&](std::optional<Slot> slot) { return !slot || evaluator_.BindColumn(*slot); };
    switch (definition.kind) {
        case AccumulatorKind::kIntegerSum:
            if (evaluator_.BoundMagnitude(*definition.argument_slot) * row_count >= Accumulator::kMaxSumMagnitude) {
                return false;
            }
            [[fallthrough]];
        case AccumulatorKind::kCount:
        case AccumulatorKind::kDoubleSum:
        case AccumulatorKind::kMinimum:
        case AccumulatorKind::kMaximum:
            return bind(definition.argument_slot) && bind(definition.filter_slot);
        default:
            return false;
    }
}

void ChunkAggregator::AccumulateBatch(const GroupAssigner& assign_group) {
    const auto chunks = pipeline_.GetSelector().ListBatchChunks();
    chunk_rows_.resize(chunks.size());
    std::ranges::transform(chunks, chunk_rows_.begin(), &RunChunk::rows);
    evaluator_.StartBatch(chunk_rows_);
    alignas(64) VectorArray<uint32_t> first_cells;
    std::fill_n(first_cells.data(), chunks.size(), 0);
    coder_.ComputeCells(first_cells.data(), digits_);
    for (size_t index = 0; index < chunks.size(); ++index) {
        evaluator_.StartChunk(index);
        const std::span cell_rows = DivideChunk(*chunks[index], first_cells[index]);
        for (CellRows& rows : cell_rows) {
            rows.first_row = chunks[index]->rows.begin + rows.mask->FindFirstRow();
            rows.group = assign_group(rows, index);
        }
        for (Accumulator& accumulator : accumulators_) {
            UpdateAccumulator(accumulator, *chunks[index], cell_rows);
        }
    }
}

std::span<ChunkAggregator::CellRows> ChunkAggregator::DivideChunk(const RunChunk& chunk, uint32_t first_cell) {
    if (digits_.empty()) {
        cell_rows_[0] = {.mask = &chunk.mask, .row_count = chunk.row_count, .cell = first_cell};
        return cell_rows_;
    }
    std::span<const uint32_t> combinations = evaluator_.GetCodes(digits_[0].slot);
    if (digits_.size() > 1) {
        std::ranges::copy(combinations, combinations_.begin());
        combinations = std::span(combinations_).first(combinations.size());
        for (const GroupCoder::Digit& digit : std::span(digits_).subspan(1)) {
            AppendDigits(evaluator_.GetCodes(digit.slot), digit.code_count, combinations_.data());
        }
    }
    DivideMask(combinations, chunk.mask, combination_masks_, combination_row_counts_.data());
    size_t cell_count = 0;
    for (uint32_t combination = 0; combination < cell_offsets_.size(); ++combination) {
        cell_rows_[cell_count] = {.mask = &combination_masks_[combination],
                                  .row_count = combination_row_counts_[combination],
                                  .cell = first_cell + cell_offsets_[combination]};
        cell_count += combination_row_counts_[combination] > 0 ? 1 : 0;
    }
    return std::span(cell_rows_).first(cell_count);
}

void ChunkAggregator::UpdateAccumulator(Accumulator& accumulator, const RunChunk& chunk,
                                        std::span<const CellRows> cell_rows) {
    const AccumulatorDefinition& definition = accumulator.GetDefinition();
    RowMask included_rows = chunk.mask;
    if (definition.argument_slot) {
        evaluator_.MaskValidRows(*definition.argument_slot, included_rows);
    }
    if (definition.filter_slot) {
        evaluator_.MaskTrueRows(*definition.filter_slot, included_rows);
    }
    const bool includes_all_rows = included_rows.words == chunk.mask.words;
    for (const CellRows& rows : cell_rows) {
        RowMask mask;
        const uint32_t row_count = includes_all_rows ? rows.row_count : IntersectMasks(*rows.mask, included_rows, mask);
        accumulator.MergeState(rows.group, ReduceRows(definition, includes_all_rows ? *rows.mask : mask, row_count),
                               rows.row_count - row_count);
    }
}

int64_t ChunkAggregator::ReduceRows(const AccumulatorDefinition& definition, const RowMask& mask, uint32_t row_count) {
    const Slot slot = definition.argument_slot.value_or(0);
    switch (definition.kind) {
        case AccumulatorKind::kIntegerSum:
            return evaluator_.SumIntegers(slot, mask, row_count);
        case AccumulatorKind::kDoubleSum:
            return std::bit_cast<int64_t>(SumMaskedDoubles(evaluator_.GetValues(slot), mask));
        case AccumulatorKind::kMinimum:
            return FindMaskedExtremes(evaluator_.GetValues(slot), mask).minimum;
        case AccumulatorKind::kMaximum:
            return FindMaskedExtremes(evaluator_.GetValues(slot), mask).maximum;
        default:
            return 0;
    }
}

}  // namespace splitplan
