#include "object_store/directory_object_store.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/file.hpp"

namespace splitplan {
namespace {

namespace fs = std::filesystem;

void CreateDurableDirectory(const fs::path& directory) {
    if (!fs::is_directory(directory)) {
        CreateDurableDirectory(directory.parent_path());
        CreatePrivateDirectory(directory);
        File(directory.parent_path(), O_RDONLY | O_DIRECTORY).Sync();
    }
}

class DirectoryObjectStore final : public ObjectStore {
public:
    explicit DirectoryObjectStore(const fs::path& root_directory) : root_directory_(fs::absolute(root_directory)) {}

    void PutObject(const std::string& key, std::string_view content) override {
        const fs::path path = GetPath(key);
        CreateDurableDirectory(path.parent_path());
        WriteFileAtomically(path, content);
    }

    std::string GetObject(const std::string& key) override { return GetObjectRange(key, 0, UINT64_MAX); }

    std::string GetObjectRange(const std::string& key, uint64_t offset, uint64_t byte_count) override {
        if (!HasObject(key)) {
            throw Error(ErrorCode::kObjectNotFound, "object_key={} does not exist in \"{}\"", key,
                        root_directory_.native());
        }
        const File file(GetPath(key), O_RDONLY);
        std::string content(std::min(byte_count, file.GetSize()), '\0');
        content.resize(file.ReadAt(offset, content));
        return content;
    }

    bool HasObject(const std::string& key) override { return fs::is_regular_file(GetPath(key)); }

    std::vector<std::string> ListObjects(const std::string& prefix, const std::string& start_after) override {
        const fs::path directory = GetPath(prefix).parent_path();
        std::vector<std::string> keys;
        if (!fs::is_directory(directory)) {
            return keys;
        }
        for (const auto& entry : fs::recursive_directory_iterator(directory)) {
            std::string key = entry.path().lexically_relative(root_directory_);
            if (entry.is_regular_file() && key.starts_with(prefix) && key > start_after) {
                keys.push_back(std::move(key));
            }
        }
        std::ranges::sort(keys);
        return keys;
    }

    std::vector<std::string> DeleteObjects(const std::vector<std::string>& keys) override {
        std::vector<std::string> refused_keys;
        for (const auto& key : keys) {
            if (std::error_code error; !fs::remove(GetPath(key), error) && error) {
                refused_keys.push_back(key);
            }
        }
        return refused_keys;
    }

private:
    [[nodiscard]] fs::path GetPath(const std::string& key) const {
        if (key.starts_with('/') || key.find("..") != std::string::npos) {
            throw Error(ErrorCode::kInvalidArgument, "object_key={} is outside \"{}\"", key, root_directory_.native());
        }
        return root_directory_ / key;
    }

    fs::path root_directory_;
};

}  // namespace

std::unique_ptr<ObjectStore> CreateDirectoryObjectStore(const fs::path& root_directory) {
    return std::make_unique<DirectoryObjectStore>(root_directory);
}

}  // namespace splitplan
