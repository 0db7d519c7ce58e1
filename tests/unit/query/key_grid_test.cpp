#include "query/key_grid.hpp"

#include <duckdb/function/create_sort_key.hpp>

#include <gmock/gmock.h>

#include <deque>
#include <random>

namespace splitplan {
namespace {

/// Has the columns 1 and 2, is clustered by the first, and is joined on both.
class KeyGridTest : public testing::Test {
protected:
    using Interval = std::pair<int64_t, int64_t>;

    KeyGridTest() {
        table_.add_cluster_column_ids(1);
        for (const uint32_t index : {0, 1}) {
            proto::ColumnSchema& column = *table_.add_columns();
            column.set_column_id(index + 1);
            column.set_type("BIGINT");
            proto::KeyFilter& key = *input_.add_join_keys();
            key.set_column_id(index + 1);
            key.set_input_column_index(index);
        }
    }

    proto::Segment& AddSegment(const std::array<std::optional<Interval>, 2>& intervals, int row_group_count = 1) {
        proto::Segment& segment = segments_.emplace_back();
        segment.mutable_row_group_row_counts()->resize(row_group_count, 1);
        for (const std::optional<Interval>& interval : intervals) {
            proto::ColumnRange& range = *segment.add_column_ranges();
            range.set_column_id(segment.column_ranges_size());
            if (interval) {
                range.mutable_minimum()->set_integer(interval->first);
                range.mutable_maximum()->set_integer(interval->second);
            }
        }
        return segment;
    }

    static void AddKeyBounds(const std::vector<duckdb::Value>& keys, proto::Segment& segment) {
        segment.mutable_run()->add_cluster_column_ids(1);
        for (const duckdb::Value& key : keys) {
            duckdb::Vector values(key);
            duckdb::Vector sort_keys(duckdb::LogicalTypeId::BLOB);
            duckdb::CreateSortKeyHelpers::CreateSortKey(
                values, 1, {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST}, sort_keys);
            segment.mutable_run()->add_key_bounds(duckdb::StringValue::Get(sort_keys.GetValue(0)));
        }
    }

    static KeyGrid::RecipientSet FindRecipients(const KeyGrid& grid, int64_t first_key, int64_t second_key) {
        duckdb::DataChunk rows;
        rows.Initialize(duckdb::Allocator::DefaultAllocator(), kTypes);
        rows.SetValue(0, 0, duckdb::Value::BIGINT(first_key));
        rows.SetValue(1, 0, duckdb::Value::BIGINT(second_key));
        rows.SetCardinality(1);
        KeyGrid::RecipientSet recipients = 0;
        grid.FindRecipients(rows, {&recipients, 1});
        return recipients;
    }

    /// Each row group of `segment` has its own recipient.
    KeyGrid CreateGrid(const proto::Segment& segment) const {
        std::vector<std::vector<RowGroupReference>> row_groups;
        for (uint32_t index = 0; std::cmp_less(index, segment.row_group_row_counts_size()); ++index) {
            row_groups.push_back({{.segment = &segment, .row_group_index = index}});
        }
        return {table_, input_, kTypes, row_groups};
    }

    static inline const duckdb::vector<duckdb::LogicalType> kTypes{2, duckdb::LogicalTypeId::BIGINT};
    proto::TableSchema table_;
    proto::StageInput input_;
    std::deque<proto::Segment> segments_;
};

TEST_F(KeyGridTest, SendsTheCornersOfEveryRowGroupToItsRecipient) {
    std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp)
    for (int round = 0; round < 40; ++round) {
        const auto draw_interval = [&, shift = random() % 64]() -> std::optional<Interval> {
            const auto draw_key = [&] { return static_cast<int64_t>(random()) >> shift; };
            const int64_t first = random() % 50 == 0 ? INT64_MIN : draw_key();
            const int64_t second = random() % 2 == 0 ? first : draw_key();
            return random() % 20 == 0 ? std::nullopt : std::optional<Interval>(std::minmax(first, second));
        };
        std::vector<std::vector<RowGroupReference>> row_groups(1 + (random() % KeyGrid::kMaxRecipientCount));
        std::vector<std::pair<size_t, std::array<std::optional<Interval>, 2>>> boxes(1 + (random() % 30));
        for (auto& [recipient, intervals] : boxes) {
            recipient = random() % row_groups.size();
            intervals = {draw_interval(), draw_interval()};
            row_groups[recipient].push_back({.segment = &AddSegment(intervals)});
        }
        const KeyGrid grid(table_, input_, kTypes, row_groups);
        for (const auto& [recipient, intervals] : boxes) {
            const auto [first_minimum, first_maximum] = intervals[0].value_or(Interval(INT64_MIN, INT64_MAX));
            const auto [second_minimum, second_maximum] = intervals[1].value_or(Interval(INT64_MIN, INT64_MAX));
            for (const int64_t first_key : {first_minimum, first_maximum}) {
                for (const int64_t second_key : {second_minimum, second_maximum}) {
                    ASSERT_EQ((FindRecipients(grid, first_key, second_key) >> recipient) & 1, 1) << round;
                }
            }
        }
    }
}

TEST_F(KeyGridTest, DividesASortedSegmentByItsKeyBounds) {
    proto::Segment& segment = AddSegment({Interval(-100, 200), Interval(5, 5)}, /*row_group_count=*/3);
    EXPECT_EQ(CreateGrid(segment).EstimateCopyCount(), 3);
    using duckdb::Value;
    AddKeyBounds({Value::BIGINT(-100), Value::BIGINT(0), Value::BIGINT(100), Value::BIGINT(200)}, segment);
    const KeyGrid grid = CreateGrid(segment);
    EXPECT_NEAR(grid.EstimateCopyCount(), 1, 0.01);
    EXPECT_EQ(FindRecipients(grid, -1, 5), 0b001);
    EXPECT_EQ(FindRecipients(grid, 0, 5), 0b011);
    EXPECT_EQ(FindRecipients(grid, 200, 5), 0b100);
    EXPECT_EQ(FindRecipients(grid, 201, 5), 0);
    EXPECT_EQ(FindRecipients(grid, 50, 6), 0);
}

TEST_F(KeyGridTest, IgnoresKeyBoundsWithANullOrAnotherType) {
    using duckdb::Value;
    for (const Value& last_key : {Value(duckdb::LogicalType::BIGINT), Value::INTEGER(200)}) {
        proto::Segment& segment = AddSegment({Interval(0, 200), Interval(5, 5)}, /*row_group_count=*/2);
        AddKeyBounds({Value::BIGINT(0), Value::BIGINT(100), last_key}, segment);
        EXPECT_EQ(FindRecipients(CreateGrid(segment), 150, 5), 0b11);
    }
}

}  // namespace
}  // namespace splitplan
