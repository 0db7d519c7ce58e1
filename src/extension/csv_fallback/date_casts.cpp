#include "extension/csv_fallback/date_casts.hpp"

#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_prepare.hpp>

#include "extension/csv_fallback/column_uses.hpp"
#include "extension/csv_fallback/csv_fallback.hpp"
#include "planner/plan_builder.hpp"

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

void InspectDateCasts(duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
    for (const auto& [column, uses] : FindCsvColumnUses(*plan)) {
        if (uses.date_casts.empty() || (uses.is_compared && !uses.needs_date_type)) {
            continue;
        }
        CsvFallback& fallback = CsvFallback::Get(input.context);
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
}

}  // namespace

void RegisterDateCastInspection(duckdb::DatabaseInstance& database) {
    database.config.optimizer_extensions.emplace_back().pre_optimize_function = InspectDateCasts;
}

}  // namespace splitplan
