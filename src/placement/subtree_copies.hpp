// Lets several operators read the rows of a remote subtree without a download between them.
#pragma once

#include <duckdb/planner/binder.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Copies the operators of a subtree, but not its local scans: a file can change and a stream can be read only once.
/// Those become CTEs that all copies read.
class SubtreeCopier {
public:
    /// Returns true if every copy of `subtree` yields the same rows, anywhere in the scope of the CTEs that it reads,
    /// and `copy_count` copies keep the plan small.
    static bool CanCopy(duckdb::LogicalOperator& subtree, size_t copy_count);

    /// Replaces the local scans of `subtree`, which is part of `plan`. Can change its bindings.
    SubtreeCopier(duckdb::Binder& binder, duckdb::LogicalOperator& plan, OperatorPointer& subtree);

    /// The copy has new bindings, in the same order.
    OperatorPointer MakeCopy();
    /// Defines the CTEs above `scope`, which must contain the subtree and its copies.
    void DefineLocalCtes(OperatorPointer& scope);

private:
    void ExtractLocalScans(duckdb::LogicalOperator& plan, OperatorPointer& node);

    duckdb::Binder& binder_;
    OperatorPointer& subtree_;
    std::vector<std::pair<duckdb::idx_t, OperatorPointer>> local_ctes_;  ///< The index and definition of each.
};

/// Returns the owner of each operator of `plan`, children before their parents.
std::vector<OperatorPointer*> ListSubtrees(OperatorPointer& plan);

}  // namespace splitplan
