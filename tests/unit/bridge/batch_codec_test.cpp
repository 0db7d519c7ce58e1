#include "bridge/batch_codec.hpp"

#include <gtest/gtest.h>
#include <duckdb.hpp>

#include <map>
#include <random>

#include "base/error.hpp"

namespace splitplan {
namespace {

struct EncodedResult {
    duckdb::vector<duckdb::LogicalType> types;
    std::vector<std::string> batches;
    std::vector<std::string> values;
};

void AppendValues(const duckdb::DataChunk& chunk, std::vector<std::string>& values) {
    for (size_t row = 0; row < chunk.size(); ++row) {
        for (size_t column = 0; column < chunk.ColumnCount(); ++column) {
            values.push_back(chunk.GetValue(column, row).ToSQLString());
        }
    }
}

/// With `is_reversed`, each chunk is passed as dictionary vectors in reverse row order.
EncodedResult EncodeQuery(const std::string& sql, BatchCompression compression, bool is_reversed = false) {
    duckdb::DuckDB database(nullptr);
    duckdb::Connection connection(database);
    const auto result = connection.Query(sql);
    EncodedResult encoded{result->types};
    BatchEncoder encoder(result->types, compression);
    while (const auto chunk = result->Fetch()) {
        if (is_reversed) {
            duckdb::SelectionVector selection(chunk->size());
            for (size_t row = 0; row < chunk->size(); ++row) {
                selection.set_index(row, chunk->size() - 1 - row);
            }
            chunk->Slice(selection, chunk->size());
        }
        encoder.AppendChunk(*chunk);
        AppendValues(*chunk, encoded.values);
        if (encoder.IsFull()) {
            encoded.batches.push_back(encoder.FinishBatch());
        }
    }
    encoded.batches.push_back(encoder.FinishBatch());
    return encoded;
}

std::vector<std::string> DecodeValues(const EncodedResult& encoded) {
    std::vector<std::string> values;
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), encoded.types);
    for (const auto& batch : encoded.batches) {
        BatchDecoder decoder(encoded.types, batch);
        while (decoder.ReadChunk(chunk)) {
            AppendValues(chunk, values);
        }
    }
    return values;
}

std::string MakeNestedQuery(int row_count) {
    return "SELECT i, nullif(i % 7, 3)::SMALLINT, repeat('é', i % 20), i % 3 = 0, if(i % 2, 'a', 'b')::ENUM('a', 'b'), "
           "if(i % 5, {'x': nullif(i % 4, 1), 'y': range(i % 4)}, NULL), if(i % 6, [[i, NULL], NULL, []], NULL), "
           "if(i % 9, [i, nullif(i % 2, 0)], NULL)::BIGINT[2], (i % 3)::VARCHAR FROM range(" +
           std::to_string(row_count) + ") source(i)";
}

TEST(BatchCodecTest, RoundTripsEveryType) {
    for (const std::string& sql : {std::string("FROM test_all_types()"), MakeNestedQuery(15000)}) {
        for (const bool is_compact : {false, true}) {
            const auto encoded =
                EncodeQuery(sql, is_compact ? BatchCompression::kCompact : BatchCompression::kFast, is_compact);
            ASSERT_FALSE(encoded.values.empty());
            EXPECT_EQ(DecodeValues(encoded), encoded.values) << sql;
        }
    }
}

TEST(BatchCodecTest, KeepsNullsBetweenChunksWithoutThem) {
    const auto encoded = EncodeQuery(
        "SELECT nullif(i, 0), nullif(i, 3000), nullif(i, 8999), if(i // 2048 IN (1, 3), NULL, 'a') FROM range(9000) "
        "source(i)",
        BatchCompression::kFast);
    EXPECT_EQ(DecodeValues(encoded), encoded.values);
}

TEST(BatchCodecTest, OmitsUnusedHighBytes) {
    const auto encoded =
        EncodeQuery("SELECT hash(i) % 1000000 FROM range(50000) source(i)", BatchCompression::kCompact);
    ASSERT_EQ(encoded.batches.size(), 1);
    EXPECT_LT(encoded.batches[0].size(), 50000 * 21 / 8);
}

TEST(BatchCodecTest, StoresFewShortStringsAsCodes) {
    // The last two stop fitting in the dictionary within a later chunk.
    for (const auto& [expression, has_dictionary] : {std::pair("'état-' || nullif(i % 256, 3)", true),
                                                     {"'état-' || i // 19", false},
                                                     {"if(i = 4000, 'thirteen byte', 'état-' || i % 9)", false}}) {
        const auto encoded =
            EncodeQuery(std::format("SELECT {} FROM range(5000) source(i)", expression), BatchCompression::kFast);
        EXPECT_EQ(DecodeValues(encoded), encoded.values) << expression;
        EXPECT_EQ(encoded.batches[0].size() < 5000UL * 3, has_dictionary) << expression;
    }
}

TEST(BatchCodecTest, TransformsNumbersExactly) {
    const std::map<std::string, size_t> max_bit_counts = {
        {"i * 1000003 + (hash(i) % 4)::INTEGER", 8},
        {"(hash(i) % 200)::INTEGER - 100", 9},
        {"if(i < 2500, -9223372036854775808, 9223372036854775807)::BIGINT", 1},
        {"((hash(i) % 1000)::INTEGER - 500) / 1000", 11},
        {"nullif(i % 7, 3) * 0.25::DOUBLE", 1},
        {"if(i = 4000, '-0.0'::DOUBLE, i / 10)", 64},
        {"if(i = 4000, 'nan'::DOUBLE, i / 10)", 64},
        {"if(i = 4000, 1e300, i / 10)", 64},
        {"i / 7", 64}};
    for (const auto& [expression, max_bit_count] : max_bit_counts) {
        const auto encoded =
            EncodeQuery("SELECT " + expression + " FROM range(5000) source(i)", BatchCompression::kCompact);
        EXPECT_EQ(DecodeValues(encoded), encoded.values) << expression;
        EXPECT_LT(encoded.batches[0].size(), 5000 * max_bit_count / 8) << expression;
    }
}

TEST(BatchCodecTest, MutatedBatchDecodesOrIsRejected) {
    std::mt19937 random(1);
    int rejection_count = 0;
    for (const auto compression : {BatchCompression::kFast, BatchCompression::kCompact}) {
        const auto original = EncodeQuery(MakeNestedQuery(70), compression);
        for (int iteration = 0; iteration < 1000; ++iteration) {
            std::string batch = original.batches[0];
            batch[random() % batch.size()] = static_cast<char>(random());
            if (iteration % 10 == 0) {
                batch.resize(random() % batch.size());
            }
            try {
                EXPECT_EQ(DecodeValues({original.types, {batch}}).size(), original.values.size());
            } catch (const Error& error) {
                EXPECT_EQ(error.GetCode(), ErrorCode::kInvalidBatch);
                ++rejection_count;
            }
        }
    }
    EXPECT_GT(rejection_count, 200);
}

}  // namespace
}  // namespace splitplan
