// The file system of a connection's DuckDB instance.
#pragma once

#include <duckdb/common/virtual_file_system.hpp>

#include <filesystem>

namespace splitplan {

/// Returns true if `path` is inside the canonical `directory` after following symbolic links. Nothing is inside "".
bool IsInsideDirectory(const std::string& path, const std::filesystem::path& directory);

/// After `Restrict`, SQL can only read, and only in one directory. DuckDB's allowed_directories would permit writes,
/// follow symbolic links, refuse relative paths and disable the extension's file cache.
class RestrictedFileSystem final : public duckdb::VirtualFileSystem {
public:
    using OptionalOpener = duckdb::optional_ptr<duckdb::FileOpener>;

    /// Both paths are canonical. Only the instance itself can use `spill_directory`. Not thread-safe.
    void Restrict(std::filesystem::path readable_directory, std::filesystem::path spill_directory);

    bool DirectoryExists(const std::string& path, OptionalOpener opener) override;
    bool FileExists(const std::string& path, OptionalOpener opener) override;
    bool IsPipe(const std::string& path, OptionalOpener opener) override;
    duckdb::vector<duckdb::OpenFileInfo> Glob(const std::string& pattern, duckdb::FileOpener* opener) override;
    void CreateDirectory(const std::string& path, OptionalOpener opener) override;
    void RemoveDirectory(const std::string& path, OptionalOpener opener) override;
    void MoveFile(const std::string& source, const std::string& target, OptionalOpener opener) override;
    void RemoveFile(const std::string& path, OptionalOpener opener) override;
    bool TryRemoveFile(const std::string& path, OptionalOpener opener) override;

protected:
    duckdb::unique_ptr<duckdb::FileHandle> OpenFileExtended(const duckdb::OpenFileInfo& file,
                                                            duckdb::FileOpenFlags flags,
                                                            OptionalOpener opener) override;
    bool ListFilesExtended(const std::string& path, const std::function<void(duckdb::OpenFileInfo&)>& callback,
                           OptionalOpener opener) override;

private:
    [[nodiscard]] bool IsWritable(const std::string& path, OptionalOpener opener) const;
    [[nodiscard]] bool IsReadable(const std::string& path, OptionalOpener opener) const;
    /// Both return `path`.
    const std::string& RequireWritable(const std::string& path, OptionalOpener opener) const;
    const std::string& RequireReadable(const std::string& path, OptionalOpener opener) const;
    [[noreturn]] void RefuseRead(const std::string& path) const;

    bool is_restricted_ = false;
    std::filesystem::path readable_directory_;
    std::filesystem::path spill_directory_;
};

}  // namespace splitplan
