#include "extension/bridge/chunk_coalescer.hpp"

#include <gtest/gtest.h>
#include <duckdb.hpp>

namespace splitplan {
namespace {

TEST(ChunkCoalescerTest, KeepsTheRowsOfEveryTypeAndFillsAllButTheLastChunk) {
    using enum duckdb::SourceResultType;
    duckdb::DuckDB database(nullptr);
    duckdb::Connection connection(database);
    const auto samples = connection.Query("SELECT * EXCLUDE (large_enum) FROM test_all_types()")->Fetch();
    const std::vector<size_t> row_counts = {2048, 0, 5, 2048, 0, 2048, 2043, 2048, 2000, 0, 100};
    size_t call_index = 0;
    size_t input_row_count = 0;
    const auto read_source = [&](duckdb::DataChunk& input) {
        if (call_index == row_counts.size()) {
            return FINISHED;
        }
        const size_t row_count = row_counts[call_index++];
        if (row_count == 0) {
            return BLOCKED;
        }
        duckdb::SelectionVector selection(row_count);
        for (size_t index = 0; index < row_count; ++index) {
            selection.set_index(index, input_row_count++ % samples->size());
        }
        input.Slice(*samples, selection, row_count);
        input.Flatten();
        return HAVE_MORE_OUTPUT;
    };

    ChunkCoalescer coalescer(*connection.context, samples->GetTypes());
    size_t output_row_count = 0;
    for (auto result = HAVE_MORE_OUTPUT; result != FINISHED;) {
        duckdb::DataChunk chunk;
        chunk.InitializeEmpty(samples->GetTypes());
        result = coalescer.ReadChunk(chunk, read_source);
        ASSERT_EQ(chunk.size() == STANDARD_VECTOR_SIZE, result == HAVE_MORE_OUTPUT);
        for (size_t row = 0; row < chunk.size(); ++row, ++output_row_count) {
            for (size_t column = 0; row % 50 == 0 && column < chunk.ColumnCount(); ++column) {
                ASSERT_EQ(chunk.GetValue(column, row).ToString(),
                          samples->GetValue(column, output_row_count % samples->size()).ToString());
            }
        }
    }
    EXPECT_EQ(output_row_count, input_row_count);
}

}  // namespace
}  // namespace splitplan
