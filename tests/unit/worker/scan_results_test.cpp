// Compares the fused scan with DuckDB, for chosen and for random queries, on several physical layouts.
#include <gmock/gmock.h>

#include <random>

#include "base/memory_clearing.hpp"
#include "plan/value_summaries.hpp"
#include "unit/error_matchers.hpp"
#include "unit/worker/scan_harness.hpp"

namespace splitplan::test {
namespace {

/// Every column has NULLs and duplicates, except `id`. Doubles are multiples of 1/8, so their sums are exact.
/// `special` has the sign bit set in the inputs only, so equal keys have different bit patterns.
constexpr auto kCreateTables = R"(
    CREATE MACRO draw(i, salt, n) AS CASE WHEN hash(i, salt) % 13 > 0 THEN (hash(hash(i) // 3 + salt) % n)::INTEGER END;
    CREATE MACRO generate_rows(first_id, row_count) AS TABLE
    SELECT i AS id, draw(i, 1, 400) - 100 AS k, k * 6 AS stepped, k::BIGINT AS long_k,
           (hash(k) >> 1)::BIGINT * sign(k) AS sparse, draw(i, 2, 5)::UTINYINT AS g, draw(i, 3, 100) - 20 AS v,
           (draw(i, 4, 100000) / 100)::DECIMAL(9, 2) AS amount, draw(i, 5, 400) / 8 - 10 AS ratio,
           ['1', '22', 'x', 'a label of over twelve bytes', ''][draw(i, 6, 5) + 1] AS label, 'key-' || k AS code,
           md5((i % 9000)::VARCHAR) AS token, TIMESTAMP '1969-12-10' + to_minutes(20 * draw(i, 7, 3000)) AS moment,
           DATE '1969-12-10' + draw(i, 8, 40) AS day, draw(i, 9, 2) = 0 AS flag, k::FLOAT AS real_k,
           md5(k::VARCHAR)::UUID AS uuid,
           [-9223372036854775808, 9223372036854775807, 0, -1][draw(i, 10, 4) + 1]::BIGINT AS extreme,
           (if(first_id = 0, '', '-') || ['nan', '0.0', 'inf'][draw(i, 11, 3) + 1])::DOUBLE AS special,
           v::DECIMAL(30, 2) * CASE WHEN i % 5000 = 7 THEN 100000000000000000000 ELSE 1 END AS wide,
           CASE i % 9001 WHEN 1 THEN 'infinity' WHEN 5000 THEN '-infinity' ELSE moment END::TIMESTAMP AS deadline,
           CASE WHEN g > 0 THEN {'items': [label, code], 'size': v} END AS nested
    FROM range(first_id, first_id + row_count) numbers(i);
    CREATE TABLE duplicates AS FROM generate_rows(5, 300);
    CREATE TABLE uniques AS SELECT DISTINCT ON (k) * FROM generate_rows(1000, 60) WHERE k IS NOT NULL ORDER BY id;
    CREATE TABLE few AS FROM generate_rows(2000, 4);
    CREATE TABLE nulls AS FROM generate_rows(3000, 40) WHERE k IS NULL;
    CREATE TABLE nothing AS FROM generate_rows(0, 0);
    -- DuckDB 1.4.3 derives wrong statistics for date_trunc, which corrupts the reference result.
    SET disabled_optimizers = 'statistics_propagation';
    SET threads = 1;)";

using Rows = std::vector<std::string>;

void AppendRows(Rows& rows, duckdb::DataChunk& chunk) {
    const size_t first_row = rows.size();
    rows.resize(first_row + chunk.size());
    for (const duckdb::Vector& column : chunk.data) {
        const std::string suffix = std::format("::{} ", column.GetType().ToString());
        for (size_t index = 0; index < chunk.size(); ++index) {
            rows[first_row + index].append(column.GetValue(index).ToString()).append(suffix);
        }
    }
}

/// The parameter is the sort order of the scanned table `facts`.
class ScanResultsTest : public testing::TestWithParam<std::string> {
protected:
    ScanResultsTest() : reference(database) {
        RunSql(reference, kCreateTables);
        RunSql(reference, "CREATE TABLE facts AS FROM generate_rows(0, 12345) ORDER BY id // 12000, " + GetParam());
        harness = std::make_unique<ScanHarness>(database, "facts", 12000, 6000);
    }

    ScanExecution ExpectCorrectResult(const std::string& sql, const ScanPlan& plan, const ScanOptions& options) {
        SCOPED_TRACE(sql);
        Rows expected_rows;
        const auto result = RunSql(reference, sql);
        while (const auto chunk = result->Fetch()) {
            AppendRows(expected_rows, *chunk);
        }
        Rows rows;
        auto execution = harness->ExecutePlan(plan, options, std::bind_front(AppendRows, std::ref(rows)));
        std::ranges::sort(rows);
        std::ranges::sort(expected_rows);
        EXPECT_EQ(rows, expected_rows);
        return execution;
    }

    ScanExecution ExpectCorrectResult(const std::string& sql, const ScanOptions& options = {}) {
        return ExpectCorrectResult(sql, harness->PlanQuery(sql), options);
    }

    /// For other queries, run with --gtest_shuffle --gtest_random_seed=N --gtest_repeat=M.
    void CheckRandomQueries(int query_count);

    /// A GroupTable is then full at 8 MiB.
    void LimitTaskMemory() { harness = std::make_unique<ScanHarness>(database, "facts", 12000, 6000, 64 << 20); }

    void ExpectQueryFailure(const std::string& sql) {
        SCOPED_TRACE(sql);
        EXPECT_TRUE(reference.Query(sql)->HasError());
        EXPECT_THAT([&] { harness->ExecutePlan(harness->PlanQuery(sql), {}, [](duckdb::DataChunk&) {}); },
                    ThrowsErrorCode(ErrorCode::kQueryFailed));
    }

    duckdb::DuckDB database;
    duckdb::Connection reference;
    std::unique_ptr<ScanHarness> harness;
};

TEST_P(ScanResultsTest, ReadsAllRows) {
    EXPECT_EQ(ExpectCorrectResult("FROM facts").statistics.rows_scanned(), 12345);
    ExpectCorrectResult("SELECT 1 FROM facts");
}

TEST_P(ScanResultsTest, LoadsOnlyFilteredColumnsIfNoRowPasses) {
    const auto statistics = ExpectCorrectResult("SELECT g, sum(v) FROM facts WHERE token = '?' GROUP BY 1").statistics;
    EXPECT_EQ(statistics.cache_hit_count() + statistics.cache_miss_count(), 3);  // One per row group.
}

TEST_P(ScanResultsTest, StatisticsDecideFiltersWithoutLoadingColumns) {
    const auto count_loads = [&](const std::string& predicate) {
        ExpectCorrectResult("SELECT id, k, deadline FROM facts WHERE " + predicate);
        const auto statistics = ExpectCorrectResult("SELECT count(*) FROM facts WHERE " + predicate).statistics;
        return statistics.cache_hit_count() + statistics.cache_miss_count();
    };
    for (const char* predicate : {"id >= 0", "id >= 12000", "id BETWEEN 0 AND 11999", "k > 299", "day > '1971-01-01'",
                                  "moment < '1969-12-10'"}) {
        EXPECT_EQ(count_loads(predicate), 0) << predicate;
    }
    EXPECT_EQ(count_loads("id > 12000"), 1);
    EXPECT_EQ(count_loads("id < 12344"), 1);
    EXPECT_EQ(count_loads("id IN (SELECT range FROM range(12000, 13000))"), 1);
    EXPECT_EQ(count_loads("v >= -20"), 3);  // Each row group has NULLs.
    for (const char* predicate :
         {"deadline > '2000-01-01'", "deadline < '1900-01-01'", "extreme > 1", "extreme < -1"}) {
        EXPECT_GT(count_loads(predicate), 0) << predicate;
    }
}

TEST_P(ScanResultsTest, DerivesNoRangeFromDictionaryCodes) {
    ExpectCorrectResult("SELECT count(*) FROM facts f JOIN uniques b ON f.k = b.k AND f.v < b.extreme");
}

/// Has runs of several chunks, of which one key's fills whole row groups.
class RunKernelsTest : public ScanResultsTest {
protected:
    RunKernelsTest() {
        RunSql(reference, std::format(R"(
            CREATE MACRO replace_keys(source, key) AS TABLE
            SELECT * REPLACE (key AS k, 'key-' || key AS code) FROM query_table(source);
            CREATE TABLE plans AS FROM replace_keys(duplicates, (id - 3)::INTEGER) WHERE k < 30 AND k % 5 > 0;
            CREATE TABLE unsorted AS FROM generate_rows(0, 40000);
            CREATE TABLE runs AS FROM replace_keys(unsorted, if(id % 3 = 0, 7, draw(id, 20, 24))) ORDER BY {})",
                                      GetParam()));
        harness = std::make_unique<ScanHarness>(database, "runs", 30000, 6000);
    }

    [[nodiscard]] static std::string GetSortKey() { return GetParam().substr(0, GetParam().find(',')); }

    /// Compares summaries with DuckDB's distinct count and median. `source` follows the select list, and has no GROUP
    /// BY.
    ScanExecution ExpectCorrectSummaries(const std::string& keys, const std::string& argument,
                                         const std::string& filter, const std::string& source,
                                         const ScanOptions& options = {}) {
        const auto plan = harness->PlanQuery(std::format(
            "SELECT key, __splitplan_count_set(__splitplan_merge_sets(s)), "
            "__splitplan_finalize_median(__splitplan_merge_histograms(h)), sum(n) FROM (SELECT hash({0}) AS key, "
            "__splitplan_collect_set({1}) {2} s, __splitplan_collect_histogram({1}) {2} h, count(*) n {3} "
            "GROUP BY {0}) GROUP BY 1",
            keys, argument, filter, source));
        return ExpectCorrectResult(
            std::format(
                "SELECT hash({0}), count(DISTINCT {1}) {2}, median({1}) {2}, count(*)::HUGEINT {3} GROUP BY {0}", keys,
                argument, filter, source),
            plan, options);
    }
};

TEST_P(RunKernelsTest, MatchesDuckDbOnRandomAggregates) {
    std::mt19937 random(1);
    const auto choose = [&](std::initializer_list<std::string> items) {
        return items.begin()[random() % items.size()];
    };
    const auto draw_operand = [&] {
        return choose({"f.v", "f.v", "f.amount", "f.stepped", "f.id", "f.k", "f.ratio", "b.v", "b.v", "b.amount",
                       "b.long_k", "b.stepped", "b.ratio", "length(b.label)", "6", "(-20)", "79"});
    };
    const auto draw_condition = [&] {
        const std::string comparison =
            draw_operand() + choose({" < ", " <= ", " = ", " <> ", " >= ", " > "}) + draw_operand();
        return choose({comparison, comparison, comparison, comparison, "f.flag", "b.flag", "f.label IN ('1', 'x')",
                       "f.label = '22'", "f.v IN (1, 5, 9, 12, 40, 41)", "f.id < 9000", "f.v < b.extreme",
                       "f.stepped <> b.extreme", "f.amount > b.long_k", "f.stepped <= b.amount", "f.day >= b.day",
                       "b.label <> 'x'"});
    };
    const auto draw_aggregate = [&] {
        std::string argument = draw_operand() + choose({" + ", " - ", " * ", " * "}) + draw_operand();
        const bool is_inexact =
            argument.find("ratio") != std::string::npos && argument.find("amount") != std::string::npos;
        argument = choose({is_inexact ? "f.v * b.ratio" : argument, draw_operand()});
        return choose({"count(*)", "count(" + argument + ")", "sum(" + argument + ")", "sum(" + argument + ")",
                       "min(" + argument + ")", "max(" + argument + ")", "count_if(" + draw_condition() + ")"}) +
               choose({"", " FILTER (" + draw_condition() + ")"}) + " + 0";  // Normalizes -0.0.
    };
    const std::string key = GetSortKey();
    for (int iteration = 0; iteration < 300 && !HasFailure(); ++iteration) {
        std::string sql = "SELECT " + choose({"", "b.label, ", "f.k, ", "b.v % 3, "});
        sql += choose({"", "", "f.g, ", "f.label, ", "f.flag, ", "f.flag, f.k // 2, ", "year(f.moment), "});
        sql += draw_aggregate() + ", ";
        sql += draw_aggregate();
        sql += std::format(" FROM runs f {0} JOIN plans b ON f.{1} = b.{1}", choose({"", "", "LEFT"}), key);
        sql += choose({"", " WHERE " + draw_condition()}) + " GROUP BY ALL";
        for (const bool use_run_kernels : {false, true}) {
            SCOPED_TRACE(use_run_kernels);
            ExpectCorrectResult(sql, {.use_run_kernels = use_run_kernels});
        }
    }
}

TEST_P(RunKernelsTest, RaisesExactlyTheErrorsOfPassingRows) {
    ExpectQueryFailure("SELECT sum(f.id::INTEGER * (b.k * 10000)) FROM runs f JOIN plans b USING (k)");
    ExpectCorrectResult(
        "SELECT sum(f.id::INTEGER * (b.k * 10000)) FROM runs f JOIN plans b USING (k) WHERE f.id < 7000");
    ExpectCorrectResult("SELECT sum(f.id * 100000000000000) FROM runs f JOIN plans b USING (k)");
}

TEST_P(RunKernelsTest, AggregatesValuesOfOver32Bits) {
    RunSql(reference, R"(CREATE TABLE totals AS
        SELECT k, flag, (id % 97 - 40) * 1000000007 + id AS total, nullif(total, 1000000048) AS other FROM runs ORDER BY k)");
    harness = std::make_unique<ScanHarness>(database, "totals", 30000, 6000);
    const std::string source = " FROM totals f JOIN plans b USING (k) GROUP BY b.label, f.flag";
    const std::string sql = "SELECT sum(total), sum(total::DOUBLE * b.k), min(total), count_if(total > b.v)" + source;
    EXPECT_LT(ExpectCorrectResult(sql).scan_output_row_count,
              ExpectCorrectResult(sql, {.use_run_kernels = false}).scan_output_row_count);
    ExpectCorrectResult("SELECT sum(other), max(other), count(other)" + source);
}

TEST_P(RunKernelsTest, FindsRunsAmongMoreKeysThanCodes) {
    RunSql(reference, "CREATE TABLE steps AS SELECT 64 * nullif(k, 3) AS k, v FROM runs ORDER BY k");
    harness = std::make_unique<ScanHarness>(database, "steps", 30000, 6000);
    const auto execution = ExpectCorrectResult(
        "SELECT k, sum(v) FROM steps JOIN (FROM range(1500) keys(k) WHERE k % 7 > 0) USING (k) GROUP BY k");
    EXPECT_LT(execution.statistics.rows_scanned(), 25000);
}

TEST_P(RunKernelsTest, SeparatesNullKeysFromUnmatchedKeys) {
    const std::string key = GetSortKey();
    for (const char* source : {"plans", "plans WHERE k < 9", "duplicates", "nothing"}) {
        for (const std::string& condition :
             {std::format("{0} IN (SELECT {0} FROM {1})", key, source),
              std::format("EXISTS (FROM (FROM {1}) b WHERE b.{0} = f.{0})", key, source)}) {
            ExpectCorrectResult("SELECT count(*), sum(v) FROM runs f WHERE " + condition);
            ExpectCorrectResult("SELECT count(*), sum(v) FROM runs f WHERE NOT " + condition);
            ExpectCorrectResult(std::format("SELECT {}, count(*) FROM runs f GROUP BY 1", condition));
        }
    }
}

/// Single rows are spread over several copies of each group, and chunks are not.
TEST_P(RunKernelsTest, AppliesToJoinsOnTheSortKey) {
    const std::string sql = std::format(R"(
        SELECT b.label, f.flag, count(*) FILTER (f.v > b.long_k), sum(f.amount * b.amount), sum(f.v * b.ratio)
        FROM runs f JOIN plans b USING ({}) WHERE f.label <> 'x' GROUP BY ALL)",
                                        GetSortKey());
    EXPECT_LT(3 * ExpectCorrectResult(sql).scan_output_row_count,
              ExpectCorrectResult(sql, {.use_run_kernels = false}).scan_output_row_count);
}

/// `dense` has every value of `f.v`. `gaps` lacks some, and has a NULL key and keys outside their range.
constexpr auto kCreateDimensions = R"(
    CREATE TABLE dense AS SELECT * REPLACE ((id - 120)::INTEGER AS k) FROM generate_rows(100, 100);
    CREATE TABLE gaps AS SELECT * REPLACE (nullif(id - 530, 4)::INTEGER AS k) FROM generate_rows(500, 700) WHERE id % 7 > 0;
    CREATE TABLE inner_range AS FROM gaps WHERE k BETWEEN 0 AND 60;
    CREATE TABLE repeated AS FROM dense UNION ALL FROM few;)";

