// What `splitplan gateway` passes to libexec/splitplan-gateway.
#pragma once

#include <cstdint>
#include <string>

namespace splitplan {

/// Holds GatewayOptions as JSON. Other users of a machine could read a command line.
inline constexpr auto kGatewayOptionsVariable = "SPLITPLAN_GATEWAY_OPTIONS";

/// Every path is absolute.
struct GatewayOptions {
    std::string host;
    uint16_t port = 0;
    std::string certificate_file;  ///< If it is not empty, every connection must use TLS.
    std::string key_file;
    std::string files_directory;  ///< Has no symbolic link. If it is empty, no file can be read.
    std::string owner_token;      ///< The only accepted password if there is a `files_directory`.
    std::string endpoints;
    std::string ca_file;
    std::string extension_path;
    uint32_t max_connection_count = 1000;
    uint64_t connection_memory_bytes = 0;  ///< 0 selects DuckDB's default.
};

#define SPLITPLAN_DEFINE_GATEWAY_OPTIONS_JSON                                                                   \
    NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayOptions, host, port, certificate_file, key_file, files_directory, \
                                       owner_token, endpoints, ca_file, extension_path, max_connection_count,   \
                                       connection_memory_bytes)

}  // namespace splitplan
