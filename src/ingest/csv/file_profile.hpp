// The first pass over a CSV file: it finds where rows start, checks them, and profiles every value, on all cores.
#pragma once

#include "ingest/csv/column_profile.hpp"
#include "ingest/csv/source.hpp"

namespace splitplan {

/// Consecutive whole rows, which one thread reads.
struct CsvBlockRange {
    uint64_t offset = 0;
    uint64_t byte_count = 0;
    uint64_t line_number = 0;
    uint64_t checksum = 0;
};

struct CsvProfileOptions {
    CsvNotation notation;
    std::vector<std::string> column_names;  ///< Empty if no value is to be profiled.
    bool finds_empty_fields = false;
    size_t thread_count = 1;
    uint64_t block_bytes = 1 << 20;
};

struct CsvFileProfile {
    std::vector<CsvBlockRange> blocks;
    std::vector<ColumnProfile> columns;
    bool has_quoted_empty_field = false;  ///< This and the next need `finds_empty_fields`.
    bool has_unquoted_empty_field = false;
    uint64_t row_count = 0;
    uint64_t end_line_number = 0;  ///< Of the line after the last.
};

/// A file after its first pass.
struct ProfiledCsv {
    CsvSource source;
    CsvLayout layout;
    CsvFileProfile profile;
};

/// Each thread guesses where the first row of its block starts. The guess is used only if the previous block ends
/// there; otherwise the block is read again. So the result is that of one sequential pass. Throws the first CsvDefect.
CsvFileProfile ProfileCsvFile(const CsvSource& source, const CsvLayout& layout, const CsvProfileOptions& options);

/// Returns the rows of `block`, whose text it stores in `buffer`. Throws UNAVAILABLE if the text has changed.
CsvRowReader OpenCsvBlock(const ProfiledCsv& file, const CsvBlockRange& block, std::string& buffer);

}  // namespace splitplan
