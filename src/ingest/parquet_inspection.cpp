#include "ingest/parquet_inspection.hpp"

#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/common/multi_file/multi_file_reader.hpp>
#include <duckdb/common/types/bignum.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <parquet_multi_file_info.hpp>
#include <parquet_reader.hpp>

#include <ranges>

#include "ingest/arrow_schema.hpp"
#include "ingest/pandas_metadata.hpp"
#include "ingest/parquet_pages.hpp"
#include "ingest/parquet_ranges.hpp"
#include "ingest/parquet_variant.hpp"
#include "ingest/spark_metadata.hpp"
#include "ingest/sql_function.hpp"
#include "ingest/table_definition.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb_parquet::Encoding;
using duckdb_parquet::SchemaElement;

constexpr const char* kPhysicalReaderName = "read_physical_parquet";
constexpr int32_t kMaxDecimalWidth = 38;

enum class LossyType : uint8_t {
    kNone,
    kInt96,
    kNanosecondInstant,
    kNanosecondTime,
    kWideDecimal,
    kDeltaDecimal,
    kDeltaUuid,
    kVariant
};

LossyType ClassifyElement(const SchemaElement& element, bool has_delta_bytes) {
    const auto& annotation = element.logicalType;
    if (annotation.__isset.VARIANT) {
        return LossyType::kVariant;
    }
    if (annotation.__isset.UUID && has_delta_bytes) {
        return LossyType::kDeltaUuid;
    }
    if (element.__isset.type && element.type == duckdb_parquet::Type::INT96) {
        return LossyType::kInt96;
    }
    if (annotation.__isset.TIMESTAMP && annotation.TIMESTAMP.unit.__isset.NANOS &&
        annotation.TIMESTAMP.isAdjustedToUTC) {
        return LossyType::kNanosecondInstant;
    }
    if (annotation.__isset.TIME && annotation.TIME.unit.__isset.NANOS) {
        return LossyType::kNanosecondTime;
    }
    const bool is_decimal =
        element.__isset.converted_type && element.converted_type == duckdb_parquet::ConvertedType::DECIMAL;
    if (is_decimal && element.precision > kMaxDecimalWidth) {
        return LossyType::kWideDecimal;
    }
    return is_decimal && has_delta_bytes ? LossyType::kDeltaDecimal : LossyType::kNone;
}

bool HasEncoding(const duckdb_parquet::FileMetaData& metadata, size_t column_index, Encoding::type encoding) {
    return std::ranges::any_of(metadata.row_groups, [&](const auto& row_group) {
        return std::ranges::count(row_group.columns.at(column_index).meta_data.encodings, encoding) > 0;
    });
}

bool HasDeltaBytes(const duckdb_parquet::FileMetaData& metadata, size_t column_index) {
    return HasEncoding(metadata, column_index, Encoding::DELTA_BYTE_ARRAY) ||
           HasEncoding(metadata, column_index, Encoding::DELTA_LENGTH_BYTE_ARRAY);
}

/// DuckDB's errors for these name no file or column.
void RejectUnsupportedEncodings(const duckdb_parquet::FileMetaData& metadata, const duckdb::ParquetColumnSchema& schema,
                                const std::string& column_name) {
    for (const auto& child : schema.children) {
        RejectUnsupportedEncodings(metadata, child, column_name);
    }
    if (!schema.children.empty()) {
        return;
    }
    const bool is_float16 = schema.type_info == duckdb::ParquetExtraTypeInfo::FLOAT16;
    const bool is_split = HasEncoding(metadata, schema.column_index, Encoding::BYTE_STREAM_SPLIT);
    if (is_float16 ? is_split || HasDeltaBytes(metadata, schema.column_index) : is_split && !schema.type.IsFloating()) {
        throw Error(
            ErrorCode::kUnsupported,
            "column '{}' has {} encoding, which is not supported for its type; write it with the default encoding",
            column_name, is_split ? "BYTE_STREAM_SPLIT" : "a delta");
    }
}

