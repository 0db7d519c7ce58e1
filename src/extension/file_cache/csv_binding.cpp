#include "extension/file_cache/csv_binding.hpp"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/type_catalog_entry.hpp>
#include <duckdb/common/file_system.hpp>
#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/database_manager.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "extension/csv/csv_function.hpp"
#include "extension/csv/csv_table.hpp"
#include "extension/file_cache/file_version.hpp"
#include "extension/settings.hpp"
#include "plan/icu_version.hpp"
#include "plan/plan_codec.hpp"
#include "rpc/channel.hpp"

namespace splitplan {
namespace {

constexpr auto kDirectorySetting = "splitplan_file_cache_directory";
constexpr auto kCapacitySetting = "splitplan_file_cache_bytes";
constexpr uint64_t kDefaultCapacityBytes = 8ULL << 30;
/// Increases when a file can give other rows than before, so that no earlier entry or upload of it is used.
constexpr int kReaderRevision = 9;

/// With these options, the rows depend on the selected columns, the virtual columns differ, or the scan writes tables.
bool IsUncacheableOption(const duckdb::named_parameter_map_t::value_type& option) {
    const std::string name = duckdb::StringUtil::Lower(option.first);
    return name == "ignore_errors" || name == "filename" || name.find("rejects") != std::string::npos;
}

/// Options can name user-defined types, whose definitions differ between databases and over time.
std::string DescribeUserTypes(duckdb::ClientContext& context) {
    std::string description;
    for (const auto& database : duckdb::DatabaseManager::Get(context).GetDatabases(context)) {
        if (database->IsSystem() || !database->GetCatalog().IsDuckCatalog()) {
            continue;
        }
        database->GetCatalog().ScanSchemas(context, [&](duckdb::SchemaCatalogEntry& schema) {
            schema.Scan(context, duckdb::CatalogType::TYPE_ENTRY, [&](duckdb::CatalogEntry& entry) {
                if (!entry.internal) {
                    description += std::format("{};{}.{}.{}={}", GetSetting(context, "search_path").ToString(),
                                               database->GetName(), schema.name, entry.name,
                                               SerializeTypes({entry.Cast<duckdb::TypeCatalogEntry>().user_type}));
                }
            });
        });
    }
    return description;
}

/// Covers everything but the file's content that affects the parsed values.
std::string ComputeEntryName(duckdb::ClientContext& context, const CsvBindData& data) {
    DigestBuilder builder;
    const auto add_field = [&](std::string_view field) { builder.AddBytes(std::format("{}:{}", field.size(), field)); };
    add_field(std::format("{} {} {}", SPLITPLAN_VERSION, kProtocolVersion, duckdb::DuckDB::LibraryVersion()));
    add_field(std::to_string(kReaderRevision));
    add_field(data.file_path.native());
    add_field(data.arguments[0].ToString());  // The filename and hive_partitioning options read the path as written.
    add_field(GetIcuVersion(context));
    add_field(GetSetting(context, "TimeZone").ToString());
    add_field(GetSetting(context, "Calendar").ToString());
    add_field(data.options.empty() ? "" : DescribeUserTypes(context));
    for (const auto& [name, value] : std::map(data.options.begin(), data.options.end())) {
        add_field(name);
        add_field(value.ToSQLString());
    }
    return EncodeHex(builder.FinishDigest()).append(kCacheEntryExtension);
}

/// Returns false for a path that is not one readable local file; DuckDB's reader then reads it or reports the error.
bool TryLocateFile(duckdb::ClientContext& context, CsvBindData& data) {
    try {
        auto& file_system = duckdb::FileSystem::GetFileSystem(context);
        const std::string& path = duckdb::StringValue::Get(data.arguments[0]);
        if (duckdb::FileSystem::HasGlob(path) || path.find("://") != std::string::npos ||
            !file_system.FileExists(path)) {
            return false;
        }
        data.file_path = std::filesystem::absolute(file_system.ExpandPath(path));
        data.entry_path = GetFileCacheDirectory(context) / ComputeEntryName(context, data);
        data.schema.set_file_version(ReadVersionPrefix(data.file_path).value_or(""));
        return !data.schema.file_version().empty();
    } catch (const std::exception&) {
        return false;
    }
}

std::unique_ptr<const CacheEntryReader> TryOpenEntry(const CsvBindData& data) {
    try {
        if (!std::filesystem::exists(data.entry_path)) {
            return nullptr;
        }
        auto entry = std::make_unique<CacheEntryReader>(data.entry_path);
        const std::string& entry_version = entry->GetFooter().schema().file_version();
        const std::string& prefix = data.schema.file_version();
        const bool is_current =
            entry_version.starts_with(prefix) && entry_version == CompleteFileVersion(data.file_path, prefix);
        return is_current ? std::move(entry) : nullptr;
    } catch (const std::exception&) {
        return nullptr;
    }
}

}  // namespace

duckdb::FunctionData& CsvBindData::BindReader(duckdb::ClientContext& context) {
    if (!reader_data) {
        duckdb::vector<duckdb::LogicalType> input_table_types;
        duckdb::vector<std::string> input_table_names;
        const duckdb::TableFunctionRef reference;
        duckdb::TableFunctionBindInput input(arguments, options, input_table_types, input_table_names,
                                             reader.function_info.get(), nullptr, reader, reference);
        const auto expected_types = std::exchange(types, {});
        const auto expected_names = std::exchange(names, {});
        reader_data = reader.bind(context, input, types, names);  // It can replace `reader`.
        reader.get_virtual_columns(context, reader_data.get());   // Stores them in reader_data.
        if (!expected_types.empty() && (types != expected_types || names != expected_names)) {
            throw Error(ErrorCode::kUnavailable, "the columns of path={} changed during the query; run it again",
                        file_path.string());
        }
    }
    return *reader_data;
}

void RegisterFileCacheSettings(duckdb::DBConfig& config) {
    const std::string cache_home = duckdb::FileSystem::GetEnvVariable("XDG_CACHE_HOME");
    config.AddExtensionOption(kDirectorySetting, "Directory of the cache of parsed CSV files",
                              duckdb::LogicalType::VARCHAR,
                              duckdb::Value((cache_home.empty() ? "~/.cache" : cache_home) + "/splitplan/files"));
    config.AddExtensionOption(kCapacitySetting, "Capacity of the cache of parsed CSV files; 0 disables it",
                              duckdb::LogicalType::UBIGINT, duckdb::Value::UBIGINT(kDefaultCapacityBytes));
}

uint64_t GetFileCacheCapacity(duckdb::ClientContext& context) {
    const duckdb::Value capacity = GetSetting(context, kCapacitySetting);
    const bool is_enabled = !capacity.IsNull() && duckdb::DBConfig::GetConfig(context).options.enable_external_access;
    return is_enabled ? capacity.GetValue<uint64_t>() : 0;
}

std::filesystem::path GetFileCacheDirectory(duckdb::ClientContext& context) {
    return std::filesystem::absolute(
        duckdb::FileSystem::GetFileSystem(context).ExpandPath(GetSetting(context, kDirectorySetting).ToString()));
}

duckdb::unique_ptr<CsvBindData> TryBindCacheableCsv(duckdb::ClientContext& context,
                                                    const duckdb::TableFunctionBindInput& input) {
    auto data = duckdb::make_uniq<CsvBindData>();
    data->reader = input.table_function;
    data->arguments = input.inputs;
    data->options = input.named_parameters;
    data->cache_capacity_bytes = GetFileCacheCapacity(context);
    if (data->cache_capacity_bytes == 0 || input.inputs[0].IsNull() ||
        std::ranges::any_of(data->options, IsUncacheableOption) || !TryLocateFile(context, *data)) {
        return nullptr;
    }
    data->entry = TryOpenEntry(*data);
    if (data->entry) {
        data->schema = data->entry->GetFooter().schema();
        data->types = DeserializeTypes(data->schema.column_types());
        data->names.assign(data->schema.column_names().begin(), data->schema.column_names().end());
        RecordCsvHints(context, std::vector<std::string>(data->schema.hints().begin(), data->schema.hints().end()));
        return data;
    }
    const duckdb::FunctionData& reader_data = data->BindReader(context);
    data->schema.set_estimated_row_count(data->reader.cardinality(context, &reader_data)->estimated_cardinality);
    if (const auto* table = dynamic_cast<const CsvTable*>(&reader_data)) {
        const auto hints = table->ListHints();
        data->schema.mutable_hints()->Assign(hints.begin(), hints.end());
    }
    data->schema.set_column_types(SerializeTypes(data->types));
    data->schema.mutable_column_names()->Assign(data->names.begin(), data->names.end());
    return data;
}

}  // namespace splitplan
