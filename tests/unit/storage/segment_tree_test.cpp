#include "storage/segment_tree.hpp"

#include <random>

#include "storage/compaction_planner.hpp"
#include "storage/table_change.hpp"
#include "unit/error_matchers.hpp"
#include "unit/object_store/memory_object_store.hpp"

namespace splitplan {
namespace {

proto::ColumnRange MakeRange(int64_t minimum, int64_t maximum) {
    proto::ColumnRange range;
    range.set_column_id(1);
    range.mutable_minimum()->set_integer(minimum);
    range.mutable_maximum()->set_integer(maximum);
    return range;
}

std::multiset<std::string> CollectKeys(const SegmentGroup& segments) {
    std::multiset<std::string> keys;
    for (const auto& segment : segments) {
        keys.insert(segment.object_key());
    }
    return keys;
}

struct SegmentTreeTest : testing::Test {
    proto::Segment MakeSegment(uint64_t partition, uint64_t row_count) {
        proto::Segment segment;
        segment.set_segment_id(++last_segment_id);
        segment.set_object_key(std::to_string(last_segment_id));
        segment.set_partition_value(std::to_string(partition));
        segment.set_row_count(row_count);
        segment.set_byte_count(row_count * 10);
        *segment.add_column_ranges() = MakeRange(partition * 10, partition * 10 + 9);
        return segment;
    }

    void ApplyEdits(const SegmentGroup& added, const SegmentGroup& removed = {}) {
        std::vector<TreeEdit> edits;
        for (const auto* segments : {&added, &removed}) {
            for (const auto& segment : *segments) {
                edits.push_back({.segment = &segment, .is_removal = segments == &removed});
            }
        }
        ManifestBuilder builder(1);
        root = UpdateTree(manifests, root, edits, builder);
        manifests.WriteManifest(builder.GetKey(), builder.FinishManifest({}));
    }

    void AddBatches(int batch_count) {
        SegmentGroup segments(batch_count);
        std::ranges::generate(segments, [&] { return MakeSegment(0, 500); });
        ApplyEdits(segments);
    }

    void AddPartitions(uint64_t partition_count) {
        SegmentGroup segments;
        for (uint64_t partition = 0; partition < partition_count; ++partition) {
            segments.push_back(MakeSegment(partition, 1));
        }
        ApplyEdits(segments);
    }

    /// Adds a run whose segments have 4 row groups each, and whose keys ascend by 1 per row group.
    void AddRun(uint64_t first_key, size_t segment_count) {
        table.mutable_schema()->mutable_cluster_column_ids()->resize(1, 1);
        const uint64_t run_id = last_segment_id;
        SegmentGroup segments(segment_count);
        for (proto::Segment& segment : segments) {
            segment = MakeSegment(0, 4000);
            segment.mutable_row_group_row_counts()->resize(4, 1000);
            segment.mutable_run()->set_run_id(run_id);
            segment.mutable_run()->add_cluster_column_ids(1);
            for (uint64_t index = 0; index <= 4; ++index) {
                segment.mutable_run()->add_key_bounds(std::format("{:06}", first_key + index));
            }
            first_key += 4;
        }
        ApplyEdits(segments);
    }

    TableLayout ReadLayout(const TableLayout* previous = nullptr) {
        *table.mutable_root() = root;
        table.set_last_segment_id(last_segment_id);
        return {manifests, table, previous};
    }

    /// Returns the number of rewritten rows. `concurrent_commit_count` segments are added while the merges run.
    uint64_t CompactSegments(const CompactionPolicy& policy, int concurrent_commit_count = 0) {
        uint64_t row_count = 0;
        const TableLayout layout = ReadLayout();
        const auto plans = PlanCompaction(layout.GetTable(), layout.GetPartitions(), policy);
        AddBatches(concurrent_commit_count);
        for (const PartitionRuns& plan : plans) {
            const SegmentGroup group = layout.ListSegments(plan.runs);
            EXPECT_EQ(group.front().partition_value(), group.back().partition_value());
            EXPECT_LE(SumRowCounts(group), 8 << 20);
            proto::Segment output = MakeSegment(std::stoull(plan.partition_value), SumRowCounts(group));
            output.mutable_run()->set_first_arrival_id(plan.runs.front().first_arrival_id);
            output.mutable_run()->set_last_arrival_id(plan.runs.back().last_arrival_id);
            ApplyEdits({output}, group);
            row_count += SumRowCounts(group);
        }
        return row_count;
    }

