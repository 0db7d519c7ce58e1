#include "deploy/installation.hpp"

namespace splitplan {
namespace {

std::filesystem::path GetInstallationPrefix() { return GetExecutablePath().parent_path().parent_path(); }

}  // namespace

std::filesystem::path GetExecutablePath() { return std::filesystem::read_symlink("/proc/self/exe"); }

std::filesystem::path GetBundledProgramPath(std::string_view program_name) {
    return GetInstallationPrefix() / "libexec" / program_name;
}

std::filesystem::path GetExtensionPath(const std::string& extension_name) {
    return GetInstallationPrefix() / "lib" / (extension_name + ".duckdb_extension");
}

}  // namespace splitplan
