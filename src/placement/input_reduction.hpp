// Plans that avoid uploading some or all of the rows of a large local input.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// In the local plan of a rewrite, the input that holds the result of its remote plan.
inline constexpr uint32_t kDownloadedInputId = UINT32_MAX;

/// If `plan` only tests the input `input_id` for matches, returns a local plan that yields its distinct rows. Otherwise
/// returns nullptr.
OperatorPointer PlanDeduplication(duckdb::ClientContext& context, duckdb::LogicalOperator& plan, uint32_t input_id);

struct LocalExecution {
    /// Remote: the largest subtree that has every remote scan but not the input.
    OperatorPointer remote_rows;
    /// Local: the rest of the plan.
    OperatorPointer result;
};

/// Returns nullopt if no self-contained subtree of `plan` has every remote scan but not the input `input_id`.
std::optional<LocalExecution> PlanLocalExecution(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                                 uint32_t input_id);

struct ReverseReduction {
    /// Remote: the join keys of the remote side, with duplicates.
    OperatorPointer remote_keys;
    /// Local: the input's rows that match one of them.
    OperatorPointer matching_rows;
};

/// Returns nullopt unless the join that reads the input `input_id` drops its unmatched rows, and the join's other side
/// yields the same rows whenever it runs on the same snapshot.
std::optional<ReverseReduction> PlanReverseReduction(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                                     uint32_t input_id);

}  // namespace splitplan
