// Keeps DuckDB 1.4.3's window operator from invalid memory accesses in `string_agg`.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Threads combine the states of `string_agg` with their own arenas. One that is still empty crashes when it
/// reallocates another's string, and the result points into an arena that is freed while other threads read it. This
/// gives each arena a block, and copies the strings into the result vector. Serialization undoes it.
void ProtectWindowStrings(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
