#include "extension/csv/date_order.hpp"

#include <duckdb/common/multi_file/multi_file_states.hpp>
#include <duckdb/execution/operator/csv_scanner/csv_file_scanner.hpp>
#include <duckdb/function/table/read_csv.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "extension/csv/csv_call.hpp"
#include "extension/csv/csv_table.hpp"
#include "extension/file_cache/file_cache.hpp"
#include "ingest/ingest_session.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;

/// Returns `format` with the other orders of its first three fields. A four-digit year comes before the month, and a
/// day with a dot does too, in every locale.
std::vector<std::string> ListAlternativeFormats(const std::string& format) {
    std::vector<std::string> formats;
    if (format.size() < std::string_view("%d-%m-%y").size() || format.starts_with("%Y") || format.starts_with("%d.")) {
        return formats;
    }
    const char year = format.find("%Y") == std::string::npos ? 'y' : 'Y';
    for (const std::string_view order : {"dm", "md"}) {
        const std::string date = std::format("%{1}{0}%{2}{0}%{3}", format[2], order[0], order[1], year);
        if (!format.starts_with(date)) {
            formats.push_back(date + format.substr(date.size()));
        }
    }
    return formats;
}

/// Returns whether every value of a column fits `format`. It reads the file only up to the first that does not.
bool FitsFormat(duckdb::ClientContext& context, CsvCall call, size_t column_index, const std::string& format) {
    for (const char* name : {"types", "dtypes", "column_types", "columns"}) {
        call.options.erase(name);
    }
    call.options["all_varchar"] = duckdb::Value::BOOLEAN(true);
    duckdb::Connection connection(*context.db);
    const auto mismatches = call.BindRelation(connection)
                                ->Filter(std::format("#{0} IS NOT NULL AND try_strptime(#{0}, {1}) IS NULL",
                                                     column_index + 1, QuoteSqlString(format)))
                                ->Limit(1)
                                ->Execute();
    return !mismatches->HasError() && !mismatches->Fetch();
}

/// Checks one file, whose columns have `names` and `types`, and whose formats the sniffer has stored in `options`.
void CheckFile(duckdb::ClientContext& context, const duckdb::LogicalGet& get, const duckdb::Value& paths,
               const duckdb::CSVReaderOptions& options, const duckdb::vector<std::string>& names,
               const duckdb::vector<duckdb::LogicalType>& types) {
    duckdb::case_insensitive_set_t read_names;
    for (const auto& column : get.GetColumnIds()) {
        if (!column.IsVirtualColumn() && get.returned_types[column.GetPrimaryIndex()].IsTemporal()) {
            read_names.insert(get.names[column.GetPrimaryIndex()]);
        }
    }
    for (const auto& [type_id, option] : options.dialect_options.date_format) {
        size_t index = 0;
        while (index < names.size() && (types[index].id() != type_id || !read_names.contains(names[index]))) {
            ++index;
        }
        const char* option_name = type_id == LogicalTypeId::DATE ? "dateformat" : "timestampformat";
        if (option.IsSetByUser() || index == names.size()) {
            continue;
        }
        const std::string& format = option.GetValue().format_specifier;
        for (const auto& alternative : ListAlternativeFormats(format)) {
            const auto call = CsvCall::TryCreate(context, paths, get.named_parameters);
            if (call && FitsFormat(context, *call, index, alternative)) {
                throw Error(ErrorCode::kInvalidInput,
                            "file '{0}', column '{1}': the order of day and month is ambiguous; pass {2} = '{3}' or "
                            "{2} = '{4}' to read_csv",
                            call->path, names[index], option_name, format, alternative);
            }
        }
    }
}

void CheckScan(duckdb::ClientContext& context, duckdb::LogicalGet& get) {
    const auto* reader_data = FindCsvReaderData(context, get);
    if (reader_data == nullptr || dynamic_cast<const CsvTable*>(reader_data) != nullptr) {
        return;
    }
    const auto& files = reader_data->Cast<duckdb::MultiFileBindData>();
    // Without union_by_name, a later file has the first file's formats unless its values contradict them.
    CheckFile(context, get, get.parameters[0], files.bind_data->Cast<duckdb::ReadCSVData>().options, get.names,
              get.returned_types);
    for (const auto& file : files.union_readers) {
        CheckFile(context, get, EscapeWildcards(file->GetFileName()), file->Cast<duckdb::CSVUnionData>().options,
                  file->names, file->types);
    }
}

}  // namespace

void RejectAmbiguousDates(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_GET) {
            CheckScan(context, node.Cast<duckdb::LogicalGet>());
        }
    });
}

}  // namespace splitplan
