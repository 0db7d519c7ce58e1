#include "ingest/parquet_ranges.hpp"

#include <parquet_reader.hpp>

#include <numeric>
#include <span>

#include "base/error.hpp"

namespace splitplan {
namespace {

using duckdb::hugeint_t;
using duckdb::LogicalTypeId;
using duckdb::ParquetColumnSchema;
using duckdb_parquet::FileMetaData;
using duckdb_parquet::SchemaElement;
using ParquetType = duckdb_parquet::Type;

/// Inclusive bounds of the physical values.
struct ValueRange {
    hugeint_t minimum;
    hugeint_t maximum;
};

template <typename Integer>
ValueRange GetIntegerRange() {
    return {.minimum = std::numeric_limits<Integer>::min(), .maximum = std::numeric_limits<Integer>::max()};
}

ValueRange GetSymmetricRange(hugeint_t maximum) { return {.minimum = -maximum, .maximum = maximum}; }

int64_t GetUnitsPerDay(duckdb::ParquetExtraTypeInfo unit) {
    if (unit == duckdb::ParquetExtraTypeInfo::UNIT_MS) {
        return duckdb::Interval::MICROS_PER_DAY / duckdb::Interval::MICROS_PER_MSEC;
    }
    return unit == duckdb::ParquetExtraTypeInfo::UNIT_NS ? duckdb::Interval::NANOS_PER_DAY
                                                         : duckdb::Interval::MICROS_PER_DAY;
}

/// Returns nullopt if every physical value is valid, or is checked when it is decoded.
std::optional<ValueRange> FindValueRange(const ParquetColumnSchema& leaf, const SchemaElement& element) {
    if (element.type != ParquetType::INT32 && element.type != ParquetType::INT64 &&
        leaf.type.id() != LogicalTypeId::DECIMAL) {
        return std::nullopt;
    }
    switch (leaf.type.id()) {
        case LogicalTypeId::TINYINT:
            return GetIntegerRange<int8_t>();
        case LogicalTypeId::SMALLINT:
            return GetIntegerRange<int16_t>();
        case LogicalTypeId::UTINYINT:
            return GetIntegerRange<uint8_t>();
        case LogicalTypeId::USMALLINT:
            return GetIntegerRange<uint16_t>();
        case LogicalTypeId::DECIMAL:
            return GetSymmetricRange(duckdb::Hugeint::POWERS_OF_TEN[element.precision] - 1);
        case LogicalTypeId::DATE:  // The bounds of this and the timestamps are the infinities.
            return GetSymmetricRange(std::numeric_limits<int32_t>::max());
        case LogicalTypeId::TIMESTAMP:
        case LogicalTypeId::TIMESTAMP_NS:
        case LogicalTypeId::TIMESTAMP_TZ:
            return GetSymmetricRange(std::numeric_limits<int64_t>::max());
        case LogicalTypeId::TIME:
        case LogicalTypeId::TIME_TZ:
            return ValueRange{.minimum = 0, .maximum = GetUnitsPerDay(leaf.type_info)};
        default:
            return std::nullopt;
    }
}

/// Returns the index of each element's parent. The root is its own.
std::vector<size_t> ListParentIndexes(const duckdb::vector<SchemaElement>& elements) {
    std::vector<size_t> parent_indexes(elements.size());
    std::vector<std::pair<size_t, int32_t>> groups;  // Each has its index and the count of its unvisited children.
    for (size_t index = 0; index < elements.size(); ++index) {
        if (!groups.empty()) {
            parent_indexes[index] = groups.back().first;
            if (--groups.back().second == 0) {
                groups.pop_back();
            }
        }
        if (elements[index].num_children > 0) {
            groups.emplace_back(index, elements[index].num_children);
        }
    }
    return parent_indexes;
}

/// Returns nullopt for more than 128 bits, which no decimal holds.
std::optional<hugeint_t> DecodeBigEndian(duckdb::string_t bytes) {
    const std::span<const uint8_t> digits(duckdb::const_data_ptr_cast(bytes.GetData()), bytes.GetSize());
    __int128 value = !digits.empty() && digits[0] >= 0x80 ? -1 : 0;
    for (const uint8_t digit : digits) {
        if (__builtin_mul_overflow(value, 256, &value)) {
            return std::nullopt;
        }
        value += digit;
    }
    return hugeint_t(static_cast<int64_t>(value >> 64), static_cast<uint64_t>(value));
}

/// `values` has integers or big-endian bytes, inside any lists and structs of one field.
std::optional<std::string> FindInvalidValue(duckdb::Vector& values, duckdb::idx_t count, const ValueRange& range) {
    values.Flatten(count);
    const LogicalTypeId type = values.GetType().id();
    if (type == LogicalTypeId::STRUCT) {
        return FindInvalidValue(*duckdb::StructVector::GetEntries(values)[0], count, range);
    }
    if (type == LogicalTypeId::LIST) {
        return FindInvalidValue(duckdb::ListVector::GetEntry(values), duckdb::ListVector::GetListSize(values), range);
    }
    const auto read_value = [&](duckdb::idx_t index) -> std::optional<hugeint_t> {
        if (type == LogicalTypeId::BLOB) {
            return DecodeBigEndian(duckdb::FlatVector::GetData<duckdb::string_t>(values)[index]);
        }
        return type == LogicalTypeId::INTEGER ? duckdb::FlatVector::GetData<int32_t>(values)[index]
                                              : duckdb::FlatVector::GetData<int64_t>(values)[index];
    };
    const auto& validity = duckdb::FlatVector::Validity(values);
    for (duckdb::idx_t index = 0; index < count; ++index) {
        if (!validity.RowIsValid(index)) {
            continue;
        }
        if (const auto value = read_value(index); !value || *value < range.minimum || *value > range.maximum) {
            return value ? value->ToString() : values.GetValue(index).ToString();
        }
    }
    return std::nullopt;
}

struct RangeVerifier {
    /// Returns the metadata of a file that has only `leaf`, without any annotation.
    [[nodiscard]] duckdb::unique_ptr<FileMetaData> IsolateLeaf(const ParquetColumnSchema& leaf) const {
        auto isolated = duckdb::make_uniq<FileMetaData>();
        isolated->num_rows = metadata.num_rows;
        for (size_t index = leaf.schema_index;; index = parent_indexes[index]) {
            SchemaElement& element = *isolated->schema.insert(isolated->schema.begin(), metadata.schema[index]);
            element.__isset.logicalType = element.__isset.converted_type = false;
            element.logicalType = {};
            element.num_children = std::min(element.num_children, 1);
            if (index == 0) {
                break;
            }
        }
        for (const auto& row_group : metadata.row_groups) {
            auto& isolated_group = isolated->row_groups.emplace_back();
            isolated_group.num_rows = row_group.num_rows;
            isolated_group.columns.push_back(row_group.columns.at(leaf.column_index));
        }
        return isolated;
    }

