// Moves the conversion of a join key between an integer and its text to the smaller side.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Replaces `a.id::VARCHAR = b.text` by an equality of `a.id` with the integer whose canonical text is `b.text`, or
/// with NULL, if `a` is far larger. The scan of `a` then formats no number, and can have a key filter.
void ParseTextKeys(StageBuilder& builder, OperatorPointer& plan);

}  // namespace splitplan::staging
