// Decides how a CSV column is read from the kinds of all of its values, whatever their order.
#pragma once

#include "ingest/csv/row_reader.hpp"
#include "ingest/csv/value_kind.hpp"

namespace splitplan {

struct ValueExample {
    uint32_t kinds = 0;
    uint64_t line_number = 0;
    std::string text;
    size_t file_index = 0;
};

/// Why a column has more than one reading.
enum class Ambiguity : uint8_t {
    kNone,
    kSeparators,      ///< 1,200 is a fraction, an integer or text.
    kSymbols,         ///< $5 is a number or text.
    kPrecision,       ///< No type holds all values exactly.
    kMissingValue,    ///< n/a is NULL or text.
    kDateOrder,       ///< Several formats fit all values.
    kDateFormat,      ///< No format fits all values.
    kRepeatedHeader,  ///< A value is the column's name.
};

struct ColumnReading {
    /// SQLNULL if the column has no value. With an ambiguity, the type of the readings other than text.
    duckdb::LogicalType type = duckdb::LogicalTypeId::VARCHAR;
    uint32_t date_formats = 0;  ///< Those that fit all values; 0 for dates of kStandardDateKinds.
    Ambiguity ambiguity = Ambiguity::kNone;
    ValueExample example;  ///< Shows the ambiguity, or the text that makes a column of numbers or dates VARCHAR.
};

class ColumnProfile {
public:
    /// `text` is not NULL.
    void AddValue(std::string_view text, uint64_t line_number, const CsvNotation& notation, std::string_view name);
    /// Adds one column of the current batch of `rows`.
    void AddBatch(const CsvRowReader& rows, size_t column_index, const CsvNotation& notation, std::string_view name);
    /// Adds the values of `other`, whose line numbers are relative to `line_offset` in the file at `file_index`.
    void AddProfile(const ColumnProfile& other, uint64_t line_offset, size_t file_index = 0);

    [[nodiscard]] uint32_t GetKinds() const { return kinds_; }
    [[nodiscard]] ColumnReading ChooseReading() const;

private:
    [[nodiscard]] ColumnReading MakeReading(duckdb::LogicalType type, Ambiguity ambiguity,
                                            uint32_t example_kinds) const;
    [[nodiscard]] ColumnReading ChooseNumberReading(uint32_t kinds) const;
    [[nodiscard]] ColumnReading ChooseDateReading(uint32_t kinds) const;

    uint32_t kinds_ = 0;  ///< Incomplete once it has kOtherText, which decides the reading.
    uint32_t date_formats_ = UINT32_MAX;
    uint32_t text_count_ = 0;
    std::vector<ValueExample> examples_;  ///< The first value of each kind.
};

/// Returns the reading of one column in each of several files; all have the same type. Each file has its own date
/// format. An element of `profiles` is null if the file lacks the column.
std::vector<ColumnReading> ChooseCommonReadings(const std::vector<const ColumnProfile*>& profiles);

}  // namespace splitplan
