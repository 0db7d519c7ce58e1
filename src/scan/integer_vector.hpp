// One 64-bit representation for every type that DuckDB stores in at most 8 bytes.
#pragma once

#include <duckdb/common/types/vector.hpp>

#include <array>
#include <cstdint>
#include <span>

namespace splitplan {

/// The maximum number of rows that one call of a vectorized function processes.
inline constexpr size_t kVectorSize = STANDARD_VECTOR_SIZE;

/// Has room for one SIMD vector after kVectorSize elements, which compressing stores can overwrite.
template <typename Element>
using VectorArray = std::array<Element, kVectorSize + 16>;

struct IntegerVector {
    alignas(64) VectorArray<int64_t> values;  ///< 0 for a NULL.
    VectorArray<uint8_t> null_flags;          ///< 1 for a NULL. Unspecified unless `has_null_flags`.
    bool has_null_flags = false;

    [[nodiscard]] bool IsNull(size_t index) const { return has_null_flags && null_flags[index] != 0; }
    /// Returns those among the first `count` values, in `buffer` if necessary.
    std::span<const int64_t> GetNonNullValues(size_t count, VectorArray<int64_t>& buffer) const;
};

/// Returns true if values of `type` fit in an IntegerVector, as numbers or as bit patterns.
bool IsWordType(const duckdb::LogicalType& type);

/// Returns true if, in addition, the integers compare as the SQL values do: dates and narrow decimals, but not floats.
bool IsIntegerOrdered(const duckdb::LogicalType& type);

/// Returns true for HUGEINT and for decimals of 16 bytes, whose values usually fit in an IntegerVector.
bool IsWideInteger(const duckdb::LogicalType& type);

/// Flattens `vector` and converts it. Returns false if a value does not fit, which cannot happen for a word type.
bool TryWidenVector(duckdb::Vector& vector, size_t row_count, IntegerVector& output);

/// Inverts TryWidenVector. `output` must be flat and have no NULLs.
void NarrowVector(const IntegerVector& integers, size_t row_count, duckdb::Vector& output);

}  // namespace splitplan
