// Proposes the delimiter, quoting, title and header of a CSV file from its first rows. ProfileCsvFile then tests a
// proposal on all rows.
#pragma once

#include "ingest/csv/column_profile.hpp"
#include "ingest/csv/head.hpp"

namespace splitplan {

/// What the user has stated. Anything else is detected.
struct CsvLayoutOptions {
    std::optional<std::string> delimiter;
    std::optional<char> quote;
    std::optional<char> escape;
    std::optional<uint64_t> skipped_row_count;
    std::optional<bool> has_header;
    bool expects_no_header = false;  ///< Another file has none, so only an evident header is detected.
    bool pads_short_rows = false;
    std::vector<std::string> column_names;  ///< If not empty, the file has exactly these columns.
    /// With `column_names`: whether a column's type accepts a text, or nullopt for a type that accepts any.
    std::function<std::optional<bool>(size_t column_index, const std::string& text)> test_cast;
};

struct DetectedLayout {
    CsvLayout layout;
    HeadRow header;             ///< Without fields if the file has none.
    bool has_unit_row = false;  ///< The first row after the header looks like a second header.
};

/// Returns at least one layout, the most probable first. One without columns stands for a file without rows.
std::vector<DetectedLayout> DetectCsvLayouts(CsvHead head, const CsvLayoutOptions& options,
                                             const CsvNotation& notation);

/// Returns true if a space follows every delimiter in the first rows of `text`.
bool HasPaddedFields(std::string_view text, const CsvSyntax& syntax, bool has_header);

}  // namespace splitplan
