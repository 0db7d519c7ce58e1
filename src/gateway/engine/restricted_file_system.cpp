#include "gateway/engine/restricted_file_system.hpp"

#include <duckdb/common/file_opener.hpp>

namespace splitplan {

bool IsInsideDirectory(const std::string& path, const std::filesystem::path& directory) {
    // DuckDB gives these another meaning than the kernel does.
    if (directory.empty() || path.starts_with('~') || path.starts_with("file:") ||
        path.find("://") != std::string::npos || path.find_first_of(std::string_view("\\\0", 2)) != std::string::npos) {
        return false;
    }
    std::error_code error;
    const auto resolved_path = std::filesystem::weakly_canonical(std::filesystem::current_path() / path, error);
    return !error && std::ranges::mismatch(directory, resolved_path).in1 == directory.end();
}

void RestrictedFileSystem::Restrict(std::filesystem::path readable_directory, std::filesystem::path spill_directory) {
    readable_directory_ = std::move(readable_directory);
    spill_directory_ = std::move(spill_directory);
    is_restricted_ = true;
}

bool RestrictedFileSystem::DirectoryExists(const std::string& path, OptionalOpener opener) {
    return IsReadable(path, opener) && VirtualFileSystem::DirectoryExists(path, opener);
}

bool RestrictedFileSystem::FileExists(const std::string& path, OptionalOpener opener) {
    return IsReadable(path, opener) && VirtualFileSystem::FileExists(path, opener);
}

bool RestrictedFileSystem::IsPipe(const std::string& path, OptionalOpener opener) {
    return IsReadable(path, opener) && VirtualFileSystem::IsPipe(path, opener);
}

duckdb::vector<duckdb::OpenFileInfo> RestrictedFileSystem::Glob(const std::string& pattern,
                                                                duckdb::FileOpener* opener) {
    auto files = VirtualFileSystem::Glob(RequireReadable(pattern, opener), opener);
    if (!std::ranges::all_of(files, [&](const auto& file) { return IsReadable(file.path, opener); })) {
        RefuseRead(pattern);
    }
    return files;
}

void RestrictedFileSystem::CreateDirectory(const std::string& path, OptionalOpener opener) {
    VirtualFileSystem::CreateDirectory(RequireWritable(path, opener), opener);
}

void RestrictedFileSystem::RemoveDirectory(const std::string& path, OptionalOpener opener) {
    VirtualFileSystem::RemoveDirectory(RequireWritable(path, opener), opener);
}

void RestrictedFileSystem::MoveFile(const std::string& source, const std::string& target, OptionalOpener opener) {
    VirtualFileSystem::MoveFile(RequireWritable(source, opener), RequireWritable(target, opener), opener);
}

void RestrictedFileSystem::RemoveFile(const std::string& path, OptionalOpener opener) {
    VirtualFileSystem::RemoveFile(RequireWritable(path, opener), opener);
}

bool RestrictedFileSystem::TryRemoveFile(const std::string& path, OptionalOpener opener) {
    return VirtualFileSystem::TryRemoveFile(RequireWritable(path, opener), opener);
}

duckdb::unique_ptr<duckdb::FileHandle> RestrictedFileSystem::OpenFileExtended(const duckdb::OpenFileInfo& file,
                                                                              duckdb::FileOpenFlags flags,
                                                                              OptionalOpener opener) {
    flags.OpenForWriting() ? RequireWritable(file.path, opener) : RequireReadable(file.path, opener);
    return VirtualFileSystem::OpenFileExtended(file, flags, opener);
}

bool RestrictedFileSystem::ListFilesExtended(const std::string& path,
                                             const std::function<void(duckdb::OpenFileInfo&)>& callback,
                                             OptionalOpener opener) {
    return VirtualFileSystem::ListFilesExtended(RequireReadable(path, opener), callback, opener);
}

bool RestrictedFileSystem::IsWritable(const std::string& path, OptionalOpener opener) const {
    return !is_restricted_ ||
           (!duckdb::FileOpener::TryGetClientContext(opener) && IsInsideDirectory(path, spill_directory_));
}

bool RestrictedFileSystem::IsReadable(const std::string& path, OptionalOpener opener) const {
    // The spill directories of all connections can be inside `readable_directory_`.
    return IsWritable(path, opener) ||
           (IsInsideDirectory(path, readable_directory_) && !IsInsideDirectory(path, spill_directory_.parent_path()));
}

const std::string& RestrictedFileSystem::RequireWritable(const std::string& path, OptionalOpener opener) const {
    if (!IsWritable(path, opener)) {
        throw duckdb::PermissionException("cannot write '%s', because the gateway writes no file", path);
    }
    return path;
}

const std::string& RestrictedFileSystem::RequireReadable(const std::string& path, OptionalOpener opener) const {
    if (!IsReadable(path, opener)) {
        RefuseRead(path);
    }
    return path;
}

void RestrictedFileSystem::RefuseRead(const std::string& path) const {
    throw duckdb::PermissionException("cannot read '%s', because %s", path,
                                      readable_directory_.empty() ? "the gateway was started without --files"
                                                                  : "it leads outside the directory of --files");
}

}  // namespace splitplan
