// The functions from which pg_catalog.sql and information_schema.sql read.
#pragma once

#include "gateway/catalog/file_tables.hpp"
#include "gateway/engine/session_parameters.hpp"

namespace splitplan {

/// Registers gateway_schemas, gateway_relations, gateway_columns, gateway_types, gateway_parameters, gateway_parameter
/// and pg_get_keywords. The arguments must outlive every query of `database`.
void RegisterCatalogFunctions(duckdb::DatabaseInstance& database, const SessionParameters& parameters,
                              FileTables& file_tables);

}  // namespace splitplan
