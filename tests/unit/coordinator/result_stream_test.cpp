#include "coordinator/result_stream.hpp"

#include <gmock/gmock.h>

#include <random>

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

class ResultStreamTest : public testing::Test {
public:
    ResultStream OpenStream() {
        chunks.clear();
        return {options, storage, [this](proto::ResultChunk chunk) { chunks.push_back(std::move(chunk)); }};
    }

    void AppendRandomRows(ResultStream& stream, uint64_t row_count, uint64_t seed) {
        duckdb::DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), options.types);
        std::generate_n(duckdb::FlatVector::GetData<uint64_t>(chunk.data[0]), row_count, std::mt19937_64(seed));
        chunk.SetCardinality(row_count);
        BatchEncoder encoder(options.types, BatchCompression::kFast);
        encoder.AppendChunk(chunk);
        BatchBuffer batches(storage);
        batches.AppendBatch(encoder.FinishBatch());
        stream.CheckResultSize(batches.GetByteCount());
        stream.AppendResult(batches);
    }

    /// 17 batches of 16,000 bytes are the fewest that reach 256 KiB.
    void AppendFullChunk(ResultStream& stream, uint64_t seed) {
        for (int index = 0; index < 17; ++index) {
            AppendRandomRows(stream, 2000, seed);
        }
    }

    /// Sends one chunk for each seed.
    void SendLargeBatches(const std::vector<uint64_t>& seeds) {
        ResultStream stream = OpenStream();
        for (const uint64_t seed : seeds) {
            AppendFullChunk(stream, seed);
        }
        if (auto last_chunk = stream.FinishResult()) {
            chunks.push_back(std::move(*last_chunk));
        }
    }

    ResultStreamOptions options{.types = {duckdb::LogicalType::UBIGINT}, .max_download_bytes = 1 << 20};
    BatchStorage storage{testing::TempDir(), 1 << 30};
    std::vector<proto::ResultChunk> chunks;
};

TEST_F(ResultStreamTest, MergesTheSmallBatchesOfManyTasksInOrder) {
    ResultStream stream = OpenStream();
    std::vector<uint64_t> expected_values;
    for (uint64_t seed = 0; seed < 1000; ++seed) {
        AppendRandomRows(stream, 1, seed);
        expected_values.push_back(std::mt19937_64(seed)());
    }
    const proto::ResultChunk last_chunk = stream.FinishResult().value_or(proto::ResultChunk());
    ASSERT_EQ(last_chunk.batches_size(), 1);
    EXPECT_LT(last_chunk.ByteSizeLong(), 8200);
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), options.types);
    ASSERT_TRUE(BatchDecoder(options.types, last_chunk.batches(0)).ReadChunk(chunk));
    EXPECT_THAT(expected_values,
                testing::ElementsAreArray(duckdb::FlatVector::GetData<uint64_t>(chunk.data[0]), chunk.size()));
}

TEST_F(ResultStreamTest, ResultOfOneChunkIsSentWithTheSummary) {
    ResultStream stream = OpenStream();
    AppendFullChunk(stream, 1);
    EXPECT_TRUE(stream.FinishResult().has_value());
    EXPECT_THAT(chunks, testing::IsEmpty());
}

TEST_F(ResultStreamTest, SendsNothingBeyondTheDownloadLimit) {
    options.max_download_bytes = 700'000;
    EXPECT_THAT([&] { SendLargeBatches({1, 2, 3}); }, ThrowsErrorCode(ErrorCode::kDownloadLimitExceeded));
    EXPECT_EQ(chunks.size(), 2);
}

TEST_F(ResultStreamTest, SendsNothingOfATableThatCannotFit) {
    constexpr uint64_t kRowCount = 1'000'000;
    options.table_size = {.row_count = kRowCount, .stored_bytes = kRowCount * sizeof(uint64_t)};
    EXPECT_THAT([&] { SendLargeBatches({1, 2}); }, ThrowsErrorCode(ErrorCode::kDownloadLimitExceeded));
    EXPECT_THAT(chunks, testing::IsEmpty());
}

TEST_F(ResultStreamTest, SendsATableUnlessBothOfItsSizesExceedTheLimit) {
    for (const TableSize size : {TableSize{.row_count = 1'000'000, .stored_bytes = 1'000'000},
                                 TableSize{.row_count = 100'000, .stored_bytes = 8'000'000}}) {
        options.table_size = size;
        SendLargeBatches({1, 2});
        EXPECT_EQ(chunks.size(), 2);
    }
}

TEST_F(ResultStreamTest, ResumesOnlyAfterAnIdenticalPrefix) {
    SendLargeBatches({1, 2, 3});
    const std::string expected_chunk = chunks[2].SerializeAsString();
    options.resume_position.set_chunk_count(2);
    options.resume_position.set_checksum(chunks[1].checksum());

    SendLargeBatches({1, 2, 3});
    ASSERT_EQ(chunks.size(), 1);
    EXPECT_EQ(chunks[0].SerializeAsString(), expected_chunk);
    for (const auto& seeds : std::vector<std::vector<uint64_t>>{{3, 2, 1}, {1}}) {
        EXPECT_THAT([&] { SendLargeBatches(seeds); }, ThrowsErrorCode(ErrorCode::kUnitLost));
        EXPECT_THAT(chunks, testing::IsEmpty());
    }
}

TEST_F(ResultStreamTest, WithholdsARestartableResultUntilItIsComplete) {
    options.is_restartable = true;
    ResultStream stream = OpenStream();
    AppendFullChunk(stream, 1);
    stream.RestartResult();
    AppendFullChunk(stream, 2);
    AppendFullChunk(stream, 3);
    EXPECT_THAT(chunks, testing::IsEmpty());
    stream.FinishResult();
    EXPECT_EQ(chunks.size(), 1);
}

}  // namespace
}  // namespace splitplan