TEST_P(RunKernelsTest, MatchesDuckDbOnRandomGroupsAndDimensions) {
    RunSql(reference, kCreateDimensions);
    RunSql(reference,
           "CREATE TABLE complete AS SELECT * REPLACE (coalesce(v, 3) AS v, coalesce(amount, 1) AS amount) FROM runs");
    std::mt19937 random(2);
    const auto choose = [&](std::initializer_list<std::string> items) {
        return items.begin()[random() % items.size()];
    };
    const auto draw_aggregate = [&] {
        const std::string argument = choose({"f.amount", "f.amount", "f.stepped", "f.id", "f.v * b.v", "f.ratio", "d.v",
                                             "d.amount", "d.long_k - f.v", "d.extreme"});
        return choose({"count(*)", "count(" + argument + ")", "sum(" + argument + ")", "sum(" + argument + ")",
                       "min(" + argument + ")", "max(" + argument + ")"}) +
               choose({"", "", " FILTER (f.flag)", " FILTER (d.v > b.v)"}) + " + 0";
    };
    for (const std::string table : {"runs", "complete"}) {
        harness = std::make_unique<ScanHarness>(database, table, 30000, 12000);
        for (int iteration = 0; iteration < 150 && !HasFailure(); ++iteration) {
            std::string sql = "SELECT " + choose({"", "b.label, "});
            sql +=
                choose({"", "f.v, ", "f.day, f.flag, ", "d.label, ", "d.flag, ", "upper(d.label), f.g, ", "d.token, "});
            sql += draw_aggregate() + ", ";
            sql += draw_aggregate();
            sql += std::format(" FROM {0} f {1} JOIN plans b ON f.{2} = b.{2} ", table, choose({"", "LEFT"}),
                               GetSortKey());
            sql += choose({"", "LEFT"}) + " JOIN " +
                   choose({"dense", "dense", "gaps", "gaps", "inner_range", "repeated", "nothing"});
            sql += " d ON d.k = " + choose({"f.v", "f.v", "f.stepped"});
            sql += choose({"", "", " WHERE f.label <> 'x'", " WHERE f.stepped IN (SELECT k FROM gaps)"});
            ExpectCorrectResult(sql + " GROUP BY ALL");
        }
    }
}

