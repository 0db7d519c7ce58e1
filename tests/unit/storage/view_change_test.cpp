#include "storage/view_change.hpp"

#include <numeric>
#include <random>

#include "storage/deletion_vector.hpp"
#include "storage/segment_tree.hpp"
#include "storage/view_planner.hpp"
#include "unit/error_matchers.hpp"
#include "unit/object_store/memory_object_store.hpp"

namespace splitplan {
namespace {

using Segments = std::vector<proto::Segment>;
using RowIds = std::vector<int>;

/// Models a view that holds every base row, and applies layers without a catalog.
struct ViewChangeTest : testing::TestWithParam<int> {
    ViewChangeTest() {
        TableChange creation;
        creation.table.set_name("t");
        auto& column = *creation.table.add_columns();
        column.set_column_id(1);
        column.set_name("a");
        CommitChange(creation);
    }

    [[nodiscard]] const proto::TableState& GetTable() const { return snapshots.back()->GetTable("t"); }
    size_t DrawIndex(size_t count) { return random() % count; }
    Segments ListSegments(const proto::NodeReference& root) { return SearchTree(manifests, root, {}).CopySegments(); }

    Segments SampleSegments(const proto::NodeReference& root) {
        Segments sample;
        std::ranges::sample(ListSegments(root), std::back_inserter(sample), 1 + DrawIndex(8), random);
        return sample;
    }

    RowIds ReadRows(const Segments& segments) {
        RowIds rows;
        for (const auto& segment : segments) {
            std::ranges::copy(rows_by_content_id.at(GetContentId(segment)), std::back_inserter(rows));
        }
        std::ranges::sort(rows);
        return rows;
    }

    void WriteRows(std::span<const int> rows, const std::string& partition_value, Segments& segments) {
        while (!rows.empty()) {
            const size_t row_count = std::min(rows.size(), 1 + DrawIndex(2 * rows.size()));
            proto::Segment& segment = segments.emplace_back();
            segment.set_object_key(std::to_string(rows_by_content_id.size()));
            segment.set_partition_value(partition_value);
            segment.set_row_count(row_count);
            segment.add_row_group_row_counts(row_count);
            segment.set_byte_count(1);
            segment.add_block_checksums(0);
            segment.add_column_ids(1);
            rows_by_content_id[segment.object_key()].assign(rows.data(), rows.data() + row_count);
            rows = rows.subspan(row_count);
        }
    }

    void AppendRows(TableChange& change) {
        RowIds rows(1 + DrawIndex(6));
        std::iota(rows.begin(), rows.end(), std::exchange(next_row_id, next_row_id + std::ssize(rows)));
        WriteRows(rows, std::to_string(DrawIndex(4)), change.added_segments);
    }

    void AddEdit(const proto::ViewState& view, ViewEdit::Kind kind, const Segments& inputs, TableChange& change) {
        if (!inputs.empty()) {
            ViewEdit& edit = change.view_edits.emplace_back(kind, view.schema().table_id(), inputs);
            WriteRows(kind == ViewEdit::Kind::kDiscard ? RowIds() : ReadRows(inputs), "", edit.outputs);
        }
    }

    [[nodiscard]] TableChange PrepareCreation() const {
        TableChange change{.operation = TableOperation::kCreateView, .table = GetTable().schema()};
        change.view.set_name(std::to_string(snapshots.size()));
        *change.view.mutable_schema() = change.table;
        return change;
    }

    TableChange PrepareCompaction(const Segments& inputs) {
        TableChange change{
            .operation = TableOperation::kCompact, .table = GetTable().schema(), .removed_segments = inputs};
        std::map<std::string, Segments> partitions;
        for (const auto& segment : inputs) {
            partitions[segment.partition_value()].push_back(segment);
        }
        for (const auto& [partition_value, segments] : partitions) {
            WriteRows(ReadRows(segments), partition_value, change.rewritten_segments);
        }
        return change;
    }

    /// Replaces the first live row of `segment`, so the row count of its partition stays the same.
    void CorrectRow(const proto::Segment& segment, TableChange& change) {
        RowIds rows = ReadRows({segment});
        rows.erase(rows.begin());
        if (rows.empty() || DrawIndex(2) == 0) {
            change.removed_segments.push_back(segment);
            WriteRows(rows, segment.partition_value(), change.rewritten_segments);
        } else {
            const auto vector = ExtendDeletionVector(segment, {{.end = segment.deletion_vector().row_count() + 1}}, 1);
            change.updated_segments.emplace_back(segment, vector);
            rows_by_content_id[vector.content_key()] = rows;
        }
        WriteRows(RowIds{next_row_id++}, segment.partition_value(), change.added_segments);
    }

