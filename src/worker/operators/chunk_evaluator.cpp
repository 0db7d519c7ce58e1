#include "worker/operators/chunk_evaluator.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/fast_path_metrics.hpp"

namespace splitplan {
namespace {

constexpr double kUnbounded = std::numeric_limits<double>::infinity();
/// Covers the rounding errors of a bound.
constexpr double kRoundingFactor = 1.001;

/// Returns the column that the casts at `slot` scale, and their factor.
std::pair<Slot, uint64_t> SkipScalingCasts(const ScanBatch& batch, Slot slot) {
    slot = batch.GetUncastSlot(slot);
    const std::optional<Operation>& operation = batch.GetOperation(slot);
    if (!operation || operation->opcode != Opcode::kScale) {
        return {slot, 1};
    }
    const auto [operand, factor] = SkipScalingCasts(batch, batch.GetOperandSlots(slot)[0]);
    return {operand, factor * operation->constant};
}

}  // namespace

void ChunkEvaluator::StartRowGroup() {
    for (std::vector<Column*>* columns : {&stored_columns_, &dimension_columns_}) {
        for (Column* column : *columns) {
            column->storage = nullptr;
            column->has_narrow_codes = false;
            column->code_array = nullptr;
        }
        columns->clear();
    }
}

ChunkEvaluator::Column& ChunkEvaluator::AddColumn(Slot slot) {
    const Slot uncast_slot = batch_.GetUncastSlot(slot);
    columns_.resize(std::max({columns_.size(), slot + 1, uncast_slot + 1}));
    if (!columns_[uncast_slot]) {
        columns_[uncast_slot] = std::make_shared<Column>();
    }
    columns_[slot] = columns_[uncast_slot];
    return *columns_[slot];
}

void ChunkEvaluator::BindCodes(Slot slot) {
    Column& column = AddColumn(slot);
    if (column.storage != nullptr) {
        return;
    }
    column.storage = &batch_.GetStorage(slot);
    column.has_narrow_codes = column.storage->HasNarrowCodes();
    const DimensionLookup* lookup = selector_.FindVaryingLookup(batch_.GetSourceIndex(slot));
    (lookup != nullptr ? dimension_columns_ : stored_columns_).push_back(&column);
    if (lookup != nullptr && column.has_narrow_codes) {
        column.code_array = &lookup->GetCodeArray(*column.storage, scheduler_);
        column.key_slot = lookup->key_slot;
        BindCodes(lookup->key_slot);
        if (!std::exchange(has_used_dimension_, true)) {
            CountFastPathUse("dimension_arrays");
        }
    }
}

bool ChunkEvaluator::BindColumn(Slot slot) {
    Column& column = AddColumn(slot);
    slot = batch_.GetUncastSlot(slot);
    column.is_constant = selector_.IsConstantInRuns(slot);
    column.can_be_null = true;
    if (column.is_constant) {
        return IsWordType(batch_.GetType(slot)) || BoundMagnitude(slot) < kUnbounded;
    }
    if (batch_.GetExpression(slot) == nullptr) {
        BindCodes(slot);
        column.can_be_null = column.storage->HasNulls() || batch_.GetSelection(slot).has_null_row;
        const bool is_scanned = batch_.GetSourceIndex(slot) == RowSelector::kRowGroupSource;
        return column.storage->GetEncoding() == ColumnEncoding::kFrameOfReference &&
               (column.has_narrow_codes || (is_scanned && !column.can_be_null));
    }
    const auto& operands = batch_.GetOperandSlots(slot);
    if (!batch_.GetOperation(slot) ||
        !std::ranges::all_of(operands, [&](Slot operand) { return BindColumn(operand); })) {
        return false;
    }
    column.can_be_null = std::ranges::any_of(operands, [&](Slot operand) { return CanBeNull(operand); });
    const Opcode opcode = batch_.GetOperation(slot)->opcode;
    if (opcode == Opcode::kDivideDoubles) {
        return false;
    }
    if (opcode == Opcode::kToDouble || opcode == Opcode::kFloorDivide) {
        return BoundMagnitude(operands[0]) < static_cast<double>(kMaxDividendMagnitude);
    }
    return batch_.GetType(slot).id() == duckdb::LogicalTypeId::DOUBLE || BoundMagnitude(slot) < kUnbounded;
}

double ChunkEvaluator::BoundMagnitude(Slot slot) {
    slot = batch_.GetUncastSlot(slot);
    if (batch_.GetExpression(slot) == nullptr) {
        const EncodedColumn& storage = batch_.GetStorage(slot);
        const auto [minimum, maximum] = storage.GetFrame().GetRange();
        return storage.GetEncoding() == ColumnEncoding::kFrameOfReference
                   ? 1 + std::max(-static_cast<double>(minimum), static_cast<double>(maximum))
                   : kUnbounded;
    }
    const std::optional<Operation>& operation = batch_.GetOperation(slot);
    if (!operation) {
        return kUnbounded;
    }
    const auto bound_operand = [&](size_t index) { return BoundMagnitude(batch_.GetOperandSlots(slot)[index]); };
    const double constant = 1 + std::abs(static_cast<double>(operation->constant));
    double magnitude = kUnbounded;
    switch (operation->opcode) {
        case Opcode::kConstant:
            return constant;
        case Opcode::kCompare:
        case Opcode::kCompareDoubles:
            return 1;
        case Opcode::kScale:
            magnitude = bound_operand(0) * constant;
            break;
        case Opcode::kAdd:
        case Opcode::kSubtract:
            magnitude = bound_operand(0) + bound_operand(1);
            break;
        case Opcode::kMultiply:
            magnitude = bound_operand(0) * bound_operand(1);
            break;
        default:
            break;
    }
    return magnitude * kRoundingFactor < static_cast<double>(operation->max_magnitude) ? magnitude : kUnbounded;
}

void ChunkEvaluator::StartBatch(std::span<const RowRun> chunks) {
    chunks_ = chunks;
    for (Column* column : stored_columns_) {
        column->packed_codes = column->storage->GetCodes(chunks);
    }
    PrefetchChunk(0);
}

void ChunkEvaluator::PrefetchChunk(size_t batch_index) {
    for (const Column* column : stored_columns_) {
        if (batch_index < chunks_.size()) {
            column->packed_codes.PrefetchValues(chunks_[batch_index].begin, chunks_[batch_index].end);
        }
    }
}

void ChunkEvaluator::StartChunk(size_t batch_index) {
    PrefetchChunk(batch_index + 1);
    batch_index_ = batch_index;
    row_count_ = chunks_[batch_index].end - chunks_[batch_index].begin;
    ++version_;
}

std::span<const uint32_t> ChunkEvaluator::GetCodes(Slot stored_slot) {
    Column& column = GetColumn(stored_slot);
    if (std::exchange(column.codes_version, version_) == version_) {
        return {column.codes.data(), row_count_};
    }
    if (column.code_array != nullptr) {
        column.code_array->LookUpCodes(GetCodes(column.key_slot), *GetColumn(column.key_slot).storage,
                                       column.codes.data());
    } else {
        UnpackFirstRun(column.packed_codes, chunks_.subspan(batch_index_), column.codes.data());
    }
    return {column.codes.data(), row_count_};
}

std::span<const uint8_t> ChunkEvaluator::GetByteCodes(Slot stored_slot) {
    Column& column = GetColumn(stored_slot);
    if (std::exchange(column.bytes_version, version_) != version_) {
        column.HasByteCodes() ? UnpackByteCodes(column.packed_codes, chunks_.subspan(batch_index_), column.bytes)
                              : NarrowCodes(GetCodes(stored_slot), column.bytes);
    }
    return {column.bytes.data(), row_count_};
}

void ChunkEvaluator::MaskCodes(Slot stored_slot, CodeRange range, RowMask& mask) {
    GetColumn(stored_slot).HasByteCodes() ? MaskCodesInRange(GetByteCodes(stored_slot), range, mask)
                                          : MaskCodesInRange(GetCodes(stored_slot), range, mask);
}

const IntegerVector& ChunkEvaluator::ComputeIntegers(Slot slot) {
    Column& column = GetColumn(slot);
    if (std::exchange(column.integers_version, version_) == version_) {
        return *column.integers;
    }
    if (!column.integers) {
        column.integers = std::make_unique<IntegerVector>();
    }
    // MaskValidRows accounts for NULLs, so their values only need to be within the bounds.
    if (column.is_constant) {
        EvaluateOperation({.constant = GetConstant(slot)}, *column.integers, *column.integers, row_count_,
                          *column.integers);
    } else if (column.has_narrow_codes) {
        DecodeValidCodes(GetCodes(slot), column.storage->GetFrame(), column.integers->values.data());
    } else if (column.storage != nullptr) {
        VectorArray<uint32_t> rows;
        DecodeIntegers(column.packed_codes, column.storage->GetFrame(),
                       SelectRange(chunks_[batch_index_].begin, row_count_, rows), *column.integers);
    } else if (const auto scaled_codes = FindScaledCodes(slot)) {
        DecodeScaledDoubles(*scaled_codes, *column.integers);
    } else {
        slot = batch_.GetUncastSlot(slot);
        const auto& operands = batch_.GetOperandSlots(slot);
        EvaluateOperation(*batch_.GetOperation(slot), ComputeIntegers(operands.front()),
                          ComputeIntegers(operands.back()), row_count_, *column.integers);
    }
    return *column.integers;
}

std::optional<ScaledCodes> ChunkEvaluator::FindScaledCodes(Slot slot) {
    const auto has_opcode = [&](Opcode opcode) {
        const std::optional<Operation>& operation = batch_.GetOperation(slot);
        return !GetColumn(slot).is_constant && operation && operation->opcode == opcode;
    };
    double factor = 1;
    if (has_opcode(Opcode::kMultiplyDoubles)) {
        const auto& operands = batch_.GetOperandSlots(slot);
        const size_t factor_index = GetColumn(operands[0]).is_constant ? 0 : 1;
        if (!GetColumn(operands[factor_index]).is_constant) {
            return std::nullopt;
        }
        factor = std::bit_cast<double>(GetConstant(operands[factor_index]));
        slot = operands[1 - factor_index];
    }
    if (!has_opcode(Opcode::kToDouble)) {
        return std::nullopt;
    }
    const Slot stored_slot = batch_.GetOperandSlots(slot)[0];
    const Column& column = GetColumn(stored_slot);
    if (!column.has_narrow_codes) {
        return std::nullopt;
    }
    return ScaledCodes{.codes = GetCodes(stored_slot),
                       .frame = column.storage->GetFrame(),
                       .divisor = batch_.GetOperation(slot)->constant,
                       .factor = factor};
}

void ChunkEvaluator::MaskValidRows(Slot slot, RowMask& mask) {
    const Column& column = GetColumn(slot);
    if (!column.can_be_null) {
        return;
    }
    if (column.is_constant) {
        if (batch_.GetIntegers(slot).IsNull(batch_index_)) {
            mask = {};
        }
    } else if (column.storage != nullptr) {
        const auto null_code = static_cast<uint32_t>(column.storage->GetFrame().null_code);
        MaskCodes(slot, {.minimum = null_code + 1, .maximum = null_code - 1}, mask);
    } else {
        for (const Slot operand : batch_.GetOperandSlots(batch_.GetUncastSlot(slot))) {
            MaskValidRows(operand, mask);
        }
    }
}

void ChunkEvaluator::MaskTrueRows(Slot slot, RowMask& mask) {
    if (const auto& operation = batch_.GetOperation(slot);
        !GetColumn(slot).is_constant && operation && operation->opcode == Opcode::kCompare) {
        Slot left = batch_.GetOperandSlots(slot)[0];
        Slot right = batch_.GetOperandSlots(slot)[1];
        int64_t outcomes = operation->constant;
        if (GetColumn(left).is_constant) {
            std::swap(left, right);
            outcomes = (outcomes & kEqualOutcome) | ((outcomes & kLessOutcome) != 0 ? kGreaterOutcome : 0) |
                       ((outcomes & kGreaterOutcome) != 0 ? kLessOutcome : 0);
        }
        if (GetColumn(right).is_constant && GetColumn(SkipScalingCasts(batch_, left).first).has_narrow_codes) {
            MaskValidRows(right, mask);
            return MaskComparison(left, outcomes, GetConstant(right), mask);
        }
    }
    MaskValidRows(slot, mask);
    MaskTrueValues(ComputeIntegers(slot), row_count_, mask);
}

void ChunkEvaluator::MaskComparison(Slot slot, int64_t true_outcomes, int64_t constant, RowMask& mask) {
    const auto [stored_slot, factor] = SkipScalingCasts(batch_, slot);
    FrameOfReference frame = GetColumn(stored_slot).storage->GetFrame();
    frame.base *= static_cast<int64_t>(factor);  // BindColumn has excluded an overflow.
    frame.step *= factor;
    const uint64_t distance = static_cast<uint64_t>(constant) - static_cast<uint64_t>(frame.base);
    const auto count_codes_through = [&](uint64_t max_distance) {
        return std::min(std::min(max_distance / frame.step, frame.null_code) + 1, frame.null_code);
    };
    const uint64_t equal_begin = constant <= frame.base ? 0 : count_codes_through(distance - 1);
    const uint64_t equal_end = constant < frame.base ? 0 : count_codes_through(distance);
    const bool passes_equal = (true_outcomes & kEqualOutcome) != 0;
    const uint64_t inner_begin = passes_equal ? equal_begin : equal_end;
    const uint64_t inner_end = passes_equal ? equal_end : equal_begin;
    const uint64_t begin = (true_outcomes & kLessOutcome) != 0 ? 0 : inner_begin;
    const uint64_t end = (true_outcomes & kGreaterOutcome) != 0 ? frame.null_code : inner_end;
    const auto keep_codes = [&](uint64_t first_code, uint64_t end_code) {
        MaskCodes(stored_slot,
                  {.minimum = static_cast<uint32_t>(first_code), .maximum = static_cast<uint32_t>(end_code - 1)}, mask);
    };
    if (begin >= end) {
        mask = {};
        return;
    }
    keep_codes(begin, end);
    if (true_outcomes == kLessOutcome + kGreaterOutcome && equal_begin < equal_end) {
        keep_codes(equal_end, equal_begin);
    }
}

void ChunkEvaluator::SumIntegers(Slot slot, const MaskParts& parts, PartResults& sums) {
    // Intermediate results can wrap around, but the sums fit.
    const auto decode_sums = [&](uint64_t base, uint64_t step) {
        for (size_t part = 0; part < parts.count; ++part) {
            sums[part] = static_cast<int64_t>((base * parts.row_counts[part]) + (step * sums[part]));
        }
    };
    const Column& column = GetColumn(slot);
    if (column.is_constant) {
        sums.fill(0);
        return decode_sums(GetConstant(slot), 0);
    }
    if (column.has_narrow_codes) {
        column.HasByteCodes() ? SumMaskedCodes(GetByteCodes(slot), parts, sums)
                              : SumMaskedCodes(GetCodes(slot), column.storage->GetCodeBitWidth(), parts, sums);
        return decode_sums(column.storage->GetFrame().base, column.storage->GetFrame().step);
    }
    slot = batch_.GetUncastSlot(slot);
    const std::optional<Operation>& operation = batch_.GetOperation(slot);  // Unset for a column with wide codes.
    const auto& operands = batch_.GetOperandSlots(slot);
    if (operation && operation->opcode == Opcode::kScale) {
        SumIntegers(operands[0], parts, sums);
        return decode_sums(0, operation->constant);
    }
    for (size_t index = 0; operation && operation->opcode == Opcode::kMultiply && index < 2; ++index) {
        if (GetColumn(operands[index]).is_constant) {
            SumIntegers(operands[1 - index], parts, sums);
            return decode_sums(0, GetConstant(operands[index]));
        }
    }
    SumMaskedIntegers(GetValues(slot), parts, sums);
}

void ChunkEvaluator::SumDoubles(Slot slot, const MaskParts& parts, PartResults& sums) {
    const auto scaled_codes = FindScaledCodes(slot);
    scaled_codes ? SumScaledDoubles(*scaled_codes, parts, sums) : SumMaskedDoubles(GetValues(slot), parts, sums);
}

}  // namespace splitplan
