#include "worker/operators/value_collector.hpp"

#include <algorithm>
#include <numeric>

#include "base/fast_path_metrics.hpp"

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
                               size_t group_count, std::optional<uint32_t> common_group) {
    added_value_count_ += values.size();
    range = UniteRanges(range, list_range_.value_or(range));
    if (!summary_kind_ || !TryReserveArray(range, group_count)) {
        values_.insert(values_.end(), values.begin(), values.end());
        value_groups_.insert(value_groups_.end(), groups, groups + values.size());
        list_range_ = range;
        return;
    }
    UpdateArray(groups, values.size(), common_group, std::bind_front(LocateValues, values));
    for (size_t index = 0; index < values_.size(); index += kVectorSize) {
        const size_t count = std::min(kVectorSize, values_.size() - index);
        VectorArray<uint32_t> list_groups;  // The kernels read whole SIMD vectors.
        std::copy_n(&value_groups_[index], count, list_groups.data());
        UpdateArray(list_groups.data(), count, std::nullopt,
                    std::bind_front(LocateValues, std::span(&values_[index], count)));
    }
    values_.clear();
    value_groups_.clear();
    list_range_.reset();
}

bool ValueCollector::TryAddCodes(const uint32_t* groups, std::span<const uint32_t> codes, const FrameOfReference& frame,
                                 const RowMask& mask, size_t group_count, std::optional<uint32_t> common_group) {
    if (words_per_group_ == 0 || !values_.empty() || !TryReserveArray(frame.GetRange(), group_count)) {
        return false;
    }
    added_value_count_ += codes.size();
    UpdateArray(groups, codes.size(), common_group, std::bind_front(LocateCodes, codes, frame, std::cref(mask)));
    return true;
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
    size_t row_count = group_count;
    if (sharing_ != nullptr) {
        sharing_->AssignBitmaps();
        row_count = sharing_->GetBitmapCount();
    }
    const size_t word_count = SummaryArray::kIgnoredWordCount + (row_count * words_per_group);
    if (array_row_count_ > 0 && words_per_group != words_per_group_) {
        std::vector<uint64_t> new_words(word_count);
        uint64_t* output = &new_words[SummaryArray::kIgnoredWordCount + (first_word_ - words.minimum)];
        for (size_t row = 0; row < array_row_count_; ++row) {
            std::ranges::copy(GetWords(row), output + (row * words_per_group));
        }
        words_.swap(new_words);
    }
    words_.resize(word_count);
    first_word_ = words.minimum;
    words_per_group_ = words_per_group;
    array_row_count_ = row_count;
    array_group_count_ = group_count;
    if (!std::exchange(has_used_array_, true)) {
        CountFastPathUse("summary_arrays");
        if (sharing_ != nullptr) {
            CountFastPathUse("shared_bitmaps");
        }
    }
    return true;
}

void ValueCollector::UpdateArray(const uint32_t* groups, size_t count, std::optional<uint32_t> common_group,
                                 absl::FunctionRef<void(const uint32_t*, SummaryArray, uint32_t*)> locate) {
    SummaryArray array{.word_shift = GetWordShift(),
                       .base = first_word_ << GetWordShift(),
                       .stride = static_cast<uint32_t>(words_per_group_ << GetWordShift())};
    alignas(64) VectorArray<uint32_t> bitmaps;
    if (common_group) {
        array.base -= int64_t{std::exchange(array.stride, 0)} * sharing_->AssignBitmaps()[*common_group];
    } else if (sharing_ != nullptr) {
        TranslateCodes({groups, count}, sharing_->AssignBitmaps(), bitmaps.data());
        groups = bitmaps.data();
    }
    alignas(64) VectorArray<uint32_t> elements;
    locate(groups, array, elements.data());
    summary_kind_ == SummaryKind::kSet ? SetBits({elements.data(), count}, words_.data())
                                       : IncrementWords({elements.data(), count}, words_.data());
}

std::span<const uint64_t> ValueCollector::GetWords(size_t array_row) const {
    return array_row < array_row_count_
               ? std::span(words_).subspan(SummaryArray::kIgnoredWordCount + (array_row * words_per_group_),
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

void ValueCollector::WriteSets(size_t first_group, size_t count, duckdb::Vector& output) const {
    std::vector<uint64_t> group_words;
    size_t element_count = 0;
    for (size_t group = first_group; group < first_group + count; ++group) {
        SetBitmap bitmap{.first_word = first_word_};
        if (sharing_ == nullptr) {
            bitmap.words = GetWords(group);
        } else if (group < array_group_count_) {
            const auto shared_words = GetWords(sharing_->AssignBitmaps()[group]);
            group_words.assign(shared_words.begin(), shared_words.end());
            sharing_->KeepGroupValues(group, first_word_, group_words);
            bitmap.words = group_words;
        }
        const SetBitmapEncoder encoder(bitmap);
        duckdb::ListVector::GetData(output)[group - first_group] = {element_count, encoder.GetLength()};
        duckdb::ListVector::Reserve(output, element_count + encoder.GetLength());
        encoder.WriteList(duckdb::FlatVector::GetData<int64_t>(duckdb::ListVector::GetEntry(output)) + element_count);
        element_count += encoder.GetLength();
        duckdb::ListVector::SetListSize(output, element_count);
    }
}

void ValueCollector::WriteSummaries(size_t first_group, size_t count, duckdb::Vector& output) const {
    if (first_group >= array_group_count_) {
        duckdb::FlatVector::Validity(output).SetAllInvalid(count);
        return;
    }
    if (summary_kind_ == SummaryKind::kSet) {
        return WriteSets(first_group, count, output);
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
    array_row_count_ = 0;
    array_group_count_ = 0;
}

}  // namespace splitplan
