// Decides whether a literal is a value of a table's low-cardinality column, which the query history can show.
#pragma once

#include <map>
#include <set>

#include "plan/plan_redaction.hpp"
#include "storage/database.hpp"

namespace splitplan {

/// Reads a sample of each column that it is asked about, and keeps its distinct values for a while if they are few. A
/// value that the sample lacks counts as private. Not thread-safe.
class CategoryValues {
public:
    explicit CategoryValues(Database& database) : database_(database) {}

    /// Can wait for the object store, and returns false if it fails.
    bool ContainsLiteral(const ColumnLiteral& literal);

private:
    struct Sample {
        std::chrono::steady_clock::time_point expiry_time;
        std::set<std::string> values;  ///< As SQL.
    };

    std::set<std::string> ReadValues(const std::string& table_name, uint32_t column_id);

    Database& database_;
    std::map<std::pair<std::string, uint32_t>, Sample> samples_;  ///< By table name and column_id.
};

}  // namespace splitplan
