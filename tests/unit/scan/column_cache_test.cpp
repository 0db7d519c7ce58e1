#include "scan/column_cache.hpp"

#include <gmock/gmock.h>

#include <random>

#include "unit/error_matchers.hpp"
#include "unit/scan/segment_directory.hpp"

namespace splitplan::test {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

class ColumnCacheTest : public testing::Test {
protected:
    /// Returns a segment with 8 row groups of an incompressible BIGINT column, about 0.8 MiB each.
    proto::Segment WriteLargeSegment() {
        return store.WriteSegment(connection, "SELECT (hash(i) >> 1)::BIGINT FROM range(819200) numbers(i)", 102400);
    }

    static std::vector<ColumnCache::ColumnFuture> RequestRowGroups(ColumnCache& cache, const proto::Segment& segment) {
        std::vector<ColumnCache::ColumnFuture> columns(segment.row_group_row_counts_size());
        for (uint32_t index = 0; index < columns.size(); ++index) {
            columns[index] = cache.RequestColumn(
                segment, {.row_group_index = index, .column_id = 1, .type = duckdb::LogicalType::BIGINT});
        }
        return columns;
    }

    /// Checks the first value of each row group of WriteLargeSegment.
    static void ExpectLargeSegment(ColumnCache& cache, const proto::Segment& segment) {
        int64_t first_row = 0;
        for (const auto& column : RequestRowGroups(cache, segment)) {
            const uint32_t row = 0;
            IntegerVector integers;
            column.get()->column->ReadIntegers({.rows = &row, .count = 1}, integers);
            EXPECT_EQ(integers.values[0], duckdb::Value::BIGINT(first_row).Hash() >> 1);
            first_row += column.get()->column->GetRowCount();
        }
    }

