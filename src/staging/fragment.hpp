// A relation whose rows are spread over the tasks of stages that can still take further operators.
#pragma once

#include <vector>

#include "plan/plan_builder.hpp"

namespace splitplan::staging {

/// The plan of one unfinished stage.
struct Branch {
    OperatorPointer plan;
    /// For each column of the fragment, its binding in the output of `plan`, which can have further columns.
    BindingList bindings;
};

/// The union of all rows that the tasks of its branches yield.
struct Fragment {
    /// The bindings by which the operators that are not yet applied refer to the columns.
    BindingList columns;
    duckdb::vector<duckdb::LogicalType> types;
    std::vector<Branch> branches;
    double row_count = 0;  ///< An estimate.
    /// If not empty, there is one branch, and rows are assigned to its tasks by the hash of these columns.
    BindingList partition_columns;

    /// Returns true if one task yields all rows.
    [[nodiscard]] bool IsComplete() const;
    [[nodiscard]] ExpressionList MakeReferences() const;
};

/// Returns true if `plan` reads a remote table or a partitioned input, and so runs as several tasks.
bool IsDistributed(duckdb::LogicalOperator& plan);

/// Returns a fragment with one branch and all output columns of `plan`.
Fragment MakeFragment(OperatorPointer plan, double row_count);

Fragment CopyFragment(duckdb::ClientContext& context, const Fragment& fragment);

/// Restricts and reorders the columns without adding an operator.
Fragment SelectColumns(Fragment fragment, const BindingList& columns);

/// Returns the rows of both fragments, whose columns correspond by index, under the bindings `columns`.
Fragment ConcatenateFragments(Fragment first, Fragment second, const BindingList& columns);

/// Makes every task apply `node` to its rows; the previous children of `node` are discarded. The result has the columns
/// `required`. At most one of `inputs` has several branches, and the others must then be deterministic.
Fragment ApplyOperator(duckdb::ClientContext& context, OperatorPointer node, std::vector<Fragment> inputs,
                       const BindingList& required);
Fragment ApplyOperator(duckdb::ClientContext& context, OperatorPointer node, Fragment input,
                       const BindingList& required);
Fragment ApplyOperator(duckdb::ClientContext& context, OperatorPointer node, Fragment left, Fragment right,
                       const BindingList& required);

/// Applies a projection with the unused `table_index`, and exposes `expressions` under the bindings `columns`.
Fragment ProjectFragment(duckdb::ClientContext& context, duckdb::idx_t table_index, Fragment input,
                         ExpressionList expressions, const BindingList& columns);

}  // namespace splitplan::staging