    /// Removes the rows that `change` deletes from some of the parts that hold them.
    void AddCorrections(const proto::ViewState& view, TableChange& change) {
        for (const auto& entry : ListSegments(view.part_root())) {
            ViewEdit edit{.kind = ViewEdit::Kind::kCorrect, .view_id = view.schema().table_id()};
            std::set<int> deleted_rows;
            for (const auto& segment :
                 FindSegmentsById(manifests, GetTable().root(), entry.view_part().base_segments())) {
                const RowIds rows = ReadRows({segment});
                const bool is_removed =
                    std::ranges::count(change.removed_segments, segment.segment_id(), &proto::Segment::segment_id) > 0;
                const bool is_updated = std::ranges::any_of(change.updated_segments, [&](const SegmentUpdate& update) {
                    return update.segment.segment_id() == segment.segment_id();
                });
                if (is_removed || is_updated) {
                    edit.corrected_segments.push_back(segment);
                    deleted_rows.insert(rows.begin(), is_removed ? rows.end() : rows.begin() + 1);
                }
            }
            const auto is_deleted = [&](int row) { return deleted_rows.contains(row); };
            edit.inputs = FindSegmentsById(manifests, view.segment_root(), entry.view_part().view_segments());
            std::erase_if(edit.inputs,
                          [&](const auto& segment) { return std::ranges::none_of(ReadRows({segment}), is_deleted); });
            RowIds remaining_rows = ReadRows(edit.inputs);
            std::erase_if(remaining_rows, is_deleted);
            if (!deleted_rows.empty() && DrawIndex(4) > 0) {
                WriteRows(remaining_rows, "", edit.outputs);
                change.view_edits.push_back(std::move(edit));
            }
        }
    }

    void AddRandomEdits(const proto::ViewState& view, TableChange& change) {
        for (const Segments& inputs :
             {SampleSegments(view.uncovered_root()), change.added_segments, change.rewritten_segments}) {
            if (DrawIndex(2) == 0) {
                AddEdit(view, ViewEdit::Kind::kBuild, inputs, change);
            }
        }
        if (DrawIndex(6) == 0) {
            AddEdit(view, DrawIndex(4) == 0 ? ViewEdit::Kind::kDiscard : ViewEdit::Kind::kMerge,
                    SampleSegments(view.segment_root()), change);
        }
    }

    TableChange PrepareRandomChange() {
        TableChange change{.table = GetTable().schema()};
        const size_t choice = DrawIndex(50);
        if (choice == 0) {
            change.operation = TableOperation::kRollback;
            change.restored_snapshot = snapshots[1 + DrawIndex(snapshots.size() - 1)];
            return change;
        }
        if (choice < 3) {
            if (GetTable().views_size() < 3) {
                return PrepareCreation();
            }
            return {.operation = TableOperation::kDropView, .table = change.table, .view = GetTable().views(0)};
        }
        if (choice < 9 && GetTable().root().segment_count() > 0) {
            change.operation = TableOperation::kReplace;
            change.last_examined_segment_id = UINT64_MAX;
            for (const auto& segment : SampleSegments(GetTable().root())) {
                CorrectRow(segment, change);
            }
            for (const auto& view : GetTable().views()) {
                AddCorrections(view, change);
            }
        } else if (choice < 20) {
            change = PrepareCompaction(SampleSegments(GetTable().root()));
        } else {
            AppendRows(change);
        }
        for (const auto& view : GetTable().views()) {
            AddRandomEdits(view, change);
        }
        return change;
    }

    void CommitChange(const TableChange& change) {
        auto [content, record] = BuildLayer(manifests, *snapshots.back(), {&change, 1}, 1, kStorageFormatVersion);
        record.mutable_snapshot()->set_manifest_digest(
            manifests.WriteManifest(record.snapshot().manifest_key(), content));
        snapshots.push_back(std::make_shared<PinnedSnapshot>(manifests, record, nullptr));
    }

