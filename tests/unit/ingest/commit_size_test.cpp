#include "ingest/commit_size.hpp"

#include <gtest/gtest.h>

namespace splitplan {
namespace {

/// Column 1 has integer bounds, and the others have long text bounds.
proto::CommitRequest BuildRequest(uint32_t column_count) {
    proto::CommitRequest request;
    proto::Segment& segment = *request.add_added_segments();
    segment.set_partition_value(std::string(4096, 'p'));
    for (uint32_t column_id = 1; column_id <= column_count; ++column_id) {
        segment.add_column_ids(column_id);
        proto::ColumnRange& range = *segment.add_column_ranges();
        range.set_column_id(column_id);
        range.set_null_count(8'000'000);
        range.set_distinct_sketch(std::string(64, '\1'));
        for (proto::Bound* bound : {range.mutable_minimum(), range.mutable_maximum()}) {
            column_id == 1 ? bound->set_integer(7) : bound->set_text(std::string(64, 't'));
        }
    }
    return request;
}

TEST(CommitSizeTest, KeepsStatisticsThatFit) {
    auto request = BuildRequest(3);
    TrimStatistics(request, request.ByteSizeLong());
    EXPECT_EQ(request.SerializeAsString(), BuildRequest(3).SerializeAsString());
}

TEST(CommitSizeTest, RemovesSketchesAndThenLargestBounds) {
    auto request = BuildRequest(3);
    const uint64_t max_bytes = request.ByteSizeLong() - 250;
    TrimStatistics(request, max_bytes);
    EXPECT_LE(request.ByteSizeLong(), max_bytes);
    const auto& ranges = request.added_segments(0).column_ranges();
    EXPECT_EQ(ranges[0].distinct_sketch(), "");
    EXPECT_EQ(ranges[0].minimum().integer(), 7);
    EXPECT_NE(ranges[1].has_minimum(), ranges[2].has_minimum());
    EXPECT_EQ(ranges[1].null_count(), 8'000'000);
}

TEST(CommitSizeTest, MaxSegmentCountFitsWithoutStatistics) {
    constexpr uint32_t kColumnCount = 5000;
    proto::TableSchema table;
    for (uint32_t index = 0; index < kColumnCount; ++index) {
        table.add_columns();
    }
    auto request = BuildRequest(kColumnCount);
    TrimStatistics(request, 0);
    EXPECT_LE(request.ByteSizeLong() * GetMaxCommitSegmentCount(table), kMaxCommitBytes);
}

}  // namespace
}  // namespace splitplan
