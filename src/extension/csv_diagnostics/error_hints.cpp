#include "extension/csv_diagnostics/error_hints.hpp"

#include <duckdb/main/client_context_state.hpp>
#include <duckdb/planner/planner.hpp>

#include "extension/csv_diagnostics/csv_call.hpp"
#include "extension/csv_fallback/csv_fallback.hpp"
#include "extension/csv_fallback/date_casts.hpp"
#include "ingest/ingest_session.hpp"
#include "ingest/text_notation.hpp"

namespace splitplan {
namespace {

constexpr int64_t kSampleRowCount = 20'480;  // That of DuckDB's sniffer.
constexpr int64_t kMaxTitleRowCount = 10;
constexpr size_t kMaxCallCount = 8;

struct RecordedCalls final : duckdb::ClientContextState {
    static RecordedCalls& Get(duckdb::ClientContext& context) {
        return *context.registered_state->GetOrCreate<RecordedCalls>("splitplan_csv_calls");
    }

    void QueryEnd() override { options_by_pattern.clear(); }

    std::map<std::string, duckdb::named_parameter_map_t> options_by_pattern;
};

/// DuckDB takes a title that is padded with delimiters as the header, and generates the other column names.
std::string DescribeTitle(const CsvCall& call, duckdb::Relation& sample) {
    const auto& columns = sample.Columns();
    if (columns.front().Name().starts_with("column") || !columns.back().Name().starts_with("column")) {
        return {};
    }
    const auto rows = sample.Limit(kMaxTitleRowCount)->Execute()->Fetch();
    for (size_t row_index = 0; rows && row_index < rows->size(); ++row_index) {
        if (!rows->data.back().GetValue(row_index).IsNull()) {
            return std::format("\nHint: file '{}': the header '{}' looks like a title; pass skip = {} to read_csv",
                               call.path, columns.front().Name(), row_index + 1);
        }
    }
    return {};
}

/// If the field count varies between lines, DuckDB chooses a delimiter that does not occur in the file.
std::string DescribeUnsplitHeader(const CsvCall& call, duckdb::Relation& sample) {
    const std::string& header = sample.Columns().front().Name();
    const size_t position = header.find_first_of(";\t|,");
    if (sample.Columns().size() > 1 || position == std::string::npos) {
        return {};
    }
    return std::format(
        "\nHint: file '{}' was read as one column; if some lines have fewer fields, pass delim = '{}', null_padding = "
        "true to read_csv, and add any line of only spaces to nullstr",
        call.path, header[position]);
}

std::string DescribeTextColumns(const CsvCall& call, duckdb::Relation& sample) {
    std::vector<std::string> aggregates;
    std::vector<std::pair<std::string, std::string_view>> columns_and_remedies;
    for (const auto& column : sample.Columns()) {
        if (column.Type().id() != duckdb::LogicalTypeId::VARCHAR) {
            continue;
        }
        for (const auto& notation : kAmbiguousNotations) {
            aggregates.push_back(BuildNotationExampleSql(QuoteSqlIdentifier(column.Name()), notation));
            columns_and_remedies.emplace_back(column.Name(), notation.query_remedy);
        }
        aggregates.push_back(BuildTextOutlierSql(QuoteSqlIdentifier(column.Name())));
        columns_and_remedies.emplace_back(column.Name(), "if its row holds totals or units, delete the row");
    }
    std::string hints;
    const auto examples = aggregates.empty() ? nullptr : sample.Aggregate(JoinSqlList(aggregates))->Execute()->Fetch();
    for (size_t index = 0; const auto& [name, remedy] : columns_and_remedies) {
        if (const duckdb::Value example = examples->GetValue(index++, 0); !example.IsNull()) {
            hints += std::format("\nHint: file '{}', column '{}' is VARCHAR because of value '{:.100}'; {}", call.path,
                                 name, example.ToString(), remedy);
        }
    }
    return hints;
}

std::string DescribeFile(duckdb::ClientContext& context, const std::string& pattern,
                         const duckdb::named_parameter_map_t& options) {
    try {
        const auto call = CsvCall::TryCreate(context, pattern, options);
        if (!call) {
            return {};
        }
        duckdb::Connection connection(*context.db);
        const auto sample = call->BindRelation(connection)->Limit(kSampleRowCount);
        const std::string header_hint = DescribeTitle(*call, *sample) + DescribeUnsplitHeader(*call, *sample);
        return header_hint.empty() ? DescribeTextColumns(*call, *sample) : header_hint;
    } catch (const std::exception&) {
        return {};  // The statement's own error is reported instead.
    }
}

}  // namespace

void RecordCsvCall(duckdb::ClientContext& context, const duckdb::TableFunctionBindInput& input) {
    if (auto& calls = RecordedCalls::Get(context).options_by_pattern; calls.size() < kMaxCallCount) {
        calls[input.inputs[0].ToString()] = input.named_parameters;
    }
}

bool HandleCsvBinderError(duckdb::ClientContext& context, const duckdb::ErrorData& error) {
    const auto calls = std::exchange(RecordedCalls::Get(context).options_by_pattern, {});
    if (error.Type() != duckdb::ExceptionType::BINDER) {
        return false;
    }
    std::string hints;
    bool has_fallback = false;
    for (const auto& [pattern, options] : calls) {
        const std::string hint = DescribeFile(context, pattern, options);
        if (!hint.empty() && CsvFallback::Get(context).TryEnable(context, pattern, options)) {
            has_fallback = true;
        } else {
            hints += hint;
        }
    }
    if (!has_fallback && !hints.empty()) {
        throw duckdb::Exception(error.Type(), error.RawMessage() + hints, error.ExtraInfo());
    }
    return has_fallback;
}

void DetectCsvBinderError(duckdb::ClientContext& context, const duckdb::SQLStatement& statement,
                          const ParameterValues& parameters) {
    try {
        duckdb::Planner planner(context);
        planner.parameter_data = parameters;
        planner.CreatePlan(statement.Copy());
        if (planner.plan) {
            EnableDateFormats(context, *planner.plan);
        }
    } catch (const std::exception& exception) {
        const duckdb::ErrorData error(exception);
        if (error.Type() != duckdb::ExceptionType::BINDER) {
            throw;
        }
        HandleCsvBinderError(context, error);
    }
}

}  // namespace splitplan
