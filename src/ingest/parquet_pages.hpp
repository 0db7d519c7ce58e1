// DuckDB's reader ignores the checksums of Parquet pages, and lacks the LZ4 codec of Hadoop.
#pragma once

#include "ingest/ingest_session.hpp"

namespace duckdb {
class ParquetReader;
}

namespace splitplan {

/// Throws INVALID_INPUT if a page does not match the CRC in its header. The CRC is optional.
void VerifyPageChecksums(duckdb::ParquetReader& reader);

/// Throws INVALID_INPUT if a data page has an encoding that the segment writer does not use. DuckDB's decoder of the
/// delta encodings writes past its buffer if a header is malformed.
void VerifySegmentEncodings(duckdb::ParquetReader& reader);

/// If the file uses the codec LZ4, returns the path of a copy in the session's directory that uses LZ4_RAW instead.
std::optional<std::string> TranscodeLz4Pages(IngestSession& session, duckdb::ParquetReader& reader);

}  // namespace splitplan
