// Regroups a stream of chunks so that all but the last are full.
#pragma once

#include <duckdb/common/enums/operator_result_type.hpp>
#include <duckdb/common/types/data_chunk.hpp>

#include <functional>

namespace splitplan {

/// After a partial chunk, DuckDB's ordered INSERT keeps 16 bytes of version data for every later row. Not thread-safe.
class ChunkCoalescer {
public:
    /// Produces rows only if it returns HAVE_MORE_OUTPUT. They must stay valid until its next call.
    using ChunkSource = std::function<duckdb::SourceResultType(duckdb::DataChunk& chunk)>;

    ChunkCoalescer(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& types);

    /// The last rows accompany the result FINISHED.
    duckdb::SourceResultType ReadChunk(duckdb::DataChunk& chunk, const ChunkSource& read_source);

private:
    void CopyInputRows();

    duckdb::DataChunk input_;
    duckdb::idx_t input_offset_ = 0;
    duckdb::DataChunk output_;
};

}  // namespace splitplan
