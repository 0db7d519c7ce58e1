#include "views/advice/view_advisor.hpp"

#include <gtest/gtest.h>

#include "query/history/workload_totals.hpp"
#include "views/matching/time_grain.hpp"

namespace splitplan::views {
namespace {

constexpr double kAdvisedRowCount = 1e12;

/// A table of a trillion rows in 700 days.
class ViewAdvisorTest : public testing::Test {
protected:
    ViewAdvisorTest() {
        workload.table = {.row_count = kAdvisedRowCount,
                          .byte_count = 30 * kAdvisedRowCount,
                          .columns = {{"store", {.distinct_count = 1000}},
                                      {"channel", {.distinct_count = 5}},
                                      {"buyer", {.distinct_count = 1e7}},
                                      {"id", {.distinct_count = kAdvisedRowCount}},
                                      {"sold_at", {.day_count = 700, .last_day = 700}}}};
    }

    /// Adds `scan_count` scans of 70 days in the last 10 minutes.
    void AddScans(const std::string& key, double scan_count) {
        ScanGroup& group = workload.scans.emplace_back(ScanGroup{.scan_count = scan_count,
                                                                 .row_count = kAdvisedRowCount / 10,
                                                                 .base_cost = 2 * kAdvisedRowCount / 10,
                                                                 .unaligned_bound_counts = {0, 0, 0, 1, 1, 1, 1},
                                                                 .first_age_seconds = 600});
        group.shape.set_table_name("sales");
        group.shape.set_kind(proto::ScanShape::AGGREGATE);
        group.shape.add_keys(key);
        group.shape.add_aggregates("count(*)");
        group.shape.set_time_column("sold_at");
        group.shape.set_grain(static_cast<uint32_t>(TimeGrain::kYear));
        group.shape.set_allows_any_grain(true);
    }

    ViewSelection SelectViews(const std::vector<ViewCandidate>& existing_views = {}) {
        const ViewAdvisor advisor(workload, existing_views, policy);
        auto candidates = ListCandidates(workload, advisor.ListCostlyScans(10), [](const auto&) { return false; });
        for (ViewCandidate& view : candidates) {
            view.byte_count = view.row_fraction * kAdvisedRowCount * 10;
        }
        return advisor.SelectViews(candidates);
    }

    ViewCandidate CreateOnlyView(uint64_t view_id) {
        ViewCandidate view = SelectViews().added_views.at(0).candidate;
        view.view_id = view_id;
        view.is_replaceable = true;
        return view;
    }

