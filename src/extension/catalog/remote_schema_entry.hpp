// The one SQL schema, "main", of an attached warehouse.
#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>

#include <memory>

namespace splitplan {

/// Returns an entry that resolves tables through the caller's RemoteTransaction and refuses every change.
std::unique_ptr<duckdb::SchemaCatalogEntry> MakeRemoteSchemaEntry(duckdb::Catalog& catalog);

}  // namespace splitplan
