// Keeps DuckDB 1.4.3's hash aggregate from returning a group twice. See journal/duckdb-corrections.md.
#pragma once

#include "planner/corrections/pass_context.hpp"

namespace splitplan {

/// After a chunk of one row whose keys are all constant vectors, the hash table puts each later chunk into a single
/// partition, so equal keys of different threads or spilled runs never meet. This flattens the keys of such chunks.
/// Serialization undoes it.
void FlattenSingleRowGroups(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
