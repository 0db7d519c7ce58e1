// Conversion of CSV files to UTF-8. DuckDB's own decoders lack Windows-1252 and big-endian UTF-16.
#pragma once

#include "ingest/ingest_session.hpp"

namespace splitplan {

/// Returns the path of an uncompressed UTF-8 copy in the session's directory. Throws INVALID_INPUT or
/// duckdb::Exception.
std::string TranscodeFile(IngestSession& session, const std::string& path, const std::string& encoding);

}  // namespace splitplan
