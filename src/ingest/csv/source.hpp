// Random access to the UTF-8 text of a CSV file, which is read twice and by several threads.
#pragma once

#include <duckdb/common/file_system.hpp>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "base/file.hpp"

namespace splitplan {

/// Creates a file without a name in `directory`, so that it outlives neither its descriptor nor a crash.
File CreateUnnamedFile(const std::filesystem::path& directory);

/// One temporary file for the decoded text of any number of sources. It is created on first use. Thread-safe.
class CsvSpool {
public:
    /// An empty `directory` stands for TMPDIR.
    explicit CsvSpool(std::filesystem::path directory = {}) : directory_(std::move(directory)) {}

    /// Returns the offset of `bytes` in GetFile().
    uint64_t AppendBytes(std::string_view bytes);
    [[nodiscard]] const File& GetFile() const { return *file_; }

private:
    std::filesystem::path directory_;
    std::once_flag creation_flag_;
    std::optional<File> file_;
    std::atomic<uint64_t> byte_count_ = 0;
};

struct CsvSourceOptions {
    duckdb::FileCompressionType compression = duckdb::FileCompressionType::AUTO_DETECT;
    std::string encoding = "utf-8";  ///< A byte-order mark overrides it.
    std::shared_ptr<CsvSpool> spool;
    const std::atomic<bool>* is_interrupted = nullptr;
};

/// A local file in UTF-8 is read in place. Any other is decompressed and converted into the spool once. Thread-safe.
class CsvSource {
public:
    /// `file_system` must outlive the source. Throws INVALID_INPUT or duckdb::Exception.
    CsvSource(duckdb::FileSystem& file_system, std::string path, const CsvSourceOptions& options);

    [[nodiscard]] const std::string& GetPath() const { return path_; }
    [[nodiscard]] uint64_t GetSize() const { return byte_count_; }
    /// Returns up to `byte_count` bytes from `offset`, which it stores in `buffer`. Throws if the file has shrunk.
    std::string_view ReadText(uint64_t offset, uint64_t byte_count, std::string& buffer) const;
    /// Throws duckdb::InterruptException if the statement has been interrupted.
    void CheckInterrupt() const;

private:
    struct SpooledPart {
        uint64_t text_end = 0;
        uint64_t spool_end = 0;
    };

    duckdb::FileSystem& file_system_;
    std::string path_;
    const std::atomic<bool>* is_interrupted_;
    uint64_t byte_count_ = 0;
    std::shared_ptr<CsvSpool> spool_;  ///< Null if the file is read in place.
    std::vector<SpooledPart> parts_;
};

}  // namespace splitplan
