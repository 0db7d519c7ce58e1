// Expresses a join as lookups in indexes of its build side, whose cost follows the matches and not the inputs' product.
#pragma once

#include "plan/join_terms.hpp"

namespace splitplan {

/// Finds the build rows that match a probe row. Left operands read the probe side, and right operands the build side.
struct JoinLookup {
    duckdb::vector<duckdb::JoinCondition> keys;    ///< Compared with =.
    duckdb::vector<duckdb::JoinCondition> bounds;  ///< At most two inequalities.
    ExpressionPointer residual;                    ///< Optional. A pair of rows must also satisfy it.
};

struct LookupPlan {
    /// INNER, LEFT, RIGHT, OUTER, SEMI or ANTI, with the probe side on the left.
    duckdb::JoinType join_type = duckdb::JoinType::INVALID;
    /// A probe row matches only the first build row, in descending order of proximity by the first bound.
    bool is_asof = false;
    /// One for each operand of a disjunction. No pair of rows matches in two of them.
    std::vector<JoinLookup> lookups;
};

/// Returns nullopt if `join` is not a join of a supported type with a non-volatile condition, or if no index narrows
/// its pairs and DuckDB can execute it. Unless `expands_disjunction` is set, there is one lookup. Requires an active
/// transaction.
std::optional<LookupPlan> PlanLookups(duckdb::ClientContext& context, duckdb::LogicalOperator& join, size_t probe_side,
                                      bool expands_disjunction = true);

}  // namespace splitplan
