#include "extension/csv_fallback/csv_fallback.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/planner.hpp>

#include "extension/csv_fallback/column_uses.hpp"
#include "extension/file_cache/file_version.hpp"
#include "ingest/schema_inference.hpp"
#include "ingest/type_widening.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {
namespace {

std::string GetCopyPath(const CsvFallback::CleanCopy& copy) { return copy.directory.GetPath() / "clean.csv"; }

void WriteCleanCopy(duckdb::ClientContext& context, const std::string& path, CsvFallback::CleanCopy& copy) {
    const TemporaryDirectory work_directory(copy.directory.GetPath());
    IngestSession session(
        {.directory = work_directory.GetPath(), .thread_count = static_cast<uint32_t>(context.db->NumberOfThreads())});
    const CsvOptions options;
    const std::vector files{InspectInputFile(session, path, options)};
    proto::TableSchema table = InferTableSchema(session, {}, files, options);
    const auto write_rows = [&] {
        session.RunQuery(std::format("COPY ({}) TO {} (HEADER false)",
                                     BuildInputQuery(session, table, files, options, false),
                                     QuoteSqlString(GetCopyPath(copy))));
    };
    try {
        write_rows();
    } catch (const Error& error) {
        if (!IsInexactValueError(error) || !WidenColumnTypes(session, files, options, {}, table)) {
            throw;
        }
        write_rows();
    }
    for (const auto& column : table.columns()) {
        copy.column_types.emplace_back(column.name(), column.type());
    }
}

/// Returns an empty string if the file has no reliable version.
std::string ReadFileVersion(const std::string& path) {
    const auto prefix = ReadVersionPrefix(path);
    return prefix ? CompleteFileVersion(path, *prefix) : "";
}

/// Returns the one local file that `pattern` matches.
std::optional<std::string> FindLocalFile(duckdb::ClientContext& context, const std::string& pattern) {
    if (pattern.find("://") != std::string::npos ||
        !duckdb::DBConfig::GetConfig(context).options.enable_external_access) {
        return std::nullopt;
    }
    const auto files = duckdb::FileSystem::GetFileSystem(context).Glob(pattern);
    return files.size() == 1 && std::filesystem::is_regular_file(files[0].path) ? std::optional(files[0].path)
                                                                                : std::nullopt;
}

std::map<std::string, std::string> DetectDateFormats(const std::string& path) {
    const TemporaryDirectory directory(std::filesystem::temp_directory_path());
    IngestSession session({.directory = directory.GetPath()});
    std::map<std::string, std::string> formats;
    try {
        const InputFile file = InspectInputFile(session, path, {.keeps_summary_rows = true});
        for (const auto& [index, format] : file.date_formats) {
            formats[file.column_names[index]] = format;
        }
    } catch (const Error&) {
        return {};  // The statement gets DuckDB's result or error.
    }
    return formats;
}

}  // namespace

CsvFallback& CsvFallback::Get(duckdb::ClientContext& context) {
    return *context.registered_state->GetOrCreate<CsvFallback>("splitplan_csv_fallback");
}

bool CsvFallback::CanApply(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    return ContainsOperator(plan, [&](duckdb::LogicalOperator& node) {
        return IsCsvScan(node) && FindLocalFile(context, node.Cast<duckdb::LogicalGet>().parameters[0].ToString());
    });
}

CsvFallback::ReaderChanges CsvFallback::GetReaderChanges() const {
    ReaderChanges changes{.formats_by_pattern = enabled_formats_};
    for (const auto& [pattern, copy] : enabled_copies_) {
        changes.copied_patterns.insert(pattern);
    }
    return changes;
}

CsvFallback::ReaderChanges CsvFallback::MergeLabelChanges(duckdb::ClientContext& context,
                                                          const duckdb::SQLStatement& statement,
                                                          const ReaderChanges& label_changes,
                                                          const duckdb::LogicalType& label_type) {
    ReaderChanges changes = GetReaderChanges();
    if (label_changes == ReaderChanges() || label_changes == changes) {
        return changes;
    }
    duckdb::Planner planner(context);
    try {
        planner.CreatePlan(statement.Copy());
    } catch (const duckdb::Exception&) {
        planner.plan.reset();  // The rebind reports the error.
    }
    std::set<std::string> labels;
    for (size_t index = 0; index < duckdb::EnumType::GetSize(label_type); ++index) {
        labels.insert(duckdb::EnumType::GetString(label_type, index).GetString());
    }
    const auto can_convert = [&](const CsvColumnName& column) {
        return CanConvertColumn(context, column.first, column.second);
    };
    if (planner.plan &&
        std::ranges::any_of(FindPivotKeySources(*planner.plan, enabled_formats_, labels), can_convert)) {
        return changes;
    }
    for (const auto& pattern : label_changes.copied_patterns) {
        changes.copied_patterns.insert(pattern);
        changes.formats_by_pattern.erase(pattern);
    }
    for (const auto& [pattern, formats] : label_changes.formats_by_pattern) {
        if (!changes.copied_patterns.contains(pattern)) {
            changes.formats_by_pattern[pattern].insert(formats.begin(), formats.end());
        }
    }
    return changes;
}

