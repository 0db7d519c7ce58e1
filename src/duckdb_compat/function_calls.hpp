// Corrects single functions that DuckDB 1.4.3 evaluates wrongly, or cannot evaluate in a split plan.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// to_base appends its default argument to the call but not to its signature, which plan validation rejects.
void CompleteToBaseSignatures(const PassContext& context, OperatorPointer& plan);

/// bitstring_agg(column) reads its range from column statistics, which remote tables lack. This computes the range if
/// the aggregate reads a whole table. Any other call still needs explicit bounds.
void ComputeBitstringRanges(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
