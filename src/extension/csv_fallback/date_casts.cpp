#include "extension/csv_fallback/date_casts.hpp"

#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_prepare.hpp>

#include "base/error.hpp"
#include "extension/bridge/explain.hpp"
#include "extension/connection_state.hpp"
#include "extension/csv_fallback/column_uses.hpp"
#include "extension/csv_fallback/csv_fallback.hpp"
#include "extension/csv_fallback/empty_joins.hpp"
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

using JoinSet = std::set<const duckdb::LogicalOperator*>;

/// Returns nullopt unless the statement casts the column, and DuckDB's cast lacks its format.
std::optional<std::string> FindCastFormat(duckdb::ClientContext& context, const CsvColumnName& column,
                                          const CsvColumnUses& uses) {
    return uses.date_casts.empty() && uses.unreached_casts.empty()
               ? std::nullopt
               : CsvFallback::Get(context).FindDateFormat(context, column.first, column.second);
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

/// A column that only outer joins cast stays text if each has an empty side. Finding that out destroys `plan`, so this
/// then enables the formats of the other columns, and throws to request the rebind.
void ProbeOuterJoins(duckdb::ClientContext& context, OperatorPointer& plan,
                     const std::map<CsvColumnName, CsvColumnUses>& uses_by_column) {
    const auto joins = ListOuterJoins(*plan);
    if (joins.empty()) {
        return;
    }
    auto uses_if_empty = FindCsvColumnUses(*plan, {joins.begin(), joins.end()});
    std::map<CsvColumnName, std::string> formats;
    std::set<std::string> retyped_paths;
    JoinSet probed_joins;
    for (const auto& [column, uses] : uses_by_column) {
        if (const auto format = uses.needs_date_type ? FindCastFormat(context, column, uses) : std::nullopt) {
            formats[column] = *format;
            retyped_paths.insert(column.first);
            if (!uses_if_empty[column].needs_date_type) {
                std::ranges::copy_if(joins, std::inserter(probed_joins, probed_joins.end()),
                                     [&](const auto* join) { return uses.casting_joins.contains(join); });
            }
        }
    }
    if (probed_joins.empty()) {
        return;
    }
    CsvFallback& fallback = CsvFallback::Get(context);
    fallback.empty_join_indexes = FindEmptyJoins(context, plan, probed_joins, retyped_paths);
    for (const auto& [column, format] : formats) {
        bool needs_date_type = uses_if_empty[column].needs_date_type;
        for (size_t index = 0; index < joins.size(); ++index) {
            needs_date_type |= uses_by_column.at(column).casting_joins.contains(joins[index]) &&
                               !fallback.empty_join_indexes.contains(index);
        }
        if (needs_date_type) {
            fallback.EnableDateFormat(column.first, column.second, format);
        }
    }
    throw Error(ErrorCode::kSchemaChanged, "the type of a CSV column depends on the rows of an outer join");
}

JoinSet GetEmptyJoins(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    JoinSet empty_joins;
    for (const size_t index : CsvFallback::Get(context).empty_join_indexes) {
        if (const auto joins = ListOuterJoins(plan); index < joins.size()) {
            empty_joins.insert(joins[index]);
        }
    }
    return empty_joins;
}

void InspectDateCasts(duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
    duckdb::ClientContext& context = input.context;
    if (!ContainsOperator(*plan, IsCsvScan)) {
        return;
    }
    const auto uses_by_column = FindCsvColumnUses(*plan, GetEmptyJoins(context, *plan));
    const bool is_prepare = plan->type == duckdb::LogicalOperatorType::LOGICAL_PREPARE;
    // A prepared statement is planned again when it is executed.
    if (ConnectionState::Get(context)->CanRebind() &&
        context.transaction.GetActiveQuery() != duckdb::MAXIMUM_QUERY_ID && !is_prepare && !IsPlainExplain(*plan)) {
        ProbeOuterJoins(context, plan, uses_by_column);
    }
    for (const auto& [column, uses] : uses_by_column) {
        if (uses.is_compared && !uses.needs_date_type && uses.unreached_casts.empty()) {
            continue;
        }
        const auto format = FindCastFormat(context, column, uses);
        if (!format) {
            continue;
        }
        if (is_prepare) {
            plan->Cast<duckdb::LogicalPrepare>().prepared->properties.always_require_rebind = true;
        }
        if (uses.needs_date_type) {
            CsvFallback::Get(context).EnableDateFormat(column.first, column.second, *format);
        }
        // The cluster's plan can cast a join key before it knows that the other side is empty.
        auto casts = uses.unreached_casts;
        // This plan also runs if the statement has used up its one rebind.
        if (!ComparesText(context, uses, *format)) {
            std::ranges::copy(uses.date_casts, std::back_inserter(casts));
        }
        for (auto* cast : casts) {
            cast->child = BuildIsoText(context, std::move(cast->child), *format);
        }
    }
}

}  // namespace

void RegisterDateCastInspection(duckdb::DatabaseInstance& database) {
    // A probe is planned as a statement of its own, so no other extension may have changed its operators.
    auto& extensions = database.config.optimizer_extensions;
    extensions.emplace(extensions.begin())->pre_optimize_function = InspectDateCasts;
}

}  // namespace splitplan
