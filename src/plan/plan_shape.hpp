// Identifies the plans that differ only in their constants.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// They are for estimates: different plans can collide.
struct PlanHashes {
    /// Of the operators, functions, column references, tables and views. Ignores the constants, the lengths of the
    /// lists of constants, and the rows of the uploads.
    uint64_t shape_hash = 0;
    uint64_t constants_hash = 0;
};

PlanHashes HashPlanShape(duckdb::LogicalOperator& plan);

}  // namespace splitplan
