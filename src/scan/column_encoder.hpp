// Transcodes a stream of DuckDB vectors into a column image.
#pragma once

#include <duckdb/common/types/vector.hpp>

#include "scan/build_scheduler.hpp"
#include "scan/column_image.hpp"
#include "scan/integer_buffer.hpp"
#include "scan/string_table.hpp"

namespace splitplan {

/// Not thread-safe.
class ColumnEncoder {
public:
    /// With `builds_zone_map`, a long unsorted column with the encoding kFrameOfReference gets a zone map.
    explicit ColumnEncoder(const duckdb::LogicalType& type, bool builds_zone_map = false);

    /// Saves the copies of a growing dictionary whose entries total at most `byte_count`.
    void ReserveDictionary(uint64_t byte_count) { dictionary_.ReserveHeap(byte_count); }
    /// Appends at most kVectorSize rows. Throws LIMIT_EXCEEDED beyond kMaxColumnRowCount rows in total.
    void AppendVector(duckdb::Vector& vector, size_t row_count, const BuildScheduler& scheduler = {});
    [[nodiscard]] ColumnImage BuildImage(const BuildScheduler& scheduler = {}) const;

private:
    void SwitchToDictionary();
    void AppendDictionaryCodes(duckdb::Vector& vector, size_t row_count);
    /// Returns the code of an entry that equals `bytes`. Codes are assigned in order of first occurrence.
    uint32_t AssignCode(std::string_view bytes);
    void AppendBatch(duckdb::Vector& vector, size_t row_count);
    [[nodiscard]] ImageHeader PlanImage() const;
    void WriteCodes(const ImageHeader& header, ColumnImage& image, const BuildScheduler& scheduler) const;
    void WriteDictionary(const ImageHeader& header, ColumnImage& image, const BuildScheduler& scheduler) const;

    duckdb::LogicalType type_;
    ColumnEncoding encoding_;
    bool builds_zone_map_;
    uint32_t row_count_ = 0;
    IntegerBuffer integers_;  ///< The values or the dictionary codes.
    StringTable dictionary_;
    size_t dictionary_hit_count_ = 0;
    uint32_t last_code_ = 0;
};

}  // namespace splitplan
