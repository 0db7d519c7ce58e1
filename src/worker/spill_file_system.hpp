// Stores DuckDB's spill files in one file without a name, so that they cannot outlive the process.
#pragma once

#include <duckdb/common/file_system.hpp>

#include <filesystem>

namespace splitplan {

/// Returns a file system for the paths in `spill_directory`, which is never created. Its file is in the parent
/// directory, and is open only while it holds data. Writes throw the errors of File. Not thread-safe.
duckdb::unique_ptr<duckdb::FileSystem> CreateSpillFileSystem(const std::filesystem::path& spill_directory);

}  // namespace splitplan