/// Returns one type for each element of the schema.
std::vector<LossyType> ClassifyElements(const duckdb_parquet::FileMetaData& metadata) {
    std::vector<LossyType> types;
    types.reserve(metadata.schema.size());
    for (size_t column_index = 0; const auto& element : metadata.schema) {
        types.push_back(ClassifyElement(element, element.num_children <= 0 && HasDeltaBytes(metadata, column_index++)));
    }
    return types;
}

/// DuckDB replaces every repeated group of one field with that field. The specification does so only for the middle
/// level of a list, and makes the others structs.
bool IsRepeatedStruct(const duckdb::vector<SchemaElement>& elements, size_t index) {
    const SchemaElement& group = elements[index];
    const SchemaElement& previous = elements[index - 1];
    if (group.num_children != 1 || group.__isset.converted_type) {
        return false;
    }
    const bool is_in_list =
        previous.num_children == 1 &&
        (previous.logicalType.__isset.LIST ||
         (previous.__isset.converted_type && previous.converted_type == duckdb_parquet::ConvertedType::LIST));
    return !is_in_list || group.name == "array" || group.name == previous.name + "_tuple" ||
           elements[index + 1].repetition_type == duckdb_parquet::FieldRepetitionType::REPEATED;
}

/// DuckDB renames the later of two fields whose names differ only in case, so their values would be matched by
/// position. Checks the element at `index` and its descendants, and returns the index of the next element.
size_t RejectDuplicateNames(const duckdb::vector<SchemaElement>& elements, size_t index, const std::string& prefix) {
    duckdb::case_insensitive_set_t names;
    for (int32_t child_count = elements[index++].num_children; child_count > 0; --child_count) {
        if (const auto [position, is_new] = names.insert(elements[index].name); !is_new) {
            throw Error(
                ErrorCode::kUnsupported,
                "the names of column '{0}{1}' and column '{0}{2}' are equal or differ only in case; rename one, or "
                "write a VARIANT without shredding",
                prefix, *position, elements[index].name);
        }
        index = RejectDuplicateNames(elements, index, prefix + elements[index].name + ".");
    }
    return index;
}

/// DuckDB narrows values by a file's bounds and folds tests for NULL by its counts, but those can be wrong, or in the
/// signed order of the deprecated fields.
void RemoveStatistics(duckdb_parquet::FileMetaData& metadata) {
    for (auto& row_group : metadata.row_groups) {
        for (auto& column : row_group.columns) {
            column.meta_data.statistics = {};
            column.meta_data.__isset.statistics = false;
            column.meta_data.__isset.bloom_filter_offset = false;
        }
    }
}

/// Reads the values of each LossyType as BIGINT, BLOB or a struct, and ignores statistics.
class PhysicalFileReader final : public duckdb::MultiFileReader {
public:
    using MultiFileReader::CreateReader;
    using ReaderPointer = duckdb::shared_ptr<duckdb::BaseFileReader>;

    ReaderPointer CreateReader(duckdb::ClientContext& context, duckdb::GlobalTableFunctionState& /*state*/,
                               const duckdb::OpenFileInfo& file, duckdb::idx_t /*file_index*/,
                               const duckdb::MultiFileBindData& /*bind_data*/) override {
        return OpenFile(context, file);
    }

    ReaderPointer CreateReader(duckdb::ClientContext& context, const duckdb::OpenFileInfo& file,
                               duckdb::BaseFileReaderOptions& /*options*/,
                               const duckdb::MultiFileOptions& /*file_options*/,
                               duckdb::MultiFileReaderInterface& /*interface*/) override {
        return OpenFile(context, file);
    }

    [[nodiscard]] duckdb::unique_ptr<MultiFileReader> Copy() const override {
        return duckdb::make_uniq<PhysicalFileReader>();
    }

private:
    static ReaderPointer OpenFile(duckdb::ClientContext& context, const duckdb::OpenFileInfo& file) {
        const duckdb::ParquetOptions options(context);
        auto reader = duckdb::make_shared_ptr<duckdb::ParquetReader>(context, file, options);
        // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): only `reader` has this metadata.
        auto& metadata = *const_cast<duckdb_parquet::FileMetaData*>(reader->GetFileMetadata());
        RemoveStatistics(metadata);
        bool has_changed = false;
        RejectDuplicateNames(metadata.schema, 0, "");
        const auto lossy_types = ClassifyElements(metadata);
        for (size_t index = 0; auto& element : metadata.schema) {
            if (lossy_types[index++] == LossyType::kNone) {
                continue;
            }
            if (element.type == duckdb_parquet::Type::INT96) {
                element.__set_type(duckdb_parquet::Type::FIXED_LEN_BYTE_ARRAY);
                element.__set_type_length(sizeof(int64_t) + sizeof(int32_t));
            }
            element.__isset.logicalType = element.__isset.converted_type = false;
            has_changed = true;
        }
        return has_changed ? duckdb::make_shared_ptr<duckdb::ParquetReader>(context, file, options, reader->metadata)
                           : reader;
    }
};

