// The DuckDB instance of one connection.
#pragma once

#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>

#include <filesystem>

#include "gateway/engine/result_cursor.hpp"
#include "gateway/engine/session_control.hpp"
#include "gateway/options.hpp"

namespace splitplan {

inline constexpr auto kWarehouseCatalog = "wh";
inline constexpr auto kFilesCatalog = "files";
inline constexpr auto kDefaultSearchPath = "wh, memory";

/// Has the warehouse attached with the connection's token, a locked configuration and a RestrictedFileSystem. It starts
/// no thread; see TaskHelpers. Not thread-safe.
class SessionDatabase {
public:
    /// Throws if the cluster refuses `token`. `spill_directory` is created on demand.
    SessionDatabase(const GatewayOptions& options, const std::string& token,
                    const std::filesystem::path& spill_directory, SessionControl& control);
    SessionDatabase(const SessionDatabase&) = delete;
    SessionDatabase& operator=(const SessionDatabase&) = delete;
    ~SessionDatabase();

    /// Must not be used to run a statement.
    [[nodiscard]] duckdb::ClientContext& GetContext() const { return *connection_->context; }
    /// Returns the connection after the open cursor, if any, has buffered its rows.
    duckdb::Connection& AcquireConnection();
    /// Drops the temporary tables, variables and session settings. No cursor may exist.
    void ReplaceConnection();

    /// Runs SQL of the gateway itself.
    void RunSql(const std::string& sql);
    /// Changes a setting despite the lock. nullopt restores the default.
    void ChangeSetting(const std::string& name, const std::optional<std::string>& value);

    /// Executes `pending` until it has rows.
    std::shared_ptr<ResultCursor> OpenCursor(duckdb::PendingQueryResult& pending);

private:
    SessionControl& control_;
    std::unique_ptr<duckdb::DuckDB> database_;
    std::unique_ptr<duckdb::Connection> connection_;
    std::weak_ptr<ResultCursor> open_cursor_;
};

}  // namespace splitplan
