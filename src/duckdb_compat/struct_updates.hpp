// Removes struct_update, which reads its arguments' aliases at run time. Plan rewrites do not preserve aliases.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Replaces each struct_update call by an equivalent struct_pack call. A call on a volatile struct remains and runs on
/// the client.
void RewriteStructUpdates(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
