#include "extension/file_cache/file_cache.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <duckdb.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>

#include <format>
#include <fstream>
#include <thread>

#include "base/digest.hpp"
#include "extension/file_cache/cache_entry.hpp"
#include "extension/file_cache/file_version.hpp"
#include "ingest/temporary_directory.hpp"

namespace splitplan {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

/// A large file is not cached within this interval after a change.
constexpr std::chrono::milliseconds kTimestampResolution{20};

class FileCacheTest : public testing::Test {
protected:
    FileCacheTest() {
        CreatePrivateDirectory(directory_);
        RegisterFileCache(*cached_database_.instance);
        duckdb::OptimizerExtension extension;
        extension.optimize_function = [](duckdb::OptimizerExtensionInput&,
                                         duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
            EnableFileCacheRecording(*plan);
        };
        cached_database_.instance->config.optimizer_extensions.push_back(extension);
        cached_.Query(std::format("SET splitplan_file_cache_directory = '{}'", cache_directory_.string()));
        ExpectEqualResults("SET threads = 4; SET autoinstall_known_extensions = false");
    }
    ~FileCacheTest() override { fs::remove_all(directory_); }

    /// Replaces FILE in `sql` with the quoted path. Returns the result or the error as text.
    std::string RunQuery(duckdb::Connection& connection, const std::string& sql) {
        return connection.Query(duckdb::StringUtil::Replace(sql, "FILE", std::format("'{}'", path_.string())))
            ->ToString();
    }

    void ExpectEqualResults(const std::string& sql) {
        const std::string expected = RunQuery(plain_, sql);
        EXPECT_EQ(RunQuery(cached_, sql), expected) << sql;
        EXPECT_EQ(RunQuery(cached_, sql), expected) << sql;
    }

    void WriteRows(int row_count) {
        RunQuery(
            plain_,
            std::format("COPY (SELECT range AS id, nullif(range % 7, 0) / 3 AS ratio, md5(range::VARCHAR) AS note, "
                        "DATE '2026-01-01' + (range % 900)::INT AS day FROM range({})) TO FILE",
                        row_count));
        std::this_thread::sleep_for(kTimestampResolution);
    }

    [[nodiscard]] std::vector<fs::path> ListEntries() const {
        std::error_code missing_directory;
        return {fs::directory_iterator(cache_directory_, missing_directory), {}};
    }

