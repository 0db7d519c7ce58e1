#include "worker/partitioned_encoder.hpp"

#include <gtest/gtest.h>
#include <duckdb.hpp>

#include <format>

#include "base/error.hpp"
#include "plan/plan_statement.hpp"
#include "unit/byte_mutation.hpp"
#include "worker/key_hashes.hpp"

namespace splitplan {
namespace {

class PartitionedEncoderTest : public testing::Test {
protected:
    /// Encodes the columns `select_list` of `row_count` rows with the number `i`, and checks each partition's rows.
    void CheckRoundTrip(const std::string& select_list, uint64_t row_count, uint32_t partition_count = 3) {
        SCOPED_TRACE(select_list);
        const auto result = connection_.Query(std::format("SELECT {} FROM range({}) t(i)", select_list, row_count));
        ThrowIfFailed(*result);
        types_ = result->types;
        batches_.clear();
        std::vector<std::vector<std::string>> expected_rows(partition_count);
        std::vector<std::vector<std::string>> actual_rows(partition_count);
        PartitionedEncoder encoder({.partition_count = partition_count, .allows_tuples = true},
                                   [&](uint32_t partition_index, std::string batch) {
                                       DecodeRows(batch, actual_rows[partition_index]);
                                       batches_.push_back(std::move(batch));
                                   });
        while (const auto chunk = result->Fetch()) {
            VectorArray<uint32_t> positions;
            HashKeysToPositions(*chunk, std::array{0U}, HashSeed::kShuffle, positions.data());
            for (size_t row = 0; row < chunk->size(); ++row) {
                expected_rows[(uint64_t{positions[row]} * partition_count) >> 32].push_back(FormatRow(*chunk, row));
            }
            encoder.AppendChunk(*chunk, positions.data());
        }
        encoder.FlushPartitions();
        EXPECT_TRUE(actual_rows == expected_rows);
    }

    static std::string FormatRow(duckdb::DataChunk& chunk, size_t row) {
        std::string text;
        for (size_t column = 0; column < chunk.ColumnCount(); ++column) {
            text += chunk.GetValue(column, row).ToSQLString() + ",";
        }
        return text;
    }

    void DecodeRows(std::string_view batch, std::vector<std::string>& rows) const {
        duckdb::DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types_);
        for (BatchDecoder decoder(types_, batch); decoder.ReadChunk(chunk);) {
            for (size_t row = 0; row < chunk.size(); ++row) {
                rows.push_back(FormatRow(chunk, row));
            }
        }
    }

    [[nodiscard]] size_t CountBytes() const {
        return std::transform_reduce(batches_.begin(), batches_.end(), size_t{0}, std::plus(),
                                     std::mem_fn(&std::string::size));
    }

    duckdb::DuckDB database_{nullptr};
    duckdb::Connection connection_{database_};
    duckdb::vector<duckdb::LogicalType> types_;
    std::vector<std::string> batches_;
};

TEST_F(PartitionedEncoderTest, KeepsValuesAndOrderWhileBoundsChange) {
    for (const char* select_list : {
             "i, i * i * i, -i::INTEGER, (i % 200 - 100)::TINYINT, i % 3 = 0, (i * 3)::USMALLINT",
             "hash(i), if(i % 5 = 0, NULL, hash(i + 1)), i / 7, (i / 3)::FLOAT, 'b'::ENUM('a', 'b')",
             "i, CASE i WHEN 5000 THEN 9223372036854775807 WHEN 9000 THEN -9223372036854775808 ELSE 0 END",
             "i, 9223372036854775807 - i // 3000, -9223372036854775808 + i // 3000",
             "i, if(i < 7000, NULL, i), if(i < 7000, 1e15::BIGINT, NULL), NULL::VARCHAR, NULL::BOOLEAN",
             "i, if(i % 9 = 0, NULL, 'é' || i // 100), '', DATE '2020-01-01' - (i // 50)::INTEGER",
             "7, 'constant'",
         }) {
        CheckRoundTrip(select_list, 15'000);
    }
    CheckRoundTrip("i, i % 7", 40'000, /*partition_count=*/100);
    CheckRoundTrip("i", 0);
}

TEST_F(PartitionedEncoderTest, FallsBackToColumnsForOtherValues) {
    for (const char* select_list : {"i, (i // 20)::VARCHAR", "i, if(i = 6000, repeat('x', 13), 'y')",
                                    "i::HUGEINT << 70, [i, NULL], to_days(i::INTEGER)"}) {
        CheckRoundTrip(select_list, 9'000);
    }
}

TEST_F(PartitionedEncoderTest, SendsOnlyTheBytesThatBoundsNeed) {
    constexpr uint64_t kRowCount = 50'000;
    CheckRoundTrip("1e12::BIGINT + (hash(i) % 500000)::BIGINT, 'region-' || i % 12", kRowCount);
    EXPECT_LT(CountBytes(), kRowCount * 3.1);
}

TEST_F(PartitionedEncoderTest, MutatedTuplesDecodeOrAreRejected) {
    CheckRoundTrip("i, i % 2 = 0, ['a', 'b', NULL][i % 3 + 1], ['a', 'b', 'c'][i % 3 + 1]::ENUM('a', 'b', 'c')", 400);
    std::mt19937 random(1);
    int rejection_count = 0;
    for (int iteration = 0; iteration < 1000; ++iteration) {
        constexpr size_t kHeaderBytes = 64;
        const std::string batch = MutateBytes(batches_[0].substr(0, kHeaderBytes), random);
        try {
            std::vector<std::string> rows;
            DecodeRows(batch + batches_[0].substr(kHeaderBytes), rows);
        } catch (const Error& error) {
            EXPECT_EQ(error.GetCode(), ErrorCode::kInvalidBatch);
            ++rejection_count;
        }
    }
    EXPECT_GT(rejection_count, 500);
}

}  // namespace
}  // namespace splitplan
