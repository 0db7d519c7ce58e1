#include "ingest/row_group_reader.hpp"

#include <cmath>
#include <ranges>
#include <span>

#include "ingest/row_expression.hpp"
#include "ingest/table_definition.hpp"

namespace splitplan {
namespace {

using duckdb::FlatVector;
using duckdb::PhysicalType;

std::string BuildLayoutQuery(IngestSession& session, const proto::TableSchema& table, const RunSortKey& sort_key,
                             const std::string& source_sql, PartitionCounter& partition_counter) {
    std::string partition_expression = "NULL";
    std::string alias;
    std::vector<std::string> sort_keys;
    if (!table.partition_by().empty()) {
        partition_expression = partition_counter.WrapExpression(
            session, AnalyzeRowExpression(session, table, table.partition_by(), "partition_by").sql);
        alias = QuoteSqlIdentifier(table.name());
        sort_keys.push_back(std::to_string(table.columns_size() + 1));
    }
    for (const size_t column_index : sort_key.GetColumnIndexes()) {
        const proto::ColumnSchema& column = table.columns(static_cast<int>(column_index));
        sort_keys.push_back(FormatSortKey(ParseTypeName(session, column.type()), column_index + 1));
    }
    return std::format("SELECT *, {} FROM ({}) {} {} {}", partition_expression, source_sql, alias,
                       sort_keys.empty() ? "" : "ORDER BY", JoinSqlList(sort_keys));
}

template <typename Float>
bool HasNegativeZeroOrNan(duckdb::Vector& vector, uint64_t value_count) {
    return std::ranges::any_of(std::span(FlatVector::GetData<Float>(vector), value_count),
                               [](Float value) { return (value == 0 || std::isnan(value)) && std::signbit(value); });
}

/// Updates `byte_count` and `has_negative_zero_or_nan` of `rows`.
void MeasureVector(duckdb::Vector& vector, uint64_t value_count, RowGroupRows& rows) {
    vector.Flatten(value_count);
    const PhysicalType type = vector.GetType().InternalType();
    rows.byte_count += duckdb::GetTypeIdSize(type) * value_count;
    if (type == PhysicalType::VARCHAR) {
        const auto* strings = FlatVector::GetData<duckdb::string_t>(vector);
        const auto& validity = FlatVector::Validity(vector);
        for (uint64_t index = 0; index < value_count; ++index) {
            rows.byte_count += validity.RowIsValid(index) && !strings[index].IsInlined() ? strings[index].GetSize() : 0;
        }
    } else if (type == PhysicalType::FLOAT) {
        rows.has_negative_zero_or_nan |= HasNegativeZeroOrNan<float>(vector, value_count);
    } else if (type == PhysicalType::DOUBLE) {
        rows.has_negative_zero_or_nan |= HasNegativeZeroOrNan<double>(vector, value_count);
    } else if (type == PhysicalType::LIST) {
        MeasureVector(duckdb::ListVector::GetEntry(vector), duckdb::ListVector::GetListSize(vector), rows);
    } else if (type == PhysicalType::STRUCT) {
        for (const auto& field : duckdb::StructVector::GetEntries(vector)) {
            MeasureVector(*field, value_count, rows);
        }
    }
}

/// Returns the number of rows of the sorted `chunk`, from `offset` on, that belong to the partition.
uint64_t CountPartitionRows(const duckdb::DataChunk& chunk, uint32_t offset, const duckdb::Value& partition_value) {
    const auto row_indexes = std::views::iota(offset, static_cast<uint32_t>(chunk.size()));
    const auto partition_end = std::ranges::partition_point(row_indexes, [&](uint32_t row_index) {
        return duckdb::Value::NotDistinctFrom(chunk.data.back().GetValue(row_index), partition_value);
    });
    return partition_end - row_indexes.begin();
}

}  // namespace

void RowGroupRows::AddChunk(duckdb::unique_ptr<duckdb::DataChunk> chunk) {
    row_count += chunk->size();
    for (auto& vector : chunk->data) {
        MeasureVector(vector, chunk->size(), *this);
    }
    chunks.push_back(std::move(chunk));
}

double MeasureFixedSizeShare(IngestSession& session, const std::string& source_sql) {
    constexpr uint64_t kSampleRowCount = 256;
    const auto result =
        duckdb::Connection(session.GetDatabase()).Query(std::format("FROM ({}) LIMIT {}", source_sql, kSampleRowCount));
    auto chunk = result->HasError() ? nullptr : result->Fetch();
    if (!chunk) {
        return 1;
    }
    const auto fixed_bytes = static_cast<double>(chunk->GetAllocationSize());
    RowGroupRows rows;
    rows.AddChunk(std::move(chunk));
    return std::min(1.0, fixed_bytes / static_cast<double>(rows.byte_count + 1));
}

RowGroupReader::RowGroupReader(IngestSession& session, const proto::TableSchema& table, const RunSortKey& sort_key,
                               const std::string& source_sql, uint64_t max_partition_count,
                               uint64_t queued_bytes_per_thread, const std::stop_token& stop_token)
    : partition_counter_(table.partition_by(), max_partition_count),
      connection_(session.GetDatabase()),
      stop_callback_(stop_token, [this] { connection_.Interrupt(); }) {
    auto& config = duckdb::ClientConfig::GetConfig(*connection_.context);
    config.enable_progress_bar = true;  // For IngestSession::GetProgressPercent.
    config.print_progress_bar = false;
    config.streaming_buffer_size = session.GetResources().thread_count * queued_bytes_per_thread;
    result_ = connection_.SendQuery(BuildLayoutQuery(session, table, sort_key, source_sql, partition_counter_));
}

std::optional<RowGroupRows> RowGroupReader::ReadRowGroup(uint64_t max_row_count, uint64_t max_byte_count) {
    RowGroupRows rows;
    while (splitter_.ExtendRowGroup(rows, max_row_count, max_byte_count)) {
    }
    return rows.row_count > 0 ? std::optional(std::move(rows)) : std::nullopt;
}

duckdb::unique_ptr<duckdb::DataChunk> RowGroupReader::FetchChunk() {
    auto chunk = result_->HasError() ? nullptr : result_->Fetch();
    if (result_->HasError()) {
        partition_counter_.CheckLimit();
        result_->ThrowError();
    }
    if (!chunk) {
        result_.reset();
    }
    return chunk;
}

bool PartitionSplitter::ExtendRowGroup(RowGroupRows& rows, uint64_t max_row_count, uint64_t max_byte_count) {
    if (is_at_end_ || rows.row_count >= max_row_count || rows.byte_count >= max_byte_count) {
        return false;
    }
    if (!chunk_) {
        chunk_ = read_chunk_();
    }
    is_at_end_ = chunk_ == nullptr;
    if (is_at_end_) {
        return false;
    }
    if (rows.row_count == 0) {
        rows.partition_value = chunk_->data.back().GetValue(chunk_offset_);
    }
    const uint64_t row_count = CountPartitionRows(*chunk_, chunk_offset_, rows.partition_value);
    if (row_count > 0) {
        rows.AddChunk(TakeRows(row_count));
    }
    return row_count > 0;
}

duckdb::unique_ptr<duckdb::DataChunk> PartitionSplitter::TakeRows(uint64_t row_count) {
    duckdb::unique_ptr<duckdb::DataChunk> rows;
    if (row_count == chunk_->size()) {
        rows = std::move(chunk_);
    } else {
        rows = duckdb::make_uniq<duckdb::DataChunk>();
        rows->Initialize(duckdb::Allocator::DefaultAllocator(), chunk_->GetTypes(), row_count);
        for (size_t index = 0; index < rows->ColumnCount(); ++index) {
            duckdb::VectorOperations::Copy(chunk_->data[index], rows->data[index], chunk_offset_ + row_count,
                                           chunk_offset_, 0);
        }
        rows->SetCardinality(row_count);
        chunk_offset_ += row_count;
        if (chunk_offset_ == chunk_->size()) {
            chunk_.reset();
            chunk_offset_ = 0;
        }
    }
    rows->data.pop_back();
    return rows;
}

}  // namespace splitplan
