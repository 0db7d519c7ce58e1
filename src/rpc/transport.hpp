// The HTTP/2 settings that channels and servers share.
#pragma once

#include <chrono>
#include <map>
#include <string>

namespace splitplan {

/// A coordinator adds this key to a call's trailing metadata if a peer would serve the client better.
inline constexpr const char* kDiversionTrailer = "splitplan-diverted";

/// A connection with a call in progress sends a ping after `interval` without incoming data, and closes if no
/// acknowledgement arrives within `timeout`.
struct KeepalivePolicy {
    std::chrono::milliseconds interval;
    std::chrono::milliseconds timeout;
};

/// Returns gRPC channel arguments by name.
std::map<std::string, int> GetTransportArguments(const KeepalivePolicy& keepalive);

}  // namespace splitplan
