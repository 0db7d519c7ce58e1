// Inverts monotonic calls by binary search, so that DuckDB's own evaluation decides every bound.
#pragma once

#include <duckdb/main/client_context.hpp>

#include "plan/monotonic_calls.hpp"
#include "pruning/value_set.hpp"

namespace splitplan::pruning {

/// Returns a set that contains every argument for which `call` has a value in `results`. Requires a transaction.
/// A cyclic date part is inverted within `expected_days`, in days since 1970, and all other arguments are kept.
ValueSet FindPreimage(duckdb::ClientContext& context, const MonotonicCall& call, const ValueSet& results,
                      std::optional<IntegerRange> expected_days = std::nullopt);

}  // namespace splitplan::pruning
