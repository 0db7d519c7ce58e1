// The options of ATTACH, and the type of DuckDB secret that can hold them.
#pragma once

#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include "rpc/client_options.hpp"

namespace splitplan {

ClientOptions ParseAttachOptions(duckdb::ClientContext& context, const std::string& path,
                                 const duckdb::AttachOptions& attach_options);

void RegisterWarehouseSecret(duckdb::ExtensionLoader& loader);

}  // namespace splitplan
