// The table function that stands for a remote table until placement replaces it.
#pragma once

#include <duckdb/function/table_function.hpp>

namespace splitplan {

/// It accepts projections but no filters. It must be registered, because DuckDB's optimizer copies plans by serializing
/// them.
duckdb::TableFunction MakeRemoteScanFunction();

}  // namespace splitplan
