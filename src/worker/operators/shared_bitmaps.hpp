// Lets the groups of a distinct count share bitmaps if a dimension divides its values among them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "worker/operators/dense_groups.hpp"
#include "worker/operators/group_coder.hpp"

namespace splitplan {

/// If the counted column is the unique key of a dimension, a value determines the group digits that come from that
/// dimension. Groups that differ only in these *dependent* digits have disjoint sets, so they use one bitmap, which is
/// divided when they are written. Not thread-safe.
class SharedBitmaps {
public:
    SharedBitmaps(ScanPipeline& pipeline, const DenseGroups& groups, Slot value_slot)
        : pipeline_(pipeline), groups_(groups), value_slot_(pipeline.GetBatch().GetUncastSlot(value_slot)) {}

    /// Call it whenever `coder` has been bound while no groups exist. Returns false if no digit is dependent. The other
    /// methods require that it has returned true.
    bool BindDigits(const GroupCoder& coder);
    [[nodiscard]] bool AreDependent(std::span<const GroupCoder::Digit> digits) const;
    /// Returns the index of each group's bitmap, and then kNoMatch. Bitmaps are numbered from 0.
    std::span<const uint32_t> AssignBitmaps();
    /// Counts those that AssignBitmaps has returned.
    [[nodiscard]] size_t GetBitmapCount() const { return bitmaps_by_cell_.size(); }
    /// Clears the values of the other groups in a copy of the bitmap of `group`, which starts at `64 * first_word`.
    void KeepGroupValues(size_t group, int64_t first_word, std::span<uint64_t> words) const;

private:
    struct DependentDigit : GroupCoder::Digit {
        const DimensionLookup* lookup = nullptr;

        [[nodiscard]] uint32_t GetCode(uint32_t cell) const { return cell / stride % code_count; }
    };

    ScanPipeline& pipeline_;
    const DenseGroups& groups_;
    Slot value_slot_;
    std::vector<DependentDigit> digits_;
    absl::flat_hash_map<uint32_t, uint32_t> bitmaps_by_cell_;  ///< By a cell whose dependent digits are 0.
    std::vector<uint32_t> group_bitmaps_;
};

}  // namespace splitplan