TEST_P(RunKernelsTest, ComputesSummariesByDimension) {
    RegisterSummaryFunctions(*database.instance);
    RunSql(reference, kCreateDimensions);
    for (const char* join : {"JOIN dense", "LEFT JOIN gaps"}) {
        const auto source = std::format("FROM runs f JOIN plans b USING ({}) {} d ON d.k = f.v", GetSortKey(), join);
        for (const char* keys : {"b.flag", "b.label, d.flag", "d.label, f.g", "f.day"}) {
            for (const char* argument : {"f.v", "f.stepped", "f.id - 20000", "-f.id", "d.v", "b.v", "f.extreme"}) {
                for (const char* filter : {"", "FILTER (f.flag)"}) {
                    ExpectCorrectSummaries(keys, argument, filter, source);
                }
                ExpectCorrectSummaries(keys, argument, "", source, {.use_run_kernels = false});
            }
        }
    }
}

/// The keys span several blocks of a bitmap and exceed the dimension's on both sides. `wide` needs 32-bit codes.
TEST_P(RunKernelsTest, CountsTheKeysOfADimensionByItsColumns) {
    RegisterSummaryFunctions(*database.instance);
    RunSql(reference, R"(
        CREATE TABLE visits AS SELECT *, nullif(hash(id) % 5000, 77)::INTEGER - 1500 AS person FROM runs;
        CREATE TABLE people AS SELECT (range - 1301)::INTEGER AS person, nullif(range % 5, 3) AS narrow,
                                      if(range % 2 = 0, 0, 301 - range % 4) AS wide, 'p' || range % 3 AS name
                               FROM range(4000) WHERE range % 11 > 0)");
    harness = std::make_unique<ScanHarness>(database, "visits", 30000, 6000);
    for (const char* join : {"JOIN", "LEFT JOIN"}) {
        const auto source =
            std::format("FROM visits f JOIN plans b USING ({}) {} people d ON d.person = f.person", GetSortKey(), join);
        for (const char* keys : {"d.narrow", "b.flag, d.wide", "d.name, b.flag, d.narrow", "f.flag, upper(d.name)"}) {
            ExpectCorrectSummaries(keys, "f.person", "", source);
            ExpectCorrectSummaries(keys, "f.person", "FILTER (f.v > 0)", source);
            ExpectCorrectSummaries(keys, "f.person", "", source, {.use_run_kernels = false});
        }
    }
}

