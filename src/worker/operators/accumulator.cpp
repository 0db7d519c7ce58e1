#include "worker/operators/accumulator.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace splitplan {
namespace {

constexpr size_t kMaxListValueCount = 1 << 20;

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
        return list_values_.size() < kMaxListValueCount;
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

void Accumulator::UpdateGroups(const GroupAssignment& assignment) {
    states_.resize(assignment.group_count, GetInitialState(definition_.kind));
    ignored_row_counts_.resize(assignment.group_count);
    const IntegerVector& input = *input_;
    if (input.has_null_flags && std::memchr(input.null_flags.data(), 1, batch_.GetRowCount()) != nullptr) {
        UpdateStates(assignment, ignored_row_counts_.data(),
                     [&](int64_t count, size_t index) { return count + input.null_flags[index]; });
    }
    switch (definition_.kind) {
        case AccumulatorKind::kCount:
            return;
        case AccumulatorKind::kList:
            return AppendListValues(assignment);
        case AccumulatorKind::kIntegerSum:
            return UpdateStates(assignment, states_.data(),
                                [&](int64_t sum, size_t index) { return sum + input.values[index]; });
        case AccumulatorKind::kDoubleSum:
            return UpdateStates(assignment, states_.data(), [&](int64_t sum, size_t index) {
                return std::bit_cast<int64_t>(std::bit_cast<double>(sum) + std::bit_cast<double>(input.values[index]));
            });
        case AccumulatorKind::kDoubleMinimum:
        case AccumulatorKind::kDoubleMaximum:
            return UpdateStates(
                assignment, states_.data(),
                [&, is_minimum = definition_.kind == AccumulatorKind::kDoubleMinimum](int64_t state, size_t index) {
                    const auto value = std::bit_cast<double>(input.values[index]);
                    const auto extremum = std::bit_cast<double>(state);
                    const bool is_beyond = is_minimum ? IsLessDouble(value, extremum) : IsLessDouble(extremum, value);
                    return is_beyond && !input.IsNull(index) ? input.values[index] : state;
                });
        case AccumulatorKind::kMinimum:
            return UpdateStates(assignment, states_.data(), [&](int64_t minimum, size_t index) {
                return input.IsNull(index) ? minimum : std::min(minimum, input.values[index]);
            });
        case AccumulatorKind::kMaximum:
            return UpdateStates(assignment, states_.data(), [&](int64_t maximum, size_t index) {
                return input.IsNull(index) ? maximum : std::max(maximum, input.values[index]);
            });
    }
}

void Accumulator::MergeState(uint32_t group, int64_t state, int64_t ignored_row_count) {
    if (group >= states_.size()) {
        states_.resize(group + 1, GetInitialState(definition_.kind));
        ignored_row_counts_.resize(group + 1);
    }
    ignored_row_counts_[group] += ignored_row_count;
    int64_t& total = states_[group];
    if (definition_.kind == AccumulatorKind::kDoubleSum) {
        total = std::bit_cast<int64_t>(std::bit_cast<double>(total) + std::bit_cast<double>(state));
    } else if (definition_.kind == AccumulatorKind::kMinimum) {
        total = std::min(total, state);
    } else {
        total = definition_.kind == AccumulatorKind::kMaximum ? std::max(total, state) : total + state;
    }
}

void Accumulator::AppendListValues(const GroupAssignment& assignment) {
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
    list_values_.insert(list_values_.end(), input.values.data(), input.values.data() + row_count);
    list_groups_.insert(list_groups_.end(), groups.data(), groups.data() + row_count);
}

void Accumulator::SortListValues(std::span<const int64_t> row_counts) {
    int64_t value_count = 0;
    for (size_t group = 0; group < row_counts.size(); ++group) {
        states_[group] = std::exchange(value_count, value_count + row_counts[group] - ignored_row_counts_[group]);
    }
    const auto null_group = static_cast<uint32_t>(row_counts.size());
    states_.push_back(value_count);
    sorted_list_values_.resize(std::max(sorted_list_values_.size(), list_values_.size()));
    int64_t* const ends = states_.data();
    int64_t* const sorted_values = sorted_list_values_.data();
    for (const int64_t* value = list_values_.data(); const uint32_t group : list_groups_) {
        sorted_values[ends[std::min(group, null_group)]++] = *value++;
    }
}

void Accumulator::WriteLists(const int64_t* values, size_t list_count,
                             const std::function<size_t(size_t)>& get_length) {
    duckdb::Vector& output = batch_.OverwriteVector(definition_.output_slot);
    size_t value_count = 0;
    for (size_t index = 0; index < list_count; ++index) {
        const size_t length = get_length(index);
        duckdb::ListVector::GetData(output)[index] = {value_count, length};
        value_count += length;
    }
    duckdb::ListVector::Reserve(output, value_count);
    duckdb::ListVector::SetListSize(output, value_count);
    std::copy_n(values, value_count, duckdb::FlatVector::GetDataUnsafe<int64_t>(duckdb::ListVector::GetEntry(output)));
}

void Accumulator::WriteRows() {
    const size_t row_count = batch_.GetRowCount();
    if (definition_.kind == AccumulatorKind::kList) {
        VectorArray<int64_t> values;
        return WriteLists(input_->GetNonNullValues(row_count, values).data(), row_count,
                          [&](size_t index) { return input_->IsNull(index) ? 0 : 1; });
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
    const auto count_values = [&](size_t index) {
        return row_counts[index] - ignored_row_counts_[first_group + index];
    };
    if (definition_.kind == AccumulatorKind::kList) {
        if (first_group == 0) {
            SortListValues(all_row_counts);
        }
        const int64_t offset = first_group == 0 ? 0 : states_[first_group - 1];
        return WriteLists(sorted_list_values_.data() + offset, row_counts.size(), count_values);
    }
    const bool is_count = definition_.kind == AccumulatorKind::kCount;
    buffer_.has_null_flags = !is_count;
    for (size_t index = 0; index < row_counts.size(); ++index) {
        const int64_t value_count = count_values(index);
        buffer_.values[index] = is_count ? value_count : states_[first_group + index];
        buffer_.null_flags[index] = static_cast<uint8_t>(value_count == 0);
    }
    NarrowVector(buffer_, row_counts.size(), batch_.OverwriteVector(definition_.output_slot));
}

void Accumulator::ClearGroups() {
    states_.clear();
    ignored_row_counts_.clear();
    list_values_.clear();
    list_groups_.clear();
    sum_bound_ = 0;
}

}  // namespace splitplan