/// An INT96 value is the nanoseconds of a day followed by its Julian day number.
int64_t GetInt96Nanoseconds(duckdb::string_t bytes) {
    return duckdb::Load<int64_t>(duckdb::const_data_ptr_cast(bytes.GetData()));
}

int64_t GetInt96EpochDays(duckdb::string_t bytes) {
    constexpr int64_t kJulianDayOfEpoch = 2'440'588;
    return duckdb::Load<int32_t>(duckdb::const_data_ptr_cast(bytes.GetData()) + sizeof(int64_t)) - kJulianDayOfEpoch;
}

/// `bytes` is the unscaled value in big-endian two's complement.
std::string FormatDecimal(duckdb::string_t bytes, int32_t scale) {
    std::vector<uint8_t> magnitude(bytes.GetData(), bytes.GetData() + bytes.GetSize());
    const bool is_negative = !magnitude.empty() && magnitude[0] >= 0x80;
    for (bool has_carry = true; uint8_t& byte : magnitude | std::views::reverse) {
        if (is_negative) {
            byte = ~byte + (has_carry ? 1 : 0);
            has_carry &= byte == 0;
        }
    }
    magnitude.insert(magnitude.begin(), 0);
    const std::string number = duckdb::Bignum::FromByteArray(magnitude.data(), magnitude.size(), false);
    std::string text = std::format("{:0>{}}", duckdb::Bignum::BignumToVarchar(duckdb::bignum_t(number)), scale + 1);
    text.insert(text.size() - scale, scale > 0 ? "." : "");
    return is_negative ? "-" + text : text;
}

/// Most errors of DuckDB's decoders name no file.
void ScanParquetFiles(duckdb::ClientContext& context, duckdb::TableFunctionInput& input, duckdb::DataChunk& output) {
    try {
        duckdb::MultiFileFunction<duckdb::ParquetMultiFileInfo>::MultiFileScan(context, input, output);
    } catch (const std::exception& exception) {
        const duckdb::ErrorData error(exception);
        const auto& reader = input.local_state->Cast<duckdb::MultiFileLocalState>().reader;
        if (!reader || error.RawMessage().find(reader->GetFileName()) != std::string::npos) {
            throw;
        }
        error.Throw(std::format("file '{}': ", reader->GetFileName()));
    }
}

void RegisterPhysicalReader(IngestSession& session) {
    duckdb::ExtensionLoader loader(*session.GetDatabase().instance, "splitplan");
    if (loader.TryGetTableFunction(kPhysicalReaderName)) {
        return;
    }
    duckdb::TableFunctionSet functions(kPhysicalReaderName);
    for (auto function : loader.GetTableFunction("read_parquet").functions.functions) {
        function.name = kPhysicalReaderName;
        function.function = ScanParquetFiles;
        function.get_multi_file_reader = [](const duckdb::TableFunction&) { return PhysicalFileReader().Copy(); };
        functions.AddFunction(std::move(function));
    }
    loader.RegisterFunction(std::move(functions));
    using enum LogicalTypeId;
    RegisterSqlFunction<GetInt96Nanoseconds>(session, "get_int96_nanoseconds", {BLOB}, BIGINT);
    RegisterSqlFunction<GetInt96EpochDays>(session, "get_int96_epoch_days", {BLOB}, BIGINT);
    RegisterSqlFunction<FormatDecimal>(session, "format_decimal", {BLOB, INTEGER}, VARCHAR);
    RegisterSqlFunction<RebaseLegacyDate>(session, "rebase_legacy_date", {DATE}, DATE);
    RegisterVariantFunction(session);
}

