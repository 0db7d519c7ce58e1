#include "extension/file_cache/pipe_replay.hpp"

#include <sys/stat.h>
#include <duckdb/common/file_opener.hpp>
#include <duckdb/common/local_file_system.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include <atomic>
#include <format>
#include <map>
#include <span>

namespace splitplan {
namespace {

using duckdb::ClientContext;
using duckdb::FileHandle;
using duckdb::RebindQueryInfo;

constexpr size_t kMaxRecordedBytes = 128 << 20;

using PipeId = std::pair<dev_t, ino_t>;

std::optional<PipeId> FindPipe(const std::string& path) {
    struct stat status{};
    const bool is_pipe = stat(path.c_str(), &status) == 0 && S_ISFIFO(status.st_mode);
    return is_pipe ? std::optional(PipeId{status.st_dev, status.st_ino}) : std::nullopt;
}

/// An open pipe and its first bytes. Thread-safe.
class RecordedPipe {
public:
    RecordedPipe(duckdb::unique_ptr<FileHandle> pipe, std::shared_ptr<const std::atomic<bool>> is_scanning)
        : pipe_(std::move(pipe)), is_scanning_(std::move(is_scanning)) {}

    /// Returns 0 at the end. Throws if the bytes at `offset` have been read, and are not recorded.
    size_t ReadAt(uint64_t offset, std::span<char> output) {
        const std::scoped_lock lock(mutex_);
        if (offset < recorded_bytes_.size()) {
            return recorded_bytes_.copy(output.data(), output.size(), offset);
        }
        if (offset < end_offset_) {
            throw duckdb::InvalidInputException(
                std::format("pipe '{}' cannot be read twice; save it to a file or a table", pipe_->path));
        }
        const size_t byte_count = has_ended_ ? 0 : pipe_->Read(output.data(), output.size());
        has_ended_ = byte_count == 0;
        end_offset_ += byte_count;
        if (recorded_bytes_.size() == offset && end_offset_ <= kMaxRecordedBytes && !*is_scanning_) {
            recorded_bytes_.append(output.data(), byte_count);
        } else if (byte_count > 0) {
            std::string().swap(recorded_bytes_);
        }
        return byte_count;
    }

private:
    std::mutex mutex_;
    duckdb::unique_ptr<FileHandle> pipe_;
    std::shared_ptr<const std::atomic<bool>> is_scanning_;
    std::string recorded_bytes_;  ///< All that have been read, or none.
    uint64_t end_offset_ = 0;
    bool has_ended_ = false;
};

/// The pipes of a connection. Another statement opens a named pipe anew, because it can have another writer.
class PipeRegistry final : public duckdb::ClientContextState {
public:
    static PipeRegistry& Get(ClientContext& context) {
        return *context.registered_state->GetOrCreate<PipeRegistry>("splitplan_pipes");
    }

    std::shared_ptr<RecordedPipe> OpenPipe(const PipeId& id,
                                           const std::function<duckdb::unique_ptr<FileHandle>()>& open) {
        std::unique_lock lock(mutex_);
        auto pipe = is_prepared_execution_ ? entries_[id].bound_pipe.lock() : entries_[id].current_pipe;
        if (!pipe) {
            lock.unlock();  // `open` waits for a writer.
            pipe = std::make_shared<RecordedPipe>(open(), is_scanning_);
            lock.lock();
        }
        entries_[id] = {.current_pipe = pipe, .bound_pipe = pipe, .is_used_by_execution = is_prepared_execution_};
        return pipe;
    }

    void StopRecording() { *is_scanning_ = true; }

    RebindQueryInfo OnExecutePrepared(ClientContext& /*context*/, duckdb::PreparedStatementCallbackInfo& /*info*/,
                                      RebindQueryInfo /*current_rebind*/) override {
        is_prepared_execution_ = true;
        return RebindQueryInfo::DO_NOT_REBIND;
    }

    RebindQueryInfo OnRebindPreparedStatement(ClientContext& /*context*/,
                                              duckdb::BindPreparedStatementCallbackInfo& /*info*/,
                                              RebindQueryInfo /*current_rebind*/) override {
        is_prepared_execution_ = true;
        return RebindQueryInfo::DO_NOT_REBIND;
    }

    RebindQueryInfo OnPlanningError(ClientContext& /*context*/, duckdb::SQLStatement& statement,
                                    duckdb::ErrorData& /*error*/) override {
        is_prepare_statement_ = statement.type == duckdb::StatementType::PREPARE_STATEMENT;
        return RebindQueryInfo::DO_NOT_REBIND;
    }

    RebindQueryInfo OnFinalizePrepare(ClientContext& /*context*/, duckdb::PreparedStatementData& statement,
                                      duckdb::PreparedStatementMode /*mode*/) override {
        is_prepare_statement_ = statement.statement_type == duckdb::StatementType::PREPARE_STATEMENT;
        return RebindQueryInfo::DO_NOT_REBIND;
    }

