#include "views/row_deletion_sql.hpp"

#include <absl/strings/str_join.h>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include <algorithm>
#include <format>

#include "plan/expression_identity.hpp"
#include "plan/sql_quoting.hpp"

namespace splitplan::views {
namespace {

constexpr std::string_view kDeletionMarkName = "__view_is_deleted";

std::vector<std::string> QuotePartColumns(const ViewDefinition& view) {
    std::vector<std::string> names;
    for (const proto::ColumnSchema& column : view.part_schema.columns()) {
        names.push_back(QuoteSqlIdentifier(column.name()));
    }
    return names;
}

/// Returns the index in `view.values` of the count of the values that `call` aggregates.
std::optional<size_t> FindCountState(const ViewDefinition& view, const duckdb::BoundAggregateExpression& call) {
    const auto state = std::ranges::find_if(view.values, [&](const ExpressionPointer& value) {
        const auto& other = value->Cast<duckdb::BoundAggregateExpression>();
        return other.function.name == "count" && other.children.size() == 1 &&
               AreIdentical(*other.children[0], *call.children[0]) &&
               (other.filter && call.filter ? AreIdentical(*other.filter, *call.filter)
                                            : !other.filter && !call.filter);
    });
    return state != view.values.end() ? std::optional<size_t>(state - view.values.begin()) : std::nullopt;
}

std::optional<std::string> MakeStateSubtractionSql(const ViewDefinition& view, const std::string& marked_rows_sql) {
    const std::vector<std::string> names = QuotePartColumns(view);
    const auto subtract_state = [&](size_t value_index) {
        return std::format("sum(CASE WHEN {0} THEN -rows.{1} ELSE rows.{1} END)", kDeletionMarkName,
                           names[view.keys.size() + value_index]);
    };
    // The first state of every aggregate view is count(*).
    const std::string row_count = subtract_state(0);
    std::vector<std::string> columns(names.begin(), names.begin() + std::ssize(view.keys));
    const std::string keys = columns.empty() ? "()" : absl::StrJoin(columns, ", ");
    for (size_t index = 0; index < view.values.size(); ++index) {
        const auto& call = view.values[index]->Cast<duckdb::BoundAggregateExpression>();
        const std::string& function = call.function.name;
        const std::string& name = names[view.keys.size() + index];
        std::string value = subtract_state(index);
        if (function == "sum") {
            // Only the count tells a sum of 0 from one without values.
            const auto count_index = FindCountState(view, call);
            if (!count_index || GetStateType(call).id() != duckdb::LogicalTypeId::DECIMAL) {
                return std::nullopt;
            }
            value = std::format("CASE WHEN {} > 0 THEN {} END", subtract_state(*count_index), value);
        } else if (function == "min" || function == "max") {
            value = std::format(
                "CASE WHEN {3} > 0 AND {0}(rows.{1}) FILTER ({2}) = {0}(rows.{1}) THEN error('a deleted row has the "
                "{0} of its group') ELSE {0}(rows.{1}) FILTER ({2} IS NULL) END",
                function, name, kDeletionMarkName, row_count);
        }
        columns.push_back(std::format("CAST({} AS {}) AS {}", value,
                                      view.part_schema.columns(static_cast<int>(columns.size())).type(), name));
    }
    return std::format("SELECT {} FROM ({}) AS rows GROUP BY {} HAVING {} > 0", absl::StrJoin(columns, ", "),
                       marked_rows_sql, keys, row_count);
}

}  // namespace

proto::TableSchema AddDeletionMark(proto::TableSchema part_schema) {
    proto::ColumnSchema& column = *part_schema.add_columns();
    column.set_column_id(part_schema.columns_size());
    column.set_name(kDeletionMarkName);
    column.set_type("BOOLEAN");
    return part_schema;
}

std::string MakeDeletedRowsSql(const ViewDefinition& view, const std::string& base_rows_sql) {
    return std::format("SELECT *, true AS {} FROM (FROM ({}) {})", kDeletionMarkName, base_rows_sql,
                       view.kind == ViewKind::kTopRows ? view.unreduced_query : view.build_query);
}

std::optional<std::string> MakeSubtractionSql(const ViewDefinition& view, const std::string& marked_rows_sql) {
    if (std::ranges::count(view.part_schema.columns(), kDeletionMarkName, &proto::ColumnSchema::name) > 0) {
        return std::nullopt;
    }
    if (view.kind == ViewKind::kAggregate) {
        return MakeStateSubtractionSql(view, marked_rows_sql);
    }
    const std::string columns = absl::StrJoin(QuotePartColumns(view), ", ");
    if (view.kind == ViewKind::kTopRows) {
        return std::format("SELECT {0} FROM ({1}) GROUP BY {0} HAVING count({2}) > 0 AND count({2}) < count(*)",
                           columns, marked_rows_sql, kDeletionMarkName);
    }
    // A stored 0.0 must not be removed instead of a deleted -0.0.
    if (!std::ranges::all_of(view.values, [](const auto& column) { return HasBinaryEquality(column->return_type); })) {
        return std::nullopt;
    }
    // Of equal rows, the marked ones come first, and each cancels one other.
    return std::format(
        "SELECT {0} FROM ({1}) QUALIFY row_number() OVER (PARTITION BY {0} ORDER BY {2} NULLS LAST) > 2 * count({2}) "
        "OVER (PARTITION BY {0})",
        columns, marked_rows_sql, kDeletionMarkName);
}

}  // namespace splitplan::views
