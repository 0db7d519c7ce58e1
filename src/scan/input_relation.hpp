// A decoded upload or broadcast, shared by a worker's tasks, with the key sets and join indexes derived from it.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <memory>
#include <string>
#include <vector>

namespace splitplan {

/// The rows are immutable and belong to no DuckDB instance. Derived structures are built on first use. Thread-safe.
class InputRelation {
public:
    InputRelation(const duckdb::vector<duckdb::LogicalType>& types, const std::vector<std::string>& batches);
    ~InputRelation();

    [[nodiscard]] uint64_t GetRowCount() const;
    /// Includes the derived structures built so far.
    [[nodiscard]] uint64_t GetMemoryBytes() const;
    /// Makes `chunk` reference up to STANDARD_VECTOR_SIZE rows from `first_row`, a multiple of that size.
    void ReadChunk(uint64_t first_row, duckdb::DataChunk& chunk) const;

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace splitplan
