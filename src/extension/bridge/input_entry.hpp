// Encoded inputs as an entry of the file cache, which other processes can use. The entry has one block per input, whose
// batches are a StoredInput and then the batches of the upload.
#pragma once

#include <filesystem>

#include "extension/bridge/local_input.hpp"

namespace splitplan {

/// Returns nullptr if the entry is missing or corrupt.
std::shared_ptr<const InputGroup> TryReadInputEntry(const std::filesystem::path& path);

/// Returns false after a failure, such as a full disk. `capacity_bytes` bounds the whole directory of `path`.
bool TryWriteInputEntry(const std::filesystem::path& path, uint64_t capacity_bytes, const InputGroup& group);

}  // namespace splitplan