    void QueryEnd(ClientContext& /*context*/, duckdb::optional_ptr<duckdb::ErrorData> error) override {
        is_prepare_statement_ &= !error || !error->HasError();
        ReleasePipes();
    }

    /// A binding outside a query can have failed.
    void TransactionRollback(duckdb::MetaTransaction& /*transaction*/, ClientContext& /*context*/) override {
        is_prepare_statement_ = false;
        ReleasePipes();
    }

private:
    struct Entry {
        std::shared_ptr<RecordedPipe> current_pipe;    ///< Set if it was opened since the last query ended.
        std::weak_ptr<RecordedPipe> bound_pipe;        ///< A prepared statement can keep it open for longer.
        std::shared_ptr<RecordedPipe> unplanned_pipe;  ///< Set if PREPARE has opened it, but has kept no plan.
        bool is_used_by_execution = false;             ///< The next execution of a prepared statement opens it anew.
    };

    void ReleasePipes() {
        const std::scoped_lock lock(mutex_);
        for (auto& [id, entry] : entries_) {
            if (is_prepare_statement_ && entry.current_pipe.use_count() == 1) {
                entry.unplanned_pipe = entry.current_pipe;
            }
            entry.current_pipe.reset();
        }
        std::erase_if(entries_, [](const auto& entry) {
            return entry.second.is_used_by_execution || entry.second.bound_pipe.expired();
        });
        *is_scanning_ = false;
        is_prepared_execution_ = false;
        is_prepare_statement_ = false;
    }

    std::mutex mutex_;
    std::map<PipeId, Entry> entries_;
    std::shared_ptr<std::atomic<bool>> is_scanning_ = std::make_shared<std::atomic<bool>>(false);
    std::atomic<bool> is_prepared_execution_ = false;
    bool is_prepare_statement_ = false;
};

class PipeCursor final : public FileHandle {
public:
    PipeCursor(duckdb::FileSystem& owner, const std::string& pipe_path, duckdb::FileOpenFlags open_flags,
               std::shared_ptr<RecordedPipe> pipe)
        : FileHandle(owner, pipe_path, open_flags), pipe_(std::move(pipe)) {}

    void Close() override {}

    /// Leaves an even number of bytes unfilled, because DuckDB's decoder of UTF-16 needs whole code units.
    size_t ReadBytes(std::span<char> output) {
        const uint64_t start_offset = offset_;
        while (!output.empty()) {
            const size_t byte_count = pipe_->ReadAt(offset_, output);
            offset_ += byte_count;
            output = output.subspan(byte_count);
            if (byte_count == 0 || output.size() % 2 == 0) {
                break;
            }
        }
        return offset_ - start_offset;
    }

private:
    std::shared_ptr<RecordedPipe> pipe_;
    uint64_t offset_ = 0;
};

/// The operations on a PipeCursor, which DuckDB wraps in its own handle for pipes.
class PipeCursorFileSystem final : public duckdb::FileSystem {
public:
    [[nodiscard]] std::string GetName() const override { return "PipeCursorFileSystem"; }
    duckdb::FileType GetFileType(FileHandle& /*handle*/) override { return duckdb::FileType::FILE_TYPE_FIFO; }

    using FileSystem::Read;
    int64_t Read(FileHandle& handle, void* buffer, int64_t byte_count) override {
        return static_cast<int64_t>(
            handle.Cast<PipeCursor>().ReadBytes({static_cast<char*>(buffer), static_cast<size_t>(byte_count)}));
    }
};

/// It inherits its name, so that the setting disabled_filesystems applies to it.
class ReplayingFileSystem final : public duckdb::LocalFileSystem {
public:
    bool CanHandleFile(const std::string& path) override { return FindPipe(ExpandPath(path)).has_value(); }

    duckdb::unique_ptr<FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                            duckdb::optional_ptr<duckdb::FileOpener> opener) override {
        const auto open = [&] { return LocalFileSystem::OpenFile(path, flags, opener); };
        auto context = duckdb::FileOpener::TryGetClientContext(opener);
        const auto id = FindPipe(FileSystem::ExpandPath(path, opener));
        if (!context || !id || flags.OpenForWriting() || flags.ReturnNullIfNotExists()) {
            return open();
        }
        static PipeCursorFileSystem file_system;
        return duckdb::make_uniq<PipeCursor>(file_system, path, flags, PipeRegistry::Get(*context).OpenPipe(*id, open));
    }
};

}  // namespace

void RegisterPipeReplay(duckdb::DatabaseInstance& database) {
    database.GetFileSystem().RegisterSubSystem(duckdb::make_uniq<ReplayingFileSystem>());
}

void StopPipeRecording(ClientContext& context) { PipeRegistry::Get(context).StopRecording(); }

}  // namespace splitplan
