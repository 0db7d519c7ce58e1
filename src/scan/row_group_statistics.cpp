#include "scan/row_group_statistics.hpp"

#include <duckdb/storage/statistics/numeric_stats.hpp>

#include <algorithm>

namespace splitplan {
namespace {

/// The rows of one column's entry. The type id of a column without bounds is INVALID, which is 0.
enum Field : uint8_t { kTypeId, kMinimum, kMaximum, kCanHaveNulls, kFieldCount };

int64_t GetStoredInteger(const duckdb::Value& value) {
    duckdb::Vector vector(value);
    IntegerVector integers;
    TryWidenVector(vector, 1, integers);
    return integers.values[0];
}

}  // namespace

bool HasColumnBounds(const duckdb::LogicalType& type) {
    using enum duckdb::LogicalTypeId;
    constexpr std::array kTypeIds{TINYINT, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMP_TZ};
    return std::ranges::count(kTypeIds, type.id()) > 0;
}

void AppendColumnBounds(const duckdb::BaseStatistics* statistics, ColumnEncoder& encoder) {
    std::array<int64_t, kFieldCount> fields{};
    if (statistics != nullptr && HasColumnBounds(statistics->GetType()) &&
        duckdb::NumericStats::HasMinMax(*statistics)) {
        fields[kTypeId] = static_cast<int64_t>(statistics->GetType().id());
        fields[kMinimum] = GetStoredInteger(duckdb::NumericStats::Min(*statistics));
        fields[kMaximum] = GetStoredInteger(duckdb::NumericStats::Max(*statistics));
        fields[kCanHaveNulls] = statistics->CanHaveNull() ? 1 : 0;
    }
    duckdb::Vector vector(kStatisticsType, duckdb::data_ptr_cast(fields.data()));
    encoder.AppendVector(vector, kFieldCount);
}

std::optional<ColumnBounds> ReadColumnBounds(const EncodedColumn& statistics, size_t column_index,
                                             const duckdb::LogicalType& type) {
    if (column_index >= statistics.GetRowCount() / kFieldCount) {
        return std::nullopt;
    }
    std::array<int64_t, kFieldCount> fields{};
    if (statistics.GetEncoding() == ColumnEncoding::kFrameOfReference) {
        const PackedArray codes = statistics.GetCodes();
        for (size_t index = 0; index < kFieldCount; ++index) {
            fields[index] = statistics.GetFrame().DecodeValue(codes.GetValue((column_index * kFieldCount) + index));
        }
    } else {
        VectorArray<uint32_t> rows;
        IntegerVector integers;
        statistics.ReadIntegers(SelectRange(column_index * kFieldCount, kFieldCount, rows), integers);
        std::copy_n(integers.values.begin(), kFieldCount, fields.begin());
    }
    if (fields[kTypeId] != static_cast<int64_t>(type.id())) {
        return std::nullopt;
    }
    return ColumnBounds{.range = {.minimum = fields[kMinimum], .maximum = fields[kMaximum]},
                        .can_have_nulls = fields[kCanHaveNulls] != 0};
}

}  // namespace splitplan
