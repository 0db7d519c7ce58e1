// CREATE INDEX and DROP INDEX on a warehouse. Each commits by itself. See docs/key-indexes.md.
#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/parser/parsed_data/create_index_info.hpp>
#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Returns a plan that creates the index and waits for its build. Throws UNSUPPORTED as a DuckDB exception.
duckdb::unique_ptr<duckdb::LogicalOperator> BindIndexCreation(duckdb::Binder& binder,
                                                              const duckdb::CreateIndexInfo& info,
                                                              duckdb::TableCatalogEntry& table);

/// Asks the cluster for an index. The result is null, or valid until the next call for `context`.
duckdb::optional_ptr<duckdb::CatalogEntry> FindRemoteIndex(duckdb::ClientContext& context,
                                                           duckdb::SchemaCatalogEntry& schema, const std::string& name);

void DropRemoteIndex(duckdb::ClientContext& context, duckdb::Catalog& catalog, const std::string& name);

}  // namespace splitplan
