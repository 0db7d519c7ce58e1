// Keeps constant vectors from DuckDB 1.4.3's hash tables where they are wrong. See journal/duckdb-corrections.md.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// After a chunk of one row whose keys are all constant vectors, the hash table puts each later chunk into a single
/// partition, so equal keys of different threads or spilled runs never meet. This flattens the keys of such chunks.
/// The plan must not be serialized afterwards.
void FlattenSingleRowGroups(const PassContext& context, OperatorPointer& plan);

/// If a chunk has NULL keys, and a list or an array follows constant keys, a hash join leaves the hashes of the last
/// rows uninitialized. This flattens the keys of joins with such a type. Serialization undoes it.
void FlattenNestedJoinKeys(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