/// Builds the SQL that decodes one top-level column.
struct ColumnDecoder {
    /// Returns a column without a name. `value` is the SQL of the physical value of `schema`.
    [[nodiscard]] InputColumn DecodeValue(const std::string& value, const duckdb::ParquetColumnSchema& schema) const {
        if (schema.schema_type == duckdb::ParquetColumnSchemaType::VARIANT) {
            return DecodeVariant(value, schema);
        }
        if (!schema.type.IsNested()) {
            InputColumn leaf = DecodeLeaf(value, schema);
            RebaseCalendar(value, schema, leaf);
            if (leaf.default_type.id() == LogicalTypeId::SQLNULL) {
                leaf.default_type = leaf.type;
            }
            return leaf;
        }
        const bool is_struct = schema.type.id() == LogicalTypeId::STRUCT;
        const std::string item = std::format("item_{}", schema.max_repeat);
        duckdb::child_list_t<LogicalType> child_types;
        duckdb::child_list_t<LogicalType> default_types;
        std::vector<std::string> arguments;
        bool is_decoded = false;
        for (const auto& child_schema : schema.children) {
            const std::string child_value =
                is_struct ? std::format("struct_extract_at({}, {})", value, arguments.size() + 1) : item;
            InputColumn child = DecodeValue(child_value, child_schema);
            if (schema.type.id() == LogicalTypeId::LIST && IsRepeatedStruct(elements, schema.schema_index)) {
                child = WrapInStruct(child_value, child, elements[schema.schema_index + 1].name);
            }
            is_decoded |= !child.decoding_sql.empty();
            child_types.emplace_back(child_schema.name, child.type);
            default_types.emplace_back(
                child_schema.name, child.default_type.id() == LogicalTypeId::SQLNULL ? child.type : child.default_type);
            arguments.push_back(
                (is_struct ? QuoteSqlIdentifier(child_schema.name) + " := " : std::format("lambda {}: ", item)) +
                (child.decoding_sql.empty() ? child_value : child.decoding_sql));
        }
        if (!is_decoded) {
            return {.type = schema.type, .nested_type = schema.type};
        }
        if (is_struct) {
            return {.type = LogicalType::STRUCT(child_types),
                    .default_type = LogicalType::STRUCT(default_types),
                    .decoding_sql = std::format("CASE WHEN {} IS NOT NULL THEN struct_pack({}) END", value,
                                                JoinSqlList(arguments))};
        }
        if (schema.type.id() == LogicalTypeId::MAP) {
            return {.type = LogicalType::MAP(child_types[0].second),
                    .default_type = LogicalType::MAP(default_types[0].second),
                    .decoding_sql =
                        std::format("map_from_entries(list_transform(map_entries({}), {}))", value, arguments[0])};
        }
        return {.type = LogicalType::LIST(child_types[0].second),
                .default_type = LogicalType::LIST(default_types[0].second),
                .decoding_sql = std::format("list_transform({}, {})", value, arguments[0])};
    }

    static InputColumn WrapInStruct(const std::string& value, const InputColumn& field, const std::string& name) {
        const bool has_default_type = field.default_type.id() != LogicalTypeId::SQLNULL;
        return {.type = LogicalType::STRUCT({{name, field.type}}),
                .default_type = LogicalType::STRUCT({{name, has_default_type ? field.default_type : field.type}}),
                .decoding_sql = std::format("struct_pack({} := {})", QuoteSqlIdentifier(name),
                                            field.decoding_sql.empty() ? value : field.decoding_sql)};
    }

    [[nodiscard]] InputColumn DecodeVariant(const std::string& value, duckdb::ParquetColumnSchema schema) const {
        duckdb::child_list_t<LogicalType> field_types;
        for (const auto& child : schema.children) {
            field_types.emplace_back(child.name, child.type);
        }
        schema.type = LogicalType::STRUCT(std::move(field_types));
        schema.schema_type = duckdb::ParquetColumnSchemaType::COLUMN;
        RequireSupportedDepth(column_name, schema.type);
        const std::string group = DecodeValue(value, schema).decoding_sql;
        return {.type = LogicalType::JSON(),
                .default_type = LogicalType::JSON(),
                .decoding_sql = std::format("decode_variant({}, {})", group.empty() ? value : group, BuildMessage(""))};
    }

