// Copies of CSV files that DuckDB's strict reader would refuse because of mixed line ends or lines of only whitespace.
// Its lenient mode is no alternative, because that also accepts surplus fields and misplaced quotes.
#pragma once

#include "ingest/csv_options.hpp"
#include "ingest/ingest_session.hpp"

namespace splitplan {

struct NormalizedLines {
    std::string path;
    /// CsvOptions::skipped_row_count, plus the rows without content between those rows and the header.
    uint64_t skipped_row_count = 0;
};

/// Returns the UTF-8 file at `path`, or an uncompressed copy in the session's directory whose rows all end with LF and
/// whose whitespace lines are empty. Quoted text and line numbers are unchanged. Throws duckdb::Exception, or
/// INVALID_INPUT if a whitespace line could be a value and `options` do not say how to load empty rows.
NormalizedLines NormalizeCsvLines(IngestSession& session, const std::string& path, const CsvOptions& options);

}  // namespace splitplan