    duckdb::DuckDB database;
    duckdb::Connection connection{database};
    SegmentDirectory store;
    ColumnCacheOptions options{.directory = store.path / "cache",
                               .memory_capacity_bytes = 256 * kMebibyte,
                               .disk_capacity_bytes = 256 * kMebibyte,
                               .thread_count = 2};
};

void ExpectRandomAccess(const EncodedColumn& column, duckdb::MaterializedQueryResult& expected, size_t first_row) {
    std::mt19937 random(first_row);
    VectorArray<uint32_t> rows;
    std::ranges::generate(rows, [&] { return random() % column.GetRowCount(); });
    rows[1] = column.GetRowCount();
    duckdb::Vector values(expected.types[0]);
    column.ReadVector({.rows = rows.data(), .count = kVectorSize, .has_null_row = true}, values);
    for (size_t index = 0; index < kVectorSize; ++index) {
        const duckdb::Value value = index == 1 ? duckdb::Value() : expected.GetValue(0, first_row + rows[index]);
        ASSERT_EQ(values.GetValue(index).ToSQLString(), value.ToSQLString()) << "row " << rows[index];
    }
}

TEST_F(ColumnCacheTest, ReadsEveryTypeFromTheStoreAndFromDisk) {
    for (const auto* expression : {"i % 2 = 0",
                                   "(i % 256 - 128)::TINYINT",
                                   "(i % 256)::UTINYINT",
                                   "(i * 13)::USMALLINT",
                                   "(-i)::SMALLINT",
                                   "(hash(i) >> 32)::UINTEGER",
                                   "(i * 7 - 9000)::INTEGER",
                                   "hash(i)",
                                   "(hash(i) >> 7)::BIGINT",
                                   "(hash(i) >> 6)::BIGINT",
                                   "[-9223372036854775808, 9223372036854775807][i % 2 + 1]::BIGINT",
                                   "42",
                                   "NULL::INTEGER",
                                   "NULL::VARCHAR",
                                   "(i / 7 - 99)::FLOAT",
                                   "['nan', '-0.0', '-inf', '1e-320'][i % 4 + 1]::DOUBLE",
                                   "(i / 7)::DECIMAL(4, 1)",
                                   "(-i * 1e25)::DECIMAL(38, 5)",
                                   "DATE '1960-01-01' + i::INTEGER",
                                   "TIME '01:00' + to_seconds(i)",
                                   "TIMETZ '01:00:00+00' + to_seconds(i)",
                                   "['infinity', '-infinity', '2026-01-01'][i % 3 + 1]::TIMESTAMP",
                                   "to_timestamp(i)",
                                   "make_timestamp(i * 1000000)::TIMESTAMP_S",
                                   "make_timestamp_ns(i)",
                                   "to_days(i::INTEGER)",
                                   "md5(i::VARCHAR)::UUID",
                                   "repeat('é', i % 20)",
                                   "md5(i::VARCHAR)",
                                   "unhex(md5(i::VARCHAR))",
                                   "['b', 'a'][i % 2 + 1]::ENUM('b', 'a')",
                                   "to_json([i])",
                                   "range(i % 4)",
                                   "[i, NULL, -i]::BIGINT[3]",
                                   "{'a': i, 'b': [{'c': md5(i::VARCHAR)}, NULL]}",
                                   "MAP {i: [i::VARCHAR]}",
                                   "i::UNION(number BIGINT, text VARCHAR)"}) {
        SCOPED_TRACE(expression);
        const auto query =
            std::format("SELECT [{}][i % 11 // 10 + 1] AS value FROM range(5000) numbers(i)", expression);
        const auto segment = store.WriteSegment(connection, query, 4096);
        const auto expected = RunSql(connection, query);
        for (const bool is_restart : {false, true}) {
            ColumnCache cache(store, options);
            store.request_count = 0;
            for (const uint32_t index : {0, 1}) {
                const auto column = cache.RequestColumn(
                    segment, {.row_group_index = index, .column_id = 1, .type = expected->types[0]});
                ExpectRandomAccess(*column.get()->column, *expected, index * size_t{4096});
            }
            EXPECT_EQ(store.request_count, is_restart ? 0 : 1);

            const auto absent_column = cache.RequestColumn(segment, {.column_id = 2, .type = expected->types[0]});
            ExpectRandomAccess(*absent_column.get()->column,
                               *RunSql(connection, "SELECT [value][2] FROM (" + query + ")"), 0);
        }
    }
}

TEST_F(ColumnCacheTest, SharesLoadsAndFetchesEachAlignedBlockOnce) {
    const auto segment = WriteLargeSegment();
    store.intercept_response = [](uint64_t offset, std::string&) { EXPECT_EQ(offset % kChecksumBlockBytes, 0); };
    ColumnCache cache(store, options);
    const auto first_columns = RequestRowGroups(cache, segment);
    const auto second_columns = RequestRowGroups(cache, segment);
    for (size_t index = 0; index < first_columns.size(); ++index) {
        EXPECT_EQ(first_columns[index].get(), second_columns[index].get());
    }
    EXPECT_EQ(store.request_count, segment.block_checksums_size());
}

TEST_F(ColumnCacheTest, PrefetchesOnlyAFirstCopyWithoutIdleTime) {
    const auto segment = WriteLargeSegment();
    options.wait_for_idle_time = [] { return false; };
    ColumnCache cache(store, options);
    const ColumnChunkId chunk_id{.column_id = 1, .type = duckdb::LogicalType::BIGINT};
    cache.PrefetchColumn(segment, chunk_id, /*is_spare_copy=*/true);
    EXPECT_EQ(store.request_count, 0);
    cache.PrefetchColumn(segment, chunk_id, /*is_spare_copy=*/false);
    EXPECT_GT(store.request_count, 0);
    EXPECT_FALSE(std::filesystem::is_empty(options.directory));
}

TEST_F(ColumnCacheTest, ReportsStoreFaultsWithoutCachingThem) {
    const auto segment = WriteLargeSegment();
    ColumnCache cache(store, options);
    const auto read_column = [&] {
        cache.RequestColumn(segment, {.column_id = 1, .type = duckdb::LogicalType::BIGINT}).get();
    };
    store.intercept_response = [](uint64_t, std::string&) { throw Error(ErrorCode::kUnavailable, "injected"); };
    EXPECT_THAT(read_column, ThrowsErrorCode(ErrorCode::kUnavailable));
    store.intercept_response = [](uint64_t, std::string& bytes) { bytes.pop_back(); };
    EXPECT_THAT(read_column, ThrowsErrorCode(ErrorCode::kCorruptObject));
    store.intercept_response = [](uint64_t offset, std::string& bytes) { bytes[5000] ^= offset == 0 ? 1 : 0; };
    EXPECT_THAT(read_column, ThrowsErrorCode(ErrorCode::kCorruptObject));
    store.intercept_response = [](uint64_t, std::string&) {};
    ExpectLargeSegment(cache, segment);
}

TEST_F(ColumnCacheTest, RejectsRowCountsThatDifferFromTheFooter) {
    auto segment = WriteLargeSegment();
    segment.set_row_group_row_counts(3, 200000);
    ColumnCache cache(store, options);
    EXPECT_THAT([&] { ExpectLargeSegment(cache, segment); }, ThrowsErrorCode(ErrorCode::kCorruptObject));
}

TEST_F(ColumnCacheTest, ToleratesDamagedCacheFiles) {
    const auto segment = WriteLargeSegment();
    options.memory_capacity_bytes = 0;
    ColumnCache cache(store, options);
    ExpectLargeSegment(cache, segment);
    size_t file_count = 0;
    for (const auto& file : std::filesystem::directory_iterator(options.directory)) {
        if (++file_count % 2 == 0) {
            File(file.path(), O_WRONLY).WriteAt(8, std::string(200, 'x'));
        } else {
            std::filesystem::resize_file(file.path(), file_count * 3);
        }
    }
    EXPECT_EQ(file_count, 8);
    ExpectLargeSegment(cache, segment);
    store.request_count = 0;
    ExpectLargeSegment(cache, segment);
    EXPECT_EQ(store.request_count, 0);
    std::filesystem::remove_all(options.directory);
    ExpectLargeSegment(cache, segment);
}

TEST_F(ColumnCacheTest, StaysWithinItsCapacities) {
    options.memory_capacity_bytes = options.disk_capacity_bytes = 3 * kMebibyte;
    ColumnCache cache(store, options);
    ExpectLargeSegment(cache, WriteLargeSegment());
    uint64_t disk_bytes = 0;
    for (const auto& file : std::filesystem::directory_iterator(options.directory)) {
        disk_bytes += file.file_size();
    }
    for (const uint64_t byte_count : {disk_bytes, cache.GetMemoryBytes()}) {
        EXPECT_THAT(byte_count, testing::AllOf(testing::Gt(kMebibyte), testing::Le(3 * kMebibyte)));
    }
}

}  // namespace
}  // namespace splitplan::test