    MemoryObjectStore store;
    ManifestStore manifests{store, 0};
    proto::TableState table;
    proto::NodeReference root;
    uint64_t last_segment_id = 0;
};

TEST_F(SegmentTreeTest, MatchesFlatListUnderRandomEdits) {
    std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
    SegmentGroup live;
    for (int step = 0; step < 200; ++step) {
        std::ranges::shuffle(live, random);
        const size_t removed_count = step % 40 == 0 ? live.size() : random() % (live.size() / (1 + step % 7) + 1);
        const SegmentGroup removed(live.end() - removed_count, live.end());
        live.resize(live.size() - removed_count);
        SegmentGroup added(random() % (step % 10 == 1 ? 3000 : 20));
        for (auto& segment : added) {
            segment = MakeSegment(random() % 120, 1 + random() % 100);
            if (random() % 300 == 0) {
                segment.clear_column_ranges();
            } else if (random() % 300 == 0) {
                segment.mutable_column_ranges(0)->clear_maximum();
            }
            live.push_back(segment);
        }
        ApplyEdits(added, removed);

        ASSERT_EQ(root.segment_count(), live.size());
        ASSERT_EQ(root.row_count(), SumRowCounts(live));
        const auto minimum = static_cast<int64_t>(random() % 1200);
        SegmentGroup expected = live;
        std::erase_if(expected, [&](const proto::Segment& segment) {
            return std::ranges::any_of(segment.column_ranges(), [&](const proto::ColumnRange& range) {
                return range.minimum().integer() > minimum + 30 ||
                       (range.has_maximum() && range.maximum().integer() < minimum);
            });
        });
        ASSERT_EQ(CollectKeys(SearchTree(manifests, root, {{MakeRange(minimum, minimum + 30)}}).CopySegments()),
                  CollectKeys(expected));
    }
}

TEST_F(SegmentTreeTest, SearchAndUpdateReadOnePath) {
    AddPartitions(20000);
    EXPECT_EQ(SearchTree(manifests, root, {{MakeRange(5555, 5555)}}).size(), 1);
    EXPECT_EQ(store.GetReadCount(), 3);
    ApplyEdits({MakeSegment(777, 1)});
    EXPECT_EQ(store.GetReadCount(), 6);
    EXPECT_LT(store.GetObject(root.manifest_key()).size(), 20000);
}

TEST_F(SegmentTreeTest, TextBoundsCompareAsUnsignedBytes) {
    proto::Segment segment = MakeSegment(0, 1);
    segment.mutable_column_ranges(0)->mutable_minimum()->set_text("a");
    segment.mutable_column_ranges(0)->mutable_maximum()->set_text("\xc3\xa9");
    ApplyEdits({segment});
    proto::ColumnRange range;
    range.set_column_id(1);
    range.mutable_minimum()->set_text("z");
    EXPECT_EQ(SearchTree(manifests, root, {{range}}).size(), 1);
    range.mutable_minimum()->set_text("\xc3\xaa");
    EXPECT_EQ(SearchTree(manifests, root, {{range}}).size(), 0);
}

TEST_F(SegmentTreeTest, DamagedNodeIsAnError) {
    AddPartitions(100);
    std::string content = store.GetObject(root.manifest_key());
    content[20] ^= 1;
    store.PutObject(root.manifest_key(), content);
    EXPECT_THAT([&] { SearchTree(manifests, root, {}); }, ThrowsErrorCode(ErrorCode::kCorruptObject));
    store.DeleteObjects({root.manifest_key()});
    EXPECT_THAT([&] { SearchTree(manifests, root, {}); }, ThrowsErrorCode(ErrorCode::kObjectNotFound));
}

TEST_F(SegmentTreeTest, LayoutReadsOnlyChangedNodes) {
    AddRun(0, 3000);
    const TableLayout previous = ReadLayout();
    AddRun(0, 2);
    const auto read_count = store.GetReadCount();
    const TableLayout layout = ReadLayout(&previous);
    EXPECT_LE(store.GetReadCount() - read_count, 5);
    const std::vector<RunSummary>& runs = layout.GetPartitions().at(0).runs;
    ASSERT_EQ(runs.size(), 2);
    EXPECT_EQ(layout.ListSegments({runs[0]}).size(), 3000);
    EXPECT_EQ(CollectSegmentIds(layout.ListSegments({runs[1]})), (std::set<uint64_t>{3001, 3002}));
}

TEST_F(SegmentTreeTest, LayoutReadsIdenticalLeafFromCurrentManifest) {
    AddBatches(2);
    const proto::NodeReference collected_leaf = root;
    const TableLayout previous = ReadLayout();
    const SegmentGroup deleted_segments{MakeSegment(0, 1)};
    ApplyEdits(deleted_segments);
    ApplyEdits({}, deleted_segments);
    ASSERT_EQ(root.digest(), collected_leaf.digest());
    store.DeleteObjects({collected_leaf.manifest_key()});
    const TableLayout layout = ReadLayout(&previous);
    EXPECT_EQ(layout.ListSegments(layout.GetPartitions().at(0).runs).size(), 2);
}

TEST_F(SegmentTreeTest, CommitsWithDisjointKeyRangesFormOneRun) {
    for (const uint64_t range_index : {7, 2, 11, 0, 5, 1, 9, 3, 10, 4, 8, 6}) {
        AddRun(range_index * 7, 2);  // Neighbors overlap by one row group.
    }
    EXPECT_EQ(ReadLayout().GetPartitions().at(0).runs.size(), 1);
    EXPECT_EQ(CompactSegments({.is_full = true}), 0);
    AddRun(0, 2);
    EXPECT_EQ(ReadLayout().GetPartitions().at(0).runs.size(), 2);
}

TEST_F(SegmentTreeTest, NewClusterKeyMakesEverySegmentDue) {
    AddRun(0, 5);
    const TableLayout previous = ReadLayout();
    table.mutable_schema()->set_cluster_column_ids(0, 2);
    EXPECT_EQ(ReadLayout(&previous).GetPartitions().at(0).runs.size(), 5);
    EXPECT_EQ(CompactSegments({}), 20'000);
}

TEST_F(SegmentTreeTest, TieredCompactionBoundsSegmentCountAndRewrites) {
    std::mt19937_64 random(2);  // NOLINT(bugprone-random-generator-seed)
    uint64_t rewritten_row_count = 0;
    uint64_t max_segment_count = 0;
    for (int commit = 0; commit < 8640; ++commit) {
        ApplyEdits({MakeSegment(0, 1 + random() % (commit % 100 == 0 ? 100000 : 2000))});
        rewritten_row_count += CompactSegments({});
        max_segment_count = std::max(max_segment_count, root.segment_count());
    }
    RecordProperty("max_segment_count", max_segment_count);
    RecordProperty("rewrites_per_row", static_cast<double>(rewritten_row_count) / root.row_count());
    EXPECT_LE(max_segment_count, 25);
    EXPECT_LE(rewritten_row_count, 6 * root.row_count());
}

TEST_F(SegmentTreeTest, CommitsDuringMergesAreCompacted) {
    uint64_t rewritten_row_count = 0;
    uint64_t max_segment_count = 0;
    for (int round = 0; round < 576; ++round) {
        AddBatches(10);
        rewritten_row_count += CompactSegments({}, 5);
        max_segment_count = std::max(max_segment_count, root.segment_count());
    }
    EXPECT_LE(max_segment_count, 25);
    EXPECT_LE(rewritten_row_count, 6 * root.row_count());
}

TEST_F(SegmentTreeTest, IdlePartitionsLoseTheirIncompleteTiers) {
    constexpr uint64_t kPartitionCount = 20;
    uint64_t rewritten_row_count = 0;
    for (uint64_t commit = 0; commit < 100 * kPartitionCount; ++commit) {
        ApplyEdits({MakeSegment(commit / 100, 500)});
        rewritten_row_count += CompactSegments({});
    }
    EXPECT_EQ(SearchTree(manifests, root, {{MakeRange(0, 10 * (kPartitionCount - 2))}}).size(), kPartitionCount - 1);
    EXPECT_LE(rewritten_row_count, 4 * root.row_count());
}

TEST_F(SegmentTreeTest, LateRowDoesNotRewriteLargeIdlePartition) {
    ApplyEdits({MakeSegment(1000, 3'000'000), MakeSegment(1000, 1)});
    AddPartitions(100);
    EXPECT_EQ(CompactSegments({}), 0);
}

TEST_F(SegmentTreeTest, PartitionsThatEveryCommitAppendsToAreNotIdle) {
    for (int commit = 0; commit < 7; ++commit) {
        AddPartitions(500);
        EXPECT_EQ(CompactSegments({}), 0);
    }
}

TEST_F(SegmentTreeTest, LargeSegmentsAreMergedOnlyIfTheyTriple) {
    ApplyEdits(
        {MakeSegment(0, 4'000'000), MakeSegment(0, 4'000'000), MakeSegment(0, 2'500'000), MakeSegment(0, 2'500'000)});
    EXPECT_EQ(CompactSegments({}), 0);
    ApplyEdits({MakeSegment(0, 2'500'000)});
    EXPECT_EQ(CompactSegments({}), 7'500'000);
    EXPECT_EQ(CompactSegments({.is_full = true}), 8'000'000);
}

TEST_F(SegmentTreeTest, FullCompactionLeavesFinalSegmentsAndMergesTheRest) {
    const proto::Segment final_segment = MakeSegment(0, 5'000'000);
    ApplyEdits({MakeSegment(0, 1), final_segment, MakeSegment(0, 1'000'000), MakeSegment(1, 1), MakeSegment(2, 1),
                MakeSegment(2, 1)});
    EXPECT_EQ(CompactSegments({}), 0);
    EXPECT_EQ(CompactSegments({.is_full = true}), 1'000'003);
    EXPECT_EQ(root.segment_count(), 4);
}

}  // namespace
}  // namespace splitplan
