// Decides from its text whether a script of `splitplan sql` can start without the warehouse.
#pragma once

#include <string>

namespace splitplan {

/// Returns false if `script` names the warehouse or the extension, could prevent attaching later, or reads no table, as
/// `SELECT 1`, the conventional test of a connection. The shell extension detects every other use of the warehouse.
bool CanDeferWarehouse(const std::string& script);

}  // namespace splitplan