TEST_P(RunKernelsTest, MergesBitmapsOfDistantRanges) {
    RegisterSummaryFunctions(*database.instance);
    for (const char* offset : {"0", "id // 6000 * -3000", "id // 6000 * 1000000000",
                               "if(id // 6000 % 2 = 0, -9223372036854775808, 9223372036854770808)"}) {
        RunSql(reference, std::format("CREATE OR REPLACE TABLE ranges AS SELECT flag, (id % 5000 + {})::BIGINT AS x "
                                      "FROM unsorted ORDER BY id",
                                      offset));
        harness = std::make_unique<ScanHarness>(database, "ranges", 6000, 6000);
        ExpectCorrectSummaries("flag", "x", "", "FROM ranges");
        ExpectCorrectSummaries("1 + 1", "x", "", "FROM ranges");
    }
    EXPECT_TRUE(reference.Query("SELECT __splitplan_count_set([5, 5, 2, 1])")->HasError());
    EXPECT_TRUE(
        reference.Query("SELECT __splitplan_merge_sets([9223372036854775807, 9223372036854775807, 1, 1])")->HasError());
}

TEST_P(RunKernelsTest, KeepsJoinedGroupsAcrossRowGroups) {
    const auto sql =
        std::format("SELECT b.label, count(*), sum(f.v), min(f.amount) FROM runs f JOIN plans b USING ({}) GROUP BY 1",
                    GetSortKey());
    EXPECT_LT(ExpectCorrectResult(sql).scan_output_row_count,
              ExpectCorrectResult(sql, {.use_shared_groups = false}).scan_output_row_count);
    // Each row group's sum fits in 64 bits, but the total does not.
    RunSql(reference, "CREATE TABLE large AS SELECT 700000000000000 + id AS x, id % 50 AS y FROM unsorted");
    harness = std::make_unique<ScanHarness>(database, "large", 6000, 6000);
    ExpectCorrectResult("SELECT sum(x) FROM large");
    ExpectCorrectResult("SELECT y, sum(x) FROM large GROUP BY 1");
}

TEST_P(RunKernelsTest, SumsWideCodesOfManyRowsPerCell) {
    RunSql(reference,
           "CREATE TABLE wide AS SELECT if(i % 1000 > 0, 0, i // 1000) AS k, if(i = 5, -5, 4294967000 - i % 3) AS x "
           "FROM range(200000) t(i)");
    harness = std::make_unique<ScanHarness>(database, "wide", 200000, 200000);
    ExpectCorrectResult("SELECT k, count(*), sum(x) FROM wide GROUP BY 1");
}

