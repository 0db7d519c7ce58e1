#include "extension/bridge/chunk_coalescer.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>

namespace splitplan {

ChunkCoalescer::ChunkCoalescer(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& types) {
    input_.Initialize(context, types);
    output_.Initialize(context, types);
}

duckdb::SourceResultType ChunkCoalescer::ReadChunk(duckdb::DataChunk& chunk, const ChunkSource& read_source) {
    using enum duckdb::SourceResultType;
    if (output_.size() == STANDARD_VECTOR_SIZE) {
        output_.Reset();
    }
    auto result = HAVE_MORE_OUTPUT;
    CopyInputRows();
    while (result == HAVE_MORE_OUTPUT && output_.size() < STANDARD_VECTOR_SIZE) {
        input_.Reset();
        input_offset_ = 0;
        result = read_source(input_);
        if (output_.size() == 0 && input_.size() == STANDARD_VECTOR_SIZE) {
            input_offset_ = input_.size();
            chunk.Reference(input_);
            return result;
        }
        CopyInputRows();
    }
    if (result != BLOCKED) {
        chunk.Reference(output_);
    }
    return result;
}

void ChunkCoalescer::CopyInputRows() {
    const auto row_count = std::min(input_.size() - input_offset_, STANDARD_VECTOR_SIZE - output_.size());
    for (size_t index = 0; row_count > 0 && index < input_.ColumnCount(); ++index) {
        duckdb::VectorOperations::Copy(input_.data[index], output_.data[index], input_offset_ + row_count,
                                       input_offset_, output_.size());
    }
    input_offset_ += row_count;
    output_.SetCardinality(output_.size() + row_count);
}

}  // namespace splitplan
