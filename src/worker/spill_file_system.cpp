#include "worker/spill_file_system.hpp"

#include <map>
#include <optional>

#include "base/error.hpp"
#include "base/file.hpp"

namespace splitplan {
namespace {

/// DuckDB's smallest spill file has one block of 256 KiB. A descriptor for each would exceed the process's limit.
constexpr uint64_t kExtentBytes = 256 << 10;

using Opener = duckdb::optional_ptr<duckdb::FileOpener>;

struct SpillFile {
    std::vector<uint64_t> extent_offsets;
    uint64_t byte_count = 0;
};

class SpillHandle final : public duckdb::FileHandle {
public:
    SpillHandle(duckdb::FileSystem& file_system, const std::string& path, duckdb::FileOpenFlags flags, SpillFile& file)
        : FileHandle(file_system, path, flags), file(file) {}
    void Close() override {}

    SpillFile& file;
};

class SpillFileSystem final : public duckdb::FileSystem {
public:
    explicit SpillFileSystem(std::filesystem::path directory) : directory_(std::move(directory)) {}

    [[nodiscard]] std::string GetName() const override { return "SpillFileSystem"; }
    bool CanHandleFile(const std::string& path) override { return path.starts_with(directory_.native()); }
    bool DirectoryExists(const std::string& /*path*/, Opener /*opener*/) override { return true; }
    void RemoveDirectory(const std::string& /*path*/, Opener /*opener*/) override {}
    bool FileExists(const std::string& path, Opener /*opener*/) override { return files_.contains(path); }

    using FileSystem::ListFiles;
    bool ListFiles(const std::string& /*directory*/, const std::function<void(const std::string&, bool)>& /*visit*/,
                   duckdb::FileOpener* /*opener*/) override {
        return false;
    }

    using FileSystem::OpenFile;
    duckdb::unique_ptr<duckdb::FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                                    Opener /*opener*/) override {
        return duckdb::make_uniq<SpillHandle>(*this, path, flags, files_[path]);
    }

    void RemoveFile(const std::string& path, Opener /*opener*/) override {
        ShrinkFile(files_[path], 0);
        files_.erase(path);
    }

    int64_t GetFileSize(duckdb::FileHandle& handle) override {
        return static_cast<int64_t>(handle.Cast<SpillHandle>().file.byte_count);
    }

    void Truncate(duckdb::FileHandle& handle, int64_t byte_count) override {
        ShrinkFile(handle.Cast<SpillHandle>().file, byte_count);
    }

    using FileSystem::Read;
    void Read(duckdb::FileHandle& handle, void* buffer, int64_t byte_count, duckdb::idx_t offset) override {
        const SpillFile& file = handle.Cast<SpillHandle>().file;
        const auto read_part = [&](uint64_t storage_offset, std::span<char> part) {
            return storage_ && storage_->ReadAt(storage_offset, part) == part.size();
        };
        if (offset + byte_count > file.byte_count ||
            !VisitParts(file, offset, std::span(static_cast<char*>(buffer), byte_count), read_part)) {
            throw Error(ErrorCode::kUnavailable, "a file in spill_directory={} was truncated", directory_.string());
        }
    }

    using FileSystem::Write;
    void Write(duckdb::FileHandle& handle, void* buffer, int64_t byte_count, duckdb::idx_t offset) override {
        if (!storage_) {
            CreatePrivateDirectory(directory_.parent_path());
            storage_.emplace(directory_.parent_path(), O_TMPFILE | O_RDWR);
        }
        SpillFile& file = handle.Cast<SpillHandle>().file;
        while (file.extent_offsets.size() * kExtentBytes < offset + byte_count) {
            if (free_offsets_.empty()) {
                free_offsets_.push_back(extent_count_ * kExtentBytes);
                ++extent_count_;
            }
            file.extent_offsets.push_back(free_offsets_.back());
            free_offsets_.pop_back();
        }
        VisitParts(file, offset, std::span(static_cast<char*>(buffer), byte_count),
                   [&, &storage = *storage_](uint64_t storage_offset, std::span<char> part) {
                       storage.WriteAt(storage_offset, {part.data(), part.size()});
                       return true;
                   });
        file.byte_count = std::max(file.byte_count, offset + byte_count);
    }

private:
    /// Divides `bytes` at the extents of `file`. Returns false as soon as `visit(storage_offset, part)` does.
    static bool VisitParts(const SpillFile& file, uint64_t offset, std::span<char> bytes, const auto& visit) {
        while (!bytes.empty()) {
            const auto part = bytes.first(std::min(bytes.size(), kExtentBytes - (offset % kExtentBytes)));
            if (!visit(file.extent_offsets[offset / kExtentBytes] + (offset % kExtentBytes), part)) {
                return false;
            }
            offset += part.size();
            bytes = bytes.subspan(part.size());
        }
        return true;
    }

    void ShrinkFile(SpillFile& file, uint64_t byte_count) {
        file.byte_count = std::min(file.byte_count, byte_count);
        while (storage_ && file.extent_offsets.size() * kExtentBytes >= file.byte_count + kExtentBytes) {
            // If the file system cannot release the extent, the next write reuses it.
            fallocate(storage_->GetDescriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                      static_cast<off_t>(file.extent_offsets.back()), kExtentBytes);
            free_offsets_.push_back(file.extent_offsets.back());
            file.extent_offsets.pop_back();
        }
        if (free_offsets_.size() == extent_count_) {
            storage_.reset();
            free_offsets_.clear();
            extent_count_ = 0;
        }
    }

    std::filesystem::path directory_;
    std::map<std::string, SpillFile> files_;
    std::optional<File> storage_;
    std::vector<uint64_t> free_offsets_;
    uint64_t extent_count_ = 0;  ///< Of `storage_`, including the free ones.
};

}  // namespace

duckdb::unique_ptr<duckdb::FileSystem> CreateSpillFileSystem(const std::filesystem::path& spill_directory) {
    return duckdb::make_uniq<SpillFileSystem>(spill_directory);
}

}  // namespace splitplan
