// The values of an opaque column, which stay on the client.
#pragma once

#include <duckdb/common/types/vector.hpp>

#include <atomic>
#include <map>
#include <mutex>
#include <span>

#include "proto/file_cache.pb.h"

namespace splitplan {

inline constexpr int32_t kNullNumber = -1;

/// Holds consecutively numbered values in compressed blocks, and decodes a block when it is first read. Thread-safe.
class ValueStore {
public:
    explicit ValueStore(const duckdb::LogicalType& type);
    explicit ValueStore(const proto::StoredValues& stored);

    proto::StoredValues ExportValues();
    /// Stores the first `value_count` of `values`, at most one vector, under the numbers from `first_number`.
    void AddValues(int32_t first_number, duckdb::Vector& values, uint64_t value_count);
    /// Writes the value of each number to the flat vector `values`.
    void ReadValues(std::span<const int32_t> numbers, duckdb::Vector& values);
    /// Returns the numbers below `number_count` in ascending order of their values.
    std::vector<int32_t> SortNumbers(uint64_t number_count);
    /// Returns an estimate.
    [[nodiscard]] uint64_t GetByteCount() const { return byte_count_; }

private:
    struct Block {
        std::string batch;
        uint64_t decoded_offset = 0;  ///< In `decoded_values_`, or 0 if the block is not decoded.
        uint64_t decoded_count = 0;
    };

    // The caller of these methods holds `mutex_`.
    /// Returns the position of each number in `decoded_values_`.
    duckdb::SelectionVector LocateValues(std::span<const int32_t> numbers);
    void DecodeBlock(Block& block);

    duckdb::LogicalType type_;
    std::atomic<uint64_t> byte_count_ = 0;
    std::mutex mutex_;
    std::map<int32_t, Block, std::greater<>> blocks_;  ///< By first number.
    /// A list vector, used for its growable child: NULL, then the decoded blocks.
    duckdb::Vector decoded_values_;
};

/// Returns BLOBs that compare as the first `value_count` of `values` do.
duckdb::Vector MakeSortKeys(duckdb::Vector& values, uint64_t value_count);

}  // namespace splitplan
