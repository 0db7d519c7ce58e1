#include "worker/operators/value_collector.hpp"

#include <algorithm>
#include <numeric>

#include "base/fast_path_metrics.hpp"
#include "scan/scatter_kernels.hpp"

namespace splitplan {
namespace {

/// Sets the entries of `list_count` lists, and returns their elements.
int64_t* AllocateLists(size_t list_count, const std::function<size_t(size_t)>& get_length, duckdb::Vector& output) {
    size_t element_count = 0;
    for (size_t index = 0; index < list_count; ++index) {
        const size_t length = get_length(index);
        duckdb::ListVector::GetData(output)[index] = {element_count, length};
        element_count += length;
    }
    duckdb::ListVector::Reserve(output, element_count);
    duckdb::ListVector::SetListSize(output, element_count);
    return duckdb::FlatVector::GetDataUnsafe<int64_t>(duckdb::ListVector::GetEntry(output));
}

ValueRange UniteRanges(ValueRange first, ValueRange second) {
    return {.minimum = std::min(first.minimum, second.minimum), .maximum = std::max(first.maximum, second.maximum)};
}

}  // namespace

void WriteIntegerLists(const int64_t* values, size_t list_count, const std::function<size_t(size_t)>& get_length,
                       duckdb::Vector& output) {
    int64_t* const elements = AllocateLists(list_count, get_length, output);
    std::copy_n(values, duckdb::ListVector::GetListSize(output), elements);
}

void ValueCollector::AddValues(const uint32_t* groups, std::span<const int64_t> values, ValueRange range,
                               size_t group_count) {
    added_value_count_ += values.size();
    range = UniteRanges(range, list_range_.value_or(range));
    if (!summary_kind_ || !TryReserveArray(range, group_count)) {
        values_.insert(values_.end(), values.begin(), values.end());
        value_groups_.insert(value_groups_.end(), groups, groups + values.size());
        list_range_ = range;
        return;
    }
    UpdateArray(groups, values);
    for (size_t index = 0; index < values_.size(); index += kVectorSize) {
        UpdateArray(&value_groups_[index], {&values_[index], std::min(kVectorSize, values_.size() - index)});
    }
    values_.clear();
    value_groups_.clear();
    list_range_.reset();
}

bool ValueCollector::TryReserveArray(ValueRange range, size_t group_count) {
    constexpr int64_t kMaxMagnitude = int64_t{1} << 61;  // Leaves room for the margins below.
    if (range.minimum < -kMaxMagnitude || range.maximum > kMaxMagnitude) {
        return false;
    }
    ValueRange words{.minimum = range.minimum >> GetWordShift(), .maximum = range.maximum >> GetWordShift()};
    if (words_per_group_ > 0) {
        // The margins make the number of copies logarithmic.
        const auto margin = static_cast<int64_t>(words_per_group_ / 8);
        const int64_t last_word = first_word_ + static_cast<int64_t>(words_per_group_) - 1;
        words = {.minimum = words.minimum < first_word_ ? words.minimum - margin : first_word_,
                 .maximum = words.maximum > last_word ? words.maximum + margin : last_word};
    }
    const uint64_t words_per_group = words.GetWidth() + 1;
    if (words_per_group == words_per_group_ && group_count <= array_group_count_) {
        return true;
    }
    if (words_per_group > std::min(kMaxWordCount, kMaxWordsPerValue * added_value_count_) / group_count) {
        return false;
    }
    const size_t word_count = SummaryArray::kIgnoredWordCount + (group_count * words_per_group);
    if (array_group_count_ > 0 && words_per_group != words_per_group_) {
        std::vector<uint64_t> new_words(word_count);
        uint64_t* output = &new_words[SummaryArray::kIgnoredWordCount + (first_word_ - words.minimum)];
        for (size_t group = 0; group < array_group_count_; ++group) {
            std::ranges::copy(GetWords(group), output + (group * words_per_group));
        }
        words_.swap(new_words);
    }
    words_.resize(word_count);
    first_word_ = words.minimum;
    words_per_group_ = words_per_group;
    array_group_count_ = group_count;
    if (!std::exchange(has_used_array_, true)) {
        CountFastPathUse("summary_arrays");
    }
    return true;
}

void ValueCollector::UpdateArray(const uint32_t* groups, std::span<const int64_t> values) {
    const SummaryArray array{.words = words_.data(),
                             .base = first_word_ << GetWordShift(),
                             .stride = static_cast<uint32_t>(words_per_group_ << GetWordShift())};
    (summary_kind_ == SummaryKind::kSet ? SetValueBits : CountValues)(values, groups, array);
}

std::span<const uint64_t> ValueCollector::GetWords(size_t group) const {
    return group < array_group_count_
               ? std::span(words_).subspan(SummaryArray::kIgnoredWordCount + (group * words_per_group_),
                                           words_per_group_)
               : std::span<const uint64_t>();
}

void ValueCollector::SortValues(size_t group_count) {
    // A counting sort. Element group + 1 advances from the start of the group's values to their end.
    const auto ignored_group = static_cast<uint32_t>(group_count);
    list_offsets_.assign(group_count + 3, 0);
    uint32_t* const offsets = list_offsets_.data();
    for (const uint32_t group : value_groups_) {
        ++offsets[std::min(group, ignored_group) + 2];
    }
    std::partial_sum(list_offsets_.begin(), list_offsets_.end(), offsets);
    sorted_values_.resize(std::max(sorted_values_.size(), values_.size()));
    int64_t* const sorted_values = sorted_values_.data();
    for (const int64_t* value = values_.data(); const uint32_t group : value_groups_) {
        sorted_values[offsets[std::min(group, ignored_group) + 1]++] = *value++;
    }
}

void ValueCollector::WriteLists(size_t first_group, size_t count, duckdb::Vector& output) const {
    const uint32_t* offsets = &list_offsets_[first_group];
    WriteIntegerLists(
        sorted_values_.data() + offsets[0], count, [&](size_t index) { return offsets[index + 1] - offsets[index]; },
        output);
}

void ValueCollector::WriteSummaries(size_t first_group, size_t count, duckdb::Vector& output) const {
    if (first_group >= array_group_count_) {
        duckdb::FlatVector::Validity(output).SetAllInvalid(count);
        return;
    }
    if (summary_kind_ == SummaryKind::kSet) {
        std::vector<SetBitmapEncoder> encoders;
        for (size_t group = first_group; group < first_group + count; ++group) {
            encoders.emplace_back(SetBitmap{.first_word = first_word_, .words = GetWords(group)});
        }
        int64_t* elements = AllocateLists(count, [&](size_t index) { return encoders[index].GetLength(); }, output);
        for (const SetBitmapEncoder& encoder : encoders) {
            elements = encoder.WriteList(elements);
        }
        return;
    }
    const auto get_length = [&](size_t index) {
        const auto counts = GetWords(first_group + index);
        return 2 * (counts.size() - std::ranges::count(counts, 0));
    };
    int64_t* elements = AllocateLists(count, get_length, output);
    for (size_t group = first_group; group < first_group + count; ++group) {
        for (int64_t value = first_word_; const uint64_t value_count : GetWords(group)) {
            if (value_count > 0) {
                *elements++ = value;
                *elements++ = static_cast<int64_t>(value_count);
            }
            ++value;
        }
    }
}

void ValueCollector::ClearGroups() {
    added_value_count_ = 0;
    values_.clear();
    value_groups_.clear();
    list_range_.reset();
    words_.clear();
    words_per_group_ = 0;
    array_group_count_ = 0;
}

}  // namespace splitplan
