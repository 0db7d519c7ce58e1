// The layout of an encoded column. The same bytes serve in memory and in the disk cache.
#pragma once

#include <cstdint>
#include <string>

#include "scan/huge_page_allocator.hpp"
#include "scan/kernels.hpp"

namespace splitplan {

/// Part of every cache key. Increment it when the layout or the batch format changes.
inline constexpr uint32_t kColumnImageVersion = 3;

/// The unit in which an image is checksummed and read from disk.
inline constexpr uint64_t kImagePageBytes = 4096;
/// The *head* of an image is its header, its zone map and every section of at most this size. It is read whole.
/// Each other section starts at a page.
inline constexpr uint64_t kMaxHeadSectionBytes = 32 << 10;
/// The rows that one entry of a zone map describes.
inline constexpr uint32_t kZoneRowCount = 1024;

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
    uint32_t progression_step = 0;  ///< If set, value i is `i * progression_step`.

    [[nodiscard]] PackedArray GetArray(const char* image) const {
        return {.bytes = reinterpret_cast<const uint8_t*>(image) + offset, .bit_width = bit_width};
    }
    [[nodiscard]] uint64_t GetByteCount() const { return PackedArray::GetByteCount(value_count, bit_width); }
};

/// The start of an image.
struct ImageHeader {
    ColumnEncoding encoding = ColumnEncoding::kBatches;
    bool has_nulls = false;
    uint8_t bucket_shift = 0;
    uint8_t padding = 0;
    uint32_t row_count = 0;
    FrameOfReference frame;
    ImageSection codes;  ///< One per row, then one `null_code`.
    /// The run index, present if the codes ascend. With `run_codes`, entry i is the first row of run i. Otherwise, it
    /// is the first row for which `code >> bucket_shift` >= i. The last entry is the row count.
    ImageSection bucket_starts;
    ImageSection run_codes;     ///< The distinct codes, if few of the possible ones occur.
    ImageSection zones;         ///< The smallest and the largest code of each zone, without NULLs unless all are.
    ImageSection heap_offsets;  ///< The boundaries of the heap entries.
    ImageSection fingerprints;  ///< One per dictionary entry.
    ImageSection heap;          ///< Of bytes.
    uint64_t head_bytes = 0;
    uint64_t image_bytes = 0;
};

// Transcoding a column again must yield the same bytes, because they replace a damaged page.
static_assert(std::has_unique_object_representations_v<ImageHeader>);

inline ImageHeader ReadImageHeader(std::string_view image) {
    ImageHeader header;
    std::memcpy(&header, image.data(), sizeof(header));
    return header;
}

using ColumnImage = std::basic_string<char, std::char_traits<char>, HugePageAllocator<char>>;

}  // namespace splitplan
