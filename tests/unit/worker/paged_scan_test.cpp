// Scans columns that are on disk but not in memory.
#include <gmock/gmock.h>

#include <random>

#include "base/memory_clearing.hpp"
#include "base/metrics.hpp"
#include "unit/worker/scan_harness.hpp"

namespace splitplan::test {
namespace {

constexpr uint32_t kRowCount = 400'000;
constexpr uint64_t kKibibyte = 1024;

/// 20 sparse keys with 20,000 rows each, sorted by key and then by time.
constexpr auto kCreateTable = R"(
    SET threads = 1;
    CREATE TABLE facts AS
    SELECT (i // 20000 * 7919 + i // 20000 % 3)::INTEGER AS k, 'key-' || k AS name, (i % 20000) * 20 + i // 20000 AS id,
           i * 1000 + (hash(i) % 1000)::BIGINT AS sequence_number, i // 20000 * 6000 AS stepped,
           TIMESTAMP '2026-01-01' + to_seconds(id) AS moment, if(i % 20000 < 17000, nullif(id, 777), NULL) AS optional,
           (hash(i) % 1000000)::INTEGER AS amount, md5(i::VARCHAR) AS token
    FROM range(400000) numbers(i))";

uint64_t GetReadBytes() {
    const auto families = GetMetricsRegistry()->Collect();
    const auto family =
        std::ranges::find(families, "splitplan_disk_cache_read_bytes_total", &prometheus::MetricFamily::name);
    return family == families.end() ? 0 : static_cast<uint64_t>(family->metric[0].counter.value);
}

class PagedScanTest : public testing::Test {
protected:
    PagedScanTest() {
        allocation_fill_byte = 0xA5;
        RunSql(reference, kCreateTable);
        harness = std::make_unique<ScanHarness>(database, "facts", kRowCount, 1 << 20);
        harness->RestartCache(/*memory_capacity_bytes=*/1 << 18);
    }

    /// Returns the bytes that the query has read from the disk cache.
    uint64_t ExpectCorrectResult(const std::string& sql, const ScanOptions& options = {}) {
        SCOPED_TRACE(sql);
        const auto expected = RunSql(reference, sql);
        const uint64_t initial_bytes = GetReadBytes();
        size_t row_count = 0;
        harness->ExecutePlan(harness->PlanQuery(sql), options, [&](duckdb::DataChunk& chunk) {
            for (size_t row = 0; row < chunk.size(); ++row, ++row_count) {
                for (size_t column = 0; column < chunk.ColumnCount(); ++column) {
                    ASSERT_EQ(chunk.GetValue(column, row).ToString(), expected->GetValue(column, row_count).ToString());
                }
            }
        });
        EXPECT_EQ(row_count, expected->RowCount());
        return GetReadBytes() - initial_bytes;
    }

    /// The first run writes the files, and the second reads their heads.
    uint64_t MeasurePageBytes(const std::string& sql) {
        ExpectCorrectResult(sql);
        ExpectCorrectResult(sql);
        return ExpectCorrectResult(sql);
    }

    /// Starts from an empty memory cache. Otherwise the order of concurrent loads decides which heads displace the
    /// entries of earlier queries, and the others are read again in each run.
    uint64_t MeasureIsolatedPageBytes(const std::string& sql, uint64_t memory_capacity_bytes) {
        MeasurePageBytes(sql);
        harness->RestartCache(memory_capacity_bytes);
        MeasurePageBytes(sql);
        return MeasurePageBytes(sql);
    }

