// A read-only object store whose objects are Parquet segments in a local directory.
#pragma once

#include <duckdb/main/connection.hpp>

#include <atomic>
#include <functional>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "object_store/object_store.hpp"
#include "proto/table.pb.h"

namespace splitplan::test {

/// Throws the error of a failed statement.
inline duckdb::unique_ptr<duckdb::MaterializedQueryResult> RunSql(duckdb::Connection& connection,
                                                                  const std::string& sql) {
    auto result = connection.Query(sql);
    if (result->HasError()) {
        result->ThrowError();
    }
    return result;
}

/// Owns a new temporary directory.
class SegmentDirectory final : public ObjectStore {
public:
    SegmentDirectory() { CreatePrivateDirectory(path); }
    ~SegmentDirectory() override { std::filesystem::remove_all(path); }

    /// Writes the result of `query` as a segment whose column ids count from 1.
    proto::Segment WriteSegment(duckdb::Connection& connection, const std::string& query, uint32_t row_group_size) {
        proto::Segment segment;
        segment.set_object_key(GenerateRandomId() + ".parquet");
        const std::string file = path / segment.object_key();
        RunSql(connection,
               std::format("COPY ({}) TO '{}' (COMPRESSION zstd, ROW_GROUP_SIZE {})", query, file, row_group_size));
        const auto row_groups = RunSql(
            connection, std::format("SELECT row_group_num_rows FROM parquet_metadata('{}') WHERE column_id = 0", file));
        for (const auto& row : *row_groups) {
            segment.add_row_group_row_counts(row.GetValue<uint32_t>(0));
            segment.set_row_count(segment.row_count() + row.GetValue<uint32_t>(0));
        }
        const size_t column_count = RunSql(connection, "DESCRIBE " + query)->RowCount();
        for (uint32_t column_id = 1; column_id <= column_count; ++column_id) {
            segment.add_column_ids(column_id);
        }
        const std::string content = ReadFile(file);
        segment.set_byte_count(content.size());
        for (size_t offset = 0; offset < content.size(); offset += kChecksumBlockBytes) {
            segment.add_block_checksums(ComputeChecksum(std::string_view(content).substr(offset, kChecksumBlockBytes)));
        }
        return segment;
    }

    std::string GetObjectRange(const std::string& key, uint64_t offset, uint64_t byte_count) override {
        ++request_count;
        std::string bytes(byte_count, '\0');
        bytes.resize(File(path / key, O_RDONLY).ReadAt(offset, bytes));
        intercept_response(offset, bytes);
        return bytes;
    }

    std::string GetObject(const std::string& key) override { RefuseCall(); }
    void PutObject(const std::string& key, std::string_view content) override { RefuseCall(); }
    std::vector<std::string> ListObjects(const std::string& prefix, const std::string& start_after) override {
        RefuseCall();
    }
    std::vector<std::string> DeleteObjects(const std::vector<std::string>& keys) override { RefuseCall(); }

    const std::filesystem::path path = std::filesystem::temp_directory_path() / ("splitplan-" + GenerateRandomId());
    std::atomic<uint64_t> request_count = 0;
    /// Can modify the response or throw.
    std::function<void(uint64_t offset, std::string& bytes)> intercept_response = [](uint64_t, std::string&) {};

private:
    [[noreturn]] static void RefuseCall() { throw Error(ErrorCode::kUnsupported, "a scan must only read ranges"); }
};

}  // namespace splitplan::test
