#include "write/compaction/segment_merge.hpp"

#include <random>

#include "storage/deletion_vector.hpp"
#include "storage/key_ranges.hpp"
#include "unit/object_store/memory_object_store.hpp"
#include "unit/write/merge_fixture.hpp"

namespace splitplan {
namespace {

class SegmentMergeTest : public MergeFixture {
public:
    /// Leaves the output in `segments`, and returns the number of ranges.
    size_t MergeRanges(size_t run_count, const std::function<bool()>& should_yield = [] { return false; }) {
        const std::vector inputs(request.segments().begin(), request.segments().end());
        const std::vector<proto::KeyRange> ranges = DivideMerge(table, inputs, run_count);
        segments.clear();
        for (const proto::KeyRange& range : ranges) {
            *request.mutable_range() = range;
            for (bool has_rows = true; has_rows;) {
                const auto response =
                    MergeSegments(object_store, reader, request,
                                  {.directory = directory.GetPath(), .memory_limit_bytes = 32 << 20}, {}, should_yield);
                segments.insert(segments.end(), response.segments().begin(), response.segments().end());
                has_rows = response.has_resume_position();
                *request.mutable_range()->mutable_begin() = response.resume_position();
            }
        }
        for (auto& segment : segments) {
            segment.set_object_key(WriteTextFile(GenerateRandomId(), object_store.GetObject(segment.object_key())));
        }
        return ranges.size();
    }

    MemoryObjectStore object_store;
    SegmentReader reader{1, 0, 1 << 20};
};

class KeyTypeMergeTest : public SegmentMergeTest, public testing::WithParamInterface<const char*> {};

TEST_P(KeyTypeMergeTest, RangesHoldEveryLiveRowOnceAndInOrder) {
    constexpr size_t kRunCount = 4;
    // A third of the rows have one key, and many of those also have equal times.
    session.RunQuery(std::format(
        "CREATE TABLE source AS SELECT id, {} AS key, id % 2 = 0 AS flag, (hash(id, 1) % 5)::INTEGER AS time, "
        "[{{'text': repeat('x', id % 20)}}, NULL][1:id % 3] AS payload FROM (SELECT range AS id, "
        "CASE WHEN id % 3 = 0 THEN 7 WHEN id % 17 > 0 THEN (hash(id) % 100)::INTEGER - 50 END AS n FROM range(12000))",
        GetParam()));
    DefineTable("FROM source");
    table.set_partition_by("time // 10");
    table.add_cluster_column_ids(2);
    table.add_cluster_column_ids(3);
    // The first merges only give the runs small row groups.
    std::vector<proto::Segment> inputs;
    for (size_t index = 0; index < kRunCount; ++index) {
        request.Clear();
        request.set_row_group_row_count(index == 0 ? 2500 : 70);
        AddRun(object_store, std::format("FROM source WHERE hash(id, 2) % {} = {}", kRunCount, index));
        MergeRanges(1);
        inputs.insert(inputs.end(), segments.begin(), segments.end());
    }
    inputs.front().clear_run();
    request.Clear();
    std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
    for (proto::Segment& segment : inputs) {
        const std::string path = segment.object_key();
        const uint64_t begin = random() % segment.row_count();
        const uint64_t end = std::min(begin + 1 + (random() % 90), segment.row_count());
        session.RunQuery(
            std::format("DELETE FROM source WHERE id IN (SELECT id FROM read_parquet('{}') WHERE file_row_number "
                        "BETWEEN {} AND {})",
                        path, begin, end - 1));
        object_store.PutObject(path, ReadFile(path));
        *segment.mutable_deletion_vector() = ExtendDeletionVector(segment, {{.begin = begin, .end = end}}, 1);
        segment.set_segment_id(request.segments_size() + 1);
        *request.add_segments() = segment;
    }
    *request.mutable_table() = table;
    request.set_row_group_row_count(1500);
    EXPECT_GE(MergeRanges(kRunCount, [&] { return random() % 3 == 0; }), 2);
    EXPECT_EQ(
        FormatRows(std::format("SELECT count(*) FROM ({}) a POSITIONAL JOIN (FROM source ORDER BY key, flag, time) b "
                               "WHERE (a.key, a.flag, a.time) IS DISTINCT FROM (b.key, b.flag, b.time)",
                               BuildStoredRowsQuery())),
        "0;");
    const auto sum_rows = [&](const std::string& query) {
        return FormatRows(std::format("SELECT count(*), sum(hash(rows::VARCHAR)) FROM ({}) rows", query));
    };
    EXPECT_EQ(sum_rows(BuildStoredRowsQuery()), sum_rows("FROM source"));
}

INSTANTIATE_TEST_SUITE_P(KeyTypes, KeyTypeMergeTest,
                         testing::Values("n", "n::VARCHAR || chr(abs(n) % 3)", "sign(n) || repeat('p', 70) || n",
                                         "(n * 1e25)::DECIMAL(38, 2)",
                                         "[-0.0::DOUBLE, 0, 'nan', '-inf', n][abs(n) % 5 + 1]", "md5(n::VARCHAR)::UUID",
                                         "unhex(hex(n + 250) || '0001')", "[n % 3, NULL, n][1:abs(n) % 4]",
                                         "{'a': n % 5, 'b': n::VARCHAR}", "to_timestamp(n)"));

TEST_F(SegmentMergeTest, MergesMoreRowsThanFitInMemory) {
    const std::string query = "SELECT i, repeat('x', 150) AS text FROM range(300000) source(i)";
    DefineTable(query);
    table.add_cluster_column_ids(1);
    AddRun(object_store, query);
    AddRun(object_store, query);
    MergeRanges(2);
    EXPECT_EQ(FormatRows(std::format("SELECT count(*), bool_and(i = range // 2 AND text = repeat('x', 150)) FROM ({}) "
                                     "POSITIONAL JOIN range(600000)",
                                     BuildStoredRowsQuery())),
              "600000|true;");
}

TEST_F(SegmentMergeTest, TableWithoutKeyKeepsTheOrderOfTheRequest) {
    DefineTable("SELECT 1 AS n");
    AddRun(object_store, "SELECT unnest([5, 3, 4]) AS n");
    DefineTable("SELECT 1 AS n, 'a' AS added");
    AddRun(object_store, "SELECT unnest([2, 1]) AS n, 'a' AS added");
    request.mutable_segments(0)->set_segment_id(9);
    request.set_row_group_row_count(2);
    MergeRanges(2, [] { return true; });
    EXPECT_EQ(FormatRows(BuildStoredRowsQuery()), "5|NULL;3|NULL;4|NULL;2|a;1|a;");
}

TEST_F(SegmentMergeTest, RefusesAnInputThatDiffersFromItsManifest) {
    DefineTable("FROM range(0)");
    AddRun(object_store, "FROM range(10)");
    request.mutable_segments(0)->set_row_group_row_counts(0, 11);
    EXPECT_THAT([&] { MergeRanges(1); }, FailsWith(ErrorCode::kCorruptObject));
    request.mutable_segments(0)->set_row_group_row_counts(0, 10);
    request.mutable_segments(0)->set_block_checksums(0, 0);
    EXPECT_THAT([&] { MergeRanges(1); }, FailsWith(ErrorCode::kCorruptObject));
}

}  // namespace
}  // namespace splitplan
