// The wire format of uploads, exchanges and results: self-contained, compressed column batches without types.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace splitplan {

enum class BatchCompression : uint8_t {
    kFast,     ///< For exchanges inside the cluster.
    kCompact,  ///< For the client link.
};

/// Accumulates rows of any type into batches. Equal sequences of chunks give equal bytes. Not thread-safe.
class BatchEncoder {
public:
    BatchEncoder(const duckdb::vector<duckdb::LogicalType>& types, BatchCompression compression);
    BatchEncoder(BatchEncoder&&) noexcept;
    ~BatchEncoder();

    void AppendChunk(duckdb::DataChunk& chunk);
    void AppendRows(duckdb::DataChunk& chunk, std::span<const uint32_t> rows);
    [[nodiscard]] uint64_t GetRowCount() const;
    /// Returns the unencoded size of the pending rows.
    [[nodiscard]] uint64_t GetByteCount() const;
    /// Returns true once the pending rows take about 1 MiB; the caller must then call FinishBatch.
    [[nodiscard]] bool IsFull() const;
    /// Returns the pending rows as one batch and starts the next.
    std::string FinishBatch();

private:
    struct State;
    std::unique_ptr<State> state_;
};

/// Throws INVALID_BATCH.
uint32_t ReadBatchRowCount(std::string_view batch);

/// Decodes one untrusted batch. Throws INVALID_BATCH. Not thread-safe.
class BatchDecoder {
public:
    BatchDecoder(const duckdb::vector<duckdb::LogicalType>& types, std::string_view batch);
    BatchDecoder(BatchDecoder&&) noexcept;
    ~BatchDecoder();

    /// Resets the initialized `chunk` and fills it with flat vectors that can outlive the decoder. Returns false at the
    /// end.
    bool ReadChunk(duckdb::DataChunk& chunk);

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace splitplan
