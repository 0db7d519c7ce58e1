// Removes most rows without a match from both inputs of a shuffled join, before DuckDB builds or probes a hash table.
#pragma once

#include "worker/input_source.hpp"

namespace splitplan {

struct PartitionedInputs {
    std::map<uint32_t, uint64_t> row_counts;  ///< By input_id.
    std::function<BatchReader(uint32_t input_id)> open_batches;
    BatchStorage& batch_storage;
    std::function<void()> yield_cpu;
};

/// Like BindInputs, but only for the two children of each equi-join of `inputs`. Each side is read through a Bloom
/// filter of the other side's keys, if the join type allows it. The plan must then be executed once, on one thread.
void BindShuffleJoinInputs(duckdb::LogicalOperator& plan, const PartitionedInputs& inputs);

}  // namespace splitplan
