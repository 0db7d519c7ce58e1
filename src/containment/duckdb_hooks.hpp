// Wraps functions of libduckdb, which calls its own exported functions through the dynamic linker, so that an
// ExecutionGuard sees every expression and every chunk.
#pragma once

namespace splitplan {

/// Does nothing. A reference to it makes the linker take the hooks from the module's archive.
void LinkDuckDbHooks();

}  // namespace splitplan
