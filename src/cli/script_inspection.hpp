// Decides from its text how to start the shell for a script of `splitplan sql`.
#pragma once

#include <string>

namespace splitplan {

/// Returns false if `script` names the warehouse or the extension, could prevent attaching later, or reads no table, as
/// `SELECT 1`, the conventional test of a connection. The shell extension detects every other use of the warehouse.
bool CanDeferWarehouse(const std::string& script);

}  // namespace splitplan
