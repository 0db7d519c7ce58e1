// Keeps DuckDB 1.4.3's streaming limit from discarding the rows that later operators have buffered.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// A streaming limit ends its pipeline without the FinalExecute of the operators after it, such as filters, joins and
/// partial aggregates. This materializes the result of each limit that such an operator follows with a buffer.
void MaterializeInnerLimits(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
