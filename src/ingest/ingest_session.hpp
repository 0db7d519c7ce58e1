// The DuckDB instance on which one load or segment rewrite runs, and quoting for the SQL that it is given.
#pragma once

#include <duckdb.hpp>

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "plan/sql_quoting.hpp"

namespace splitplan {

struct IngestResources {
    std::filesystem::path directory;  ///< Existing directory for spill files and unsent segments.
    uint32_t thread_count = 1;
    uint64_t memory_limit_bytes = uint64_t{1} << 30;
    bool loads_only_parquet = false;  ///< Omits the other extensions, which take most of the time to start DuckDB.
};

/// Evaluates expressions in UTC, so that a table's content does not depend on the machine that wrote it.
/// Thread-safe.
class IngestSession {
public:
    explicit IngestSession(IngestResources resources);

    /// Throws the result of ConvertIngestError.
    duckdb::unique_ptr<duckdb::MaterializedQueryResult> RunQuery(const std::string& sql);
    /// Throws duckdb::Exception.
    duckdb::unique_ptr<duckdb::FileHandle> OpenDecompressedFile(const std::string& path);
    /// Not thread-safe.
    void SetThreadCount(uint32_t thread_count);
    /// Denies access to every file outside the session's directory.
    void RestrictFileAccess();

    /// Returns the progress of the running query that tracks it, or 0.
    double GetProgressPercent();

    duckdb::DuckDB& GetDatabase() { return database_; }
    [[nodiscard]] const IngestResources& GetResources() const { return resources_; }

private:
    IngestResources resources_;
    duckdb::DuckDB database_;
};

Error ConvertIngestError(const duckdb::ErrorData& error);

/// Returns a pattern that matches only `path`.
std::string EscapeWildcards(const std::string& path);
/// Returns a literal with which DuckDB's file readers open exactly `path`, even if it contains wildcards.
std::string QuoteSqlPath(const std::string& path);
std::string QuoteSqlPaths(const std::vector<std::string>& paths);
std::string JoinSqlList(const std::vector<std::string>& items, std::string_view separator = ", ");

}  // namespace splitplan