    duckdb::DuckDB database;
    duckdb::Connection reference{database};
    std::unique_ptr<ScanHarness> harness;
};

auto IsBetween(uint64_t minimum, uint64_t maximum) {
    return testing::AllOf(testing::Ge(minimum), testing::Le(maximum));
}

TEST_F(PagedScanTest, ReadsOnlyThePagesOfSelectedRows) {
    constexpr uint64_t kRunBytes = 20000 * 20 / 8;
    for (const std::string predicate : {"k IN (0, 15840, 5, 6, 7, 8)", "name IN ('key-0', 'key-15840')"}) {
        EXPECT_THAT(MeasurePageBytes("SELECT sum(amount) FROM facts WHERE " + predicate),
                    IsBetween(2 * kRunBytes, 2 * (kRunBytes + (2 * kImagePageBytes))));
    }
    EXPECT_THAT(MeasurePageBytes("SELECT amount, token FROM facts WHERE sequence_number BETWEEN 5000000 AND 5003000"),
                IsBetween(1, 48 * kKibibyte));
    // The range of `stepped` holds many keys, of which 2 are among its values.
    RunSql(reference, "CREATE TABLE keys AS FROM range(120000) WHERE range % 6000 > 0 OR range IN (0, 12000)");
    EXPECT_THAT(MeasurePageBytes("SELECT sum(amount) FROM facts WHERE stepped IN (FROM keys)"),
                IsBetween(2 * kRunBytes, 2 * (kRunBytes + (2 * kImagePageBytes))));
    // No index finds these rows, so read-ahead must not assume that they continue.
    EXPECT_THAT(MeasurePageBytes("SELECT sum(amount) FROM facts WHERE k % 100000 = 0"),
                IsBetween(kRunBytes, 4 * kRunBytes));
    // About 20 of the run's 640 KB of strings.
    EXPECT_THAT(MeasurePageBytes("SELECT token FROM facts WHERE k = 7920 AND amount < 1000"),
                IsBetween(kRunBytes, 300 * kKibibyte));
}

TEST_F(PagedScanTest, ReadsAheadOnlyThePagesOfLaterRowGroupsThatItNeeds) {
    RunSql(reference, R"(
        CREATE TABLE days AS
        SELECT i AS id, (i % 102400 // 5120 * 7919 + i // 5120 % 2)::INTEGER AS k, 'key-' || k AS name,
               (hash(i) % 1000000)::INTEGER AS amount, md5(i::VARCHAR) AS token,
               if(i % 102400 = 6000, '', i || repeat('x', if(amount < 100, 9000, amount % 30))) AS note
        FROM range(819200) numbers(i))");
    harness = std::make_unique<ScanHarness>(database, "days", 409'600, 102'400);
    harness->RestartCache(/*memory_capacity_bytes=*/1 << 18);
    constexpr uint64_t kRunBytes = 5120 * 20 / 8;
    for (const std::string predicate : {"k IN (0, 23758, 5, 6, 7, 8)", "name IN ('key-0', 'key-23758')"}) {
        EXPECT_THAT(MeasurePageBytes("SELECT sum(amount) FROM days WHERE " + predicate),
                    IsBetween(16 * kRunBytes, 16 * (kRunBytes + (2 * kImagePageBytes))));
    }
    // The smaller cache holds no head, so each run also reads six heads of `token`, of five pages each.
    for (const auto& [capacity_bytes, page_count] : {std::pair(1 << 10, 65 + 30), std::pair(1 << 18, 65)}) {
        EXPECT_LE(MeasureIsolatedPageBytes("SELECT token FROM days ORDER BY amount, id LIMIT 50", capacity_bytes),
                  MeasureIsolatedPageBytes("SELECT id FROM days ORDER BY amount, id LIMIT 50", capacity_bytes) +
                      (page_count * kImagePageBytes));
    }
    for (const std::string key : {"k", "amount // 100000", "amount % 50", "id // 150000 DESC", "-id"}) {
        ExpectCorrectResult("SELECT id, token FROM days ORDER BY " + key + ", amount, id LIMIT 3000 OFFSET 5");
    }
    std::mt19937 random(GTEST_FLAG_GET(random_seed));
    for (int iteration = 0; iteration < 20; ++iteration) {
        const std::string rows = std::format("FROM days WHERE k IN (7920, {}, 1, 2, 3) AND (amount < {} OR id = 6000)",
                                             random() % 10 * 15838, 100 << (random() % 10));
        ExpectCorrectResult("SELECT id, token, note, name " + rows + " ORDER BY id");
        ExpectCorrectResult("SELECT token, note, k " + rows + " ORDER BY amount DESC, id LIMIT 30");
        ExpectCorrectResult("SELECT sum(id), max(token) " + rows);
        for (const auto& entry : std::filesystem::directory_iterator(harness->GetCacheDirectory())) {
            File(entry.path(), O_WRONLY).WriteAt(random() % (entry.file_size() + 1), "x");
        }
    }
}

TEST_F(PagedScanTest, SkipsZonesOutsideARange) {
    const std::string sql = "SELECT count(*), sum(amount) FROM facts WHERE moment >= TIMESTAMP '2026-01-05'";
    const uint64_t byte_count = MeasurePageBytes(sql);
    EXPECT_LT(byte_count, ExpectCorrectResult(sql, {.use_zone_maps = false}) / 2);
    std::mt19937 random(GTEST_FLAG_GET(random_seed));
    for (int iteration = 0; iteration < 60; ++iteration) {
        // Half of the bounds lie at the edge of a zone.
        const auto draw_bound = [&] {
            return random() % 2 == 0 ? random() % kRowCount : random() % 20 * 20 * kZoneRowCount;
        };
        const uint64_t minimum = draw_bound();
        ExpectCorrectResult(std::format("SELECT count(*), sum(amount) FROM facts WHERE {} BETWEEN {} AND {} AND {}",
                                        iteration % 2 == 0 ? "id" : "optional", minimum, minimum + draw_bound(),
                                        iteration % 3 == 0 ? "true" : "k IN (0, 7920, 23757, 1, 2, 3)"));
    }
}

TEST_F(PagedScanTest, SearchesLargeDictionaries) {
    for (const std::string predicate : {"token LIKE '%abcd%'", "token IN (md5('5'), md5('399999'))", "token > 'fff'"}) {
        EXPECT_GT(MeasurePageBytes("SELECT id, token FROM facts WHERE " + predicate), 0);
    }
}

TEST_F(PagedScanTest, LooksUpASecondKeyInAnIndex) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    std::mt19937 random(GTEST_FLAG_GET(random_seed));
    for (const std::string column : {"token", "amount", "optional"}) {
        const auto make_query = [&](uint32_t key_count, std::string_view predicate) {
            return std::format(
                "SELECT id, k FROM facts WHERE {0} IN (SELECT {0} FROM samples LIMIT {1} OFFSET {2}) AND {3}", column,
                key_count, random() % 900, predicate);
        };
        RunSql(reference, "CREATE OR REPLACE TABLE samples AS FROM facts ORDER BY token LIMIT 1000");
        // Testing every row reads about 1 MB. The first lookup starts to build the index.
        while (ExpectCorrectResult(make_query(20, "true")) > 300 * kKibibyte) {
            ASSERT_LT(std::chrono::steady_clock::now(), deadline);
        }
        for (int iteration = 0; iteration < 20; ++iteration) {
            ExpectCorrectResult(
                make_query(1 + (random() % 60), iteration % 2 == 0 ? "true" : "k BETWEEN 7920 AND 120000"));
        }
        for (const auto& entry : std::filesystem::directory_iterator(harness->GetCacheDirectory())) {
            std::filesystem::resize_file(entry.path(), entry.file_size() / 2);
        }
        ExpectCorrectResult(make_query(20, "true"));
    }
}

TEST_F(PagedScanTest, DamagedPageIsAMiss) {
    const std::string sql = "SELECT sum(amount), sum(id) FROM facts WHERE k < 100000 AND optional > 1000";
    const uint64_t byte_count = MeasurePageBytes(sql);
    std::mt19937 random(GTEST_FLAG_GET(random_seed));
    for (int iteration = 0; iteration < 30; ++iteration) {
        for (const auto& entry : std::filesystem::directory_iterator(harness->GetCacheDirectory())) {
            const uint64_t offset = random() % (entry.file_size() + 1);
            if (random() % 8 == 0) {
                std::filesystem::remove(entry.path());
            } else if (random() % 8 == 0) {
                std::filesystem::resize_file(entry.path(), offset);
            } else {
                File(entry.path(), O_WRONLY).WriteAt(offset, "x");
            }
        }
        ExpectCorrectResult(sql);
        ExpectCorrectResult(sql);
    }
    EXPECT_EQ(MeasurePageBytes(sql), byte_count);
}

TEST_F(PagedScanTest, LoadsAFrequentlyUsedColumnIntoMemory) {
    const std::string sql = "SELECT sum(amount) FROM facts WHERE k = 7920";
    ExpectCorrectResult(sql);
    harness->RestartCache(/*memory_capacity_bytes=*/64 << 20);
    EXPECT_THAT(ExpectCorrectResult(sql), IsBetween(1, 100 * kKibibyte));
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    while (ExpectCorrectResult(sql) > 0) {
        ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    }
}

}  // namespace
}  // namespace splitplan::test
