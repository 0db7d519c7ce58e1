#include "query/history/category_values.hpp"

#include <spdlog/spdlog.h>
#include <duckdb/common/types/hash.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "scan/segment_reader.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxValueCount = 64;
/// The names in a small table are few, but they identify its rows.
constexpr size_t kMinRowsPerValue = 16;
constexpr size_t kSampledSegmentCount = 4;
constexpr size_t kSampledRowsPerSegment = STANDARD_VECTOR_SIZE;
constexpr std::chrono::minutes kSampleLifetime{10};
/// A column with few values is stored as a dictionary, which is far smaller than this.
constexpr uint64_t kMaxPageBytes = 32 << 20;
constexpr size_t kMaxValueBytes = 4096;

/// Adds evenly spaced rows of the first row group to `values`, and returns their number. Returns nullopt if the column
/// is too large to be a category. It holds only the column's pages, so a repeated value takes its memory once.
std::optional<size_t> SampleColumn(SegmentReader& reader, SegmentFile& file, uint32_t column_id,
                                   std::set<std::string>& values) try {
    const proto::Segment& segment = file.GetSegment();
    const size_t row_count = std::min<size_t>(segment.row_group_row_counts(0), kSampledRowsPerSegment);
    const size_t column_index = std::ranges::find(segment.column_ids(), column_id) - segment.column_ids().begin();
    if (std::cmp_equal(column_index, segment.column_ids_size())) {
        values.insert(duckdb::Value().ToSQLString());
        return row_count;
    }
    if (reader.CountPageBytes(file, /*row_group_index=*/0, column_index) > kMaxPageBytes) {
        return std::nullopt;
    }
    const size_t stride = segment.row_group_row_counts(0) / row_count;
    size_t sample_index = 0;
    size_t chunk_offset = 0;
    bool has_large_value = false;
    reader.ReadRowGroup(file, /*row_group_index=*/0, {&column_index, 1}, [&](duckdb::DataChunk& rows) {
        for (; sample_index < row_count && values.size() <= kMaxValueCount && !has_large_value; ++sample_index) {
            // The offset keeps the stride from matching a period of the values.
            const size_t row_index = (sample_index * stride) + (duckdb::Hash(sample_index) % stride);
            if (row_index >= chunk_offset + rows.size()) {
                break;
            }
            has_large_value =
                values.insert(rows.GetValue(0, row_index - chunk_offset).ToSQLString()).first->size() > kMaxValueBytes;
        }
        chunk_offset += rows.size();
    });
    return has_large_value ? std::nullopt : std::optional(row_count);
} catch (const Error&) {
    throw;
} catch (const std::exception& exception) {  // Thrift's exceptions are not DuckDB's.
    throw Error(ErrorCode::kCorruptObject, "cannot decode column_id={} of object_key={}: {}", column_id,
                file.GetSegment().object_key(), duckdb::ErrorData(exception).RawMessage());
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
    // The type of an extension, such as JSON, parses as USER.
    if (column == table->schema().columns().end() ||
        duckdb::TransformStringToLogicalType(column->type()).id() == duckdb::LogicalTypeId::USER) {
        return {};
    }
    const SegmentList segments = snapshot->FindSegments(table->schema().table_id(), {});
    const size_t segment_count = std::min(segments.size(), kSampledSegmentCount);
    SegmentReader reader(/*decoder_count=*/1, /*page_buffer_bytes=*/0, /*footer_cache_bytes=*/0);
    MemoryCache<SegmentBlock> blocks(0);
    std::set<std::string> values;
    size_t row_count = 0;
    for (size_t index = 0; index < segment_count && values.size() <= kMaxValueCount; ++index) {
        SegmentFile file(database_.GetObjectStore(), blocks,
                         segments.begin()[static_cast<ptrdiff_t>(index * segments.size() / segment_count)]);
        const std::optional<size_t> sampled_row_count = SampleColumn(reader, file, column_id, values);
        if (!sampled_row_count) {
            return {};
        }
        row_count += *sampled_row_count;
    }
    return values.size() <= std::min(kMaxValueCount, row_count / kMinRowsPerValue) ? values : std::set<std::string>();
}

}  // namespace splitplan
