// Corrects comparisons of date_trunc with a constant. See journal/duckdb-corrections.md.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Removes DuckDB's rule for these comparisons, which miscomputes bounds and NULLs, from the statement's optimizer.
/// Compares the column itself where the bound can be verified, so that scans are still pruned.
void RewriteDateTruncComparisons(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
