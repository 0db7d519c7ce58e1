// Corrects the frames and the functions for which DuckDB 1.4.3's window operators read the wrong rows.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Rewrites each window call whose frame or function has one of these faults into an equivalent one:
/// - A RANGE frame that ends at 0 PRECEDING, or starts at 0 FOLLOWING, omits peers.
/// - A ROWS or GROUPS frame that starts after its end has a negative size, and the largest offsets overflow.
/// - The incremental algorithm of `mad` mishandles EXCLUDE, and that of `mode` ignores its ORDER BY argument.
/// - The streaming operator ignores the frame of first_value.
void CorrectWindowFrames(const PassContext& context, OperatorPointer& plan);

/// A RANGE frame that starts after its end also has a negative size, and no bounds make it empty. Such rows get the
/// result of a second call with an empty ROWS frame.
void EmptyInvertedRangeFrames(const PassContext& context, OperatorPointer& plan);

/// The streaming operator starts anew for each branch of a union, and for the unmatched rows of a right or full join.
/// This makes the calls above such an input ineligible for it.
void DisableRestartedStreaming(const PassContext& context, OperatorPointer& plan);

/// Applies BuildFillResult.
void CorrectFillCalls(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
