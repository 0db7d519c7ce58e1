// Finds the row of totals that spreadsheets and reports add below their data.
#pragma once

#include "ingest/csv/file_profile.hpp"

namespace splitplan {

/// Returns the lines with a digit among the last 64 KiB of `source` after `min_offset`. Stores their text in `buffer`.
std::vector<std::string_view> ReadLastNumberLines(const CsvSource& source, uint64_t min_offset, std::string& buffer);

/// Returns the label of totals in the last of `lines`, unless the line before it has one too; else an empty string.
std::string FindLastTotalsLabel(const std::vector<std::string_view>& lines);

/// Returns the lines that have fewer non-empty fields than all others, if they are a few and at most half of `lines`.
std::vector<std::string_view> FindSparseLines(const std::vector<std::string_view>& lines);

/// Returns a label of totals that one of FindSparseLines(lines) has and no other line; else an empty string.
std::string FindSparseTotalsLabel(const std::vector<std::string_view>& lines);

/// Returns the first text among the numbers or dates of the first column, if its row lacks a value that all rows just
/// above it have. Notes and totals that are padded with delimiters look like that.
std::optional<ValueExample> FindSparseRowLabel(const ProfiledCsv& file, const CsvNotation& notation);

}  // namespace splitplan
