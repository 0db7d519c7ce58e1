// A compressed column with random access.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <memory>
#include <string_view>

#include "scan/column_pager.hpp"

namespace splitplan {

/// Immutable, and independent of any DuckDB instance. Must be owned by a shared_ptr.
///
/// A column that owns its image is thread-safe. A *view* belongs to one task. If its image is on disk, each method
/// loads the pages that it needs, so it can block and throw, and it must not be called inside a DuckDB expression.
class EncodedColumn : public std::enable_shared_from_this<EncodedColumn> {
public:
    /// `image` must be the output of a ColumnEncoder for `type`.
    EncodedColumn(const duckdb::LogicalType& type, ColumnImage image);
    /// Creates a view of `column`, which must own its image and not have the encoding kBatches.
    explicit EncodedColumn(const std::shared_ptr<const EncodedColumn>& column);
    /// Creates a view of the image in `file`.
    EncodedColumn(duckdb::LogicalType type, const std::shared_ptr<const ImageFile>& file, PageReader read_pages,
                  const ScanPosition& position);
    EncodedColumn(const EncodedColumn&) = delete;
    EncodedColumn& operator=(const EncodedColumn&) = delete;

    [[nodiscard]] const duckdb::LogicalType& GetType() const { return type_; }
    [[nodiscard]] uint32_t GetRowCount() const { return header_.row_count; }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return memory_bytes_; }
    [[nodiscard]] ColumnEncoding GetEncoding() const { return header_.encoding; }
    [[nodiscard]] bool HasNulls() const { return header_.has_nulls; }
    /// Returns true if the image has sections after its head that can be read by page.
    [[nodiscard]] bool IsPageable() const {
        return header_.encoding != ColumnEncoding::kBatches && header_.head_bytes < header_.image_bytes;
    }
    /// Returns true for a view whose image is on disk.
    [[nodiscard]] bool IsPaged() const { return pager_ && resident_image_.size() < header_.image_bytes; }
    /// Returns the part of the image that is in memory. Empty for the encoding kBatches.
    [[nodiscard]] std::string_view GetResidentImage() const { return resident_image_; }
    /// See ColumnPager::GetUsedShare. Returns 1 unless this is a view.
    [[nodiscard]] double GetUsedShare() const { return pager_ ? pager_->GetUsedShare() : 1; }
    /// Returns the number of rows that a view has read, with repetitions.
    [[nodiscard]] std::optional<uint64_t> GetReadRowCount() const {
        return pager_ ? std::optional(pager_->GetReadRowCount()) : std::nullopt;
    }

    /// Starts to load this object into the CPU cache.
    void PrefetchHeader() const {
        for (const auto* line = reinterpret_cast<const char*>(this); line < reinterpret_cast<const char*>(&pager_);
             line += 64) {
            __builtin_prefetch(line);
        }
    }

    /// Decodes the selected rows into `output`, which must be flat and have no NULLs. It keeps this column alive.
    void ReadVector(RowSelection selection, duckdb::Vector& output) const;
    /// Requires a word type or the encoding kFrameOfReference.
    void ReadIntegers(RowSelection selection, IntegerVector& output) const;

    /// Returns true if rows have codes that UnpackCodes can read. Equal codes imply equal values.
    [[nodiscard]] bool HasNarrowCodes() const {
        return header_.encoding != ColumnEncoding::kBatches && header_.codes.bit_width <= 32;
    }
    [[nodiscard]] uint32_t GetCodeBitWidth() const { return header_.codes.bit_width; }
    /// The result holds the codes of `rows`, a RowSelection or a span of RowRun, and of the rows of earlier calls.
    /// The other codes are readable, but their values are unspecified.
    template <typename Rows>
    PackedArray GetCodes(const Rows& rows) const {  // NOLINT(modernize-use-nodiscard): a call can only load the rows.
        if (pager_) {
            pager_->LoadCodes(rows);
        }
        return GetSection(header_.codes);
    }
    /// Holds all codes, so it reads the whole column from disk.
    [[nodiscard]] PackedArray GetCodes() const { return GetCodes(std::array{RowRun{.end = header_.row_count + 1}}); }
    [[nodiscard]] const FrameOfReference& GetFrame() const { return header_.frame; }

