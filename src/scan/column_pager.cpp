#include "scan/column_pager.hpp"

#include <algorithm>

#include "scan/derived_sections.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kPageBits = 8 * kImagePageBytes;
/// Starting another read costs as much CPU time as reading and verifying this many further bits.
constexpr uint64_t kReadOverheadBits = 8 * kPageBits;
/// With this number of uniformly scattered rows per page, 95% of the pages hold one.
constexpr uint64_t kMinReadAheadRowsPerPage = 3;
/// Fewer rows do not show their density.
constexpr uint64_t kMinReadAheadRowCount = 8;
/// In candidate rows. The window grows gradually, because a filter without an index can pass only the first of them.
constexpr uint64_t kMinReadAheadWindow = 1 << 16;
constexpr uint64_t kReadAheadWindowGrowth = 4;
/// Copying the entries of rows this far apart costs less than the page faults of a buffer for the whole heap.
constexpr uint64_t kMinScatteredRowDistance = 32;

/// Estimates the cost in bytes of reading the values at `indexes` after the first, from a sample of their gaps.
uint64_t EstimatePageBytes(std::span<const uint32_t> indexes, uint64_t bits_per_value) {
    constexpr size_t kSampleCount = 16;
    const size_t stride = (indexes.size() / kSampleCount) + 1;
    uint64_t gap_bits = 0;
    for (size_t index = 1; index < indexes.size(); index += stride) {
        const auto [low, high] = std::minmax(indexes[index - 1], indexes[index]);
        gap_bits += std::min((high - low) * bits_per_value, kReadOverheadBits);
    }
    return gap_bits * stride / 8;
}

}  // namespace

std::vector<PageRange> ListFirstPages(const ImageHeader& header, std::span<const RowRun> runs) {
    const bool reads_heap = header.codes.progression_step == 1 && header.heap_offsets.progression_step > 0;
    const ImageSection& section = reads_heap ? header.heap : header.codes;
    const uint64_t row_bits = reads_heap ? uint64_t{8} * header.heap_offsets.progression_step : section.bit_width;
    std::vector<PageRange> ranges;
    if (section.offset >= header.head_bytes && !IsDerivedSection(header, section)) {
        ranges.reserve(std::min(runs.size(), header.image_bytes / kImagePageBytes));
        for (const RowRun& run : runs) {
            AppendPages(section.offset + (run.begin * row_bits / 8), section.offset + (((run.end * row_bits) + 7) / 8),
                        ranges);
        }
    }
    return ranges;
}

ColumnPager::ColumnPager(const ImageHeader& header, const char* head, PageReader read_pages,
                         const ScanPosition& position)
    : header_(header),
      resident_bytes_(header.head_bytes),
      head_(head),
      read_pages_(std::move(read_pages)),
      pages_(std::make_unique<PageBuffer>(header.image_bytes)),
      position_(&position) {}

void ColumnPager::LoadCodes(RowSelection selection) {
    if (selection.is_contiguous) {
        const RowRun run{.begin = selection.rows[0], .end = static_cast<uint32_t>(selection.rows[0] + selection.count)};
        LoadCodes(std::span(&run, 1));
        return;
    }
    if (selection.count > 0) {
        CountGap(selection.rows[0], selection.rows[selection.count - 1] + 1);
    }
    read_row_count_ += selection.count;
    used_code_bytes_ += EstimatePageBytes({selection.rows, selection.count}, header_.codes.bit_width);
    if (header_.codes.offset >= resident_bytes_) {
        RequestScatteredValues(header_.codes, {selection.rows, selection.count}, /*value_count=*/1);
        FinishCodeLoad();
    }
}

void ColumnPager::LoadCodes(std::span<const RowRun> runs) {
    uint64_t row_count = 0;
    for (const RowRun& run : runs) {
        row_count += run.end - run.begin;
        CountGap(run.begin, run.end);
        RequestValues(header_.codes, run.begin, run.end);
    }
    read_row_count_ += row_count;
    used_code_bytes_ += row_count * header_.codes.bit_width / 8;
    if (header_.codes.offset >= resident_bytes_) {
        FinishCodeLoad();
    }
}

void ColumnPager::CountGap(uint32_t begin_row, uint32_t end_row) {
    const uint64_t gap_row_count = begin_row - std::min(begin_row, last_end_row_);
    const uint64_t gap_bits = last_end_row_ == 0 ? kReadOverheadBits : gap_row_count * header_.codes.bit_width;
    used_code_bytes_ += std::min(gap_bits, kReadOverheadBits) / 8;
    last_end_row_ = end_row;
}

void ColumnPager::FinishCodeLoad() {
    const uint64_t visited_page_count = position_->visited_row_count * header_.codes.bit_width / kPageBits;
    if (pages_->HasRequests() &&
        read_row_count_ >= std::max(kMinReadAheadRowCount, visited_page_count * kMinReadAheadRowsPerPage)) {
        uint64_t limit = std::max(kMinReadAheadWindow, position_->visited_row_count * kReadAheadWindowGrowth);
        for (const RowRun& run : position_->remaining_runs) {
            const uint64_t length = std::min<uint64_t>(limit, run.end - run.begin);
            RequestValues(header_.codes, run.begin, run.begin + length);
            limit -= length;
        }
    }
    FillPages(header_.codes);
}

void ColumnPager::LoadHeapOffsets(std::span<const uint32_t> codes) {
    const uint64_t entry_bits = 8 * header_.heap.value_count / header_.heap_offsets.value_count;
    CountUsedBytes(kImagePageBytes + EstimatePageBytes(codes, entry_bits + header_.heap_offsets.bit_width));
    if (header_.heap_offsets.offset >= resident_bytes_) {
        RequestScatteredValues(header_.heap_offsets, codes, /*value_count=*/2);
        LoadPages(header_.heap_offsets);
    }
}

