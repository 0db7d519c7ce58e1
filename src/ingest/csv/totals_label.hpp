// Finds the row of totals that spreadsheets and reports add below their data.
#pragma once

#include "ingest/csv/source.hpp"

namespace splitplan {

/// Returns the lines with a digit among the last 64 KiB of `source`. Their text is stored in `buffer`.
std::vector<std::string_view> ReadLastNumberLines(const CsvSource& source, std::string& buffer);

/// The result is approximate, because every possible delimiter separates fields, even within quotes.
std::vector<std::string_view> SplitNonEmptyFields(std::string_view line);

/// Returns an empty string if no field of `line` is a label of totals.
std::string FindTotalsLabel(std::string_view line);

/// Returns the label of totals in the last of `lines`, unless the line before it has one too; else an empty string.
std::string FindLastTotalsLabel(const std::vector<std::string_view>& lines);

}  // namespace splitplan
