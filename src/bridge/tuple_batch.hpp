// The row-wise form of a batch, which large shuffles of narrow columns use.
//
// After the row count and a mode byte, each column has its TupleColumn. A string column then has a dictionary, whose
// indexes are its values: the entry count, and each entry's length and bytes. The tuples follow, each with the used
// bytes of its words.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <string>

#include "bridge/byte_stream.hpp"
#include "bridge/tuple_layout.hpp"

namespace splitplan {

inline constexpr uint32_t kMaxTupleBatchRowCount = 2 * STANDARD_VECTOR_SIZE;

/// Returns true for VARCHAR, whose values must also fit in a ShortStringDictionary, and for types of up to 8 bytes.
bool CanEncodeAsTuples(const duckdb::LogicalType& type);

/// `entries` is null unless the column is a VARCHAR.
void AppendTupleColumnHeader(const TupleColumn& column, const std::vector<duckdb::string_t>* entries,
                             std::string& column_headers);

std::string MakeTupleBatch(uint32_t row_count, std::string_view column_headers, std::string_view tuples);

/// Decodes untrusted input. Throws INVALID_BATCH. Not thread-safe.
class TupleBatchReader {
public:
    /// Consumes the input after the mode byte.
    TupleBatchReader(const duckdb::vector<duckdb::LogicalType>& types, uint32_t row_count, ByteStreamReader& reader);

    /// Fills the flat vectors of `chunk`, which have no NULLs, with the next `row_count` rows.
    void ReadRows(size_t row_count, duckdb::DataChunk& chunk);

private:
    void ReadColumn(size_t column_index, ConstTupleWords tuples, duckdb::Vector& output) const;

    TupleLayout layout_;
    std::vector<std::vector<duckdb::string_t>> dictionaries_;  ///< By column.
    std::string tuples_;                                       ///< Followed by one word of padding.
    size_t next_offset_ = 0;
};

}  // namespace splitplan
