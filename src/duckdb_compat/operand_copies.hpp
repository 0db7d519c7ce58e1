// Recognizes the copies of an operand that DuckDB makes before binding, by their locations in the SQL text.
#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <vector>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// The copies of one expression of the statement.
using OperandCopies = std::vector<ExpressionPointer*>;

/// Skips the casts and collation calls that the binder has added, which have no location of their own in the statement.
ExpressionPointer& SkipConversions(ExpressionPointer& expression);

std::vector<duckdb::idx_t> ListLocations(duckdb::Expression& expression);

/// Unlike an expression that the statement repeats, a copy has the locations of its original.
bool IsCopyOf(duckdb::Expression& expression, duckdb::Expression& original);

/// The built-in macros that evaluate an argument several times. An expansion has the locations of the macro's
/// definition.
class BuiltInMacros {
public:
    explicit BuiltInMacros(duckdb::ClientContext& context);

    /// Returns the copies of each repeated argument if `expression` is an expansion.
    [[nodiscard]] std::vector<OperandCopies> FindArgumentCopies(duckdb::Expression& expression) const;
    /// Returns the copies of the arguments of each `weighted_avg` in `aggregate`.
    [[nodiscard]] std::vector<OperandCopies> FindArgumentCopies(duckdb::LogicalAggregate& aggregate) const;
    /// Returns the second list if `expression` is the expansion of `list_intersect`, and otherwise nullptr.
    [[nodiscard]] ExpressionPointer* FindIntersectedList(duckdb::Expression& expression) const;

private:
    std::vector<const duckdb::ParsedExpression*> scalar_bodies_;
    const duckdb::ParsedExpression& weighted_average_body_;
    const duckdb::ParsedExpression& intersection_body_;
};

}  // namespace splitplan
