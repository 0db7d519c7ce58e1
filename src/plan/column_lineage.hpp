// Follows a column from an operator's output toward the leaf that supplies its values.
#pragma once

#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {

struct LeafColumn {
    LogicalLeaf* leaf;
    size_t column_index;
};

/// Returns the expression that computes `binding` if `node` is a projection or groups by it, otherwise null.
const duckdb::Expression* FindDefinition(duckdb::LogicalOperator& node, duckdb::ColumnBinding binding);

/// Returns the column that `expression` reads, if it is a reference or an integer-to-integer cast of one.
std::optional<duckdb::ColumnBinding> GetEqualColumn(const duckdb::Expression& expression);

/// Returns the leaf column from which `plan` copies the non-NULL values of its output column `binding`.
std::optional<LeafColumn> FindLeafColumn(duckdb::LogicalOperator& plan, duckdb::ColumnBinding binding);

/// Returns a column of an input whose rows, over all partitions, contain every non-NULL value of `binding`. Unlike
/// FindLeafColumn, it also follows the equality conditions of joins.
std::optional<LeafColumn> FindKeySource(duckdb::LogicalOperator& plan, duckdb::ColumnBinding binding);

/// Returns true if `plan` only selects and casts the columns of a scan, so that its output depends on no constant and
/// no upload of the query.
bool CopiesTableColumns(duckdb::LogicalOperator& plan);

}  // namespace splitplan
