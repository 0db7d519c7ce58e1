#include "worker/operators/shared_bitmaps.hpp"

#include <algorithm>

namespace splitplan {

bool SharedBitmaps::BindDigits(const GroupCoder& coder) {
    digits_.clear();
    bitmaps_by_cell_.clear();
    group_bitmaps_ = {kNoMatch};
    for (const GroupCoder::Digit& digit : coder.ListCodeDigits()) {
        const DimensionLookup* lookup =
            pipeline_.GetSelector().FindLookup(pipeline_.GetBatch().GetSourceIndex(digit.slot));
        if (lookup != nullptr && lookup->key_slot == value_slot_) {
            digits_.push_back({digit, lookup});
        }
    }
    return !digits_.empty();
}

bool SharedBitmaps::AreDependent(std::span<const GroupCoder::Digit> digits) const {
    return std::ranges::all_of(digits, [&](const GroupCoder::Digit& digit) {
        return std::ranges::count(digits_, digit.slot, &GroupCoder::Digit::slot) > 0;
    });
}

std::span<const uint32_t> SharedBitmaps::AssignBitmaps() {
    while (group_bitmaps_.size() <= groups_.GetGroupCount()) {
        uint32_t cell = groups_.group_cells[group_bitmaps_.size() - 1];
        for (const DependentDigit& digit : digits_) {
            cell -= digit.GetCode(cell) * digit.stride;
        }
        group_bitmaps_.back() = bitmaps_by_cell_.try_emplace(cell, bitmaps_by_cell_.size()).first->second;
        group_bitmaps_.push_back(kNoMatch);
    }
    return group_bitmaps_;
}

void SharedBitmaps::KeepGroupValues(size_t group, int64_t first_word, std::span<uint64_t> words) const {
    for (const DependentDigit& digit : digits_) {
        digit.lookup->GetCodeArray(pipeline_.GetBatch().GetStorage(digit.slot), pipeline_.GetTask().build_scheduler)
            .KeepKeysWithCode(digit.GetCode(groups_.group_cells[group]), first_word, words);
    }
}

}  // namespace splitplan