    /// Like ReadVector, for the values of a kDictionary column that `codes` stand for.
    void ReadDictionary(std::span<const uint32_t> codes, duckdb::Vector& output) const;
    [[nodiscard]] PackedArray GetFingerprints() const { return LoadSection(header_.fingerprints); }
    /// Loads dictionary entries in one batch, which is faster than leaving that to GetHeapEntry.
    void LoadHeapEntries(std::span<const uint32_t> codes) const;
    [[nodiscard]] std::string_view GetHeapEntry(uint32_t index) const {
        if (IsPaged()) [[unlikely]] {
            return LoadHeapEntry(index);
        }
        const char* image = resident_image_.data();
        return SliceHeap(header_.heap_offsets.GetArray(image), image + header_.heap.offset, index);
    }

    [[nodiscard]] bool HasZoneMap() const { return header_.zones.value_count > 0; }
    /// See ImageHeader::zones.
    [[nodiscard]] PackedArray GetZoneMap() const { return GetSection(header_.zones); }

    /// Returns true if the codes ascend.
    [[nodiscard]] bool HasRunIndex() const { return header_.bucket_starts.value_count > 0; }
    /// Returns true if the run index has an entry for every possible code.
    [[nodiscard]] bool HasExactRunIndex() const {
        return HasRunIndex() && header_.bucket_shift == 0 && GetListedRunCount() == 0;
    }
    /// Returns the size of ImageHeader::run_codes.
    [[nodiscard]] uint32_t GetListedRunCount() const { return header_.run_codes.value_count; }
    [[nodiscard]] PackedArray GetRunCodes() const { return LoadSection(header_.run_codes); }
    /// See ImageHeader::bucket_starts.
    [[nodiscard]] PackedArray GetRunIndex() const { return LoadSection(header_.bucket_starts); }
    /// Replaces each of `codes`, which is at most `null_code`, with the number of rows whose code is smaller. Requires
    /// a run index.
    void FindFirstRows(std::span<uint64_t> codes) const;

private:
    /// Loads nothing.
    [[nodiscard]] PackedArray GetSection(const ImageSection& section) const {
        return section.GetArray(section.offset < resident_image_.size() ? resident_image_.data() : pager_->GetImage());
    }
    [[nodiscard]] const char* GetHeap() const { return duckdb::const_char_ptr_cast(GetSection(header_.heap).bytes); }
    [[nodiscard]] PackedArray LoadSection(const ImageSection& section) const;
    static std::string_view SliceHeap(PackedArray offsets, const char* heap, uint32_t index) {
        const uint64_t begin = offsets.GetValue(index);
        return {heap + begin, offsets.GetValue(index + 1) - begin};
    }
    [[nodiscard]] std::string_view LoadHeapEntry(uint32_t code) const;
    void RequestHeapEntry(uint32_t code) const;
    /// Loads what a search for each of `codes` in the buckets reads.
    void LoadBuckets(std::span<const uint64_t> codes) const;
    void CopyScatteredStrings(std::span<const uint32_t> rows, duckdb::Vector& output) const;
    void DecodeBatches(const duckdb::LogicalType& type);

    duckdb::LogicalType type_;
    ColumnImage image_;
    std::shared_ptr<const void> owner_;  ///< Of the `resident_image_` of a view.
    std::string_view resident_image_;
    ImageHeader header_ = ReadImageHeader(resident_image_);
    mutable std::optional<ColumnPager> pager_;     ///< Set in a view.
    std::unique_ptr<duckdb::Vector> flat_values_;  ///< Replaces the image of a kBatches column.
    uint64_t memory_bytes_ = sizeof(EncodedColumn);
};

/// Returns a range that holds the values of an integer-ordered column. The frame of a dictionary describes only codes.
inline ValueRange GetColumnRange(const EncodedColumn& column) {
    return column.GetEncoding() == ColumnEncoding::kFrameOfReference ? column.GetFrame().GetRange() : ValueRange();
}

using ColumnList = std::vector<std::shared_ptr<const EncodedColumn>>;

/// Resets the initialized `chunk` and fills it with `row_count` consecutive rows.
void ReadColumns(const ColumnList& columns, uint32_t first_row, size_t row_count, duckdb::DataChunk& chunk);

}  // namespace splitplan