    /// Makes `leaf` convert its dates or timestamps if the file has them in Spark's legacy calendar.
    void RebaseCalendar(const std::string& value, const duckdb::ParquetColumnSchema& schema, InputColumn& leaf) const {
        const std::string input = leaf.decoding_sql.empty() ? value : leaf.decoding_sql;
        if (leaf.type.id() == LogicalTypeId::DATE && calendar.has_legacy_datetimes) {
            leaf.decoding_sql = BuildRebasedDate(input);
        }
        const bool is_int96 = lossy_types[schema.schema_index] == LossyType::kInt96;
        if (is_int96 ? !calendar.has_legacy_int96
                     : !calendar.has_legacy_datetimes || leaf.type.id() != LogicalTypeId::TIMESTAMP_TZ) {
            return;
        }
        if (calendar.is_utc) {  // TIMESTAMP_NS has no Julian dates.
            const std::string timestamp = is_int96 ? input : std::format("make_timestamp(epoch_us({}))", input);
            const std::string rebased = std::format("{} + {}::TIME", BuildRebasedDate(timestamp + "::DATE"), timestamp);
            leaf.decoding_sql = is_int96 ? rebased : std::format("make_timestamptz(epoch_us({}))", rebased);
            return;
        }
        const auto reject_before_1900 = [&](const std::string& timestamp) {
            return std::format("CASE WHEN {0} < '1900-01-01' THEN {1} ELSE {0} END", timestamp,
                               BuildError("a timestamp before 1900 in Spark's legacy calendar depends on the writer's "
                                          "time zone; write the file with the rebase mode CORRECTED"));
        };
        leaf.decoding_sql = reject_before_1900(input);
        if (!leaf.nanosecond_sql.empty()) {
            leaf.nanosecond_sql = reject_before_1900(leaf.nanosecond_sql);
        }
    }

    [[nodiscard]] std::string BuildRebasedDate(const std::string& date) const {
        return std::format("(CASE WHEN isinf(rebase_legacy_date({0})) THEN {1} ELSE rebase_legacy_date({0}) END)", date,
                           BuildError("a date in Spark's legacy calendar, such as 1500-02-29, does not exist in the "
                                      "Gregorian calendar; correct it"));
    }

    [[nodiscard]] InputColumn DecodeLeaf(const std::string& value, const duckdb::ParquetColumnSchema& schema) const {
        const SchemaElement& element = elements[schema.schema_index];
        switch (lossy_types[schema.schema_index]) {
            case LossyType::kInt96: {
                const std::string nanoseconds = std::format("get_int96_nanoseconds({})", value);
                const std::string days = std::format("get_int96_epoch_days({})", value);
                return {.type = LogicalTypeId::TIMESTAMP,
                        .decoding_sql = std::format(
                            "make_timestamp(CASE WHEN abs({0}) > 106751990 THEN {1} ELSE {0} END * 86400000000 + {2})",
                            days, BuildError("a value is outside the range of TIMESTAMP; correct it"),
                            BuildMicroseconds(nanoseconds)),
                        .nanosecond_sql = std::format(
                            "make_timestamp_ns(coalesce(TRY_CAST({}::HUGEINT * 86400000000000 + {} AS BIGINT), {}))",
                            days, nanoseconds,
                            BuildError("a value is outside the years 1678 to 2261 of TIMESTAMP_NS; use TIMESTAMP"))};
            }
            case LossyType::kNanosecondInstant:
                return {.type = LogicalTypeId::TIMESTAMP_TZ,
                        .decoding_sql = std::format("make_timestamptz({})", BuildMicroseconds(value)),
                        .nanosecond_sql = std::format("make_timestamp_ns({})", value)};
            case LossyType::kNanosecondTime:
                return {
                    .type = LogicalTypeId::TIME,
                    .decoding_sql = std::format("if({} = 86400000000000, TIME '24:00:00', make_timestamp({})::TIME)",
                                                value, BuildMicroseconds(value))};
            case LossyType::kWideDecimal:
                return {
                    .type = LogicalTypeId::VARCHAR,
                    .default_type = LogicalType::DECIMAL(kMaxDecimalWidth, std::min(element.scale, kMaxDecimalWidth)),
                    .decoding_sql = std::format("format_decimal({}, {})", value, element.scale)};
            case LossyType::kDeltaDecimal:
                return {.type = schema.type,
                        .decoding_sql =
                            std::format("format_decimal({}, {})::{}", value, element.scale, schema.type.ToString())};
            case LossyType::kDeltaUuid:
                return {.type = schema.type, .decoding_sql = std::format("hex({})::UUID", value)};
            default:
                return {.type = schema.type};
        }
    }

