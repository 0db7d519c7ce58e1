#include "scan/derived_sections.hpp"

#include <hwy/base.h>

#include <algorithm>
#include <ranges>

namespace splitplan {
namespace {

void ComputeSortedCodes(const ImageHeader& header, const char* head, uint64_t row, std::span<uint64_t> codes) {
    const PackedArray starts = header.bucket_starts.GetArray(head);
    const uint64_t run_count = header.bucket_starts.value_count - 1;
    while (!codes.empty() && row < header.row_count) {
        const uint64_t run =
            *std::ranges::partition_point(std::views::iota(uint32_t{0}, static_cast<uint32_t>(run_count)),
                                          [&](uint32_t index) { return starts.GetValue(index + 1) <= row; });
        const size_t count = std::min(codes.size(), starts.GetValue(run + 1) - row);
        std::ranges::fill(codes.first(count),
                          header.run_codes.value_count > 0 ? header.run_codes.GetArray(head).GetValue(run) : run);
        codes = codes.subspan(count);
        row += count;
    }
    std::ranges::fill(codes, header.frame.null_code);
}

void ComputeSectionValues(const ImageHeader& header, const char* head, const ImageSection& section,
                          uint64_t first_index, std::span<uint64_t> values) {
    if (section.progression_step == 0) {
        ComputeSortedCodes(header, head, first_index, values);
        return;
    }
    for (size_t index = 0; index < values.size(); ++index) {
        values[index] = (first_index + index) * section.progression_step;
    }
}

}  // namespace

bool IsDerivedSection(const ImageHeader& header, const ImageSection& section) {
    const bool has_runs_in_head = header.bucket_starts.value_count > 0 &&
                                  (header.run_codes.value_count > 0 || header.bucket_shift == 0) &&
                                  std::max(header.bucket_starts.offset, header.run_codes.offset) < header.head_bytes;
    return section.progression_step > 0 || (&section == &header.codes && has_runs_in_head);
}

void ComputePages(const ImageHeader& header, const char* head, const ImageSection& section, PageRange range,
                  char* image) {
    const uint64_t begin = (range.begin * kImagePageBytes) - section.offset;
    const uint64_t end = (range.end * kImagePageBytes) - section.offset;
    const uint64_t end_index = hwy::DivCeil(end, section.bit_width) * 8;
    VectorArray<uint64_t> values;
    alignas(uint64_t) std::array<uint8_t, (kVectorSize * sizeof(uint64_t)) + PackedArray::kPaddingBytes> bytes;
    // Each group of 8 values starts at a byte.
    for (uint64_t index = begin / section.bit_width * 8; index < end_index; index += kVectorSize) {
        const auto block = std::span(values).first(std::min(kVectorSize, end_index - index));
        ComputeSectionValues(header, head, section, index, block);
        BitPacker(bytes.data(), section.bit_width).AppendValues(block);
        const uint64_t block_offset = index / 8 * section.bit_width;
        const uint64_t first_byte = std::max(begin, block_offset);
        const uint64_t end_byte = std::min(end, block_offset + (block.size() / 8 * section.bit_width));
        std::memcpy(image + section.offset + first_byte, &bytes[first_byte - block_offset], end_byte - first_byte);
    }
}

}  // namespace splitplan
