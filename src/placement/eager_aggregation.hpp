// Aggregates the remote side of a join by join key, so that only the keys of a large local input are uploaded.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

struct EagerAggregation {
    /// Local: the input's distinct join keys.
    OperatorPointer distinct_keys;
    /// Remote, with those keys in place of the input: one row per key and remote group. Its last column is the number
    /// of rows that the group aggregates.
    OperatorPointer partial_aggregates;
    /// Local: joins the input to the partial aggregates, which are input kDownloadedInputId, and yields the plan's
    /// result.
    OperatorPointer result;
};

/// Returns nullopt unless `plan` is a chain of unary operators above an aggregate of an equi-join with the input
/// `input_id`, and no group key or aggregate reads both sides of the join. An aggregate of the remote side must be
/// decomposable, and one of the input must ignore duplicates.
std::optional<EagerAggregation> PlanEagerAggregation(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                                     uint32_t input_id);

}  // namespace splitplan
