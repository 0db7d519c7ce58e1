#include "worker/operators/accumulator.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scan/scatter_kernels.hpp"

namespace splitplan {
namespace {

int64_t GetInitialState(AccumulatorKind kind) {
    if (kind == AccumulatorKind::kMinimum) {
        return INT64_MAX;
    }
    if (kind == AccumulatorKind::kDoubleMinimum || kind == AccumulatorKind::kDoubleMaximum) {
        return std::bit_cast<int64_t, double>(kind == AccumulatorKind::kDoubleMinimum ? NAN : -INFINITY);
    }
    return kind == AccumulatorKind::kMaximum ? INT64_MIN : 0;
}

/// Sets the state of each row's group to `combine(state, row_index)`.
template <typename Combine>
void UpdateStates(const GroupAssignment& assignment, int64_t* states, Combine combine) {
    const auto [groups, run_ends, group_count] = assignment;
    const size_t count = groups.size();
    if (run_ends == nullptr) {
#pragma GCC unroll 4
        for (size_t index = 0; index < count; ++index) {
            states[groups[index]] = combine(states[groups[index]], index);
        }
        return;
    }
    size_t index = 0;
    for (size_t run_index = 0; run_index < count; ++run_index) {
        int64_t state = states[groups[run_index]];
        for (const size_t end = run_ends[run_index]; index < end; ++index) {
            state = combine(state, index);
        }
        states[groups[run_index]] = state;
    }
}

}  // namespace

bool Accumulator::LoadBatch() {
    const bool fits_state = LoadArgument();
    if (definition_.filter_slot) {
        ApplyFilter(batch_.GetIntegers(*definition_.filter_slot));
    }
    if (definition_.kind != AccumulatorKind::kIntegerSum) {
        return !collector_.IsFull();
    }
    const auto magnitude = static_cast<double>(BoundMagnitudes({input_->values.data(), batch_.GetRowCount()}));
    sum_bound_ += (magnitude + 1) * static_cast<double>(batch_.GetRowCount());
    return fits_state && sum_bound_ < kMaxSumMagnitude;
}

bool Accumulator::LoadArgument() {
    input_ = &buffer_;
    buffer_.has_null_flags = definition_.argument_slot.has_value();
    if (!definition_.argument_slot) {
        return true;
    }
    const Slot slot = *definition_.argument_slot;
    const bool can_fit = IsWordType(batch_.GetType(slot)) || IsWideInteger(batch_.GetType(slot));
    if (const IntegerVector* integers = can_fit ? batch_.TryGetIntegers(slot) : nullptr) {
        input_ = integers;
        return true;
    }
    batch_.ReadNullFlags(slot, buffer_.null_flags.data());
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

void Accumulator::ResizeStates(size_t group_count) {
    states_.resize(group_count, GetInitialState(definition_.kind));
    ignored_row_counts_.resize(group_count);
}

template <typename UpdateStates, typename IsNull>
void Accumulator::VisitCombiner(const int64_t* values, const IsNull& is_null, const UpdateStates& update_states) const {
    switch (definition_.kind) {
        case AccumulatorKind::kCount:
        case AccumulatorKind::kList:
            return;
        case AccumulatorKind::kIntegerSum:
            return update_states([=](int64_t sum, size_t index) { return sum + values[index]; });
        case AccumulatorKind::kDoubleSum:
            return update_states([=](int64_t sum, size_t index) {
                return std::bit_cast<int64_t>(std::bit_cast<double>(sum) + std::bit_cast<double>(values[index]));
            });
        case AccumulatorKind::kDoubleMinimum:
        case AccumulatorKind::kDoubleMaximum:
            return update_states(
                [=, is_minimum = definition_.kind == AccumulatorKind::kDoubleMinimum](int64_t state, size_t index) {
                    const auto value = std::bit_cast<double>(values[index]);
                    const auto extremum = std::bit_cast<double>(state);
                    const bool is_beyond = is_minimum ? IsLessDouble(value, extremum) : IsLessDouble(extremum, value);
                    return is_beyond && !is_null(index) ? values[index] : state;
                });
        case AccumulatorKind::kMinimum:
            return update_states([=](int64_t minimum, size_t index) {
                return is_null(index) ? minimum : std::min(minimum, values[index]);
            });
        case AccumulatorKind::kMaximum:
            return update_states([=](int64_t maximum, size_t index) {
                return is_null(index) ? maximum : std::max(maximum, values[index]);
            });
    }
}

void Accumulator::UpdateGroups(const GroupAssignment& assignment) {
    if (definition_.kind == AccumulatorKind::kList) {
        return CollectBatch(assignment);
    }
    ResizeStates(assignment.group_count);
    const IntegerVector& input = *input_;
    if (input.has_null_flags && std::memchr(input.null_flags.data(), 1, batch_.GetRowCount()) != nullptr) {
        UpdateStates(assignment, ignored_row_counts_.data(),
                     [&](int64_t count, size_t index) { return count + input.null_flags[index]; });
    }
    VisitCombiner(
        input.values.data(), [&](size_t index) { return input.IsNull(index); },
        [&](auto combine) { UpdateStates(assignment, states_.data(), combine); });
}

std::optional<uint32_t> Accumulator::FindCommonGroup(const ChunkInput& input) const {
    const SharedBitmaps* sharing = collector_.GetSharing();
    const bool has_one_bitmap = sharing != nullptr && sharing->AreDependent(input.varying_digits);
    return has_one_bitmap ? std::optional(input.groups[input.passing_rows.FindFirstRow()]) : std::nullopt;
}

bool Accumulator::TryCollectCodes(const ChunkInput& input, std::span<const uint32_t> codes,
                                  const FrameOfReference& frame) {
    return collector_.TryAddCodes(input.groups.data(), codes, frame, input.included_rows, input.group_count,
                                  FindCommonGroup(input));
}

void Accumulator::ScatterRows(const ChunkInput& input) {
    const size_t row_count = input.groups.size();
    alignas(64) VectorArray<uint32_t> buffer;
    if (definition_.kind == AccumulatorKind::kList) {
        KeepMaskedCodes(input.groups, input.included_rows, buffer.data());
        return CollectValues(buffer.data(), {input.values, row_count}, input.group_count, FindCommonGroup(input));
    }
    ResizeStates(input.group_count);
    const auto update_rows = [&](const RowMask& mask, int64_t* states, auto combine) {
        const uint32_t* groups = input.groups.data();
        const std::span indexes(buffer.data(), ListMaskedRows(mask, row_count, buffer.data()));
#pragma GCC unroll 4
        for (const uint32_t index : indexes) {
            states[groups[index]] = combine(states[groups[index]], index);
        }
    };
    if (input.included_rows.words != input.passing_rows.words) {
        RowMask ignored_rows;
        std::ranges::transform(input.passing_rows.words, input.included_rows.words, ignored_rows.words.begin(),
                               std::bit_xor());
        update_rows(ignored_rows, ignored_row_counts_.data(), [](int64_t count, size_t) { return count + 1; });
    }
    VisitCombiner(
        input.values, [](size_t) { return false; },
        [&](auto combine) { update_rows(input.included_rows, states_.data(), combine); });
}

bool Accumulator::HasSpareCapacity() const {
    return sum_bound_ < kMaxSumMagnitude / 64 && collector_.HasSpareCapacity();
}

void Accumulator::CollectBatch(const GroupAssignment& assignment) {
    const size_t row_count = batch_.GetRowCount();
    const IntegerVector& input = *input_;
    VectorArray<uint32_t> groups;
    if (assignment.run_ends == nullptr) {
        std::ranges::copy(assignment.groups, groups.begin());
    } else {
        for (uint32_t index = 0, begin = 0; index < assignment.groups.size(); begin = assignment.run_ends[index++]) {
            std::fill(&groups[begin], &groups[assignment.run_ends[index]], assignment.groups[index]);
        }
    }
    if (input.has_null_flags) {
        for (size_t index = 0; index < row_count; ++index) {
            groups[index] |= -uint32_t{input.null_flags[index]};
        }
    }
    CollectValues(groups.data(), {input.values.data(), row_count}, assignment.group_count);
}

void Accumulator::CollectValues(const uint32_t* groups, std::span<const int64_t> values, size_t group_count,
                                std::optional<uint32_t> common_group) {
    ValueRange range;
    if (definition_.summary_kind && definition_.argument_slot) {
        const Slot slot = batch_.GetUncastSlot(*definition_.argument_slot);
        range = batch_.GetExpression(slot) == nullptr ? GetColumnRange(batch_.GetStorage(slot)) : FindExtremes(values);
    }
    collector_.AddValues(groups, values, range, group_count, common_group);
}

void Accumulator::WriteRows() {
    const size_t row_count = batch_.GetRowCount();
    if (definition_.kind == AccumulatorKind::kList) {
        if (definition_.summary_slot) {
            duckdb::FlatVector::Validity(batch_.OverwriteVector(*definition_.summary_slot)).SetAllInvalid(row_count);
        }
        VectorArray<int64_t> values;
        return WriteIntegerLists(
            input_->GetNonNullValues(row_count, values).data(), row_count,
            [&](size_t index) { return input_->IsNull(index) ? 0 : 1; },
            batch_.OverwriteVector(definition_.output_slot));
    }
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

void Accumulator::WriteGroups(size_t first_group, std::span<const int64_t> all_row_counts) {
    const auto row_counts = all_row_counts.subspan(first_group, batch_.GetRowCount());
    if (definition_.kind == AccumulatorKind::kList) {
        if (first_group == 0) {
            collector_.SortValues(all_row_counts.size());
        }
        collector_.WriteLists(first_group, row_counts.size(), batch_.OverwriteVector(definition_.output_slot));
        if (definition_.summary_slot) {
            collector_.WriteSummaries(first_group, row_counts.size(),
                                      batch_.OverwriteVector(*definition_.summary_slot));
        }
        return;
    }
    ResizeStates(all_row_counts.size());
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
    collector_.ClearGroups();
    sum_bound_ = 0;
}

}  // namespace splitplan
