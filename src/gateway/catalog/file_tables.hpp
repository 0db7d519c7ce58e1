// Presents the files under --files as the tables of the schema `files`.
#pragma once

#include <duckdb/main/client_context.hpp>

#include <filesystem>
#include <map>

#include "base/mutex.hpp"

namespace splitplan {

using NamedTypes = std::vector<std::pair<std::string, duckdb::LogicalType>>;

/// A table's name is the file's relative path without its extension, or with it if two files would share the name.
/// The directory is read again for each use. Thread-safe.
class FileTables {
public:
    /// `directory` is canonical, and is the working directory. If it is empty, there are no tables.
    explicit FileTables(std::filesystem::path directory) : directory_(std::move(directory)) {}

    /// Returns the relative path of each table's file.
    [[nodiscard]] duckdb::case_insensitive_map_t<std::string> ListTables() const;

    /// Returns no columns for a file that DuckDB cannot read. The types of a CSV file depend on all of its values, so
    /// the result is cached until the file changes.
    NamedTypes DescribeFile(duckdb::ClientContext& context, const std::string& path);

    /// Resolves `files.name`, and an unqualified name that no table has.
    void RegisterReplacementScan(duckdb::DatabaseInstance& database) const;

private:
    using FileVersion = std::pair<std::filesystem::file_time_type, uint64_t>;

    const std::filesystem::path directory_;
    Mutex mutex_;
    std::map<std::string, std::pair<FileVersion, NamedTypes>> descriptions_ ABSL_GUARDED_BY(mutex_);
};

/// Returns true if `name` has the extension of a CSV, Parquet or JSON file.
bool IsDataFileName(const std::string& name);

}  // namespace splitplan
