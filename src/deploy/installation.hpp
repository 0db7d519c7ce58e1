// The locations of the files that ship with the splitplan binary. A build directory has the layout of a package.
#pragma once

#include <filesystem>
#include <string_view>

namespace splitplan {

std::filesystem::path GetExecutablePath();

/// `program_name` is "splitplan-main", "duckdb", "etcd", "etcdctl" or "garage".
std::filesystem::path GetBundledProgramPath(std::string_view program_name);

/// `extension_name` is "splitplan" or "splitplan_shell".
std::filesystem::path GetExtensionPath(const std::string& extension_name);

}  // namespace splitplan
