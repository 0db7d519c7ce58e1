// Turns the SQL that computes rows of a materialized view into a remote plan.
#pragma once

#include <span>

#include "plan/plan_builder.hpp"
#include "proto/table.pb.h"

namespace splitplan::views {

/// Returns the plan of `make_sql(rows_sql)`, in which `rows_sql` stands for a scan of the columns `column_ids` of
/// `table`. The SQL must have no other source. Requires an active transaction, and throws DuckDB's exceptions.
OperatorPointer BindViewPlan(duckdb::ClientContext& context, const proto::TableSchema& table,
                             std::span<const uint32_t> column_ids,
                             const std::function<std::string(const std::string& rows_sql)>& make_sql);

}  // namespace splitplan::views