bool ColumnPager::AreEntriesScattered(RowSelection selection) const {
    const std::span rows(selection.rows, selection.count);
    return header_.heap.offset >= resident_bytes_ && header_.codes.progression_step == 1 && !rows.empty() &&
           !selection.has_null_row && (rows.size() == 1 || !selection.is_contiguous) &&
           rows.back() - rows.front() >= kMinScatteredRowDistance * (rows.size() - 1) &&
           std::ranges::adjacent_find(rows, std::greater_equal()) == rows.end();
}

void ColumnPager::CopyScatteredEntries(std::span<const uint32_t> rows,
                                       absl::FunctionRef<char*(size_t, uint64_t)> allocate) {
    struct Entry {
        uint64_t begin = 0;
        uint64_t end = 0;
        char* destination = nullptr;
    };
    const ImageSection& offsets = header_.heap_offsets;
    read_row_count_ += rows.size();
    if (offsets.progression_step == 0) {
        LoadHeapOffsets(rows);
    } else {
        CountUsedBytes(kImagePageBytes + EstimatePageBytes(rows, uint64_t{8} * offsets.progression_step));
    }
    const auto get_offset = [&](uint64_t row) {
        return offsets.progression_step > 0
                   ? row * offsets.progression_step
                   : offsets.GetArray(offsets.offset < resident_bytes_ ? head_ : GetImage()).GetValue(row);
    };
    std::vector<Entry> entries(rows.size());
    std::vector<PageRange> ranges;
    for (size_t index = 0; index < rows.size(); ++index) {
        Entry& entry = entries[index];
        entry.begin = header_.heap.offset + get_offset(rows[index]);
        entry.end = header_.heap.offset + get_offset(rows[index] + 1);
        entry.destination = allocate(index, entry.end - entry.begin);
        AppendPages(entry.begin, entry.end, ranges);
    }
    auto first_entry = entries.begin();
    read_pages_(ranges, [&](uint32_t page, std::string_view bytes) {
        const uint64_t page_begin = page * kImagePageBytes;
        first_entry = std::find_if(first_entry, entries.end(), [&](Entry entry) { return entry.end > page_begin; });
        for (auto entry = first_entry; entry != entries.end() && entry->begin < page_begin + bytes.size(); ++entry) {
            const uint64_t begin = std::max(entry->begin, page_begin);
            bytes.copy(entry->destination + (begin - entry->begin), entry->end - begin, begin - page_begin);
        }
    });
}

void ColumnPager::LoadSection(const ImageSection& section) {
    if (section.offset < header_.head_bytes || std::ranges::count(loaded_section_offsets_, section.offset) > 0) {
        return;
    }
    loaded_section_offsets_.push_back(section.offset);
    CountUsedBytes(section.GetByteCount());
    if (pages_) {
        pages_->RequestBytes(section.offset, section.offset + section.GetByteCount());
        FillPages(section);
    }
}

void ColumnPager::LoadPages(const ImageSection& section) {
    if (pages_) {
        pages_->RequestFollowingPages(section);
        FillPages(section);
    }
}

void ColumnPager::FillPages(const ImageSection& section) {
    if (!pages_->HasRequests()) {
        return;
    }
    pages_->LoadPages([&](std::span<const PageRange> ranges, char* image) {
        if (!IsDerivedSection(header_, section)) {
            read_pages_(ranges, [&](uint32_t page, std::string_view bytes) {
                bytes.copy(image + (page * kImagePageBytes), bytes.size());
            });
            return;
        }
        for (const PageRange range : ranges) {
            ComputePages(header_, head_, section, range, image);
        }
    });
}

void ColumnPager::RequestScatteredValues(const ImageSection& section, std::span<const uint32_t> indexes,
                                         uint32_t value_count) {
    constexpr size_t kBlockSize = 128;
    for (size_t first = 0; first < indexes.size(); first += kBlockSize) {
        const auto block = indexes.subspan(first, std::min(kBlockSize, indexes.size() - first));
        // Most blocks lie within one extent of loaded pages, which a vectorized loop confirms.
        const auto [begin, end] =
            pages_->FindLoadedExtent(section.offset + (uint64_t{block[0]} * section.bit_width / 8));
        const auto count_bits = [&](uint64_t offset) {
            return 8 * (std::max(offset, section.offset) - section.offset);
        };
        const auto minimum = static_cast<int32_t>((count_bits(begin) + section.bit_width - 1) / section.bit_width);
        const auto maximum =
            static_cast<int32_t>(std::min(count_bits(end) / section.bit_width, section.value_count) - value_count);
        int32_t distance_bits = 0;
        for (const uint32_t index : block) {
            distance_bits |= (static_cast<int32_t>(index) - minimum) | (maximum - static_cast<int32_t>(index));
        }
        if (distance_bits < 0) {
            for (const uint32_t index : block) {
                RequestValues(section, index, uint64_t{index} + value_count);
            }
        }
    }
}

double ColumnPager::GetUsedShare() const {
    const uint64_t code_bytes = header_.codes.offset >= header_.head_bytes ? header_.codes.GetByteCount() : 0;
    const uint64_t other_bytes = header_.image_bytes - header_.head_bytes - code_bytes;
    return static_cast<double>(header_.head_bytes + std::min(used_code_bytes_, code_bytes) +
                               std::min(other_used_bytes_, other_bytes)) /
           static_cast<double>(header_.image_bytes);
}

}  // namespace splitplan
