// Collects the values of each group of a dense aggregation, for a distinct count, a percentile or a variance.
#pragma once

#include <absl/functional/function_ref.h>
#include <duckdb/common/types/vector.hpp>

#include <functional>

#include "plan/set_encoding.hpp"
#include "plan/value_summaries.hpp"
#include "scan/scatter_kernels.hpp"
#include "worker/operators/shared_bitmaps.hpp"

namespace splitplan {

/// Fills the list vector `output` with `list_count` consecutive lists of `values`, of the lengths `get_length(index)`.
void WriteIntegerLists(const int64_t* values, size_t list_count, const std::function<size_t(size_t)>& get_length,
                       duckdb::Vector& output);

/// Appends values to a list until they are many for their range and the number of groups. From then on it enters them
/// in an array with one bitmap or histogram per group. The values of a group are those of its list and its summary.
/// Not thread-safe.
class ValueCollector {
public:
    /// Bounds both the array and the lists.
    static constexpr uint64_t kMaxWordCount = 1 << 20;

    /// Without `summary_kind`, it only has lists.
    explicit ValueCollector(std::optional<SummaryKind> summary_kind) : summary_kind_(summary_kind) {}

    /// Requires a set without values. `sharing` can be nullptr.
    void SetSharing(SharedBitmaps* sharing) { sharing_ = sharing; }
    [[nodiscard]] const SharedBitmaps* GetSharing() const { return sharing_; }
    /// Ignores the values whose group is kNoMatch. The others must lie in `range`, and their groups below
    /// `group_count`. If `common_group` is set, they all share its bitmap.
    void AddValues(const uint32_t* groups, std::span<const int64_t> values, ValueRange range, size_t group_count,
                   std::optional<uint32_t> common_group);
    /// Like AddValues, for the `codes` that `mask` selects. Returns false, and adds none, unless they go to the array.
    bool TryAddCodes(const uint32_t* groups, std::span<const uint32_t> codes, const FrameOfReference& frame,
                     const RowMask& mask, size_t group_count, std::optional<uint32_t> common_group);
    /// Returns true if the lists have reached their share of the task's memory.
    [[nodiscard]] bool IsFull() const { return values_.size() >= kMaxWordCount; }
    /// Returns true if keeping the groups for further rows can pay: the lists are short enough to become an array.
    [[nodiscard]] bool HasSpareCapacity() const { return values_.size() <= kMaxWordCount / kMaxWordsPerValue; }
    /// Must precede the writes.
    void SortValues(size_t group_count);
    // These write one row for each of `count` groups.
    void WriteLists(size_t first_group, size_t count, duckdb::Vector& output) const;
    void WriteSummaries(size_t first_group, size_t count, duckdb::Vector& output) const;
    void ClearGroups();

private:
    /// Clearing and reading this many words costs less than one value's way through a list.
    static constexpr uint64_t kMaxWordsPerValue = 8;

    [[nodiscard]] int GetWordShift() const { return summary_kind_ == SummaryKind::kSet ? 6 : 0; }
    /// Extends the array to `range` and `group_count`, unless it would be too large.
    bool TryReserveArray(ValueRange range, size_t group_count);
    /// `locate(array_rows, array, elements)` calls LocateValues or LocateCodes for the `count` rows.
    void UpdateArray(const uint32_t* groups, size_t count, std::optional<uint32_t> common_group,
                     absl::FunctionRef<void(const uint32_t*, SummaryArray, uint32_t*)> locate);
    /// Returns no words for a row that the array does not have.
    [[nodiscard]] std::span<const uint64_t> GetWords(size_t array_row) const;
    void WriteSets(size_t first_group, size_t count, duckdb::Vector& output) const;

    std::optional<SummaryKind> summary_kind_;
    SharedBitmaps* sharing_ = nullptr;  ///< If set, the rows of the array are its bitmaps, and otherwise the groups.
    uint64_t added_value_count_ = 0;
    bool has_used_array_ = false;  ///< For any groups.
    // The lists.
    std::vector<int64_t> values_;
    std::vector<uint32_t> value_groups_;
    std::optional<ValueRange> list_range_;
    std::vector<int64_t> sorted_values_;
    std::vector<uint32_t> list_offsets_;  ///< By group, in `sorted_values_`.
    // The array, in the layout of SummaryArray.
    std::vector<uint64_t> words_;
    int64_t first_word_ = 0;  ///< The first value of a group, shifted by GetWordShift.
    uint64_t words_per_group_ = 0;
    size_t array_row_count_ = 0;
    size_t array_group_count_ = 0;  ///< Later groups have no values in the array.
};

}  // namespace splitplan
