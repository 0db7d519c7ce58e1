// Describes DuckDB's CREATE, DROP and ALTER TABLE for a warehouse. Each function throws UNSUPPORTED for a feature that
// remote tables lack.
#pragma once

#include <duckdb/parser/parsed_data/alter_info.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/parser/parsed_data/drop_info.hpp>

#include "proto/transaction.pb.h"

namespace splitplan {

/// With `has_query`, a type that segments cannot hold becomes the nearest one that they can, if there is one.
proto::WriteStatement DescribeCreation(const duckdb::CreateTableInfo& info, bool has_query);
proto::WriteStatement DescribeDrop(const duckdb::DropInfo& info);
proto::WriteStatement DescribeAlteration(duckdb::ClientContext& context, const duckdb::AlterInfo& info);

}  // namespace splitplan
