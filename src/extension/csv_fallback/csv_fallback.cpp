#include "extension/csv_fallback/csv_fallback.hpp"

#include <duckdb/planner/binder.hpp>

#include "extension/file_cache/file_version.hpp"
#include "ingest/schema_inference.hpp"

namespace splitplan {
namespace {

std::string GetCopyPath(const CsvFallback::CleanCopy& copy) { return copy.directory.GetPath() / "clean.csv"; }

void WriteCleanCopy(duckdb::ClientContext& context, const std::string& path, CsvFallback::CleanCopy& copy) {
    const TemporaryDirectory work_directory(copy.directory.GetPath());
    IngestSession session(
        {.directory = work_directory.GetPath(), .thread_count = static_cast<uint32_t>(context.db->NumberOfThreads())});
    const CsvOptions options;
    const std::vector files{InspectInputFile(session, path, options)};
    const proto::TableSchema table = InferTableSchema(session, {}, files, options);
    session.RunQuery(std::format("COPY ({}) TO {} (HEADER false)",
                                 BuildInputQuery(session, table, files, options, false),
                                 QuoteSqlString(GetCopyPath(copy))));
    for (const auto& column : table.columns()) {
        copy.column_types.emplace_back(column.name(), column.type());
    }
}

/// Returns an empty string if the file has no reliable version.
std::string ReadFileVersion(const std::string& path) {
    const auto prefix = ReadVersionPrefix(path);
    return prefix ? CompleteFileVersion(path, *prefix) : "";
}

}  // namespace

CsvFallback& CsvFallback::Get(duckdb::ClientContext& context) {
    return *context.registered_state->GetOrCreate<CsvFallback>("splitplan_csv_fallback");
}

bool CsvFallback::TryEnable(duckdb::ClientContext& context, const std::string& pattern,
                            const duckdb::named_parameter_map_t& options, const std::string& typed_column_name) {
    if (!options.empty() || enabled_copies_.contains(pattern) || pattern.find("://") != std::string::npos ||
        !duckdb::DBConfig::GetConfig(context).options.enable_external_access) {
        return false;
    }
    const auto files = duckdb::FileSystem::GetFileSystem(context).Glob(pattern);
    if (files.size() != 1 || !std::filesystem::is_regular_file(files[0].path)) {
        return false;
    }
    const std::string& path = files[0].path;
    auto& copy = copies_by_path_[std::filesystem::absolute(path)];
    if (std::string version = ReadFileVersion(path); !copy || version.empty() || version != copy->file_version) {
        const auto new_copy = std::make_shared<CleanCopy>(std::move(version));
        try {
            WriteCleanCopy(context, path, *new_copy);
        } catch (const Error&) {
            new_copy->column_types.clear();  // The caller reports DuckDB's error.
        }
        copy = new_copy;
    }
    const bool is_usable = std::ranges::any_of(copy->column_types, [&](const auto& column) {
        return typed_column_name.empty() || (column.first == typed_column_name && column.second != "VARCHAR");
    });
    return is_usable && enabled_copies_.emplace(pattern, copy).second;
}

bool CsvFallback::TryRedirect(duckdb::TableFunctionBindInput& input) const {
    const auto entry = enabled_copies_.find(input.inputs[0].ToString());
    if (entry == enabled_copies_.end() || !input.named_parameters.empty()) {
        return false;
    }
    input.inputs[0] = GetCopyPath(*entry->second);
    input.named_parameters = {{"columns", duckdb::Value::STRUCT(entry->second->column_types)},
                              {"header", duckdb::Value::BOOLEAN(false)},
                              {"auto_detect", duckdb::Value::BOOLEAN(false)},
                              {"escape", duckdb::Value("\"")},
                              {"hive_partitioning", duckdb::Value::BOOLEAN(false)}};
    if (input.binder) {
        input.binder->SetAlwaysRequireRebind();  // A prepared statement must see an edit of the file.
    }
    return true;
}

bool CsvFallback::CanRequestRebind() {
    enabled_copies_.clear();
    return true;
}

duckdb::RebindQueryInfo CsvFallback::OnFinalizePrepare(duckdb::ClientContext& context,
                                                       duckdb::PreparedStatementData& statement,
                                                       duckdb::PreparedStatementMode mode) {
    return enabled_copies_.empty() ? duckdb::RebindQueryInfo::DO_NOT_REBIND
                                   : duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND;
}

}  // namespace splitplan
