#include "coordinator/history/category_values.hpp"

#include <spdlog/spdlog.h>
#include <duckdb/common/types/hash.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "scan/encoded_column.hpp"
#include "scan/segment_reader.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxValueCount = 64;
/// The names in a small table are few, but they identify its rows.
constexpr size_t kMinRowsPerValue = 16;
constexpr size_t kSampledSegmentCount = 4;
constexpr size_t kSampledRowsPerSegment = STANDARD_VECTOR_SIZE;
constexpr std::chrono::minutes kSampleLifetime{10};

/// Adds evenly spaced rows of `column` to `values`, and returns their number.
size_t SampleColumn(const std::shared_ptr<const EncodedColumn>& column, std::set<std::string>& values) {
    const size_t row_count = std::min<size_t>(column->GetRowCount(), kSampledRowsPerSegment);
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {column->GetType()}, 1);
    for (size_t index = 0; index < row_count && values.size() <= kMaxValueCount; ++index) {
        // The offset keeps the stride from matching a period of the values.
        const size_t stride = column->GetRowCount() / row_count;
        ReadColumns({column}, (index * stride) + (duckdb::Hash(index) % stride), 1, chunk);
        values.insert(chunk.GetValue(0, 0).ToSQLString());
    }
    return row_count;
}

}  // namespace

bool CategoryValues::ContainsLiteral(const ColumnLiteral& literal) {
    const duckdb::LogicalType& type = literal.value.type();
    if (type.id() != duckdb::LogicalTypeId::VARCHAR && type.id() != duckdb::LogicalTypeId::BOOLEAN &&
        !type.IsIntegral()) {
        return false;
    }
    const auto now = std::chrono::steady_clock::now();
    std::erase_if(samples_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    const auto [entry, is_new] =
        samples_.try_emplace({literal.table_name, literal.column_id}, Sample{.expiry_time = now + kSampleLifetime});
    if (is_new) {
        try {
            entry->second.values = ReadValues(literal.table_name, literal.column_id);
        } catch (const Error& error) {
            spdlog::warn("the query history omits the values of table={} column_id={}: error_code={}",
                         literal.table_name, literal.column_id, error.GetCodeName());
        }
    }
    return entry->second.values.contains(literal.value.ToSQLString());
}

std::set<std::string> CategoryValues::ReadValues(const std::string& table_name, uint32_t column_id) {
    const auto snapshot = database_.PinHead();
    const auto& tables = snapshot->ListTables();
    const auto table = std::ranges::find(tables, table_name, [](const auto& table) { return table.schema().name(); });
    // A row group holds few values of a cluster key, however many the table has.
    if (table == tables.end() || std::ranges::count(table->schema().cluster_column_ids(), column_id) > 0) {
        return {};
    }
    const auto column = std::ranges::find(table->schema().columns(), column_id, &proto::ColumnSchema::column_id);
    if (column == table->schema().columns().end()) {
        return {};
    }
    const ColumnChunkId chunk_id{.column_id = column_id, .type = duckdb::TransformStringToLogicalType(column->type())};
    const SegmentList segments = snapshot->FindSegments(table->schema().table_id(), {});
    const size_t segment_count = std::min(segments.size(), kSampledSegmentCount);
    SegmentReader reader(/*decoder_count=*/1, /*page_buffer_bytes=*/0, /*footer_cache_bytes=*/0);
    MemoryCache<SegmentBlock> blocks(0);
    std::set<std::string> values;
    size_t row_count = 0;
    for (size_t index = 0; index < segment_count && values.size() <= kMaxValueCount; ++index) {
        SegmentFile file(database_.GetObjectStore(), blocks,
                         segments.begin()[static_cast<ptrdiff_t>(index * segments.size() / segment_count)]);
        row_count +=
            SampleColumn(std::make_shared<EncodedColumn>(chunk_id.type, reader.ReadColumn(file, chunk_id)), values);
    }
    return values.size() <= std::min(kMaxValueCount, row_count / kMinRowsPerValue) ? values : std::set<std::string>();
}

}  // namespace splitplan
