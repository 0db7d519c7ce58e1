// Compares the batch format with DuckDB's chunk serialization and with Parquet, on one thread.
// Usage: batch_format_benchmark SQL...

#include <zstd.h>
#include <duckdb.hpp>
#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>

#include <ctime>
#include <filesystem>
#include <format>
#include <iostream>

#include "base/digest.hpp"
#include "bridge/batch_codec.hpp"

namespace splitplan {
namespace {

/// Returns the lowest CPU time of five runs.
double MeasureMilliseconds(const std::function<void()>& run) {
    std::clock_t lowest_ticks = std::numeric_limits<std::clock_t>::max();
    for (int run_index = 0; run_index < 5; ++run_index) {
        const std::clock_t start_ticks = std::clock();
        run();
        lowest_ticks = std::min(lowest_ticks, std::clock() - start_ticks);
    }
    return 1000.0 * static_cast<double>(lowest_ticks) / CLOCKS_PER_SEC;
}

void PrintRow(std::string_view name, uint64_t byte_count, double encode_milliseconds, double decode_milliseconds) {
    std::cout << std::format("| {} | {} | {:.1f} | {:.1f} |\n", name, byte_count, encode_milliseconds,
                             decode_milliseconds);
}

void MeasureCodec(std::string_view name, const std::function<std::vector<std::string>()>& encode,
                  const std::function<void(const std::string&)>& decode) {
    std::vector<std::string> messages;
    const double encode_milliseconds = MeasureMilliseconds([&] { messages = encode(); });
    uint64_t byte_count = 0;
    for (const auto& message : messages) {
        byte_count += message.size();
    }
    PrintRow(name, byte_count, encode_milliseconds,
             MeasureMilliseconds([&] { std::ranges::for_each(messages, decode); }));
}

void MeasureBatches(std::string_view name, const duckdb::ColumnDataCollection& rows, BatchCompression compression) {
    const auto encode = [&] {
        std::vector<std::string> batches;
        BatchEncoder encoder(rows.Types(), compression);
        for (auto& chunk : rows.Chunks()) {
            encoder.AppendChunk(chunk);
            if (encoder.IsFull()) {
                batches.push_back(encoder.FinishBatch());
            }
        }
        batches.push_back(encoder.FinishBatch());
        return batches;
    };
    duckdb::DataChunk chunk;
    rows.InitializeScanChunk(chunk);
    MeasureCodec(name, encode, [&](const std::string& batch) {
        for (BatchDecoder decoder(rows.Types(), batch); decoder.ReadChunk(chunk);) {
        }
    });
}

/// Each message is one zstd frame with about 1 MiB of serialized chunks.
void MeasureSerializedChunks(const duckdb::ColumnDataCollection& rows) {
    const auto encode = [&] {
        std::vector<std::string> frames;
        duckdb::MemoryStream stream;
        uint64_t row_count = 0;
        for (auto& chunk : rows.Chunks()) {
            duckdb::BinarySerializer::Serialize(chunk, stream);
            row_count += chunk.size();
            if (stream.GetPosition() >= 1 << 20 || row_count == rows.Count()) {
                auto& frame = frames.emplace_back(ZSTD_compressBound(stream.GetPosition()), '\0');
                frame.resize(ZSTD_compress(frame.data(), frame.size(), stream.GetData(), stream.GetPosition(), 1));
                stream.Rewind();
            }
        }
        return frames;
    };
    MeasureCodec("DuckDB chunks, zstd", encode, [](const std::string& frame) {
        std::vector<uint8_t> bytes(ZSTD_getFrameContentSize(frame.data(), frame.size()));
        duckdb::MemoryStream stream(bytes.data(),
                                    ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()));
        for (duckdb::BinaryDeserializer deserializer(stream); stream.GetPosition() < bytes.size();) {
            deserializer.Begin();
            duckdb::DataChunk().Deserialize(deserializer);
            deserializer.End();
        }
    });
}

std::unique_ptr<duckdb::MaterializedQueryResult> RunSql(duckdb::Connection& connection, const std::string& sql) {
    auto result = connection.Query(sql);
    if (result->HasError()) {
        result->ThrowError();
    }
    return result;
}

void MeasureParquet(duckdb::Connection& connection) {
    const std::string path = std::filesystem::temp_directory_path() / (GenerateRandomId() + ".parquet");
    const double encode_milliseconds = MeasureMilliseconds([&] {
        RunSql(connection,
               std::format("COPY input TO '{}' (COMPRESSION zstd, COMPRESSION_LEVEL 1, PARQUET_VERSION v2)", path));
    });
    PrintRow("Parquet v2, zstd", std::filesystem::file_size(path), encode_milliseconds,
             MeasureMilliseconds([&] { RunSql(connection, std::format("SELECT first(COLUMNS(*)) FROM '{}'", path)); }));
    std::filesystem::remove(path);
}

}  // namespace
}  // namespace splitplan

int main(int argument_count, char** arguments) try {
    duckdb::DuckDB database(nullptr);
    duckdb::Connection connection(database);
    splitplan::RunSql(connection, "SET threads = 1; SET autoinstall_known_extensions = false");
    for (const std::string sql : std::span(arguments + 1, argument_count - 1)) {
        std::cout << sql << "\n| Format | Bytes | Encode ms | Decode ms |\n";
        splitplan::RunSql(connection, "CREATE OR REPLACE TABLE input AS " + sql);
        const auto result = splitplan::RunSql(connection, "FROM input");
        splitplan::MeasureBatches("Batches, compact", result->Collection(), splitplan::BatchCompression::kCompact);
        splitplan::MeasureBatches("Batches, fast", result->Collection(), splitplan::BatchCompression::kFast);
        splitplan::MeasureSerializedChunks(result->Collection());
        splitplan::MeasureParquet(connection);
    }
} catch (const std::exception& exception) {
    std::cerr << exception.what() << '\n';
    return 1;
}