TEST_P(RunKernelsTest, TreatsTheDateOfARowGroupAsAConstant) {
    // The third day has a NULL, and the last row group has two days.
    RunSql(reference, R"(
        CREATE TABLE days AS SELECT k, v,
            TIMESTAMP '1969-12-29' + to_days(id // 8000 + (id = 39999)::INTEGER) + to_seconds(nullif(id, 17000)) AS moment
        FROM runs ORDER BY id // 8000, k;
        CREATE TABLE daily AS SELECT k, DATE '1969-12-29' + i::INTEGER AS day, v + i AS bound, label
        FROM plans, range(6) t(i) WHERE (k + i) % 4 > 0)");
    harness = std::make_unique<ScanHarness>(database, "days", 4000, 4000);
    for (const char* join : {"", "LEFT"}) {
        ExpectCorrectResult(
            std::format("SELECT label, count(*), count(*) FILTER (v > bound) FROM days f {} JOIN daily b ON f.k = b.k "
                        "AND moment::DATE = day GROUP BY 1",
                        join));
    }
    for (const char* key : {"year(moment)", "moment::DATE", "dayname(moment)", "year(moment) + hour(moment)",
                            "coalesce(month(moment), 0)", "if(year(moment) = 1970, moment, NULL)::DATE"}) {
        ExpectCorrectResult(
            std::format("SELECT {}, sum(v) FROM days WHERE k > 20 OR isodow(moment) <> 2 GROUP BY 1", key));
        ExpectCorrectResult(std::format("SELECT {}, sum(v) FROM days WHERE k = 0 GROUP BY 1", key));
    }
    ExpectQueryFailure("SELECT time_bucket(INTERVAL 0 DAY, moment), count(*) FROM days GROUP BY 1");
    ExpectCorrectResult("SELECT time_bucket(INTERVAL 0 DAY, moment), count(*) FROM days WHERE k + v > 999 GROUP BY 1");
}

INSTANTIATE_TEST_SUITE_P(SortOrders, RunKernelsTest, testing::Values("k, id", "code, token"));

TEST_P(ScanResultsTest, StatisticsDecideTimeBuckets) {
    // Each row group has one month, but the third also has a NULL and the fourth a second month.
    RunSql(reference, R"(CREATE TABLE months AS
        SELECT TIMESTAMP '1969-12-01' + to_months(i // 100 + (i = 399)::INTEGER) + to_hours(nullif(i, 250)) AS moment
        FROM range(400) numbers(i))");
    harness = std::make_unique<ScanHarness>(database, "months", 100, 6000);
    const auto statistics =
        ExpectCorrectResult("SELECT date_trunc('month', moment), year(moment), count(*) FROM months GROUP BY ALL")
            .statistics;
    EXPECT_EQ(statistics.cache_hit_count() + statistics.cache_miss_count(), 2);
    for (const char* columns :
         {"month(moment), max(moment)", "month(moment), moment::DATE, count(*)", "month(moment) + 1, count(*)"}) {
        ExpectCorrectResult(std::format("SELECT {} FROM months GROUP BY ALL", columns));
    }
}

TEST_P(ScanResultsTest, FusesJoins) {
    for (const auto* condition :
         {"f JOIN uniques b USING (k)", "f JOIN duplicates b ON f.k = b.long_k", "f JOIN uniques b ON f.long_k = b.k",
          "f JOIN duplicates b ON f.stepped = b.k", "f LEFT JOIN duplicates b USING (code)",
          "f LEFT JOIN uniques b USING (sparse)", "f JOIN duplicates b ON f.k = b.k AND f.moment::DATE = b.day",
          "f JOIN duplicates b USING (k, label)", "f JOIN duplicates b USING (sparse, extreme)",
          "f JOIN duplicates b USING (k, special)", "f JOIN duplicates b ON f.k = b.k AND f.v < b.v",
          "f JOIN duplicates b USING (k) JOIN duplicates c ON c.code = f.code AND c.v = f.v",
          "f LEFT JOIN nulls b USING (k)", "f LEFT JOIN nothing b USING (code)"}) {
        const auto sql = std::format("SELECT f.id, b.id, b.label, b.nested, b.wide FROM facts {}", condition);
        EXPECT_EQ(ExpectCorrectResult(sql).unfused_join_count, 0) << sql;
    }
    for (const auto* table : {"uniques", "duplicates", "nulls", "nothing"}) {
        for (const auto& sql : {std::format("SELECT id FROM facts SEMI JOIN {} USING (k)", table),
                                std::format("SELECT id FROM facts ANTI JOIN {} USING (code)", table),
                                std::format("SELECT id, k IN (SELECT k FROM {}) FROM facts", table)}) {
            EXPECT_EQ(ExpectCorrectResult(sql).unfused_join_count, 0) << sql;
        }
    }
}

TEST_P(ScanResultsTest, ReducesRowsBeforeAggregatesAndTopN) {
    for (const auto* sql :
         {"SELECT count(*) FROM facts", "SELECT DISTINCT label, g FROM facts",
          "SELECT label, sum(amount), sum(ratio), min(day), max(v) FILTER (flag), count(nested) FROM facts GROUP BY 1",
          "SELECT date_trunc('month', moment), count(*) FROM facts GROUP BY 1",
          "SELECT ifnull(b.label, ''), f.g, count(*) FROM facts f LEFT JOIN uniques b USING (k) GROUP BY CUBE (1, 2)",
          "FROM facts ORDER BY amount DESC, id LIMIT 5 OFFSET 2", "FROM facts ORDER BY ratio, id LIMIT 5"}) {
        EXPECT_THAT(ExpectCorrectResult(sql).scan_output_row_count, testing::AllOf(testing::Gt(0), testing::Lt(600)))
            << sql;
    }
}

TEST_P(ScanResultsTest, GroupsByAMonthThatSpansAColumn) {
    RunSql(reference, "CREATE TABLE january AS FROM uniques WHERE month(moment) = 1");
    RunSql(reference, "CREATE TABLE december AS FROM uniques WHERE month(moment) IS DISTINCT FROM 1");
    for (const auto* join : {"JOIN january", "LEFT JOIN january", "JOIN december", "JOIN uniques"}) {
        ExpectCorrectResult(
            std::format("SELECT date_trunc('month', b.moment), count(*) FROM facts {} b USING (k) GROUP BY 1", join));
    }
}

TEST_P(ScanResultsTest, ReadsInputsOfSeveralVectors) {
    RunSql(reference, "CREATE TABLE large AS FROM generate_rows(1, 9000)");
    ExpectCorrectResult("SELECT f.id, b.v, b.code, b.nested, b.uuid FROM facts f JOIN large b USING (token)");
    ExpectCorrectResult("SELECT f.id, b.v, b.code, b.nested, b.uuid FROM facts f FULL JOIN large b USING (id)");
}

TEST_P(ScanResultsTest, JoinsOnEveryFormOfCompositeKey) {
    RunSql(reference, "CREATE TABLE large AS FROM generate_rows(1, 5000)");
    RunSql(reference, "CREATE TABLE pairs AS SELECT DISTINCT ON (k, g) * FROM large ORDER BY id");
    // A row table, a bitmap, a hash table, and keys that do not fit in one integer.
    for (const auto* keys : {"sparse, g", "code, flag", "id, code, real_k", "id, token, amount",
                             "id, token, amount, moment, deadline, uuid, sparse, special"}) {
        for (const auto* join : {"JOIN large", "LEFT JOIN pairs"}) {
            const auto sql = std::format("SELECT f.id, b.id FROM facts f {} b USING ({})", join, keys);
            EXPECT_EQ(ExpectCorrectResult(sql).unfused_join_count, 0) << sql;
        }
    }
}

TEST_P(ScanResultsTest, SumsBeyond64Bits) {
    ExpectCorrectResult("SELECT g, sum(extreme), sum(sparse), count(v), min(v) FILTER (flag) FROM facts GROUP BY 1");
    ExpectCorrectResult("SELECT flag, sum(wide), sum(wide) FILTER (g = 1) FROM facts GROUP BY 1");
    ExpectCorrectResult("SELECT sum((id + 500000000000000)::DECIMAL(18, 0)) FROM facts");
}

TEST_P(ScanResultsTest, AggregatesMoreGroupsThanFitInMemory) {
    LimitTaskMemory();
    for (const auto* keys : {"id % 9000, n", "id % 5000, n, uuid, day, flag, wide, g"}) {
        ExpectCorrectResult(
            std::format("SELECT count(*), sum(hash(t)) FROM (SELECT {}, count(*), sum(v) FILTER (flag), max(code) "
                        "FROM (SELECT *, unnest(range(16)) AS n FROM facts) GROUP BY ALL) t",
                        keys));
    }
}

TEST_P(ScanResultsTest, ComputesDistinctCountsAndMediansFromSummaries) {
    RegisterSummaryFunctions(*database.instance);
    LimitTaskMemory();
    // The last keys fill the GroupTable several times.
    for (const auto* keys : {"label, g", "k", "id", "ratio", "id % 9000, n"}) {
        for (const auto* argument : {"v", "sparse", "extreme", "id - 5000"}) {
            const auto source =
                std::format("FROM facts JOIN (SELECT g, id AS n FROM uniques) USING (g) GROUP BY {}", keys);
            auto plan = harness->PlanQuery(std::format(
                "SELECT count(*), sum(hash(t)) FROM (SELECT key, __splitplan_count_set(__splitplan_merge_sets(s)), "
                "__splitplan_finalize_median(__splitplan_merge_histograms(h)) FROM (SELECT hash({0}) AS key, "
                "__splitplan_collect_set({1}) s, __splitplan_collect_histogram({1}) FILTER (flag) h {2}) GROUP BY 1) t",
                keys, argument, source));
            plan.spill_mode = std::string_view(keys).starts_with("id") ? SpillMode::kEager : SpillMode::kAtLimit;
            ExpectCorrectResult(
                std::format("SELECT count(*), sum(hash(t)) FROM (SELECT hash({0}), count(DISTINCT {1}), "
                            "median({1}) FILTER (flag) {2}) t",
                            keys, argument, source),
                plan, {});
        }
    }
}

TEST_P(ScanResultsTest, MergesSummariesOfGroupingSets) {
    RegisterSummaryFunctions(*database.instance);
    for (const auto* clauses :
         {"GROUP BY CUBE (label, id)", "GROUP BY GROUPING SETS ((), (), id, id, label)", "GROUP BY label, id",
          "WHERE token = '?' GROUP BY GROUPING SETS ((), (), (label, id))"}) {
        const auto make_sql = [&](const char* aggregate) {
            return std::format(
                "SELECT count(*), sum(hash(t)) FROM (SELECT label, id, grouping(id), grouping(label, id), sum(id), {} "
                "FROM facts {}) t",
                aggregate, clauses);
        };
        auto plan = harness->PlanQuery(make_sql("__splitplan_count_set(__splitplan_merge_sets([id // 3]))"));
        for (const SpillMode spill_mode : {SpillMode::kAtLimit, SpillMode::kEager}) {
            plan.spill_mode = spill_mode;
            ExpectCorrectResult(make_sql("count(DISTINCT id // 3)"), plan, {});
        }
    }
}

TEST_P(ScanResultsTest, DividesPartitionsOfSummariesThatExceedMemory) {
    RegisterSummaryFunctions(*database.instance);
    LimitTaskMemory();
    const std::string source =
        " FROM (SELECT id, unnest(range(120)) AS n FROM facts) GROUP BY id, n // 2 * 2 + n // 90 * (n % 2)) t";
    auto plan = harness->PlanQuery(
        "SELECT count(*), sum(hash(t)) FROM (SELECT id, __splitplan_count_set(__splitplan_merge_sets([n]))" + source);
    EXPECT_THAT([&] { harness->ExecutePlan(plan, {}, [](duckdb::DataChunk&) {}); },
                ThrowsErrorCode(ErrorCode::kLimitExceeded));
    plan.spill_mode = SpillMode::kEager;
    ExpectCorrectResult("SELECT count(*), sum(hash(t)) FROM (SELECT id, count(DISTINCT n)" + source, plan, {});
}

TEST_P(ScanResultsTest, AppliesKeyFiltersBelowUnfusedJoins) {
    const std::map<std::string, uint32_t> column_ids = {
        {"f.k = b.long_k", 2}, {"f.code = b.code", 11}, {"f.moment::DATE = b.day", 13}};
    for (const auto& [condition, column_id] : column_ids) {
        const std::string sql = "SELECT f.id FROM facts f JOIN (FROM few LIMIT 2) b ON " + condition;
        ScanPlan plan = harness->PlanQuery(sql);
        plan.scan.add_key_filters()->set_column_id(column_id);
        EXPECT_LT(ExpectCorrectResult(sql, plan, {.use_lookup_joins = false}).scan_output_row_count, 10000) << sql;
    }
}

TEST_P(ScanResultsTest, FailsOnlyForRowsThatReachAnExpression) {
    ExpectQueryFailure("SELECT sum(extreme * 2) FROM facts");
    ExpectQueryFailure("SELECT sum(v::TINYINT + v::TINYINT) FROM facts");
    ExpectQueryFailure("SELECT sum(amount::DECIMAL(5, 3)) FROM facts");
    ExpectQueryFailure("SELECT sum(g - g::UTINYINT * g) FROM facts");
    ExpectQueryFailure("SELECT label::INTEGER, count(*) FROM facts GROUP BY 1");
    ExpectQueryFailure("SELECT count(*) FROM facts WHERE label::INTEGER > 1");
    ExpectQueryFailure("SELECT (id // 90)::TINYINT FROM facts ORDER BY abs(id) LIMIT 1");
    ExpectCorrectResult("SELECT count(*) FROM facts WHERE extreme * v > id AND ratio = 1000");
    ExpectCorrectResult("SELECT count(*) FROM facts WHERE length(label) = 2 AND label::INTEGER > 1");
}

/// Builds a query from random choices. `f` is the scanned table and `b` the first joined input.
class QueryGenerator {
public:
    explicit QueryGenerator(uint64_t seed) : random_(seed) {}

    std::string GenerateQuery() {
        has_build_columns_ = false;
        std::string source = "facts f" + GenerateJoin("b");
        has_build_columns_ = source.find("INNER") != std::string::npos || source.find("LEFT") != std::string::npos;
        source += DrawBoolean(4) ? GenerateJoin("c") : "";
        source += " WHERE true";
        while (DrawBoolean(2)) {
            source += std::format(" AND ({})", GeneratePredicate());
        }
        switch (random_() % 6) {
            case 0:
                return std::format("SELECT f.id, {}, {}.nested FROM {}", GenerateValue(), ChooseTable(), source);
            case 1:
                return std::format("SELECT DISTINCT {}, {} FROM {}", GenerateValue(), GenerateValue(), source);
            case 2:
                return std::format("SELECT {}, f.id, f.token FROM {} ORDER BY 1 {} NULLS {}, 2 LIMIT {} OFFSET {}",
                                   DrawBoolean(8) ? "f.special" : GenerateValue(), source, Choose({"ASC", "DESC"}),
                                   Choose({"FIRST", "LAST"}), Choose({"1", "10", "3000"}), Choose({"0", "7"}));
            case 3:
                return std::format("SELECT {}, {} FROM {}", GenerateAggregate(), GenerateAggregate(), source);
            default:
                return std::format("SELECT {}, {}, {}, {} FROM {} GROUP BY {}", GenerateValue(), GenerateValue(),
                                   GenerateAggregate(), GenerateAggregate(), source, Choose({"1, 2", "ROLLUP (1, 2)"}));
        }
    }

    ScanOptions GenerateOptions() {
        return {.use_key_filters = !DrawBoolean(8),
                .use_run_index = !DrawBoolean(8),
                .use_encoded_filters = !DrawBoolean(8),
                .use_lookup_joins = !DrawBoolean(16)};
    }

private:
    bool DrawBoolean(uint64_t inverse_probability) { return random_() % inverse_probability == 0; }
    std::string Choose(const std::vector<std::string>& choices) { return choices[random_() % choices.size()]; }
    std::string ChooseTable() { return has_build_columns_ && DrawBoolean(3) ? "b" : "f"; }
    std::string ChooseInput() {
        return Choose({"uniques", "uniques", "uniques", "duplicates", "duplicates", "few", "nulls", "nothing"});
    }

    /// Replaces each `#` with one table's name.
    std::string ChooseExpression(const std::vector<std::string>& choices) {
        return duckdb::StringUtil::Replace(Choose(choices), "#", ChooseTable() + ".");
    }

    std::string GenerateJoin(const std::string& alias) {
        if (DrawBoolean(5)) {
            return "";
        }
        std::string condition =
            Choose({"f.k = #k", "f.k = #long_k", "f.long_k = #k", "f.stepped = #k", "f.k = #g", "f.stepped = #stepped",
                    "f.sparse = #sparse", "f.code = #code", "f.token = #token", "f.id = #id", "f.uuid = #uuid",
                    "f.label = #label", "f.real_k = #real_k", "f.k + 1 = #v", "f.k = #v * 2",
                    "f.k IS NOT DISTINCT FROM #k", "f.wide = #wide", "f.deadline = #moment"});
        if (DrawBoolean(3)) {
            condition +=
                Choose({" AND f.g = #g", " AND f.label = #label", " AND f.moment::DATE = #day", " AND f.v < #v",
                        " AND f.extreme = #extreme", " AND f.special = #special", " AND f.v + #v > 50"});
        }
        return std::format(" {} JOIN {} {} ON {}", Choose({"INNER", "INNER", "LEFT", "SEMI", "ANTI"}), ChooseInput(),
                           alias, duckdb::StringUtil::Replace(condition, "#", alias + "."));
    }

    std::string GeneratePredicate() {
        if (DrawBoolean(5)) {
            return GenerateNumber() + Choose({" < ", " <= ", " > ", " >= ", " = ", " <> "}) + GenerateNumber();
        }
        if (DrawBoolean(2)) {
            return std::format(
                "{} {} {}",
                ChooseExpression({"#k", "#stepped", "#sparse", "#amount", "#extreme", "#id", "#v::BIGINT", "#ratio"}),
                Choose({"<", "<=", ">", ">=", "=", "<>", "BETWEEN -50 AND"}), static_cast<int>(random_() % 500) - 120);
        }
        return ChooseExpression({"#label = 'x'",
                                 "#label IS NULL",
                                 "#label IN ('', '22') OR #label IS NULL",
                                 "#code LIKE '%1'",
                                 "#token < '8'",
                                 "#flag OR #v > 40",
                                 "#k IS NOT NULL",
                                 "#k IN (7, NULL, -3)",
                                 "#k::BIGINT IN (5, 5000000000)",
                                 "#token = md5('17')",
                                 "#uuid = md5('3')::UUID",
                                 "#special = '-0.0'",
                                 "#code NOT IN ('key-1', 'key-2', 'a', 'b', 'c', 'd')",
                                 "#special > #ratio",
                                 "#special <= f.special",
                                 "#moment >= DATE '1970-01-01'",
                                 "#deadline < DATE '1970-01-03'",
                                 "#k NOT IN (SELECT k FROM " + ChooseInput() + ")",
                                 "#flag OR #code IN (SELECT code FROM " + ChooseInput() + ")",
                                 "#extreme IN (SELECT extreme FROM few)",
                                 "#k IN (1, 2, 3, 5, 8, 13, 21, 34)"});
    }

    std::string GenerateNumber() {
        const auto generate_operand = [&] {
            return ChooseExpression({"#k", "#v", "#g::SMALLINT", "#amount", "#ratio", "#id", "#amount::DOUBLE",
                                     "#wide::DOUBLE", "#extreme::HUGEINT", "#sparse::DOUBLE", "#v::DECIMAL(20, 3)", "3",
                                     "0.25"});
        };
        // Adding 0 turns -0.0 into 0.0, which would otherwise be an arbitrary choice within a group.
        return std::format("({} {} {} + (f.id - f.id))", generate_operand(), Choose({"+", "-", "*"}),
                           generate_operand());
    }

    std::string GenerateValue() {
        if (DrawBoolean(5)) {
            return GenerateNumber();
        }
        return ChooseExpression({"#g",
                                 "#label",
                                 "#k",
                                 "#code",
                                 "#flag",
                                 "#day",
                                 "#stepped",
                                 "#sparse",
                                 "#ratio",
                                 "#wide",
                                 "#extreme",
                                 "#amount",
                                 "#uuid",
                                 "#deadline::DATE",
                                 "coalesce(#label, 'none')",
                                 "#v % 3 + #g",
                                 "#moment::DATE",
                                 "date_trunc('week', #deadline)",
                                 "hour(#moment)",
                                 "date_part('year', #deadline)",
                                 "date_trunc('hour', #moment)",
                                 "epoch(#moment)"});
    }

    std::string GenerateAggregate() {
        const std::string call =
            ChooseExpression({"count(*)",       "count(#v)",      "count(#label)",      "sum(#v)",
                              "sum(#amount)",   "sum(#ratio)",    "sum(#flag)",         "sum(#g)",
                              "sum(#wide)",     "sum(#extreme)",  "sum(#amount * f.v)", "min(#k)",
                              "max(#deadline)", "min(#extreme)",  "max(#flag)",         "max(#amount)",
                              "min(#ratio)",    "max(#label)",    "count(DISTINCT #g)", "count_if(#flag)",
                              "bool_or(#flag)", "bool_and(#flag)"});
        return DrawBoolean(4) ? call + ChooseExpression({" FILTER (#flag)", " FILTER (#v > f.k)"}) : call;
    }

    std::mt19937_64 random_;
    bool has_build_columns_ = false;
};

void ScanResultsTest::CheckRandomQueries(int query_count) {
    const int seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
    QueryGenerator generator(ComputeChecksum(GetParam(), seed));
    for (int index = 0; index < query_count && !HasFailure(); ++index) {
        const std::string sql = generator.GenerateQuery();
        // DuckDB 1.4.3 loses rows when it swaps the sides of a semi or anti join that has an inequality.
        const bool has_inequality = sql.find(" AND f.v < ") != std::string::npos;
        RunSql(reference, std::format("SET disabled_optimizers = 'statistics_propagation{}'",
                                      has_inequality ? ",build_side_probe_side" : ""));
        EXPECT_NO_THROW(ExpectCorrectResult(sql, generator.GenerateOptions())) << sql;
    }
}

TEST_P(ScanResultsTest, MatchesDuckDbOnRandomQueries) { CheckRandomQueries(150); }

TEST_P(ScanResultsTest, MatchesDuckDbWhenReadingByPage) {
    allocation_fill_byte = 0xA5;
    RunSql(reference, "CREATE OR REPLACE TABLE facts AS FROM generate_rows(0, 70000) ORDER BY " + GetParam() + ", id");
    harness = std::make_unique<ScanHarness>(database, "facts", 70000, 1 << 20);
    harness->RestartCache(/*memory_capacity_bytes=*/0);
    harness->ExecutePlan(harness->PlanQuery("FROM facts"), {}, [](duckdb::DataChunk&) {});
    CheckRandomQueries(15);
}

INSTANTIATE_TEST_SUITE_P(Layouts, ScanResultsTest, testing::Values("id", "k", "code", "sparse", "deadline"),
                         [](const auto& parameter) { return "SortedBy_" + parameter.param; });

}  // namespace
}  // namespace splitplan::test
