#include "worker/operators/accumulator.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>

namespace splitplan {
namespace {

int64_t GetInitialState(AccumulatorKind kind) {
    if (kind == AccumulatorKind::kMinimum) {
        return INT64_MAX;
    }
    return kind == AccumulatorKind::kMaximum ? INT64_MIN : 0;
}

/// Sets the state of each row's group to `combine(state, row_index)`.
template <typename Combine>
void UpdateStates(std::span<const uint32_t> groups, int64_t* states, Combine combine) {
    const size_t row_count = groups.size();
#pragma GCC unroll 4
    for (size_t index = 0; index < row_count; ++index) {
        states[groups[index]] = combine(states[groups[index]], index);
    }
}

}  // namespace

bool Accumulator::LoadBatch() {
    const bool fits_state = LoadArgument();
    if (definition_.filter_slot) {
        ApplyFilter(batch_.GetIntegers(*definition_.filter_slot));
    }
    if (definition_.kind != AccumulatorKind::kIntegerSum) {
        return true;
    }
    const auto magnitude = static_cast<double>(BoundMagnitudes({input_->values.data(), batch_.GetRowCount()}));
    sum_bound_ += (magnitude + 1) * static_cast<double>(batch_.GetRowCount());
    return fits_state && sum_bound_ < 0x1p62;
}

bool Accumulator::LoadArgument() {
    input_ = &buffer_;
    buffer_.has_null_flags = definition_.argument_slot.has_value();
    if (!definition_.argument_slot) {
        return true;
    }
    const Slot slot = *definition_.argument_slot;
    if (const IntegerVector* integers = batch_.TryGetIntegers(slot)) {
        input_ = integers;
        return true;
    }
    const auto& validity = duckdb::FlatVector::Validity(batch_.GetVector(slot));
    for (size_t index = 0; index < batch_.GetRowCount(); ++index) {
        buffer_.null_flags[index] = static_cast<uint8_t>(!validity.RowIsValid(index));
    }
    return false;
}

void Accumulator::ApplyFilter(const IntegerVector& filter) {
    const size_t row_count = batch_.GetRowCount();
    const IntegerVector& input = *std::exchange(input_, &buffer_);
    const auto flag_mask = static_cast<uint8_t>(input.has_null_flags);
    for (size_t index = 0; index < row_count; ++index) {
        buffer_.null_flags[index] =
            (input.null_flags[index] & flag_mask) | static_cast<uint8_t>(filter.values[index] ^ 1);
        buffer_.values[index] = input.values[index] & -filter.values[index];
    }
    buffer_.has_null_flags = true;
}

void Accumulator::UpdateGroups(const uint32_t* groups, size_t group_count) {
    states_.resize(group_count, GetInitialState(definition_.kind));
    ignored_row_counts_.resize(group_count);
    const std::span group_indexes(groups, batch_.GetRowCount());
    const IntegerVector& input = *input_;
    if (input.has_null_flags) {
        UpdateStates(group_indexes, ignored_row_counts_.data(),
                     [&](int64_t count, size_t index) { return count + input.null_flags[index]; });
    }
    switch (definition_.kind) {
        case AccumulatorKind::kCount:
            return;
        case AccumulatorKind::kIntegerSum:
            return UpdateStates(group_indexes, states_.data(),
                                [&](int64_t sum, size_t index) { return sum + input.values[index]; });
        case AccumulatorKind::kDoubleSum:
            return UpdateStates(group_indexes, states_.data(), [&](int64_t sum, size_t index) {
                return std::bit_cast<int64_t>(std::bit_cast<double>(sum) + std::bit_cast<double>(input.values[index]));
            });
        case AccumulatorKind::kMinimum:
            return UpdateStates(group_indexes, states_.data(), [&](int64_t minimum, size_t index) {
                return input.IsNull(index) ? minimum : std::min(minimum, input.values[index]);
            });
        case AccumulatorKind::kMaximum:
            return UpdateStates(group_indexes, states_.data(), [&](int64_t maximum, size_t index) {
                return input.IsNull(index) ? maximum : std::max(maximum, input.values[index]);
            });
    }
}

void Accumulator::WriteRows() {
    const size_t row_count = batch_.GetRowCount();
    duckdb::Vector& output = batch_.OverwriteVector(definition_.output_slot);
    if (definition_.kind == AccumulatorKind::kCount) {
        auto* counts = duckdb::FlatVector::GetData<int64_t>(output);
        for (size_t index = 0; index < row_count; ++index) {
            counts[index] = input_->IsNull(index) ? 0 : 1;
        }
    } else if (definition_.argument_slot && IsWideInteger(output.GetType())) {
        duckdb::VectorOperations::Copy(batch_.GetVector(*definition_.argument_slot), output, row_count, 0, 0);
        for (size_t index = 0; index < row_count; ++index) {
            duckdb::FlatVector::Validity(output).Set(index, !input_->IsNull(index));
        }
    } else {
        NarrowVector(*input_, row_count, output);
    }
}

void Accumulator::WriteGroups(size_t first_group, std::span<const int64_t> row_counts) {
    const bool is_count = definition_.kind == AccumulatorKind::kCount;
    buffer_.has_null_flags = !is_count;
    for (size_t index = 0; index < row_counts.size(); ++index) {
        const int64_t value_count = row_counts[index] - ignored_row_counts_[first_group + index];
        buffer_.values[index] = is_count ? value_count : states_[first_group + index];
        buffer_.null_flags[index] = static_cast<uint8_t>(value_count == 0);
    }
    NarrowVector(buffer_, row_counts.size(), batch_.OverwriteVector(definition_.output_slot));
}

void Accumulator::ClearGroups() {
    states_.clear();
    ignored_row_counts_.clear();
    sum_bound_ = 0;
}

}  // namespace splitplan
