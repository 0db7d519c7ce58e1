// Parsing and classification of network addresses.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace splitplan {

/// Precedes the absolute path in the address of a Unix socket.
inline constexpr std::string_view kUnixSocketScheme = "unix://";

struct Address {
    std::string host;  ///< A name, or an IP address without brackets.
    uint16_t port = 0;
};

/// Throws INVALID_ARGUMENT unless `address` is host:port or [IPv6]:port.
Address ParseAddress(const std::string& address);

bool IsIpAddress(const std::string& host);

/// Returns the address to bind in order to serve `address`. A host name selects every interface, because a machine can
/// resolve its own name differently than its peers do.
std::string GetListenAddress(const std::string& address);

/// Returns true for "localhost", 127.0.0.0/8 and ::1. Does not resolve names.
bool IsLoopbackHost(const std::string& host);

/// Throws INVALID_ARGUMENT if `address` is not on loopback, the only interface that can be used without TLS.
void RequireLoopbackAddress(const std::string& address);

/// Throws INVALID_ARGUMENT unless `url` is https, or http on loopback.
void RequireSecureUrl(const std::string& url);

}  // namespace splitplan
