// Authentication and authorization of incoming calls.
#pragma once

#include <grpcpp/server_context.h>

#include <string>
#include <string_view>
#include <vector>

#include "proto/config.pb.h"

namespace splitplan {

/// Each role includes the preceding ones.
enum class Role : uint8_t { kReader, kWriter, kAdmin };

struct Principal {
    std::string user;
    Role role = Role::kReader;
    std::vector<std::string> granted_tables;  ///< "*" grants every table.

    [[nodiscard]] bool HasTableGrant(std::string_view table_name) const;
    /// Both throw PERMISSION_DENIED.
    void RequireRole(Role required_role) const;
    void RequireTableGrant(std::string_view table_name) const;
};

/// Verifies the call's bearer token. Throws UNAUTHENTICATED.
Principal AuthenticateUser(const grpc::ServerContextBase& context, const proto::SecurityConfig& security);

/// Verifies that the caller is a node of this cluster. Throws UNAUTHENTICATED.
void AuthenticateNode(const grpc::ServerContextBase& context, const proto::SecurityConfig& security);

}  // namespace splitplan