    void CheckView(const proto::ViewState& view) {
        Segments segments = ListSegments(view.uncovered_root());
        std::ranges::copy(ListSegments(view.segment_root()), std::back_inserter(segments));
        ASSERT_EQ(ReadRows(segments), ReadRows(ListSegments(GetTable().root())));
        uint64_t covered_row_count = 0;
        for (const auto& entry : ListSegments(view.part_root())) {
            const proto::ViewPart& part = entry.view_part();
            ASSERT_EQ(ReadRows(FindSegmentsById(manifests, view.segment_root(), part.view_segments())),
                      ReadRows(FindSegmentsById(manifests, GetTable().root(), part.base_segments())));
            covered_row_count += part.base_row_count();
        }
        ASSERT_EQ(covered_row_count, view.segment_root().row_count());
    }

    std::mt19937 random{static_cast<uint32_t>(GetParam())};
    MemoryObjectStore store;
    ManifestStore manifests{store};
    std::vector<SnapshotPointer> snapshots{std::make_shared<PinnedSnapshot>(manifests, proto::CommitRecord(), nullptr)};
    std::map<std::string, RowIds> rows_by_content_id;
    int next_row_id = 0;
};

TEST_P(ViewChangeTest, PartsAndUncoveredSegmentsHoldEachRowOnceUnderConcurrentChanges) {
    std::vector<TableChange> pending_changes;
    while (snapshots.size() < 250) {
        while (pending_changes.size() < 3) {
            pending_changes.push_back(PrepareRandomChange());
        }
        std::swap(pending_changes[DrawIndex(pending_changes.size())], pending_changes.back());
        try {
            CommitChange(pending_changes.back());
        } catch (const Error& error) {
            ASSERT_EQ(error.GetCode(), ErrorCode::kCommitConflict) << error.what();
            ASSERT_TRUE(pending_changes.back().operation != TableOperation::kAppend ||
                        pending_changes.back().table.table_id() != GetTable().schema().table_id());
        }
        pending_changes.pop_back();
        for (const auto& view : GetTable().views()) {
            ASSERT_NO_FATAL_FAILURE(CheckView(view));
        }
    }
}

TEST_P(ViewChangeTest, CompactionKeepsTheSegmentsOfAView) {
    CommitChange(PrepareCreation());
    for (int index = 0; index < 50; ++index) {
        TableChange change{.table = GetTable().schema()};
        AppendRows(change);
        AddEdit(GetTable().views(0), ViewEdit::Kind::kBuild, change.added_segments, change);
        CommitChange(change);
    }
    const std::string digest = GetTable().views(0).segment_root().digest();
    TableChange compaction = PrepareCompaction(ListSegments(GetTable().root()));
    // Maintenance can cover the inputs while the compaction builds their part.
    AddEdit(GetTable().views(0), ViewEdit::Kind::kBuild, compaction.removed_segments, compaction);
    CommitChange(compaction);
    const proto::ViewState& view = GetTable().views(0);
    EXPECT_EQ(view.segment_root().digest(), digest);
    EXPECT_EQ(view.uncovered_root().segment_count(), 0);
    EXPECT_EQ(view.part_root().segment_count(), 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ViewChangeTest, testing::Range(0, 8));

/// Returns the sizes of the merges of a view with one segment for each of 60 daily partitions. A view without a time
/// key has days_per_period=0.
std::vector<size_t> PlanDailyMerges(uint64_t base_row_count, uint64_t view_row_count, int64_t days_per_period,
                                    uint64_t key_range_count = 1,
                                    uint64_t max_linked_row_count = kMaxLinkedBaseRowCount) {
    ViewLayout layout{.key_column_id = 1, .merges_rows = true, .find_periods = [&](const proto::Segment& segment) {
                          const int64_t period = static_cast<int64_t>(segment.segment_id()) / days_per_period;
                          return std::pair(period, period);
                      }};
    layout.max_linked_row_count = max_linked_row_count;
    if (days_per_period == 0) {
        layout.find_periods = [](const proto::Segment& /*segment*/) { return std::nullopt; };
    }
    for (uint64_t day = 0; day < 60; ++day) {
        const auto segment = std::make_shared<proto::Segment>();
        segment->set_segment_id(day);
        segment->set_row_count(view_row_count);
        proto::ColumnRange& keys = *segment->add_column_ranges();
        keys.set_column_id(1);
        keys.mutable_minimum()->set_text(std::format("a prefix of all keys {:c}0", 'A' + (day % key_range_count)));
        keys.mutable_maximum()->set_text(std::format("a prefix of all keys {:c}9", 'A' + (day % key_range_count)));
        proto::ViewPart& part = *segment->mutable_view_part();
        part.set_base_row_count(base_row_count);
        part.add_base_segments()->set_partition_value(std::to_string(day));
        part.add_view_segments()->set_first_segment_id(day);
        part.mutable_view_segments(0)->set_last_segment_id(day);
        layout.parts.AddSegment(*segment, segment);
        layout.segments.AddSegment(*segment, segment);
    }
    std::vector<size_t> sizes;
    std::ranges::transform(PlanViewMerges(layout), std::back_inserter(sizes), std::ranges::size);
    return sizes;
}

TEST(ViewPlannerTest, MergesTheSegmentsOfEachPeriod) {
    EXPECT_EQ(PlanDailyMerges(1 << 30, 100'000, 30), std::vector<size_t>(2, 30));
}

TEST(ViewPlannerTest, MergesFullSegmentsOnlyIfTheirKeysOverlap) {
    EXPECT_EQ(PlanDailyMerges(1 << 30, kViewSegmentRowCount, 60, 4), (std::vector<size_t>{16, 16, 16, 12}));
    EXPECT_TRUE(PlanDailyMerges(1 << 30, kViewSegmentRowCount, 60, 60).empty());
}

TEST(ViewPlannerTest, MergesOtherSegmentsOnlyToFillARowGroup) {
    EXPECT_EQ(PlanDailyMerges(1 << 20, 100'000, 1), std::vector<size_t>(6, 10));
    EXPECT_TRUE(PlanDailyMerges(1 << 20, 600'000, 1).empty());
}

/// Returns the sizes of the builds of 60 daily partitions, each of which has a large and a small run.
std::vector<size_t> PlanDailyBuilds(int64_t days_per_period, size_t thread_count, bool merges_rows = true) {
    std::vector<proto::Segment> segments(120);
    for (size_t index = 0; index < segments.size(); ++index) {
        segments[index].set_segment_id(index);
        segments[index].set_partition_value(std::to_string(index / 2));
        segments[index].set_row_count(index % 2 == 0 ? 3'000'000 : 1000);
    }
    const auto find_periods = [&](const proto::Segment& segment) {
        const int64_t period = std::stoi(segment.partition_value()) / days_per_period;
        return std::pair(period, period);
    };
    const ViewBuildLayout layout{
        .merges_rows = merges_rows, .find_periods = find_periods, .thread_count = thread_count};
    std::vector<size_t> sizes;
    std::ranges::transform(PlanViewBuilds(segments, layout), std::back_inserter(sizes), std::ranges::size);
    return sizes;
}

TEST(ViewPlannerTest, BuildsTheLargeAndTheSmallRunsOfAPeriodSeparately) {
    EXPECT_EQ(PlanDailyBuilds(30, 4), std::vector<size_t>(4, 30));
    EXPECT_EQ(PlanDailyBuilds(30, 2), (std::vector<size_t>{22, 22, 8, 8, 22, 22, 8, 8}));
}

TEST(ViewPlannerTest, BuildsEachPartitionAloneUnlessItsRowsMergeWithOthers) {
    EXPECT_EQ(PlanDailyBuilds(1, 4), std::vector<size_t>(60, 2));
    EXPECT_EQ(PlanDailyBuilds(30, 4, /*merges_rows=*/false), std::vector<size_t>(60, 2));
}

TEST(ViewPlannerTest, MergesAViewWithoutTimeKeyUpToItsLimit) {
    constexpr uint64_t kDayRowCount = uint64_t{5} << 29;
    EXPECT_TRUE(PlanDailyMerges(kDayRowCount, kViewSegmentRowCount, 0, 2).empty());
    EXPECT_EQ(PlanDailyMerges(kDayRowCount, kViewSegmentRowCount, 0, 2, 15 * kDayRowCount), std::vector<size_t>(4, 15));
}

TEST(ViewPlannerTest, BoundsTheBaseRowsOfAPart) {
    EXPECT_EQ(PlanDailyMerges(1 << 29, 10, 1), std::vector<size_t>(15, 4));
}

}  // namespace
}  // namespace splitplan