    void VerifyColumn(const ParquetColumnSchema& schema, const std::string& column_name) const {
        for (const auto& child : schema.children) {
            VerifyColumn(child, column_name);
        }
        if (!schema.children.empty()) {
            return;
        }
        const auto range = FindValueRange(schema, metadata.schema[schema.schema_index]);
        if (!range) {
            return;
        }
        const auto isolated_metadata = duckdb::make_shared_ptr<duckdb::ParquetFileMetadataCache>(
            IsolateLeaf(schema), reader.GetHandle(), nullptr, 0);
        duckdb::ParquetReader leaf_reader(context, reader.file, reader.parquet_options, isolated_metadata);
        leaf_reader.column_ids.push_back(duckdb::MultiFileLocalColumnId(0));
        leaf_reader.column_indexes.emplace_back(0);
        duckdb::vector<duckdb::idx_t> row_group_indexes(metadata.row_groups.size());
        std::iota(row_group_indexes.begin(), row_group_indexes.end(), 0);
        duckdb::ParquetReaderScanState state;
        leaf_reader.InitializeScan(context, state, row_group_indexes);
        duckdb::DataChunk chunk;
        chunk.Initialize(context, {leaf_reader.columns[0].type});
        for (leaf_reader.Scan(context, state, chunk); chunk.size() > 0; leaf_reader.Scan(context, state, chunk)) {
            if (const auto value = FindInvalidValue(chunk.data[0], chunk.size(), *range)) {
                throw Error(ErrorCode::kInvalidInput,
                            "column '{}' has the physical value {}, which its type {} does not hold; correct it, or "
                            "write the column with a type that holds it",
                            column_name, *value, schema.type.ToString());
            }
            chunk.Reset();
        }
    }

    duckdb::ClientContext& context;
    duckdb::ParquetReader& reader;
    const FileMetaData& metadata = *reader.GetFileMetadata();
    std::vector<size_t> parent_indexes = ListParentIndexes(metadata.schema);
};

}  // namespace

void VerifyValueRanges(duckdb::ClientContext& context, duckdb::ParquetReader& reader) {
    const RangeVerifier verifier{.context = context, .reader = reader};
    for (const auto& column : reader.root_schema->children) {
        verifier.VerifyColumn(column, column.name);
    }
}

}  // namespace splitplan
