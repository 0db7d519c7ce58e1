// How the CSV files of a load are written.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace splitplan {

struct CsvOptions {
    std::string delimiter;  ///< Empty: detected for each file.
    std::string encoding = "utf-8";
    uint64_t skipped_row_count = 0;
    std::optional<bool> has_header;        ///< Unset: there is a header, and one that looks like data is refused.
    std::optional<bool> keeps_empty_rows;  ///< Unset: a row that has only delimiters is refused.
    std::string decimal_separator = ".";
    std::string thousands_separator;
    std::string date_format;  ///< For strptime. Empty: ISO 8601, or a detected format.
    std::string timestamp_format;
    std::vector<std::string> null_texts;  ///< In addition to an empty field.
    bool keeps_summary_rows = false;      ///< If false, a row that looks like totals or units is refused.
};

}  // namespace splitplan
