// The join that reads a local input, which the rewrites for large inputs start from.
#pragma once

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {

struct InputJoin {
    duckdb::LogicalComparisonJoin* join;
    size_t input_side;

    [[nodiscard]] LogicalInput& GetInput() const { return join->children[input_side]->Cast<LogicalInput>(); }
    [[nodiscard]] duckdb::LogicalOperator& GetRemoteSide() const { return *join->children[1 - input_side]; }
    [[nodiscard]] bool PreservesInputRows() const;
    [[nodiscard]] bool PreservesRemoteRows() const;
    /// Returns the operands on `side` of the conditions that use `=`.
    [[nodiscard]] ExpressionList CopyKeys(size_t side) const;
};

/// Returns nullopt unless the input `input_id` is a child of a comparison join in `plan`.
std::optional<InputJoin> FindInputJoin(duckdb::LogicalOperator& plan, uint32_t input_id);

/// Makes the input `input_id` the probe side of its equi-join, if the operator above allows that, so that DuckDB does
/// not hold it in a hash table.
void ProbeWithInput(duckdb::LogicalOperator& plan, uint32_t input_id);

/// Returns a plan that yields the distinct values of `keys`, which read the output of `child`.
OperatorPointer MakeDistinct(TableIndexAllocator& indexes, ExpressionList keys, OperatorPointer child);

/// Sorts the output of `child` by all its columns, which makes an upload repeatable and small.
OperatorPointer MakeSort(OperatorPointer child);

/// Returns a join whose condition `i` applies `comparison` to `left_keys[i]` and `right_keys[i]`.
OperatorPointer MakeKeyJoin(duckdb::JoinType type, duckdb::ExpressionType comparison, OperatorPointer left,
                            ExpressionList left_keys, OperatorPointer right, ExpressionList right_keys);

}  // namespace splitplan
