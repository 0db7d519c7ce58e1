// Extends the plan of a statement so that it yields the input of the write stage.
#pragma once

#include <duckdb/main/database.hpp>

#include <mutex>
#include <set>

#include "proto/transaction.pb.h"

namespace splitplan {

inline bool MatchesRows(const proto::WriteStatement& statement) {
    using Statement = proto::WriteStatement;
    return statement.operation() == Statement::DELETE_ROWS || statement.operation() == Statement::UPDATE_ROWS ||
           statement.operation() == Statement::MERGE_ROWS;
}

struct ChangePlan {
    proto::StartQuery query;         ///< Without its plan.
    std::vector<std::string> parts;  ///< Serialized plans, which together yield the rows.
    bool scans_row_ids = false;
    std::set<uint64_t> read_table_ids;  ///< Of the scans without row ids or an AT clause.
};

/// Thread-safe.
class ChangePlanner {
public:
    /// With `stores_rows`, the plan sorts the rows by the partition and the sort key of `table`. Otherwise it yields
    /// only the columns of row changes. Throws INVALID_PLAN if the plan of `start` does not fit `statement`.
    ChangePlan PlanChange(const proto::StartQuery& start, const proto::WriteStatement& statement,
                          const proto::TableSchema& table, bool stores_rows);

private:
    std::shared_ptr<duckdb::DuckDB> GetValidInstance();

    std::mutex mutex_;
    std::shared_ptr<duckdb::DuckDB> instance_;
};

}  // namespace splitplan
