// Applies FailureDetector to the connections between Garage nodes. See journal/failure-detector.md.
//
// Garage reads from two of three replicas, and asks the third only after an error. It notices a silent peer after about
// a minute, and its one RPC timeout must allow for a write to a busy disk. A call without a connection fails at once.
#pragma once

#include <sys/socket.h>

namespace splitplan {

/// The space-separated ID@HOST:PORT of each other node. Its admin API must listen on the next port.
inline constexpr const char* kGaragePeersVariable = "SPLITPLAN_GARAGE_PEERS";

/// Shuts `descriptor` down if the node at `address` becomes silent. However the connection ends, makes Garage reconnect
/// once that node answers. Does nothing without kGaragePeersVariable. Thread-safe.
void MonitorPeerConnection(int descriptor, const sockaddr* address, socklen_t address_size);
/// Must precede the closing of `descriptor`. Thread-safe.
void RemovePeerConnection(int descriptor);

}  // namespace splitplan
