// The entry point that DuckDB calls on LOAD.
#include <duckdb/main/extension/extension_loader.hpp>

#include "duckdb_compat/default_casts.hpp"
#include "duckdb_compat/variable_binding.hpp"
#include "extension/catalog/attach_options.hpp"
#include "extension/catalog/remote_catalog.hpp"
#include "extension/catalog/scan_function.hpp"
#include "extension/connection_state.hpp"
#include "extension/equal_parameters.hpp"
#include "extension/file_cache/file_cache.hpp"
#include "extension/history_function.hpp"
#include "extension/hybrid_optimizer.hpp"
#include "extension/python_host.hpp"
#include "extension/query_list_functions.hpp"
#include "extension/settings.hpp"
#include "extension/status_functions.hpp"
#include "plan/plan_leaves.hpp"

extern "C" {

DUCKDB_CPP_EXTENSION_ENTRY(splitplan, loader) {
    auto& database = loader.GetDatabaseInstance();
    loader.SetDescription("Joins local data to the tables of a splitplan cluster");
    splitplan::ApplyPythonWorkarounds();
    splitplan::RegisterSettings(database);
    splitplan::RegisterConnectionState(database);
    splitplan::RegisterPlanLeaves(database);
    splitplan::RegisterHybridOptimizer(database);
    splitplan::RegisterRemoteCatalog(database);
    splitplan::RegisterFileCache(database);
    splitplan::RegisterEqualParameters(database);
    splitplan::CorrectVariableBinding(loader);
    splitplan::CorrectDefaultCasts(duckdb::CastFunctionSet::Get(database));
    splitplan::RegisterWarehouseSecret(loader);
    splitplan::RegisterStatusFunctions(loader);
    splitplan::RegisterQueryListFunctions(loader);
    splitplan::RegisterHistoryFunction(loader);
    loader.RegisterFunction(splitplan::MakeRemoteScanFunction());
}
}
