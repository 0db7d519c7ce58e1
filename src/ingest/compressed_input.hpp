// Decompression of input files with zlib and zstd. DuckDB's own readers accept a truncated file, verify no gzip
// checksum, and can stop before the last members of a gzip file.
#pragma once

#include <duckdb/common/file_system.hpp>

namespace splitplan {

/// Replaces the gzip and zstd readers of `file_system`, but not its writers. A read of a truncated or corrupt file then
/// throws duckdb::InvalidInputException. Not thread-safe.
void RegisterDecompressors(duckdb::FileSystem& file_system);

/// Opens a file for reading, and decompresses it if `path` ends with `.gz` or `.zst` in any letter case.
duckdb::unique_ptr<duckdb::FileHandle> OpenDecompressedFile(duckdb::FileSystem& file_system, const std::string& path);

}  // namespace splitplan
