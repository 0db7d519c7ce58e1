#include "extension/csv_diagnostics/date_order.hpp"

#include <duckdb/common/multi_file/multi_file_states.hpp>
#include <duckdb/function/table/read_csv.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "extension/csv_diagnostics/csv_call.hpp"
#include "extension/file_cache/file_cache.hpp"
#include "ingest/ingest_session.hpp"
#include "planner/plan_builder.hpp"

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

void CheckScan(duckdb::ClientContext& context, duckdb::LogicalGet& get) {
    const auto* reader_data = FindCsvReaderData(context, get);
    if (reader_data == nullptr) {
        return;
    }
    const auto& options = reader_data->Cast<duckdb::MultiFileBindData>().bind_data->Cast<duckdb::ReadCSVData>().options;
    for (const auto& [type_id, option] : options.dialect_options.date_format) {
        const auto has_type = [&](const duckdb::ColumnIndex& column) {
            return !column.IsVirtualColumn() && get.returned_types[column.GetPrimaryIndex()].id() == type_id;
        };
        const auto column = std::ranges::find_if(get.GetColumnIds(), has_type);
        const char* option_name = type_id == LogicalTypeId::DATE ? "dateformat" : "timestampformat";
        if (option.IsSetByUser() || column == get.GetColumnIds().end()) {
            continue;
        }
        const std::string& format = option.GetValue().format_specifier;
        for (const auto& alternative : ListAlternativeFormats(format)) {
            const auto call = CsvCall::TryCreate(context, get.parameters[0], get.named_parameters);
            if (call && FitsFormat(context, *call, column->GetPrimaryIndex(), alternative)) {
                throw Error(ErrorCode::kInvalidInput,
                            "file '{0}', column '{1}': the order of day and month is ambiguous; pass {2} = '{3}' or "
                            "{2} = '{4}' to read_csv",
                            call->path, get.names[column->GetPrimaryIndex()], option_name, format, alternative);
            }
        }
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
