// Authentication and authorization of incoming calls.
#pragma once

#include <grpcpp/server_context.h>

#include <string>
#include <string_view>
#include <vector>

#include "proto/config.pb.h"

namespace splitplan {

inline constexpr std::string_view kAuthorizationHeader = "authorization";
inline constexpr std::string_view kBearerPrefix = "Bearer ";
/// Nodes do not use the authorization header, which etcd would read as one of its own tokens.
inline constexpr std::string_view kClusterSecretHeader = "splitplan-cluster-secret";

/// Each role includes the preceding ones.
enum class Role : uint8_t { kReader, kWriter, kAdmin };

std::string_view GetRoleName(Role role);
/// Throws INVALID_ARGUMENT unless `name` is "reader", "writer" or "admin".
Role ParseRole(std::string_view name);

struct Principal {
    std::string user;
    Role role = Role::kReader;
    std::vector<std::string> granted_tables;  ///< "*" grants every table.

    [[nodiscard]] bool HasTableGrant(std::string_view table_name) const;
    /// Both throw PERMISSION_DENIED.
    void RequireRole(Role required_role) const;
    void RequireTableGrant(std::string_view table_name) const;
};

/// Returns a signed bearer token that authenticates as `principal`.
std::string CreateToken(const Principal& principal, const proto::SecurityConfig& security);

/// Verifies the call's bearer token. Throws UNAUTHENTICATED.
Principal AuthenticateUser(const grpc::ServerContextBase& context, const proto::SecurityConfig& security);

/// Verifies that the caller is a node of this cluster. Throws UNAUTHENTICATED.
void AuthenticateNode(const grpc::ServerContextBase& context, const proto::SecurityConfig& security);

}  // namespace splitplan