    TableWorkload workload;
    SelectionPolicy policy{
        .budget_bytes = kAdvisedRowCount, .max_view_count = 24, .scan_overhead = 2e6, .min_recurrence_seconds = 60};
};

TEST_F(ViewAdvisorTest, WaitsUntilTheScansRepayTheBuild) {
    AddScans("store", 8);
    EXPECT_TRUE(SelectViews().added_views.empty());
    workload.scans[0].scan_count = 30;
    ASSERT_EQ(SelectViews().added_views.size(), 1);
    EXPECT_EQ(SelectViews().added_views[0].candidate.query,
              "SELECT store, date_trunc('day', sold_at), count(*) FROM sales GROUP BY ALL");
}

TEST_F(ViewAdvisorTest, BuildIsUrgentOnlyIfScansAreFrequent) {
    AddScans("store", 30);
    workload.scans[0].max_row_count = kAdvisedRowCount / 5;
    EXPECT_EQ(SelectViews().added_views.at(0).urgent_row_count, kAdvisedRowCount / 5);
    workload.scans[0].first_age_seconds = 7 * 86'400;
    EXPECT_EQ(SelectViews().added_views.at(0).urgent_row_count, 0);
}

TEST_F(ViewAdvisorTest, RejectsViewWhoseUpkeepExceedsItsSaving) {
    AddScans("store", 30);
    workload.appended_rows_per_second = 1e9;
    EXPECT_TRUE(SelectViews().added_views.empty());
}

TEST_F(ViewAdvisorTest, RejectsViewThatDoesNotReduceRows) {
    AddScans("id", 1e6);
    EXPECT_TRUE(SelectViews().added_views.empty());
}

TEST_F(ViewAdvisorTest, MergesSmallShapesIntoOneView) {
    AddScans("store", 30);
    AddScans("channel", 30);
    const ViewSelection selection = SelectViews();
    ASSERT_EQ(selection.added_views.size(), 1);
    EXPECT_EQ(selection.added_views[0].candidate.query,
              "SELECT store, date_trunc('day', sold_at), channel, count(*) FROM sales GROUP BY ALL");
}

TEST_F(ViewAdvisorTest, ReplacesOnlyMuchWorseViews) {
    policy.max_view_count = 1;
    AddScans("store", 200);
    ViewCandidate view = CreateOnlyView(7);
    AddScans("buyer", 300);
    EXPECT_TRUE(SelectViews({view}).added_views.empty());
    workload.scans[1].scan_count = 10'000;
    EXPECT_EQ(SelectViews({view}).replaced_view_ids, std::vector<uint64_t>{7});
    view.is_replaceable = false;
    EXPECT_TRUE(SelectViews({view}).replaced_view_ids.empty());
}

TEST_F(ViewAdvisorTest, GeneralViewSupersedesNarrowView) {
    AddScans("store", 30);
    const ViewCandidate narrow_view = CreateOnlyView(1);
    AddScans("channel", 30);
    const ViewAdvisor advisor(workload, {narrow_view, CreateOnlyView(2)}, policy);
    EXPECT_TRUE(advisor.IsSuperseded(1, {1, 2}));
    EXPECT_FALSE(advisor.IsSuperseded(1, {1}));
    EXPECT_FALSE(advisor.IsSuperseded(2, {1, 2}));
}

proto::QueryRecord MakeScanRecord(const std::string& column, int64_t time_microseconds) {
    proto::QueryRecord record;
    record.set_start_time_microseconds(time_microseconds);
    record.set_rows_scanned(10);
    proto::ScanShape& scan = *record.add_scan_shapes();
    scan.add_columns(column);
    scan.set_row_count(1000);
    scan.set_key_selectivity(0.5);
    return record;
}

TEST(WorkloadTotalsTest, SumsOfCoordinatorsDecayAndUseMeasuredRows) {
    WorkloadAccumulator earlier;
    earlier.AddRecord(MakeScanRecord("a", 0));
    WorkloadAccumulator sum;
    sum.AddRecord(MakeScanRecord("a", kTotalsHalfLife.count()));
    sum.AddTotals(earlier.BuildTotals());
    const proto::WorkloadTotals totals = sum.BuildTotals();
    const auto groups = ListScanGroups({totals.shapes().begin(), totals.shapes().end()},
                                       {.row_count = 1000, .columns = {{"a", {}}}}, 2 * kTotalsHalfLife.count());
    ASSERT_EQ(groups.size(), 1);
    EXPECT_DOUBLE_EQ(groups[0].scan_count, 0.75);
    EXPECT_DOUBLE_EQ(groups[0].base_cost, 10);
}

TEST(WorkloadTotalsTest, LongQueryCountsOnceFromItsStart) {
    WorkloadAccumulator totals;
    totals.AddRecord(MakeScanRecord("a", 0), RecordKind::kStart);
    EXPECT_EQ(totals.BuildTotals().shapes(0).scan_count(), 1);
    totals.AddRecord(MakeScanRecord("a", 0), RecordKind::kEnd);
    WorkloadAccumulator expected;
    expected.AddRecord(MakeScanRecord("a", 0));
    EXPECT_EQ(totals.BuildTotals().DebugString(), expected.BuildTotals().DebugString());
}

TEST(WorkloadTotalsTest, KeepsRecurringShapeAmongManyOthers) {
    WorkloadAccumulator totals;
    totals.AddRecord(MakeScanRecord("recurring", 0));
    totals.AddRecord(MakeScanRecord("recurring", 0));
    for (int index = 0; index < 3000; ++index) {
        totals.AddRecord(MakeScanRecord(std::string(1000, 'x') + std::to_string(index), 0));
    }
    totals.RemoveExcessEntries(0);
    const proto::WorkloadTotals kept = totals.BuildTotals();
    EXPECT_LT(kept.shapes_size(), 1000);
    EXPECT_EQ(std::ranges::count(kept.shapes(), 2, &proto::ShapeTotal::scan_count), 1);
    totals.RemoveExcessEntries(kTotalsRetention.count() + 1);
    EXPECT_TRUE(totals.BuildTotals().shapes().empty());
}

}  // namespace
}  // namespace splitplan::views
