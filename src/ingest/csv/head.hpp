// The first rows of a CSV file, from which its layout is detected.
#pragma once

#include "ingest/csv/source.hpp"
#include "ingest/csv/tokenizer.hpp"

namespace splitplan {

inline constexpr size_t kMaxHeadRowCount = 256;

struct HeadRow {
    struct Field {
        std::string text;
        bool is_quoted = false;
    };

    [[nodiscard]] bool IsBlank() const { return fields.size() == 1 && !fields[0].is_quoted && CountUsedFields() == 0; }
    /// Omits the blank fields at the end.
    [[nodiscard]] size_t CountUsedFields() const {
        size_t count = fields.size();
        while (count > 0 && TrimSpaces(fields[count - 1].text).empty()) {
            --count;
        }
        return count;
    }

    std::vector<Field> fields;
    size_t offset = 0;
    uint64_t line_number = 0;
    bool has_defect = false;  ///< Its first line is split without regard to quotes.
};

/// The start of a file, from a row on.
struct CsvHead {
    std::string_view text;
    size_t offset = 0;
    uint64_t line_number = 1;
    bool is_complete = true;
};

/// Returns kMaxHeadRowCount lines after `skipped_line_count`, unless the file or a size limit ends them earlier. Omits
/// a byte-order mark. The text is stored in `buffer`.
CsvHead ReadCsvHead(const CsvSource& source, uint64_t skipped_line_count, std::string& buffer);

/// Reads the row at the start of `head`, and removes it. Returns nullopt if no whole row remains.
std::optional<HeadRow> TakeHeadRow(CsvHead& head, CsvSyntax syntax);

/// Returns up to kMaxHeadRowCount rows that are not blank.
std::vector<HeadRow> ReadHeadRows(CsvHead head, const CsvSyntax& syntax);

/// Throws CsvDefect unless the fields of `header` are valid UTF-8.
void RequireUtf8Header(const HeadRow& header);

/// Returns the names that DuckDB gives to the columns of a file without a header.
std::vector<std::string> GenerateColumnNames(size_t column_count);

/// Returns the delimiter of a row such as "sep=;", or an empty string.
std::string_view ParseDelimiterDeclaration(std::string_view row);

}  // namespace splitplan
