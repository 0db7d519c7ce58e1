// Removes most rows without a match from both inputs of a shuffled join, before DuckDB builds or probes a hash table.
#pragma once

#include "worker/input_source.hpp"

namespace splitplan {

/// Like BindInputs, but only for the two children of each equi-join of inputs in `row_counts`, which is keyed by
/// input_id. Each side is read through a Bloom filter of the other side's keys, if the join type allows it. The plan
/// must then be executed once, on one thread.
void BindShuffleJoinInputs(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                           const std::map<uint32_t, uint64_t>& row_counts, const InputOpener& open_input);

}  // namespace splitplan
