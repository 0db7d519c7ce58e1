// Checks the cost of stage plans: their stage counts, the rows that scans keep, and the rows that one task gathers.
#include <format>

#include "unit/staging/staging_fixture.hpp"

namespace splitplan::test {
namespace {

class StageShapesTest : public StagingFixture {
protected:
    std::string DescribeStages(const std::string& sql) {
        const auto plan = DividePlan(PlanQuery(sql));
        std::string description;
        for (const auto& stage : plan.stages()) {
            description += (description.empty() ? "" : " ") + proto::Stage::Parallelism_Name(stage.parallelism());
        }
        return description;
    }

    size_t CountRows(const std::string& source) {
        return FetchRows(*reference.Query("SELECT count(*) FROM " + source))[0][0].GetValue<uint64_t>();
    }
};

TEST_F(StageShapesTest, KeyFiltersLeaveOnlyMatchingRows) {
    const auto matching_count = CountRows("facts WHERE k IN (SELECT k FROM local_keys)");
    for (const char* sql : {
             "SELECT a.id FROM facts a JOIN local_keys USING (k)",
             "SELECT id FROM facts WHERE k IN (SELECT k::BIGINT * 2 - k FROM local_keys)",
             "SELECT id FROM local_keys a WHERE v > -99 OR NOT EXISTS (FROM facts b WHERE a.k = b.k)",
             "SELECT id FROM local_keys a WHERE NOT EXISTS (FROM facts b WHERE a.k = b.k)",
             "SELECT (SELECT sum(v) FROM facts b WHERE a.k = b.k AND a.v < b.v) FROM local_keys a",
             "FROM (SELECT k, sum(v) FROM facts GROUP BY k) JOIN local_keys USING (k)",
             "FROM (SELECT k, rank() OVER (PARTITION BY k ORDER BY id) FROM facts) JOIN local_keys USING (k)",
             "FROM (FROM facts UNION ALL FROM events) JOIN local_keys USING (k)",
             "WITH t AS MATERIALIZED (FROM facts) FROM t JOIN local_keys USING (k)",
             "SELECT count(*) FROM (FROM events SEMI JOIN facts USING (k)) JOIN local_keys USING (k)",
         }) {
        EXPECT_LE(ExpectCorrectResult(sql).scanned_row_counts["facts"], matching_count) << sql;
    }
}

TEST_F(StageShapesTest, KeyFiltersCrossCastsAndRemoteTables) {
    EXPECT_EQ(ExpectCorrectResult("SELECT a.id FROM facts a JOIN local_keys b ON a.moment::DATE = b.day")
                  .scanned_row_counts["facts"],
              CountRows("facts WHERE moment::DATE IN (SELECT day FROM local_keys)"));
    EXPECT_EQ(
        ExpectCorrectResult("SELECT a.v FROM facts a JOIN dimensions b ON a.id = b.v JOIN local_keys c ON b.k = c.k")
            .scanned_row_counts["facts"],
        CountRows("facts WHERE id IN (SELECT v FROM dimensions WHERE k IN (SELECT k FROM local_keys))"));
}

TEST_F(StageShapesTest, RangesLeaveOnlyMatchingRows) {
    for (const char* source :
         {"facts WHERE moment >= DATE '2026-02-01'", "facts WHERE v BETWEEN 3 AND 9 AND amount <= 500",
          "facts WHERE label LIKE 'b%'", "facts WHERE k IN (1, 2, 3)"}) {
        EXPECT_EQ(ExpectCorrectResult(std::format("FROM {}", source)).scanned_row_counts["facts"], CountRows(source))
            << source;
    }
}

TEST_F(StageShapesTest, LargeSortsAndWindowsGatherOnlySamples) {
    options.count_scan_rows = [](const auto&) { return 1'000'000'000; };
    EXPECT_EQ(DescribeStages("FROM facts ORDER BY v"), "SPLITS SINGLE SPLITS PARTITIONS");
    EXPECT_EQ(DescribeStages("SELECT rank() OVER (ORDER BY v) FROM facts"),
              "SPLITS SINGLE SPLITS PARTITIONS SINGLE PARTITIONS");
    EXPECT_TRUE(DescribeStages("SELECT lag(v) OVER (ORDER BY id) FROM facts").ends_with("PARTITIONS"));
    EXPECT_EQ(DescribeStages("SELECT count(DISTINCT label), count(DISTINCT ratio) FROM facts"),
              "SPLITS PARTITIONS SPLITS PARTITIONS SINGLE");
    options.count_scan_rows = [](const auto&) { return 100'000; };
    EXPECT_EQ(DescribeStages("FROM facts ORDER BY v"), "SPLITS SINGLE");
}

TEST_F(StageShapesTest, FewTimeBucketsAreGathered) {
    options.count_scan_rows = [](const auto&) { return 1'000'000'000; };
    options.count_range_values = [](const auto&, uint32_t) { return 1000 * duckdb::Interval::MICROS_PER_DAY; };
    const auto describe_grouping = [&](const char* key) {
        return DescribeStages(std::format("SELECT {}, sum(v) FROM facts GROUP BY ALL", key));
    };
    for (const char* key : {"date_trunc('Month', moment)", "date_trunc('hour', moment)", "moment::DATE",
                            "minute(moment)", "extract(year FROM moment), month(moment)"}) {
        EXPECT_EQ(describe_grouping(key), "SPLITS SINGLE") << key;
    }
    for (const char* key : {"moment", "date_trunc('minute', moment)", "date_trunc('second', moment)"}) {
        EXPECT_EQ(describe_grouping(key), "SPLITS PARTITIONS") << key;
    }
}

TEST_F(StageShapesTest, SmallWorkTakesFewStages) {
    EXPECT_EQ(DescribeStages("SELECT a.id, b.label FROM facts a LEFT JOIN local_keys b USING (k)"), "SPLITS");
    for (const char* sql :
         {"SELECT b.label, avg(a.v) FROM facts a JOIN local_keys b USING (k) GROUP BY ALL ORDER BY ALL",
          "SELECT g FROM local_keys a WHERE NOT EXISTS (FROM facts b WHERE a.id = b.k)",
          "FROM facts WHERE k IN (SELECT k FROM local_keys) ORDER BY amount LIMIT 100",
          "SELECT g, count(*) FROM local_keys a WHERE NOT EXISTS (FROM facts b WHERE a.k = b.k) GROUP BY ALL ORDER BY "
          "ALL"}) {
        EXPECT_EQ(DescribeStages(sql), "SPLITS SINGLE") << sql;
    }
    EXPECT_EQ(DividePlan(PlanQuery("FROM facts LIMIT 5 OFFSET 2")).stages(0).row_limit(), 7);
}

TEST_F(StageShapesTest, DistinctCountsAndMediansOfIntegersExchangeSummaries) {
    for (const char* clauses : {"", "WHERE k < 0", "GROUP BY label", "GROUP BY ROLLUP (g)"}) {
        const auto sql = std::format(
            "SELECT count(DISTINCT id), count(DISTINCT k) FILTER (v > 70), median(v), "
            "median(k) FILTER (g = 1), avg(v) FROM facts {}",
            clauses);
        EXPECT_LT(ExpectCorrectResult(sql).max_gathered_row_count, 50) << sql;
    }
}

TEST_F(StageShapesTest, PartitioningIsReused) {
    ForceShuffles();
    EXPECT_EQ(DescribeStages("SELECT k, median(a.v + b.v) FROM facts a LEFT JOIN events b USING (k) GROUP BY k"),
              "SPLITS SPLITS PARTITIONS");
    EXPECT_EQ(DescribeStages("SELECT b.k, median(a.v + b.v) FROM facts a JOIN events b ON a.k = b.k GROUP BY b.k"),
              "SPLITS SPLITS PARTITIONS");
}

TEST_F(StageShapesTest, FewWorkersJoinLargeUploadInTheScan) {
    options.max_gather_rows = 100;
    const std::string sql = "SELECT a.id, b.id FROM dimensions a JOIN local_wide b USING (k, day)";
    EXPECT_EQ(DescribeStages(sql), "SPLITS");
    ExpectCorrectResult(sql);
}

TEST_F(StageShapesTest, LargeUploadReachesManyWorkersAsDistinctKeys) {
    options.max_gather_rows = 100;
    options.worker_count = 40;
    const std::string sql = "SELECT a.id, b.id FROM dimensions a JOIN local_wide b USING (k, day)";
    const std::string plan_bytes = PlanQuery(sql);
    options.uploads.at(0).mutable_distinct_counts()->resize(3, 20);
    const auto plan = DividePlan(plan_bytes);
    ASSERT_EQ(plan.stages_size(), 3);
    EXPECT_EQ(plan.stages(1).scan().key_filters_size(), 2);
    EXPECT_FALSE(plan.stages(1).inputs(0).has_upload_digest());
    EXPECT_EQ(ExecutePlan(plan).rows.size(), ExpectCorrectResult(sql).rows.size());
}

TEST_F(StageShapesTest, ManyWorkersDoNotGatherAScanToJoinALargeUpload) {
    options.max_gather_rows = 100;
    const std::string sql = "SELECT a.id, b.id FROM dimensions a FULL JOIN local_wide b USING (k, day)";
    options.worker_count = 10;
    EXPECT_EQ(DescribeStages(sql).find("PARTITIONS"), std::string::npos);
    options.max_fan_out = options.worker_count = 500;
    EXPECT_NE(DescribeStages(sql).find("PARTITIONS"), std::string::npos);
    ExpectCorrectResult(sql);
}

TEST_F(StageShapesTest, ShuffledJoinOmitsKeyFilterThatCostsMoreThanItCanSave) {
    ForceShuffles();
    const auto count_key_filters = [&](const std::string& sql) {
        ExpectCorrectResult(sql);
        const auto plan = DividePlan(PlanQuery(sql));
        return std::ranges::count_if(plan.stages(), [](auto& stage) { return !stage.scan().key_filters().empty(); });
    };
    EXPECT_EQ(count_key_filters("SELECT a.v, b.v FROM events a JOIN local_wide b USING (id)"), 0);
    EXPECT_EQ(count_key_filters("SELECT a.v, b.v FROM events a JOIN local_keys b USING (id)"), 1);
}

TEST_F(StageShapesTest, OnlyBroadcastsWithoutQueryValuesAreShared) {
    const auto is_shared = [&](const std::string& source) {
        const auto plan =
            DividePlan(PlanQuery(std::format("SELECT a.v, b.v FROM facts a JOIN ({}) b USING (k)", source)));
        return std::ranges::any_of(plan.stages(), &proto::Stage::has_broadcast_table_id);
    };
    EXPECT_TRUE(is_shared("FROM dimensions"));
    for (const char* source :
         {"FROM dimensions WHERE v > 7", "SELECT k, v + 7 AS v FROM dimensions",
          "FROM dimensions SEMI JOIN local_keys USING (id)", "FROM dimensions UNION ALL FROM local_keys"}) {
        EXPECT_FALSE(is_shared(source)) << source;
    }
}

TEST_F(StageShapesTest, SideWithASelectiveRangeIsBroadcast) {
    options.max_gather_rows = 0;
    const auto find_filtered_table = [&] {
        const auto plan = DividePlan(PlanQuery("SELECT a.k, b.k FROM facts a JOIN events b USING (id) WHERE a.v < 3"));
        return plan.stages().rbegin()->scan().table().name();
    };
    EXPECT_EQ(find_filtered_table(), "facts");
    options.estimate_range_selectivity = [](const proto::StageScan&) { return 0.4; };
    EXPECT_EQ(find_filtered_table(), "facts");  // Workers share the broadcast of the whole other table.
    options.estimate_range_selectivity = [](const proto::StageScan&) { return 0.1; };
    EXPECT_EQ(find_filtered_table(), "events");
}

TEST_F(StageShapesTest, DistinctKeysOfALargeCteAreBroadcast) {
    is_optimizer_enabled = false;
    options.max_gather_rows = 100;
    options.count_range_values = [](const proto::StageScan&, uint32_t /*column_id*/) { return 50; };
    const std::string sql =
        "WITH t AS MATERIALIZED (SELECT a.k, b.v FROM facts a JOIN dimensions b USING (k) WHERE a.k < 3) "
        "SELECT c.id, (SELECT max(v) FROM t) FROM events c JOIN (SELECT k FROM t GROUP BY k) USING (k)";
    EXPECT_LE(ExpectCorrectResult(sql).scanned_row_counts["events"], CountRows("events WHERE k < 3"));
}

TEST_F(StageShapesTest, WideRowsAreNotExchangedToSaveIndexes) {
    options.max_gather_rows = 0;
    options.worker_count = 4;
    const auto reads_upload_in_scan = [&](const std::string& select_list) {
        const auto plan =
            DividePlan(PlanQuery("SELECT " + select_list + " FROM facts a JOIN local_wide b USING (label)"));
        return plan.stages_size() == 1;
    };
    EXPECT_FALSE(reads_upload_in_scan("a.k"));
    EXPECT_TRUE(reads_upload_in_scan("a.*"));
}

TEST_F(StageShapesTest, NestedOuterJoinsDoNotGrowExponentially) {
    std::string sql = "SELECT id FROM facts";
    for (int depth = 0; depth < 25; ++depth) {
        sql = std::format("SELECT b.id FROM local_keys a LEFT JOIN ({}) b USING (id)", sql);
    }
    EXPECT_LT(DividePlan(PlanQuery(sql)).ByteSizeLong(), 1 << 20);
    ExpectCorrectResult(sql);
}

TEST_F(StageShapesTest, NoTaskGathersTheRowsOfALargeTable) {
    ForceShuffles();
    options.max_broadcast_bytes = 1000;
    for (const char* sql : {
             "SELECT sum(a.v + b.v) FROM facts a JOIN events b USING (id)",
             "SELECT count(DISTINCT id), stddev(v) rounded FROM facts",
             "SELECT g, mad(v) FROM facts GROUP BY g",
             "SELECT rank() OVER (PARTITION BY g ORDER BY id) FROM facts",
             "SELECT id FROM facts EXCEPT ALL SELECT id FROM events",
             "SELECT id FROM local_keys EXCEPT SELECT id FROM facts",
             "SELECT a.id, sum(b.v) FROM local_keys a LEFT JOIN facts b USING (g) GROUP BY ALL",
             "SELECT count(*) FROM local_keys a FULL JOIN facts b ON a.v < b.v",
             "SELECT id FROM local_keys a ANTI JOIN facts b ON a.g = b.g AND a.v < b.id",
             "SELECT v NOT IN (SELECT id FROM facts) FROM local_keys",
             "SELECT v > ALL (SELECT id FROM facts) FROM local_keys",
             "SELECT b.id FROM local_keys a ASOF JOIN facts b ON a.id < b.id",
             "SELECT count(*) FROM events WHERE v NOT IN (SELECT id FROM facts)",
             "SELECT sum(share) rounded FROM (SELECT id / sum(id) OVER () AS share FROM facts)",
             "SELECT id, g, count(*) FROM facts GROUP BY ROLLUP (g, id)",
         }) {
        EXPECT_LT(ExpectCorrectResult(sql).max_gathered_row_count, 50) << sql;
    }
}

TEST_F(StageShapesTest, OnlyOrderIndependentStagesAreDeterministic) {
    const auto is_deterministic = [&](const char* sql) {
        return DividePlan(PlanQuery(sql)).stages(0).is_deterministic();
    };
    for (const char* sql : {"SELECT g, avg(amount), min(label) FROM facts GROUP BY g", "SELECT DISTINCT k FROM facts",
                            "SELECT v FROM facts ORDER BY v LIMIT 60", "FROM facts JOIN local_keys USING (k)"}) {
        EXPECT_TRUE(is_deterministic(sql)) << sql;
    }
    for (const char* sql : {"SELECT sum(ratio) FROM facts", "SELECT any_value(v) FROM facts", "FROM facts LIMIT 3",
                            "SELECT id FROM facts ORDER BY v LIMIT 60", "SELECT DISTINCT ON (k) v FROM facts",
                            "FROM facts WHERE random() < 0.5", "FROM facts USING SAMPLE 10% (bernoulli)",
                            "SELECT list_transform([v], x -> x + random()) FROM facts"}) {
        EXPECT_FALSE(is_deterministic(sql)) << sql;
    }
}

TEST_F(StageShapesTest, ShapeHashIgnoresOnlyConstants) {
    const auto hash_shape = [&](const std::string& sql) { return DividePlan(PlanQuery(sql)).shape_hash(); };
    const uint64_t shape_hash = hash_shape("SELECT sum(v) FROM facts WHERE md5(label) > 'a'");
    EXPECT_EQ(hash_shape("SELECT sum(v) FROM facts WHERE md5(label) > 'bcd'"), shape_hash);
    EXPECT_NE(hash_shape("SELECT sum(v) FROM facts WHERE sha1(label) > 'a'"), shape_hash);
    EXPECT_NE(hash_shape("SELECT sum(DISTINCT v) FROM facts WHERE md5(label) > 'a'"), shape_hash);
    EXPECT_NE(hash_shape("SELECT sum(k) FROM facts WHERE md5(label) > 'a'"), shape_hash);
    EXPECT_NE(hash_shape("SELECT sum(v) FROM events WHERE md5(label) > 'a'"), shape_hash);
}

}  // namespace
}  // namespace splitplan::test
