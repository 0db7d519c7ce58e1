#include "extension/file_cache/pipe_replay.hpp"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <duckdb/common/file_opener.hpp>
#include <duckdb/common/local_file_system.hpp>

#include "extension/file_cache/pipe_registry.hpp"

namespace splitplan {
namespace {

std::optional<PipeId> FindPipe(const std::string& path) {
    struct stat status{};
    const bool is_pipe = stat(path.c_str(), &status) == 0 && S_ISFIFO(status.st_mode);
    return is_pipe ? std::optional(PipeId{status.st_dev, status.st_ino}) : std::nullopt;
}

bool IsAnonymousPipe(const std::string& path) {
    struct statfs status{};
    return statfs(path.c_str(), &status) == 0 && status.f_type == PIPEFS_MAGIC;
}

/// It inherits its name, so that the setting disabled_filesystems applies to it.
class ReplayingFileSystem final : public duckdb::LocalFileSystem {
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
        PipeRegistry& registry = PipeRegistry::Get(*context);
        return CreatePipeCursor(path, flags,
                                IsAnonymousPipe(expanded_path)
                                    ? PipeSource{.pipe = GetAnonymousPipe(*id, expanded_path),
                                                 .file = OpenPipeFile(expanded_path),
                                                 .is_scanning = registry.GetScanningFlag(*context)}
                                    : registry.OpenNamedPipe(*context, *id, expanded_path));
    }

private:
    /// An anonymous pipe has no next writer, so all readers share one recording until the process closes the pipe. Only
    /// cursors keep it open, so that its writer gets EPIPE then.
    std::shared_ptr<RecordedPipe> GetAnonymousPipe(const PipeId& id, const std::string& path) {
        const std::scoped_lock lock(mutex_);
        std::erase_if(anonymous_pipes_, [&](const auto& entry) {
            return entry.first != id && FindPipe(entry.second->GetPath()) != entry.first;
        });
        auto& pipe = anonymous_pipes_[id];
        if (!pipe) {
            pipe = std::make_shared<RecordedPipe>(path, std::nullopt);
        }
        return pipe;
    }

    std::mutex mutex_;
    std::map<PipeId, std::shared_ptr<RecordedPipe>> anonymous_pipes_;
};

}  // namespace

void RegisterPipeReplay(duckdb::DatabaseInstance& database) {
    database.GetFileSystem().RegisterSubSystem(duckdb::make_uniq<ReplayingFileSystem>());
}

}  // namespace splitplan
