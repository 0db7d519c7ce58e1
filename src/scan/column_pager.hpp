// Translates one task's accesses to a column into the pages that they need.
#pragma once

#include <optional>

#include "scan/page_buffer.hpp"

namespace splitplan {

/// How far a scan is through the candidate rows of a row group.
struct ScanPosition {
    std::span<RowRun> remaining_runs;
    uint64_t visited_row_count = 0;
    uint64_t run_row_count = 0;  ///< The rows that a run index has selected, before zone maps and secondary indexes.
};

/// Returns the pages that decoding the ascending `runs` reads first: those of their codes or, if the header implies the
/// codes and the offsets, those of their dictionary entries.
std::vector<PageRange> ListFirstPages(const ImageHeader& header, std::span<const RowRun> runs);

/// It also estimates the cost of the accesses in bytes, in the same way whether or not the image is in memory, so that
/// the cache can compare columns. Not thread-safe.
class ColumnPager {
public:
    /// For an image that is in memory.
    explicit ColumnPager(const ImageHeader& header) : header_(header), resident_bytes_(header.image_bytes) {}
    /// For an image of which only the head is in memory. `position` only guides read-ahead.
    ColumnPager(const ImageHeader& header, const char* head, PageReader read_pages, const ScanPosition& position);

    /// Loads the codes of the rows. If the scan needs most pages of its candidates, a miss reads ahead.
    void LoadCodes(RowSelection selection);
    void LoadCodes(std::span<const RowRun> runs);
    /// Loads the offsets of the dictionary entries, and counts the entries as used.
    void LoadHeapOffsets(std::span<const uint32_t> codes);
    /// Returns true if `selection` is a few ascending rows, each with its own dictionary entry on disk.
    [[nodiscard]] bool AreEntriesScattered(RowSelection selection) const;
    /// Copies the dictionary entries of such rows to `allocate(index, byte_count)`, and retains no pages of the heap.
    void CopyScatteredEntries(std::span<const uint32_t> rows, absl::FunctionRef<char*(size_t, uint64_t)> allocate);
    void LoadSection(const ImageSection& section);

    /// Adds the values from index `begin` to `end` to the next call of LoadPages. Counts no use.
    void RequestValues(const ImageSection& section, uint64_t begin, uint64_t end) {
        if (section.offset >= resident_bytes_ && begin < end) {
            pages_->RequestBytes(section.offset + (begin * section.bit_width / 8),
                                 section.offset + (((end * section.bit_width) + 7) / 8));
        }
    }
    /// Waits for the requests, which must all be for `section`. If they continue a sequential read, it reads ahead.
    void LoadPages(const ImageSection& section);
    void CountUsedBytes(uint64_t byte_count) { other_used_bytes_ += byte_count; }

    /// Returns the buffer for the sections after the head. Requires an image that is not in memory.
    const char* GetImage() { return pages_->GetImage(); }
    /// Returns the estimated share of the image that the accesses have needed, from 0 to 1.
    [[nodiscard]] double GetUsedShare() const;
    [[nodiscard]] uint64_t GetReadRowCount() const { return read_row_count_; }

private:
    /// Requests `value_count` values from each of `indexes`.
    void RequestScatteredValues(const ImageSection& section, std::span<const uint32_t> indexes, uint32_t value_count);
    /// Counts the cost of moving from the previous rows to these.
    void CountGap(uint32_t begin_row, uint32_t end_row);
    void FinishCodeLoad();
    /// Reads or computes the requested pages, which lie in `section`.
    void FillPages(const ImageSection& section);

    const ImageHeader& header_;
    uint64_t resident_bytes_;
    const char* head_ = nullptr;
    PageReader read_pages_;
    std::unique_ptr<PageBuffer> pages_;
    const ScanPosition* position_ = nullptr;
    std::vector<uint64_t> loaded_section_offsets_;
    uint32_t last_end_row_ = 0;
    uint64_t read_row_count_ = 0;
    uint64_t used_code_bytes_ = 0;
    uint64_t other_used_bytes_ = 0;
};

}  // namespace splitplan