    fs::path directory_ = fs::temp_directory_path() / GenerateRandomId();
    fs::path cache_directory_ = directory_ / "cache";
    fs::path path_ = directory_ / "input.csv";
    duckdb::DuckDB plain_database_{nullptr};
    duckdb::DuckDB cached_database_{nullptr};
    duckdb::Connection plain_{plain_database_};
    duckdb::Connection cached_{cached_database_};
};

TEST_F(FileCacheTest, DoesNotOpenCachedFileWithTheReader) {
    WriteRows(100);
    const auto count_reads = [this] {
        RunQuery(cached_, "CALL enable_logging('FileSystem'); CALL truncate_duckdb_logs(); FROM FILE");
        return cached_.Query("FROM duckdb_logs WHERE message LIKE '%input.csv%'")->RowCount();
    };
    EXPECT_GT(count_reads(), 0);
    EXPECT_EQ(count_reads(), 0);
}

TEST_F(FileCacheTest, PreservesValuesAndOrderOfParallelScan) {
    WriteRows(500'000);
    ASSERT_GT(fs::file_size(path_), kMaxChecksummedFileBytes);
    ExpectEqualResults("FROM FILE LIMIT 3");
    ExpectEqualResults("FROM FILE WHERE id % 997 = 0");
    ExpectEqualResults("SELECT count(*), sum(hash(id, ratio, note, day)) FROM FILE");
    for (const char* filter : {"true", "id <= 0", "id >= 499999", "id > 499999", "id BETWEEN 130000 AND 140000",
                               "id < 5 OR id > 499990", "day > '2028-06-01' AND ratio > 1.5"}) {
        ExpectEqualResults(std::format("SELECT count(*) FROM FILE WHERE {}", filter));
    }
    ExpectEqualResults("SELECT day, id FROM FILE LIMIT 3 OFFSET 400000");
}

TEST_F(FileCacheTest, CreatesPrivateEntries) {
    WriteRows(10);
    ExpectEqualResults("FROM FILE");
    ASSERT_THAT(ListEntries(), SizeIs(1));
    EXPECT_EQ(fs::status(cache_directory_).permissions(), fs::perms::owner_all);
    EXPECT_EQ(fs::status(ListEntries()[0]).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(FileCacheTest, DoesNotPublishIncompleteScan) {
    WriteRows(10'000);
    ExpectEqualResults("FROM FILE LIMIT 3");
    EXPECT_THAT(ListEntries(), IsEmpty());
}

TEST_F(FileCacheTest, AccumulatesOnlyTheColumnsThatQueriesRead) {
    WriteRows(100);
    ExpectEqualResults("SELECT day FROM FILE");
    ExpectEqualResults("SELECT id FROM FILE");
    EXPECT_THAT(CacheEntryReader(ListEntries().at(0)).GetFooter().column_indexes(), ElementsAre(0, 3));
}

TEST_F(FileCacheTest, DetectsEditsThatKeepSizeAndModificationTime) {
    for (const int row_count : {10, 500'000}) {
        WriteRows(row_count);
        const auto modification_time = fs::last_write_time(path_);
        for (const char* digit : {"5", "6", "7"}) {
            File(path_, O_WRONLY).WriteAt(sizeof("id,ratio,note,day"), digit);
            fs::last_write_time(path_, modification_time);
            ExpectEqualResults("SELECT sum(id) FROM FILE");
        }
    }
}

TEST_F(FileCacheTest, DetectsEditsThroughMemoryMapping) {
    const TemporaryDirectory tmpfs_directory("/dev/shm");
    const fs::path tmpfs_path = tmpfs_directory.GetPath() / "input.csv";
    for (const auto& [path, row_count] :
         {std::pair{path_, 10}, {path_, 500'000}, {tmpfs_path, 10}, {tmpfs_path, 500'000}}) {
        path_ = path;
        WriteRows(row_count);
        const File file(path_, O_RDWR);
        auto* content = static_cast<char*>(mmap(nullptr, 100, PROT_WRITE, MAP_SHARED, file.GetDescriptor(), 0));
        for (const char digit : {'5', '6', '7'}) {
            content[sizeof("id,ratio,note,day")] = digit;
            std::this_thread::sleep_for(kTimestampResolution);
            ExpectEqualResults("SELECT sum(id) FROM FILE");
        }
        munmap(content, 100);
        EXPECT_THAT(ListEntries(), SizeIs(1)) << path_ << " with row_count=" << row_count;
        fs::remove_all(cache_directory_);
    }
}

TEST_F(FileCacheTest, MatchesTheReaderForEveryOptionAndSetting) {
    WriteFileAtomically(path_, "a,b,c\n1,1.50,2026-01-01 10:00:00\n\n2,2.10,2026-07-01 10:00:00\nx,3,\n");
    ExpectEqualResults("SELECT b FROM read_csv(FILE, types = {a: 'INT'})");
    EXPECT_THAT(RunQuery(cached_, "FROM read_csv(FILE, types = {a: 'INT'})"),
                HasSubstr("column 'a', line 5: value 'x' cannot be converted to INTEGER"));
    for (const char* sql : {"FROM FILE",
                            "SELECT count(*) FROM FILE",
                            "SELECT filename, a FROM FILE",
                            "FROM FILE renamed(p, q)",
                            "FROM read_csv(FILE) WITH ORDINALITY",
                            "FROM read_csv(FILE, filename = true)",
                            "FROM read_csv(FILE, header = false)",
                            "FROM read_csv(FILE, all_varchar = true)",
                            "FROM read_csv(FILE, nullstr = 'x')",
                            "FROM read_csv([FILE, FILE])",
                            "SELECT a FROM read_csv(FILE, null_padding = true)",
                            "SELECT count(*) FROM read_csv(FILE, null_padding = true)",
                            "SELECT b FROM read_csv(FILE, types = {a: 'INT'})",
                            "FROM read_csv(FILE, types = {a: 'INT'}, ignore_errors = true)",
                            "SELECT b FROM read_csv(FILE, types = {a: 'INT'}, ignore_errors = true)",
                            "CREATE OR REPLACE TABLE text(a TEXT, b TEXT, c TEXT); INSERT INTO text FROM FILE",
                            "FROM text",
                            "CREATE OR REPLACE TYPE amount AS INT",
                            "FROM read_csv(FILE, types = {b: 'amount'})",
                            "CREATE OR REPLACE TYPE amount AS TEXT",
                            "FROM read_csv(FILE, types = {b: 'amount'})",
                            "SET TimeZone = 'UTC'",
                            "FROM read_csv(FILE, types = {c: 'TIMESTAMPTZ'})",
                            "SET TimeZone = 'Asia/Tokyo'",
                            "FROM read_csv(FILE, types = {c: 'TIMESTAMPTZ'})",
                            "SET disabled_filesystems = 'LocalFileSystem'",
                            "FROM FILE"}) {
        ExpectEqualResults(sql);
    }
}

TEST_F(FileCacheTest, RebindsPreparedStatement) {
    WriteRows(10);
    ExpectEqualResults("FROM FILE; PREPARE scan AS FROM FILE");
    WriteFileAtomically(path_, "other\n1\n");
    ExpectEqualResults("EXECUTE scan");
}

TEST_F(FileCacheTest, DiscardsCorruptEntry) {
    WriteRows(100);
    ExpectEqualResults("FROM FILE");
    fs::resize_file(ListEntries().at(0), 100);
    ExpectEqualResults("FROM FILE");
    File(ListEntries().at(0), O_WRONLY).WriteAt(20, "corrupt");
    EXPECT_THAT(RunQuery(cached_, "FROM FILE"), HasSubstr("UNAVAILABLE (retryable)"));
    ExpectEqualResults("FROM FILE");
}

TEST_F(FileCacheTest, StaysWithinCapacity) {
    WriteRows(1000);
    ExpectEqualResults("FROM FILE");
    cached_.Query(std::format("SET splitplan_file_cache_bytes = {}", fs::file_size(ListEntries().at(0)) * 5 / 2));
    for (const int row_count : {999, 998, 997, 10'000}) {
        path_.replace_filename(std::format("{}.csv", row_count));
        WriteRows(row_count);
        ExpectEqualResults("FROM FILE");
        EXPECT_THAT(ListEntries(), SizeIs(2));
    }
}

TEST_F(FileCacheTest, WorksWithoutWritableDirectory) {
    WriteRows(10);
    WriteFileAtomically(cache_directory_, "not a directory");
    ExpectEqualResults("FROM FILE");
}

}  // namespace
}  // namespace splitplan
