// The layout of an encoded column. The same bytes serve in memory and in the disk cache.
#pragma once

#include <cstdint>
#include <string>

#include "scan/huge_page_allocator.hpp"
#include "scan/kernels.hpp"

namespace splitplan {

/// Part of every cache key. Increment it when the layout or the batch format changes.
inline constexpr uint32_t kColumnImageVersion = 2;

enum class ColumnEncoding : uint8_t {
    kFrameOfReference,  ///< A code per row; see FrameOfReference.
    kDictionary,        ///< A code per row, the index of a heap entry with its ValueBytes. Entries can repeat.
    kBatches,           ///< No codes. Each heap entry is an encoded batch. For nested types.
};

/// Locates a PackedArray within the image.
struct ImageSection {
    uint64_t offset = 0;
    uint64_t value_count = 0;
    uint32_t bit_width = 1;
};

/// The start of an image.
struct ImageHeader {
    ColumnEncoding encoding = ColumnEncoding::kBatches;
    bool has_nulls = false;
    uint8_t bucket_shift = 0;
    uint32_t row_count = 0;
    FrameOfReference frame;
    ImageSection codes;  ///< One per row, then one `null_code`.
    /// The run index, present if the codes ascend: entry i is the first row for which `code >> bucket_shift` >= i.
    ImageSection bucket_starts;
    ImageSection heap_offsets;  ///< The boundaries of the heap entries.
    ImageSection fingerprints;  ///< One per dictionary entry, then kMaxFingerprint.
    uint64_t heap_offset = 0;
};

using ColumnImage = std::basic_string<char, std::char_traits<char>, HugePageAllocator<char>>;

}  // namespace splitplan
