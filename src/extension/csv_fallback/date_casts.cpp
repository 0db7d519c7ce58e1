#include "extension/csv_fallback/date_casts.hpp"

#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_prepare.hpp>
#include <duckdb/planner/planner.hpp>

#include "base/error.hpp"
#include "extension/catalog/statement_text.hpp"
#include "extension/connection_state.hpp"
#include "extension/csv_fallback/column_uses.hpp"
#include "extension/csv_fallback/csv_fallback.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {
namespace {

/// Returns an expression that converts `text` to ISO 8601 if it has `format`, and otherwise leaves it unchanged.
ExpressionPointer BuildIsoText(duckdb::ClientContext& context, ExpressionPointer text, const std::string& format) {
    duckdb::vector<ExpressionPointer> arguments;
    arguments.push_back(text->Copy());
    arguments.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(format)));
    duckdb::ErrorData error;
    auto timestamp =
        duckdb::FunctionBinder(context).BindScalarFunction(DEFAULT_SCHEMA, "try_strptime", std::move(arguments), error);
    if (!timestamp) {
        error.Throw();
    }
    // %Y also accepts two digits.
    auto has_format = duckdb::make_uniq<duckdb::BoundComparisonExpression>(
        duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO, timestamp->Copy(),
        duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::TIMESTAMP(1000, 1, 1, 0, 0, 0, 0)));
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(
        std::move(has_format),
        duckdb::BoundCastExpression::AddCastToType(context, std::move(timestamp), duckdb::LogicalTypeId::VARCHAR),
        std::move(text));
}

/// A successful cast of a text column would hide that the statement compares dates as text. That includes a join with
/// text that can have another format, unless only its matches are cast: without any, DuckDB has no error either.
bool ComparesText(duckdb::ClientContext& context, const CsvColumnUses& uses, const std::string& format) {
    const auto has_format = [&](const CsvColumnName& column) {
        return !column.first.empty() &&
               CsvFallback::Get(context).FindDateFormat(context, column.first, column.second) == format;
    };
    return uses.is_compared || (uses.casts_unmatched_rows && !std::ranges::all_of(uses.joined_columns, has_format));
}

/// Labels that DuckDB computes are corrected only when the statement is executed; see PivotLabels.
void RejectUnmatchableLabels(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    const auto patterns = CsvFallback::Get(context).GetReaderChanges().copied_patterns;
    if (!patterns.empty() && context.transaction.GetActiveQuery() != duckdb::MAXIMUM_QUERY_ID &&
        HasTextLabelForDateKey(plan)) {
        throw Error(ErrorCode::kInvalidInput,
                    "the dates of path={} are read as DATE or TIMESTAMP, so a label of the PIVOT matches no row; list "
                    "the labels as YYYY-MM-DD with IN, or pass dateformat to read_csv",
                    *patterns.begin());
    }
}

bool CanChangeViewTypes(duckdb::ClientContext& context) {
    return !CsvFallback::Get(context).GetReaderChanges().formats_by_pattern.empty() && HasLocalView(context);
}

void InspectDateCasts(duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
    RejectUnmatchableLabels(input.context, *plan);
    CsvFallback& fallback = CsvFallback::Get(input.context);
    for (const auto& [column, uses] : FindCsvColumnUses(*plan, fallback.GetReaderChanges().formats_by_pattern)) {
        if (uses.date_casts.empty() || (uses.is_compared && !uses.needs_date_type)) {
            continue;
        }
        const auto format = fallback.FindDateFormat(input.context, column.first, column.second);
        if (!format) {
            continue;
        }
        if (plan->type == duckdb::LogicalOperatorType::LOGICAL_PREPARE) {
            plan->Cast<duckdb::LogicalPrepare>().prepared->properties.always_require_rebind = true;
        }
        if (uses.needs_date_type) {
            fallback.EnableDateFormat(column.first, column.second, *format);
        }
        // This plan also runs if the statement has used up its one rebind.
        if (!ComparesText(input.context, uses, *format)) {
            for (auto* cast : uses.date_casts) {
                cast->child = BuildIsoText(input.context, std::move(cast->child), *format);
            }
        }
    }
    // DuckDB shows a statement to an extension only after a planning error.
    if (ConnectionState::Get(input.context)->CanRebind() && CanChangeViewTypes(input.context)) {
        throw Error(ErrorCode::kSchemaChanged, "the types of the views on a CSV file must be checked");
    }
}

}  // namespace

void KeepViewTypes(duckdb::ClientContext& context, const duckdb::SQLStatement& statement) {
    if (!CanChangeViewTypes(context)) {
        return;
    }
    try {
        duckdb::Planner(context).CreatePlan(statement.Copy());
    } catch (const std::exception& exception) {
        // The rebind reports any other error.
        if (duckdb::ErrorData(exception).RawMessage().starts_with("Contents of view were altered: types")) {
            CsvFallback::Get(context).DisableDateFormats();
        }
    }
}

void EnableDateFormats(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    for (const auto& [column, uses] : FindCsvColumnUses(plan)) {
        if (uses.date_casts.empty() || !uses.needs_date_type) {
            continue;
        }
        CsvFallback& fallback = CsvFallback::Get(context);
        if (const auto format = fallback.FindDateFormat(context, column.first, column.second)) {
            fallback.EnableDateFormat(column.first, column.second, *format);
        }
    }
}

void RegisterDateCastInspection(duckdb::DatabaseInstance& database) {
    database.config.optimizer_extensions.emplace_back().pre_optimize_function = InspectDateCasts;
}

}  // namespace splitplan
