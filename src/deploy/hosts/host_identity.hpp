// Checks that a bundle is used on its own machine and data directory. The nodes of another host would replace that
// host's catalog member.
#pragma once

#include <chrono>

#include "deploy/launcher/process_table.hpp"

namespace splitplan {

/// Throws INVALID_ARGUMENT if the data directory has the catalog member or object store of another host of `bundle`.
void CheckDirectoryOwner(const proto::HostBundle& bundle, const std::filesystem::path& data_directory);

/// Throws UNAVAILABLE if the name of the bundle's host does not lead to this machine within `timeout`.
void WaitForHostName(const proto::HostBundle& bundle, const ProcessTable& processes, std::chrono::seconds timeout);

}  // namespace splitplan
