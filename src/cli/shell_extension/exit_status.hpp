// The protocol between the shell extension and `splitplan sql`.
#pragma once

namespace splitplan {

/// The shell has neither run nor printed anything, and must be started again with the warehouse attached.
inline constexpr int kWarehouseRequiredStatus = 100;

}  // namespace splitplan
