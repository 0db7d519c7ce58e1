// The parameters of SET and SHOW: those that PostgreSQL's clients expect, and the permitted settings of DuckDB.
#pragma once

#include <duckdb/common/case_insensitive_map.hpp>

#include <chrono>
#include <map>
#include <optional>

namespace splitplan {

class SessionDatabase;

/// Returns the name under which clients see a schema: that of its catalog if it is `main`.
std::string GetClientSchemaName(const std::string& catalog_name, const std::string& schema_name);

/// Names are case-insensitive. Not thread-safe.
class SessionParameters {
public:
    using Assignments = std::vector<std::pair<std::string, std::string>>;

    /// `startup_parameters` are those of the StartupMessage, and become the defaults.
    SessionParameters(SessionDatabase& database, const Assignments& startup_parameters);

    [[nodiscard]] static bool IsParameter(const std::string& name);

    /// Also returns the other settings of DuckDB. Returns nullopt for an unknown `name` or a NULL.
    [[nodiscard]] std::optional<std::string> FindValue(const std::string& name) const;
    [[nodiscard]] Assignments ListValues() const;
    [[nodiscard]] bool IsReadOnly() const { return FindValue("transaction_read_only") == "on"; }
    [[nodiscard]] std::chrono::milliseconds GetStatementTimeout() const { return statement_timeout_; }

    /// A `value` of nullopt restores the default. A local value lasts until `RestoreLocalValues`.
    void SetValue(const std::string& name, std::optional<std::string> value, bool is_local = false);
    void RestoreLocalValues();
    void RestoreDefaults();

    /// Returns the values for ParameterStatus messages that have changed since the last call.
    Assignments TakeChangedValues();

private:
    void ApplyValue(const std::string& name, const std::optional<std::string>& value);

    SessionDatabase& database_;
    duckdb::case_insensitive_map_t<std::string> identity_;  ///< The names of the user and the database.
    duckdb::case_insensitive_map_t<std::string> defaults_;
    duckdb::case_insensitive_map_t<std::string> values_;  ///< Those that differ from the built-in defaults.
    duckdb::case_insensitive_map_t<std::optional<std::string>> values_before_local_;
    std::map<std::string_view, std::string> reported_values_;
    std::chrono::milliseconds statement_timeout_{0};
};

}  // namespace splitplan
