// splitplan_queries() and splitplan_cancel().
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>

#include "extension/client/remote_session.hpp"

namespace splitplan {

/// Returns the session of each attached warehouse.
std::vector<std::shared_ptr<RemoteSession>> ListRemoteSessions(duckdb::ClientContext& context);

void RegisterQueryListFunctions(duckdb::ExtensionLoader& loader);

}  // namespace splitplan
