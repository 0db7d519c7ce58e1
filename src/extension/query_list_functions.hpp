// splitplan_queries() and splitplan_cancel().
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>

namespace splitplan {

void RegisterQueryListFunctions(duckdb::ExtensionLoader& loader);

}  // namespace splitplan
