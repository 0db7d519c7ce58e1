#include "worker/operators/chunk_aggregator.hpp"

#include <algorithm>

#include "base/fast_path_metrics.hpp"

namespace splitplan {
namespace {

/// Each combination takes a pass over all rows of a run, which is this much cheaper per row than grouping single rows,
/// and has a fixed cost of this many rows.
constexpr double kPassSpeedup = MaskParts::kMaxCount;
constexpr double kPassFixedRowCount = 384;
/// Scattering decodes the rows that fail the filters too, and has a higher cost per chunk and per group than the
/// aggregation of single rows.
constexpr double kMinScatterPassRate = 0.25;
constexpr double kMinScatteredRowsPerRun = 128;
constexpr double kMinScatteredRowsPerCell = 8;
constexpr uint32_t kMaxScatterCellCount = 1 << 16;

}  // namespace

bool ChunkAggregator::BindRowGroup(const RowSelector::RunStatistics& statistics, uint32_t cell_count,
                                   uint32_t replica_count) {
    const double max_mask_count = kPassSpeedup * statistics.pass_rate * statistics.row_count /
                                  (statistics.row_count + (kPassFixedRowCount * statistics.run_count));
    if (max_mask_count < 1 || !coder_.ListVaryingDigits(digits_)) {
        return false;
    }
    double combination_count = 1;
    for (const GroupCoder::Digit& digit : digits_) {
        combination_count *= digit.code_count;
    }
    uses_masks_ = combination_count <= max_mask_count;
    if (!uses_masks_ && (cell_count > kMaxScatterCellCount || !ShouldScatter(statistics, combination_count))) {
        return false;
    }
    evaluator_.StartRowGroup();
    if (!std::ranges::all_of(accumulators_, [&](const Accumulator& accumulator) {
            return BindAccumulator(accumulator.GetDefinition(), statistics.row_count);
        })) {
        return false;
    }
    for (Accumulator& accumulator : accumulators_) {
        if (const AccumulatorDefinition& definition = accumulator.GetDefinition();
            definition.kind == AccumulatorKind::kIntegerSum) {
            accumulator.AddSumBound(evaluator_.BoundMagnitude(*definition.argument_slot) * statistics.row_count);
        }
    }
    for (const GroupCoder::Digit& digit : digits_) {
        evaluator_.BindCodes(digit.slot);
    }
    varying_lookups_.clear();
    for (size_t source_index = 0; source_index < groups_.first_rows.size(); ++source_index) {
        if (const DimensionLookup* lookup = pipeline_.GetSelector().FindVaryingLookup(source_index)) {
            varying_lookups_.push_back(lookup);
        }
    }
    scattered_accumulators_.clear();
    uses_masks_ ? PrepareMasks() : PrepareScatter(cell_count, replica_count);
    return true;
}

bool ChunkAggregator::ShouldScatter(const RowSelector::RunStatistics& statistics, double combination_count) const {
    ScanBatch& batch = pipeline_.GetBatch();
    const double passing_row_count = statistics.pass_rate * statistics.row_count;
    // Single rows update a state once for all consecutive rows of its cell.
    const bool has_sorted_cells = std::ranges::all_of(digits_, [&](const GroupCoder::Digit& digit) {
        return pipeline_.IsScannedColumn(digit.slot) && batch.GetStorage(digit.slot).HasRunIndex();
    });
    // Only one sum shares the update of the count. For the others, the gain is that joins see one row per chunk.
    const auto reduced_column_count = std::ranges::count_if(accumulators_, [](const Accumulator& accumulator) {
        const AccumulatorKind kind = accumulator.GetDefinition().kind;
        return kind != AccumulatorKind::kCount && kind != AccumulatorKind::kList;
    });
    const bool has_joins = batch.GetSourceCount() > RowSelector::kSourceCount;
    return pipeline_.GetTask().options.use_scatter_kernels && !has_sorted_cells &&
           (has_joins || reduced_column_count <= 1) && statistics.pass_rate >= kMinScatterPassRate &&
           passing_row_count >=
               std::max(kMinScatteredRowsPerRun * statistics.run_count, kMinScatteredRowsPerCell * combination_count);
}

bool ChunkAggregator::BindAccumulator(const AccumulatorDefinition& definition, double row_count) {
    const auto bind = [&](std::optional<Slot> slot) { return !slot || evaluator_.BindColumn(*slot); };
    switch (definition.kind) {
        case AccumulatorKind::kIntegerSum:
            if (evaluator_.BoundMagnitude(*definition.argument_slot) * row_count >= Accumulator::kMaxSumMagnitude) {
                return false;
            }
            break;
        case AccumulatorKind::kList:  // The lists of a larger row group could exceed their memory.
            if (row_count > ValueCollector::kMaxWordCount) {
                return false;
            }
            break;
        case AccumulatorKind::kDoubleMinimum:
        case AccumulatorKind::kDoubleMaximum:
            return false;
        default:
            break;
    }
    return bind(definition.argument_slot) && bind(definition.filter_slot);
}

void ChunkAggregator::PrepareMasks() {
    cell_offsets_ = {0};
    for (const auto [slot, code_count, stride] : digits_) {
        for (const uint32_t offset : std::exchange(cell_offsets_, {})) {
            for (uint32_t code = 0; code < code_count; ++code) {
                cell_offsets_.push_back(offset + (code * stride));
            }
        }
    }
    combination_groups_.resize(cell_offsets_.size());
    for (Accumulator& accumulator : accumulators_) {
        if (accumulator.GetDefinition().kind == AccumulatorKind::kList) {
            scattered_accumulators_.push_back(&accumulator);
        }
    }
}

void ChunkAggregator::PrepareScatter(uint32_t cell_count, uint32_t replica_count) {
    has_replicas_ = replica_count > 1;
    for (uint32_t index = 0; index < replica_offsets_.size(); ++index) {
        replica_offsets_[index] = (index & (replica_count - 1)) * cell_count;
    }
    counted_sum_slot_.reset();
    counter_.StartRowGroup(nullptr, {});
    for (Accumulator& accumulator : accumulators_) {
        const AccumulatorDefinition& definition = accumulator.GetDefinition();
        const std::optional<Slot>& slot = definition.argument_slot;
        const bool includes_all_rows = !definition.filter_slot && (!slot || !evaluator_.CanBeNull(*slot));
        const EncodedColumn* storage = slot ? evaluator_.FindCodedStorage(*slot) : nullptr;
        if (includes_all_rows && definition.kind == AccumulatorKind::kIntegerSum && storage != nullptr &&
            !counted_sum_slot_) {
            counted_sum_slot_ = slot;
            counter_.StartRowGroup(&accumulator, storage->GetFrame());
        } else if (!includes_all_rows || definition.kind != AccumulatorKind::kCount) {
            scattered_accumulators_.push_back(&accumulator);
        }
    }
    if (!std::exchange(has_scattered_, true)) {
        CountFastPathUse("scatter_kernels");
    }
}

void ChunkAggregator::AccumulateBatch() {
    const auto chunks = pipeline_.GetSelector().ListBatchChunks();
    chunk_rows_.resize(chunks.size());
    std::ranges::transform(chunks, chunk_rows_.begin(), &RunChunk::rows);
    evaluator_.StartBatch(chunk_rows_);
    alignas(64) VectorArray<uint32_t> first_cells;
    std::fill_n(first_cells.data(), chunks.size(), 0);
    coder_.ComputeCells(first_cells.data(), digits_);
    for (size_t index = 0; index < chunks.size(); ++index) {
        evaluator_.StartChunk(index);
        uses_masks_ ? ReduceChunk(*chunks[index], index, first_cells[index])
                    : ScatterChunk(*chunks[index], index, first_cells[index]);
        for (Accumulator* accumulator : scattered_accumulators_) {
            ScatterRows(*accumulator, *chunks[index]);
        }
    }
}

void ChunkAggregator::AddGroup(uint32_t cell, size_t batch_index, uint32_t first_row) {
    groups_.AddGroup(cell, batch_index);
    groups_.first_rows[RowSelector::kRowGroupSource].back() = first_row;
    for (const DimensionLookup* lookup : varying_lookups_) {
        VectorArray<uint32_t> rows;
        IntegerVector keys;
        pipeline_.GetBatch().GetStorage(lookup->key_slot).ReadIntegers(SelectRange(first_row, 1, rows), keys);
        lookup->index->LookUpIntegers(keys, 1, rows.data());
        // kNoMatch becomes the NULL row.
        groups_.first_rows[lookup->source_index].back() = std::min(rows[0], lookup->index->GetRowCount());
    }
}

RowMask ChunkAggregator::SelectIncludedRows(const AccumulatorDefinition& definition, const RunChunk& chunk) {
    RowMask included_rows = chunk.mask;
    if (definition.argument_slot) {
        evaluator_.MaskValidRows(*definition.argument_slot, included_rows);
    }
    if (definition.filter_slot) {
        evaluator_.MaskTrueRows(*definition.filter_slot, included_rows);
    }
    return included_rows;
}

void ChunkAggregator::ScatterRows(Accumulator& accumulator, const RunChunk& chunk) {
    const AccumulatorDefinition& definition = accumulator.GetDefinition();
    const RowMask included_rows = SelectIncludedRows(definition, chunk);
    ChunkInput input{.groups = {row_groups_.data(), chunk.rows.end - chunk.rows.begin},
                     .group_count = groups_.GetGroupCount(),
                     .passing_rows = chunk.mask,
                     .included_rows = included_rows,
                     .varying_digits = digits_};
    if (const auto& slot = definition.argument_slot; slot && definition.kind != AccumulatorKind::kCount) {
        const EncodedColumn* storage = definition.summary_kind ? evaluator_.FindCodedStorage(*slot) : nullptr;
        if (storage != nullptr && accumulator.TryCollectCodes(input, evaluator_.GetCodes(*slot), storage->GetFrame())) {
            return;
        }
        input.values = evaluator_.GetValues(*slot).data();
    }
    accumulator.ScatterRows(input);
}

void ChunkAggregator::ScatterChunk(const RunChunk& chunk, size_t batch_index, uint32_t first_cell) {
    std::span<const uint32_t> cells = evaluator_.GetCodes(digits_[0].slot);
    if (has_replicas_ || digits_.size() > 1 || digits_[0].stride > 1) {
        for (const uint32_t* addends = replica_offsets_.data(); const GroupCoder::Digit& digit : digits_) {
            MultiplyAddCodes(evaluator_.GetCodes(digit.slot), digit.stride, addends, row_cells_.data());
            addends = row_cells_.data();
        }
        cells = std::span(row_cells_).first(cells.size());
    }
    const uint32_t* codes = counted_sum_slot_ ? evaluator_.GetCodes(*counted_sum_slot_).data() : nullptr;
    for (const uint32_t index : counter_.AddChunk(first_cell, cells, codes, chunk.mask, chunk.row_count)) {
        if (groups_.cell_groups[first_cell + cells[index]] == kNoMatch) {
            AddGroup(first_cell + cells[index], batch_index, chunk.rows.begin + index);
        }
    }
    if (!scattered_accumulators_.empty()) {
        TranslateCodes(cells, std::span<const uint32_t>(groups_.cell_groups).subspan(first_cell), row_groups_.data());
    }
}

void ChunkAggregator::ReduceChunk(const RunChunk& chunk, size_t batch_index, uint32_t first_cell) {
    DivideChunk(chunk);
    for (size_t part = 0; part < parts_.count; ++part) {
        const uint32_t cell = first_cell + cell_offsets_[part_combinations_[part]];
        if (groups_.cell_groups[cell] == kNoMatch) {
            AddGroup(cell, batch_index, chunk.rows.begin + parts_.masks[part].FindFirstRow());
        }
        combination_groups_[part_combinations_[part]] = part_groups_[part] = groups_.cell_groups[cell];
        groups_.row_counts[part_groups_[part]] += parts_.row_counts[part];
    }
    included_slots_ = {};
    for (Accumulator& accumulator : accumulators_) {
        if (accumulator.GetDefinition().kind != AccumulatorKind::kList) {
            ReduceParts(accumulator, chunk);
        }
    }
    if (scattered_accumulators_.empty()) {
        return;
    }
    if (digits_.empty()) {
        std::fill_n(row_groups_.data(), chunk.rows.end - chunk.rows.begin, combination_groups_[0]);
    } else {
        TranslateCodes(ComputeCombinations(), combination_groups_, row_groups_.data());
    }
}

std::span<const uint32_t> ChunkAggregator::ComputeCombinations() {
    std::span<const uint32_t> combinations = evaluator_.GetCodes(digits_[0].slot);
    for (const GroupCoder::Digit& digit : std::span(digits_).subspan(1)) {
        MultiplyAddCodes(combinations, digit.code_count, evaluator_.GetCodes(digit.slot).data(), row_cells_.data());
        combinations = std::span(row_cells_).first(combinations.size());
    }
    return combinations;
}

void ChunkAggregator::DivideChunk(const RunChunk& chunk) {
    if (digits_.empty()) {
        parts_.count = 1;
        parts_.masks[0] = chunk.mask;
        parts_.row_counts[0] = chunk.row_count;
        part_combinations_[0] = 0;
        return;
    }
    alignas(64) ByteCodeArray bytes;
    std::span<const uint8_t> combinations(bytes.data(), chunk.rows.end - chunk.rows.begin);
    if (digits_.size() == 1) {
        combinations = evaluator_.GetByteCodes(digits_[0].slot);
    } else {
        NarrowCodes(ComputeCombinations(), bytes);
    }
    DivideMask(combinations, cell_offsets_.size(), chunk.mask, parts_, part_combinations_);
}

const MaskParts& ChunkAggregator::SelectIncludedParts(const AccumulatorDefinition& definition, const RunChunk& chunk) {
    const bool ignores_nulls = definition.argument_slot && evaluator_.CanBeNull(*definition.argument_slot);
    if (!ignores_nulls && !definition.filter_slot) {
        return parts_;
    }
    const std::pair slots(
        ignores_nulls ? std::optional(pipeline_.GetBatch().GetUncastSlot(*definition.argument_slot)) : std::nullopt,
        definition.filter_slot);
    if (std::exchange(included_slots_, slots) != slots) {
        IntersectParts(parts_, SelectIncludedRows(definition, chunk), included_parts_);
    }
    return included_parts_;
}

void ChunkAggregator::ReduceParts(Accumulator& accumulator, const RunChunk& chunk) {
    const AccumulatorDefinition& definition = accumulator.GetDefinition();
    const MaskParts& parts = SelectIncludedParts(definition, chunk);
    const Slot slot = definition.argument_slot.value_or(0);
    PartResults states;
    if (definition.kind == AccumulatorKind::kIntegerSum) {
        evaluator_.SumIntegers(slot, parts, states);
    } else if (definition.kind == AccumulatorKind::kDoubleSum) {
        evaluator_.SumDoubles(slot, parts, states);
    } else if (definition.kind != AccumulatorKind::kCount) {
        for (size_t part = 0; part < parts.count; ++part) {
            const ValueRange extremes = FindMaskedExtremes(evaluator_.GetValues(slot), parts.masks[part]);
            states[part] = definition.kind == AccumulatorKind::kMinimum ? extremes.minimum : extremes.maximum;
        }
    }
    for (size_t part = 0; part < parts.count; ++part) {
        accumulator.MergeState(part_groups_[part], definition.kind == AccumulatorKind::kCount ? 0 : states[part],
                               parts_.row_counts[part] - parts.row_counts[part]);
    }
}

}  // namespace splitplan
