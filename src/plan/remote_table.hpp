// How placement recognizes the scan of a remote table in a client's plan.
#pragma once

#include <duckdb/function/table_function.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <optional>
#include <string>

#include "plan/plan_leaves.hpp"
#include "proto/query.pb.h"

namespace splitplan {

/// The virtual column of a remote table that DuckDB binds for DELETE, UPDATE and MERGE. It is not DuckDB's rowid, on
/// which the optimizer would base joins of its own.
inline constexpr duckdb::column_t kRowIdColumnIndex = (duckdb::column_t{1} << 63U) + 16;

/// The name of the table function of every LogicalGet that reads a remote table.
inline constexpr const char* kRemoteScanFunctionName = "splitplan_scan";

/// The bind data of that function.
struct RemoteTable : duckdb::TableFunctionData {
    std::string catalog_name;
    proto::TableDescription description;
    std::optional<uint64_t> at_snapshot_id;
    /// Valid until the transaction that bound the scan ends.
    duckdb::TableCatalogEntry* catalog_entry = nullptr;

    [[nodiscard]] duckdb::unique_ptr<duckdb::FunctionData> Copy() const override;
};

/// Returns nullptr unless `node` scans a remote table.
const RemoteTable* FindRemoteTable(const duckdb::LogicalOperator& node);

bool ContainsRemoteTable(const duckdb::LogicalOperator& plan);

/// Returns the leaf that replaces `node`, which scans a remote table, in a remote plan.
duckdb::unique_ptr<LogicalRemoteScan> MakeRemoteScan(duckdb::LogicalOperator& node);

}  // namespace splitplan
