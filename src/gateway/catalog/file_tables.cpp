#include "gateway/catalog/file_tables.hpp"

#include <duckdb/function/replacement_scan.hpp>
#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/binder.hpp>

#include "gateway/engine/restricted_file_system.hpp"
#include "gateway/engine/session_database.hpp"

namespace splitplan {
namespace {

/// Bounds the time of a listing. A file beyond it can still be read by its path.
constexpr size_t kMaxDirectoryEntryCount = 20'000;

struct FileScanData final : duckdb::ReplacementScanData {
    explicit FileScanData(const FileTables& file_tables) : tables(file_tables) {}

    const FileTables& tables;
};

std::string RemoveFileExtensions(std::filesystem::path path) {
    const std::string extension = duckdb::StringUtil::Lower(path.extension());
    return (extension == ".gz" || extension == ".zst" ? path.replace_extension() : path).replace_extension();
}

std::string EscapeGlobCharacters(const std::string& path) {
    std::string pattern;
    for (const char character : path) {
        const bool is_special = character == '*' || character == '?' || character == '[';
        pattern += is_special ? std::string{'[', character, ']'} : std::string{character};
    }
    return pattern;
}

duckdb::unique_ptr<duckdb::TableRef> ReplaceFileTable(duckdb::ClientContext& context,
                                                      duckdb::ReplacementScanInput& input,
                                                      duckdb::optional_ptr<duckdb::ReplacementScanData> data) {
    const std::string& qualifier = input.catalog_name.empty() ? input.schema_name : input.catalog_name;
    if (!qualifier.empty() && !duckdb::StringUtil::CIEquals(qualifier, kFilesCatalog)) {
        return nullptr;
    }
    std::string path = input.table_name;
    const bool is_path = IsDataFileName(path);
    if (!is_path) {
        const auto tables = data->Cast<FileScanData>().tables.ListTables();
        if (!tables.contains(path)) {
            return nullptr;
        }
        path = EscapeGlobCharacters(tables.at(path));
    }
    const std::string no_qualifier;
    duckdb::ReplacementScanInput file_input(no_qualifier, no_qualifier, path);
    for (auto& scan : duckdb::DBConfig::GetConfig(context).replacement_scans) {
        if (auto reference =
                scan.function == ReplaceFileTable ? nullptr : scan.function(context, file_input, scan.data.get())) {
            // A path keeps DuckDB's alias, which lacks the extension, unless a tool has qualified it as a table.
            reference->alias = is_path && input.schema_name == DEFAULT_SCHEMA ? reference->alias : input.table_name;
            return reference;
        }
    }
    return nullptr;
}

}  // namespace

bool IsDataFileName(const std::string& name) {
    return duckdb::ReplacementScan::CanReplace(name, {"csv", "tsv", "parquet", "json", "jsonl", "ndjson"});
}

duckdb::case_insensitive_map_t<std::string> FileTables::ListTables() const {
    duckdb::case_insensitive_map_t<std::vector<std::string>> paths_by_stem;
    // Breadth first, so that the limit omits the deepest files.
    std::vector<std::filesystem::path> directories(directory_.empty() ? 0 : 1, directory_);
    size_t entry_count = 0;
    for (size_t index = 0; index < directories.size(); ++index) {
        std::error_code error;
        for (std::filesystem::directory_iterator entry(directories[index], error), end;
             !error && entry != end && ++entry_count <= kMaxDirectoryEntryCount; entry.increment(error)) {
            std::error_code ignored_error;
            const std::string path = entry->path().lexically_relative(directory_);
            if (entry->path().filename().native().starts_with('.') || !duckdb::Value::StringIsValid(path)) {
                continue;
            }
            if (!entry->is_symlink(ignored_error) && entry->is_directory(ignored_error)) {
                directories.push_back(entry->path());
            } else if (IsDataFileName(path) && entry->is_regular_file(ignored_error) &&
                       IsInsideDirectory(path, directory_)) {
                paths_by_stem[RemoveFileExtensions(path)].push_back(path);
            }
        }
    }
    duckdb::case_insensitive_map_t<std::string> tables;
    for (const auto& [stem, paths] : paths_by_stem) {
        for (const std::string& path : paths) {
            tables.emplace(paths.size() == 1 && !IsDataFileName(stem) ? stem : path, path);
        }
    }
    return tables;
}

NamedTypes FileTables::DescribeFile(duckdb::ClientContext& context, const std::string& path) {
    std::error_code error;
    const FileVersion version{std::filesystem::last_write_time(path, error), std::filesystem::file_size(path, error)};
    {
        const MutexLock lock(mutex_);
        if (const auto entry = descriptions_.find(path);
            entry != descriptions_.end() && entry->second.first == version) {
            return entry->second.second;
        }
    }
    NamedTypes columns;
    try {
        duckdb::Parser parser;
        parser.ParseQuery(std::format("FROM {}.main.{}", kFilesCatalog,
                                      duckdb::KeywordHelper::WriteQuoted(EscapeGlobCharacters(path), '"')));
        const duckdb::BoundStatement bound = duckdb::Binder::CreateBinder(context)->Bind(*parser.statements[0]);
        for (size_t index = 0; index < bound.names.size(); ++index) {
            columns.emplace_back(bound.names[index], bound.types[index]);
        }
    } catch (const std::exception&) {
        if (context.interrupted) {
            throw;
        }
        return {};
    }
    const MutexLock lock(mutex_);
    if (descriptions_.size() > kMaxDirectoryEntryCount) {
        descriptions_.clear();
    }
    descriptions_[path] = {version, columns};
    return columns;
}

void FileTables::RegisterReplacementScan(duckdb::DatabaseInstance& database) const {
    auto& scans = duckdb::DBConfig::GetConfig(database).replacement_scans;
    scans.emplace(scans.begin(), ReplaceFileTable, duckdb::make_uniq<FileScanData>(*this));
}

}  // namespace splitplan
