#include "extension/csv/pipe_spooling.hpp"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>
#include <duckdb/common/file_opener.hpp>
#include <duckdb/common/local_file_system.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>

#include <format>
#include <map>

#include "ingest/csv/source.hpp"

namespace splitplan {
namespace {

using PipeId = std::pair<dev_t, ino_t>;

std::optional<PipeId> FindPipe(const std::string& path) {
    struct stat status{};
    const bool is_pipe = stat(path.c_str(), &status) == 0 && S_ISFIFO(status.st_mode);
    return is_pipe ? std::optional(PipeId{status.st_dev, status.st_ino}) : std::nullopt;
}

bool IsAnonymousPipe(const std::string& path) {
    struct statfs status{};
    return statfs(path.c_str(), &status) == 0 && status.f_type == PIPEFS_MAGIC;
}

/// Thread-safe.
class PipeCopy {
public:
    explicit PipeCopy(std::string path) : path_(std::move(path)) {}

    [[nodiscard]] const std::string& GetPipePath() const { return path_; }

    /// Reads the pipe to its end on first use. Returns a path that opens the copy.
    std::string CompleteCopy(const duckdb::ClientContext& context) {
        const std::scoped_lock lock(mutex_);
        if (!file_) {
            file_ = CreateUnnamedFile(std::filesystem::temp_directory_path());
            CopyPipe(context, *file_);
            is_complete_ = true;
        }
        if (!is_complete_) {
            throw duckdb::InvalidInputException(
                std::format("pipe '{}' cannot be read twice, and its first read has failed", path_));
        }
        return std::format("/proc/self/fd/{}", file_->GetDescriptor());
    }

private:
    void CopyPipe(const duckdb::ClientContext& context, const File& file) const {
        const File pipe(path_, O_RDONLY);
        std::string buffer(size_t{64} << 10, '\0');
        uint64_t offset = 0;
        while (const ssize_t byte_count = read(pipe.GetDescriptor(), buffer.data(), buffer.size())) {
            if (byte_count < 0) {
                ThrowSystemError("read", path_);
            }
            if (context.interrupted) {
                throw duckdb::InterruptException();
            }
            file.WriteAt(offset, {buffer.data(), static_cast<size_t>(byte_count)});
            offset += byte_count;
        }
    }

    std::string path_;
    std::mutex mutex_;
    std::optional<File> file_;
    bool is_complete_ = false;
};

/// Thread-safe.
class PipeCopies final : public duckdb::ClientContextState {
public:
    std::shared_ptr<PipeCopy> GetCopy(const PipeId& id, const std::string& path) {
        const std::scoped_lock lock(mutex_);
        std::erase_if(copies_, [&](const auto& entry) {
            return entry.first != id && FindPipe(entry.second->GetPipePath()) != entry.first;
        });
        auto& copy = copies_[id];
        return copy ? copy : copy = std::make_shared<PipeCopy>(path);
    }

    using ClientContextState::QueryEnd;
    void QueryEnd() override {
        const std::scoped_lock lock(mutex_);
        copies_.clear();
    }

private:
    std::mutex mutex_;
    std::map<PipeId, std::shared_ptr<PipeCopy>> copies_;
};

/// Owns the handles of copies, which have the paths of their pipes but are regular files.
class CopyFileSystem final : public duckdb::LocalFileSystem {
public:
    bool IsPipe(const std::string& /*path*/, duckdb::optional_ptr<duckdb::FileOpener> /*opener*/) override {
        return false;
    }
};

/// It inherits its name, so that the setting disabled_filesystems applies to it.
class SpoolingFileSystem final : public duckdb::LocalFileSystem {
public:
    bool CanHandleFile(const std::string& path) override { return FindPipe(ExpandPath(path)).has_value(); }

    duckdb::unique_ptr<duckdb::FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                                    duckdb::optional_ptr<duckdb::FileOpener> opener) override {
        auto context = duckdb::FileOpener::TryGetClientContext(opener);
        const std::string expanded_path = FileSystem::ExpandPath(path, opener);
        const auto id = FindPipe(expanded_path);
        if (!context || !id || flags.OpenForWriting() || flags.ReturnNullIfNotExists()) {
            return LocalFileSystem::OpenFile(path, flags, opener);
        }
        const bool is_anonymous = IsAnonymousPipe(expanded_path);
        if (!is_anonymous && (!context->transaction.HasActiveTransaction() ||
                              context->transaction.GetActiveQuery() == duckdb::MAXIMUM_QUERY_ID)) {
            throw duckdb::InvalidInputException(std::format(
                "named pipe '{}' can be read only once, but a relation or prepared statement reads it before it runs; "
                "use execute(), or save the pipe with CREATE TABLE ... AS",
                path));
        }
        PipeCopies& copies =
            is_anonymous ? anonymous_copies_ : *context->registered_state->GetOrCreate<PipeCopies>("splitplan_pipes");
        const auto copy = copies.GetCopy(*id, expanded_path);
        auto handle = copy_file_system_.OpenFile(copy->CompleteCopy(*context), flags, opener);
        handle->path = path;
        return handle;
    }

private:
    CopyFileSystem copy_file_system_;
    PipeCopies anonymous_copies_;
};

}  // namespace

void RegisterPipeSpooling(duckdb::DatabaseInstance& database) {
    database.GetFileSystem().RegisterSubSystem(duckdb::make_uniq<SpoolingFileSystem>());
}

}  // namespace splitplan
