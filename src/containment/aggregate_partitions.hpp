// A hash aggregate of DuckDB that spills pins up to 512 KiB for each of 256 partitions, for each of its grouping sets
// and DISTINCT arguments. Fewer partitions need less memory while it consumes rows, but each must fit in memory
// afterwards.
#pragma once

namespace splitplan {

/// Makes the calling thread's aggregates spill to 16 partitions instead of 256.
void SetUsesFewAggregatePartitions(bool uses_few_partitions);

}  // namespace splitplan
