// A directory for spill files and unsent segments.
#pragma once

#include <filesystem>

#include "base/digest.hpp"
#include "base/file.hpp"

namespace splitplan {

/// Creates a directory that only its owner can read, and removes it with its contents on destruction.
class TemporaryDirectory {
public:
    explicit TemporaryDirectory(const std::filesystem::path& parent)
        : path_(std::filesystem::absolute(parent) / ("splitplan-" + GenerateRandomId(8))) {
        CreatePrivateDirectory(path_);
    }
    TemporaryDirectory(const TemporaryDirectory&) = delete;
    TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
    ~TemporaryDirectory() {
        std::error_code ignored_error;
        std::filesystem::remove_all(path_, ignored_error);
    }

    [[nodiscard]] const std::filesystem::path& GetPath() const { return path_; }

private:
    std::filesystem::path path_;
};

}  // namespace splitplan
