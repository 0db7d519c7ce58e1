// Reads CSV text as batches of rows that have a fixed number of fields.
#pragma once

#include "ingest/csv/tokenizer.hpp"

namespace splitplan {

/// Where the rows of a file are, and how they are split.
struct CsvLayout {
    CsvSyntax syntax;
    size_t column_count = 0;
    bool pads_short_rows = false;
    /// For a detected syntax without quotes: a field within double quotes contradicts it.
    bool rejects_quoted_fields = false;
    bool skips_comments = false;     ///< Lines that start with '#', unless they can be rows.
    bool skips_empty_lines = false;  ///< Also if there is only one column.
    uint64_t data_offset = 0;        ///< Of the first row after the title and the header.
    uint64_t data_line_number = 1;

    bool operator==(const CsvLayout&) const = default;
};

/// Omits empty fields after the last column, and blank lines unless there is only one column. Not thread-safe.
class CsvRowReader {
public:
    /// Reads the rows of `text` that start before `end_offset`. See CsvTokenizer for the other parameters.
    CsvRowReader(const CsvLayout& layout, std::string_view text, size_t end_offset, bool is_complete,
                 uint64_t line_number);

    /// Replaces the batch with up to STANDARD_VECTOR_SIZE rows. Returns false at the end. Throws CsvDefect.
    bool ReadBatch();

    [[nodiscard]] size_t GetRowCount() const { return line_numbers_.size(); }
    [[nodiscard]] const CsvField& GetField(size_t row_index, size_t column_index) const {
        return fields_[(row_index * layout_.column_count) + column_index];
    }
    [[nodiscard]] uint64_t GetLineNumber(size_t row_index) const { return line_numbers_[row_index]; }
    [[nodiscard]] const CsvTokenizer& GetTokenizer() const { return tokenizer_; }

private:
    /// `line` starts with the row that was read last. Throws CsvDefect if it can be both a comment and a row.
    [[nodiscard]] bool IsComment(std::string_view line, uint64_t line_number, size_t field_count) const;

    const CsvLayout& layout_;
    std::string_view text_;
    size_t end_offset_;
    CsvTokenizer tokenizer_;
    std::vector<CsvField> fields_;
    std::vector<uint64_t> line_numbers_;
};

}  // namespace splitplan
