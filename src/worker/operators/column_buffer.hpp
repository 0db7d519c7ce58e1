// A growing column of uncompressed values with random access.
#pragma once

#include <duckdb/common/types/vector.hpp>

#include <span>

namespace splitplan {

/// The type must not be nested. Not thread-safe.
class ColumnBuffer {
public:
    explicit ColumnBuffer(const duckdb::LogicalType& type);

    /// Flattens `vector`, and copies its values and strings.
    void AppendVector(duckdb::Vector& vector, size_t row_count);

    /// Writes the values of up to STANDARD_VECTOR_SIZE `rows`, and NULL for the row UINT32_MAX. `output` must be flat
    /// and have no NULLs. It keeps the strings alive.
    void GatherRows(std::span<const uint32_t> rows, duckdb::Vector& output);

    [[nodiscard]] const duckdb::LogicalType& GetType() const { return string_owner_.GetType(); }
    [[nodiscard]] size_t GetRowCount() const { return null_flags_.size() - 1; }
    [[nodiscard]] uint64_t GetMemoryBytes() const {
        return values_.capacity() + null_flags_.capacity() + string_bytes_;
    }

private:
    template <size_t kWidth = 16>
    void GatherValues(std::span<const uint32_t> rows, uint8_t* output) const;

    size_t width_;
    // Both begin with a NULL, so that a row's element is its number plus 1, modulo 2^32.
    std::vector<uint8_t> values_;
    std::vector<uint8_t> null_flags_{1};
    bool has_nulls_ = false;
    duckdb::Vector string_owner_;
    uint64_t string_bytes_ = 0;
};

}  // namespace splitplan
