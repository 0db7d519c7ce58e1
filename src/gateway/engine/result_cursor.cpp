#include "gateway/engine/result_cursor.hpp"

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/stream_query_result.hpp>
#include <duckdb/storage/buffer_manager.hpp>

namespace splitplan {

ResultCursor::ResultCursor(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::QueryResult> result)
    : context_(context), result_(std::move(result)) {}

ResultCursor::~ResultCursor() {  // NOLINT(bugprone-exception-escape): DuckDB returns the errors of its cleanup.
    if (result_->type == duckdb::QueryResultType::STREAM_RESULT &&
        result_->Cast<duckdb::StreamQueryResult>().IsOpen()) {
        context_.CancelTransaction();  // Despite its name, it leaves a BEGIN block open.
    }
}

duckdb::unique_ptr<duckdb::DataChunk> ResultCursor::FetchRows(uint64_t max_row_count) {
    if (error_) {
        std::rethrow_exception(error_);
    }
    if (!chunk_ || chunk_offset_ == chunk_->size()) {
        chunk_offset_ = 0;
        chunk_ = FetchChunk();
        if (!chunk_ || chunk_->size() <= max_row_count) {
            return std::move(chunk_);
        }
    }
    const size_t row_count = std::min(max_row_count, chunk_->size() - chunk_offset_);
    auto rows = duckdb::make_uniq<duckdb::DataChunk>();
    rows->InitializeEmpty(result_->types);
    rows->Reference(*chunk_);
    rows->Slice(std::exchange(chunk_offset_, chunk_offset_ + row_count), row_count);
    return rows;
}

void ResultCursor::BufferRemainingRows() {
    if (is_finished_ || result_->type != duckdb::QueryResultType::STREAM_RESULT) {
        return;
    }
    try {
        auto buffer = duckdb::make_uniq<duckdb::ColumnDataCollection>(duckdb::BufferManager::GetBufferManager(context_),
                                                                      result_->types);
        while (const auto chunk = FetchChunk()) {
            buffer->Append(*chunk);
        }
        buffer_ = std::move(buffer);
        buffer_->InitializeScan(buffer_scan_);
    } catch (const std::exception&) {
        error_ = std::current_exception();
        is_finished_ = true;
        throw;
    }
}

duckdb::unique_ptr<duckdb::DataChunk> ResultCursor::FetchChunk() {
    if (buffer_) {
        auto chunk = duckdb::make_uniq<duckdb::DataChunk>();
        buffer_->InitializeScanChunk(*chunk);
        return buffer_->Scan(buffer_scan_, *chunk) ? std::move(chunk) : nullptr;
    }
    auto chunk = is_finished_ ? nullptr : result_->FetchRaw();
    is_finished_ = !chunk;
    if (result_->HasError()) {
        result_->ThrowError();
    }
    return chunk;
}

}  // namespace splitplan
