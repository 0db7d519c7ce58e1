// splitplan_query_history().
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>

namespace splitplan {

void RegisterHistoryFunction(duckdb::ExtensionLoader& loader);

}  // namespace splitplan
