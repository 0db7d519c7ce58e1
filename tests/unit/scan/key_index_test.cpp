#include "scan/key_index.hpp"

#include <gtest/gtest.h>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>

#include <format>

#include "scan/input_relation.hpp"

namespace splitplan {
namespace {

/// Large enough that sorting partitions the bucket that an outlier leaves, and that arrays are filled in several
/// blocks.
constexpr uint32_t kRowCount = 600'000;

TEST(KeyIndexTest, FindsTheRowsOfEveryKeyOfALargeInput) {
    duckdb::DuckDB database;
    duckdb::Connection connection(database);
    for (const char* key :
         {"n", "n * 7919 % 1000003 * 20", "hash(n) >> 1", "if(n = 5, 7e7, n)", "if(n = 5, -9e18, n)"}) {
        for (const uint32_t key_count : {kRowCount, kRowCount / 3}) {
            const auto result = connection.Query(std::format(
                "SELECT ({})::BIGINT FROM (SELECT range % {} AS n FROM range({}))", key, key_count, kRowCount));
            const InputRelation input(result->Collection());
            const KeyIndex& index = input.GetKeyIndex({0}, {});
            ASSERT_EQ(index.IsUnique(), key_count == kRowCount);
            const KeyRows* key_rows = index.IsUnique() ? nullptr : &input.GetKeyRows({0}, {});
            uint32_t match_count = 0;
            for (uint32_t first_row = 0; first_row < key_count; first_row += 1000) {
                VectorArray<uint32_t> rows;
                VectorArray<uint32_t> key_ids;
                IntegerVector keys;
                input.GetColumn(0)->ReadIntegers(SelectRange(first_row, 1000, rows), keys);
                index.LookUpIntegers(keys, 1000, key_ids.data());
                for (size_t offset = 0; offset < 1000; ++offset) {
                    const auto matches = key_rows != nullptr ? key_rows->GetRows(key_ids[offset])
                                                             : std::span<const uint32_t>(&key_ids[offset], 1);
                    match_count +=
                        std::ranges::count(matches, rows[offset], [&](uint32_t row) { return row % key_count; });
                }
            }
            EXPECT_EQ(match_count, kRowCount) << key << " " << key_count;
        }
    }
}

TEST(NumberTableTest, SeparatesKeysWithEqualHashesAtEveryCapacity) {
    for (const uint32_t hash : {0U, UINT32_MAX}) {
        for (uint32_t key_count = 0; key_count <= 17; ++key_count) {
            NumberTable table(key_count);
            for (uint32_t key = 0; key < key_count; ++key) {
                EXPECT_EQ(table.InsertNumber(hash, key, std::bind_front(std::equal_to(), key)), key);
            }
            for (uint32_t key = 0; key <= key_count; ++key) {
                EXPECT_EQ(table.FindNumber(hash, std::bind_front(std::equal_to(), key)),
                          key < key_count ? key : kNoMatch);
            }
        }
    }
}

}  // namespace
}  // namespace splitplan
