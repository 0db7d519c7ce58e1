// Loads a part of a RowMask as a SIMD mask. Included once per instruction set, after hwy/foreach_target.h.
#if defined(SPLITPLAN_ROW_MASK_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef SPLITPLAN_ROW_MASK_LANES
#undef SPLITPLAN_ROW_MASK_LANES
#else
#define SPLITPLAN_ROW_MASK_LANES
#endif

#include <hwy/highway.h>

#include "scan/mask_kernels.hpp"

HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {

/// `index` must be a multiple of the lane count.
template <typename Tag>
HWY_INLINE hwy::HWY_NAMESPACE::Mask<Tag> LoadMask(Tag lanes, const RowMask& mask, size_t index) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(mask.words.data()) + (index / 8);
    if constexpr (hwy::HWY_NAMESPACE::MaxLanes(Tag()) >= 8) {
        return hwy::HWY_NAMESPACE::LoadMaskBits(lanes, bytes);
    }
    const std::array<uint8_t, 8> shifted_bytes{static_cast<uint8_t>(*bytes >> (index % 8))};
    return hwy::HWY_NAMESPACE::LoadMaskBits(lanes, shifted_bytes.data());
}

}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