void CsvFallback::RunWithChanges(duckdb::ClientContext& context, const ReaderChanges& changes,
                                 const std::function<void()>& function) {
    const absl::Cleanup restore_changes = [this, copies = enabled_copies_, formats = enabled_formats_]() mutable {
        enabled_copies_ = std::move(copies);
        enabled_formats_ = std::move(formats);
    };
    for (const auto& pattern : changes.copied_patterns) {
        TryEnable(context, pattern, {});
    }
    enabled_formats_ = changes.formats_by_pattern;
    function();
}

bool CsvFallback::CanConvertColumn(duckdb::ClientContext& context, const std::string& pattern,
                                   const std::string& column_name) {
    if (FindDateFormat(context, pattern, column_name)) {
        return true;
    }
    const auto path = FindLocalFile(context, pattern);
    const auto copy = path ? copies_by_path_.find(std::filesystem::absolute(*path)) : copies_by_path_.end();
    return copy != copies_by_path_.end() && copy->second &&
           std::ranges::any_of(copy->second->column_types, [&](const auto& column) {
               return column.first == column_name && column.second.ToString() != "VARCHAR";
           });
}

bool CsvFallback::TryEnable(duckdb::ClientContext& context, const std::string& pattern,
                            const duckdb::named_parameter_map_t& options) {
    const auto file =
        options.empty() && !enabled_copies_.contains(pattern) ? FindLocalFile(context, pattern) : std::nullopt;
    if (!file) {
        return false;
    }
    const std::string& path = *file;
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
    return !copy->column_types.empty() && enabled_copies_.emplace(pattern, copy).second;
}

std::optional<std::string> CsvFallback::FindDateFormat(duckdb::ClientContext& context, const std::string& pattern,
                                                       const std::string& column_name) {
    const auto path = enabled_copies_.contains(pattern) ? std::nullopt : FindLocalFile(context, pattern);
    if (!path) {
        return std::nullopt;
    }
    auto& [known_version, formats] = versions_and_formats_by_path_[std::filesystem::absolute(*path)];
    if (std::string version = ReadFileVersion(*path); version.empty() || version != known_version) {
        formats = DetectDateFormats(*path);
        known_version = std::move(version);
    }
    const auto format = formats.find(column_name);
    has_used_date_format_ |= format != formats.end();
    return format == formats.end() ? std::nullopt : std::optional(format->second);
}

void CsvFallback::EnableDateFormat(const std::string& pattern, const std::string& column_name,
                                   const std::string& format) {
    enabled_formats_[pattern].emplace(column_name, format);
}

duckdb::unique_ptr<duckdb::TableRef> CsvFallback::TryApplyDateFormats(duckdb::TableFunctionBindInput& input) const {
    const auto entry = enabled_formats_.find(input.inputs[0].ToString());
    if (entry == enabled_formats_.end() || !input.named_parameters.empty()) {
        return nullptr;
    }
    std::vector<std::string> replacements;
    for (const auto& [name, format] : entry->second) {
        // A value in another format gets DuckDB's cast. %Y also accepts two digits.
        replacements.push_back(
            std::format("if(year(try_strptime({0}, {1})) >= 1000, try_strptime({0}, {1})::{2}, {0}::{2}) AS {0}",
                        QuoteSqlIdentifier(name), QuoteSqlString(format),
                        format.find(':') == std::string::npos ? "DATE" : "TIMESTAMP"));
    }
    duckdb::Parser parser;
    // The option, which is the default, keeps the inner call from being replaced.
    parser.ParseQuery(std::format("SELECT * REPLACE ({}) FROM read_csv({}, auto_detect = true)",
                                  JoinSqlList(replacements), QuoteSqlString(entry->first)));
    if (input.binder) {
        input.binder->SetAlwaysRequireRebind();
    }
    return duckdb::make_uniq<duckdb::SubqueryRef>(
        duckdb::unique_ptr_cast<duckdb::SQLStatement, duckdb::SelectStatement>(std::move(parser.statements[0])),
        input.table_function.name);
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
                              {"new_line", duckdb::Value("\\n")},
                              {"escape", duckdb::Value("\"")},
                              {"hive_partitioning", duckdb::Value::BOOLEAN(false)}};
    if (input.binder) {
        input.binder->SetAlwaysRequireRebind();  // A prepared statement must see an edit of the file.
    }
    return true;
}

void CsvFallback::QueryEnd() {
    enabled_copies_.clear();
    enabled_formats_.clear();
    has_used_date_format_ = false;
}

bool CsvFallback::CanRequestRebind() {
    QueryEnd();
    return true;
}

duckdb::RebindQueryInfo CsvFallback::OnFinalizePrepare(duckdb::ClientContext& context,
                                                       duckdb::PreparedStatementData& statement,
                                                       duckdb::PreparedStatementMode mode) {
    statement.properties.always_require_rebind |= has_used_date_format_;  // An edit can change the format.
    return enabled_copies_.empty() && enabled_formats_.empty() ? duckdb::RebindQueryInfo::DO_NOT_REBIND
                                                               : duckdb::RebindQueryInfo::ATTEMPT_TO_REBIND;
}

}  // namespace splitplan
