#include "views/maintenance/view_backlog.hpp"

#include <gtest/gtest.h>

#include <random>

#include "storage/segment_tree.hpp"
#include "storage/table_change.hpp"
#include "unit/object_store/memory_object_store.hpp"

namespace splitplan {
namespace {

/// A table whose tree has several levels, with nodes of very different row counts. The ids ascend in its order.
struct ViewBacklogTest : testing::TestWithParam<uint64_t> {
    ViewBacklogTest() {
        std::minstd_rand random(GetParam());
        for (uint64_t id = 1; id <= 3000; ++id) {
            proto::Segment& segment = uncovered_segments.emplace_back();
            segment.set_segment_id(id);
            segment.set_object_key(std::to_string(id));
            segment.set_partition_value(std::to_string(id / 10));
            segment.set_row_count(1 + (random() % (id / 100 % 2 == 0 ? 10 : 1000)));
        }
        EditTree(*table.mutable_root(), uncovered_segments, /*is_removal=*/false);
        *view.mutable_uncovered_root() = table.root();
        view.set_urgent_row_count(table.root().row_count() * GetParam() / 10);
    }

    void EditTree(proto::NodeReference& root, const SegmentGroup& segments, bool is_removal) {
        std::vector<TreeEdit> edits;
        for (const proto::Segment& segment : segments) {
            edits.push_back({.segment = &segment, .is_removal = is_removal});
        }
        ManifestBuilder builder(1);
        root = UpdateTree(manifests, root, edits, builder);
        manifests.WriteManifest(builder.GetKey(), builder.FinishManifest({}));
    }

    /// Covers one window, which must consist of the newest uncovered segments. Returns false if it is empty.
    bool TryBuildWindow(UpdateScope scope) {
        const SegmentGroup segments = ListBuildSegments(
            manifests, table, view,
            {.scope = scope, .row_count = 50'000, .accepts_segment = [](const proto::Segment&) { return true; }});
        for (const proto::Segment& segment : std::views::reverse(segments)) {
            EXPECT_EQ(segment.segment_id(), uncovered_segments.back().segment_id());
            uncovered_segments.pop_back();
        }
        EXPECT_LT(SumRowCounts(segments), 51'000);
        EditTree(*view.mutable_uncovered_root(), segments, /*is_removal=*/true);
        return !segments.empty();
    }

    MemoryObjectStore object_store;
    ManifestStore manifests{object_store};
    proto::TableState table;
    proto::ViewState view;
    SegmentGroup uncovered_segments;
};

TEST_P(ViewBacklogTest, WindowsCoverTheUrgentRowsAndThenTheBacklog) {
    while (IsInFirstBuild(table, view)) {
        ASSERT_TRUE(TryBuildWindow(UpdateScope::kRecent));
    }
    EXPECT_LT(CountCoveredRows(table, view), view.urgent_row_count() + 1000);
    EXPECT_FALSE(TryBuildWindow(UpdateScope::kRecent));
    while (!uncovered_segments.empty()) {
        ASSERT_TRUE(TryBuildWindow(UpdateScope::kBacklog));
    }
}

INSTANTIATE_TEST_SUITE_P(UrgentTenths, ViewBacklogTest, testing::Values(1, 3, 6, 9));

}  // namespace
}  // namespace splitplan