    [[nodiscard]] std::string BuildMicroseconds(const std::string& nanoseconds) const {
        return std::format(
            "CASE WHEN {0} % 1000 <> 0 THEN {1} ELSE {0} // 1000 END", nanoseconds,
            BuildError("a value has nanoseconds, which only TIMESTAMP_NS holds; round it to microseconds, or "
                       "create a timestamp column with --column-type NAME=TIMESTAMP_NS, which is in UTC"));
    }

    [[nodiscard]] std::string BuildError(std::string_view cause) const {
        return std::format("error({})", BuildMessage(cause));
    }

    [[nodiscard]] std::string BuildMessage(std::string_view cause) const {
        return std::format("concat('file ''', file_path, {})",
                           QuoteSqlString(std::format("', column '{}': {}", column_name, cause)));
    }

    const duckdb::vector<SchemaElement>& elements;
    const std::vector<LossyType>& lossy_types;
    SparkCalendar calendar;
    const std::string& column_name;
};

}  // namespace

InputFile InspectParquetFile(IngestSession& session, const std::string& path) {
    RegisterPhysicalReader(session);
    duckdb::Connection connection(session.GetDatabase());
    connection.BeginTransaction();
    try {
        duckdb::ParquetReader reader(*connection.context, path, duckdb::ParquetOptions(*connection.context));
        const auto& metadata = *reader.GetFileMetadata();
        InputFile file{.path = path, .is_written_by_duckdb = metadata.created_by.starts_with("DuckDB")};
        KeyValueMetadata entries;
        for (const auto& entry : metadata.key_value_metadata) {
            entries.emplace(entry.key, entry.value);
        }
        RejectDuplicateNames(metadata.schema, 0, "");
        const auto lossy_types = ClassifyElements(metadata);
        const SparkCalendar calendar = ReadSparkCalendar(entries);
        for (const auto& schema : reader.root_schema->children) {
            RequireSupportedDepth(schema.name, schema.type);
            RejectUnsupportedEncodings(metadata, schema, schema.name);
            const ColumnDecoder decoder{.elements = metadata.schema,
                                        .lossy_types = lossy_types,
                                        .calendar = calendar,
                                        .column_name = schema.name};
            InputColumn column = decoder.DecodeValue(GetInputColumnAlias(file.columns.size()), schema);
            column.name = schema.name;
            column.type = duckdb::ExpressionBinder::ExchangeNullType(column.type);
            file.column_names.push_back(schema.name);
            file.columns.push_back(std::move(column));
        }
        if (const auto entry = entries.find("ARROW:schema"); entry != entries.end()) {
            RejectUnannotatedArrowTypes(entry->second, file.columns);
        }
        if (const auto entry = entries.find("pandas"); entry != entries.end()) {
            RejectPandasOnlyColumns(entry->second, file.columns, metadata.num_rows);
        }
        RejectSparkIntervals(entries, file.columns);
        VerifyPageChecksums(reader);
        if (const auto copy_path = TranscodeLz4Pages(session, reader)) {
            file.original_path = std::exchange(file.path, *copy_path);
            duckdb::ParquetReader copy_reader(*connection.context, file.path, reader.parquet_options);
            VerifyValueRanges(*connection.context, copy_reader);
        } else {
            VerifyValueRanges(*connection.context, reader);
        }
        return file;
    } catch (const Error&) {
        throw;
    } catch (const std::exception& exception) {  // Thrift's exceptions are not DuckDB's.
        throw ConvertIngestError(duckdb::ErrorData(exception));
    }
}

}  // namespace splitplan
