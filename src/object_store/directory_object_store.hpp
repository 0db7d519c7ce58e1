// An ObjectStore in a local directory, with one file per object.
#pragma once

#include <filesystem>

#include "object_store/object_store.hpp"

namespace splitplan {

/// The first PutObject creates `root_directory`.
std::unique_ptr<ObjectStore> CreateDirectoryObjectStore(const std::filesystem::path& root_directory);

}  // namespace splitplan
