// Parses the SQL of a materialized view, and binds its expressions.
#pragma once

#include <duckdb/parser/expression/window_expression.hpp>
#include <duckdb/parser/query_node/select_node.hpp>

#include <set>

#include "plan/plan_builder.hpp"
#include "proto/table.pb.h"

namespace splitplan::views {

/// Unless `holds`, throws UNSUPPORTED with the sentence "`subject` `violation`".
void RequireViewProperty(bool holds, std::string_view subject, std::string_view violation);

bool IsAggregateCall(duckdb::ClientContext& context, const duckdb::ParsedExpression& expression);

/// One SELECT from one table, without subqueries and without clauses that need all rows at once. Not thread-safe.
class ViewStatement {
public:
    /// Throws INVALID_ARGUMENT or UNSUPPORTED.
    explicit ViewStatement(const std::string& sql);

    [[nodiscard]] const duckdb::SelectNode& GetSelect() const { return node_->Cast<duckdb::SelectNode>(); }
    [[nodiscard]] const std::string& GetTableName() const;
    [[nodiscard]] const std::string& GetTableAlias() const;
    /// Returns true only if release 0.1.0 computed the same rows for this query. Its expressions must have been bound.
    [[nodiscard]] bool HasMeaningOfFirstRelease() const;
    [[nodiscard]] bool IsAggregation(duckdb::ClientContext& context) const;
    /// Returns the window and the limit of `QUALIFY row_number() OVER (...) <= limit`. Throws UNSUPPORTED.
    [[nodiscard]] std::pair<const duckdb::WindowExpression*, uint64_t> GetRowLimit() const;
    /// Returns the select item that the GROUP BY key `key` names by its position or alias, or else a copy of `key`.
    [[nodiscard]] duckdb::unique_ptr<duckdb::ParsedExpression> ResolveOutputReference(
        const proto::TableSchema& table, const duckdb::ParsedExpression& key) const;

    /// Binds a function of one row, and simplifies it as a client's optimizer does. Throws UNSUPPORTED, or DuckDB's
    /// exceptions. `is_condition` requires the type BOOLEAN.
    ExpressionPointer BindRowExpression(duckdb::ClientContext& context, const proto::TableSchema& table,
                                        const std::string& sql, bool is_condition);
    /// Returns the columns that the bound expressions name, including those that a simplification removed.
    [[nodiscard]] const std::set<uint32_t>& GetNamedColumnIds() const { return named_column_ids_; }
    /// Returns true if the last bound expression, or a constant that was folded in it, can depend on the time zone.
    [[nodiscard]] bool UsesTimeZone() const { return uses_time_zone_; }

private:
    duckdb::unique_ptr<duckdb::QueryNode> node_;
    std::set<uint32_t> named_column_ids_;
    bool uses_time_zone_ = false;
    bool parses_text_ = false;  ///< A bound expression has a cast for which CanMisparseText is true.
};

}  // namespace splitplan::views
