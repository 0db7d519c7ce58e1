// Authentication and authorization of incoming calls.
#pragma once

#include <grpcpp/server_context.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "proto/config.pb.h"

namespace splitplan {

inline constexpr std::string_view kAuthorizationHeader = "authorization";
inline constexpr std::string_view kBearerPrefix = "Bearer ";
/// Nodes do not use the authorization header, which etcd would read as one of its own tokens.
inline constexpr std::string_view kClusterSecretHeader = "splitplan-cluster-secret";
inline constexpr std::string_view kProtocolVersionHeader = "splitplan-protocol-version";
/// The token that the launcher issues. It has every right and no catalog record.
inline constexpr const char* kRootTokenId = "root";

/// Each role includes the preceding ones.
enum class Role : uint8_t { kReader, kWriter, kAdmin };

std::string_view GetRoleName(Role role);
/// Throws INVALID_ARGUMENT unless `name` is "reader", "writer" or "admin".
Role ParseRole(std::string_view name);

struct Principal {
    std::string user;
    Role role = Role::kReader;
    std::vector<std::string> granted_tables;             ///< "*" grants every table.
    std::map<std::string, uint64_t> first_snapshot_ids;  ///< See TokenRecord.

    [[nodiscard]] bool HasTableGrant(std::string_view table_name) const;
    /// Returns false too if `table_name` then named a table that was dropped before the grant was made.
    [[nodiscard]] bool HasSnapshotGrant(std::string_view table_name, uint64_t snapshot_id) const;
    /// All throw PERMISSION_DENIED.
    void RequireRole(Role required_role) const;
    void RequireTableGrant(std::string_view table_name) const;
    void RequireSnapshotGrant(std::string_view table_name, uint64_t snapshot_id) const;
};

/// Returns the bearer token for `token_id`. The token's rights are in the catalog, so they can change.
std::string SignToken(const std::string& token_id, const proto::SecurityConfig& security);

/// Returns the id of the call's bearer token. Throws UNAUTHENTICATED if its signature is invalid.
std::string VerifyBearerToken(const grpc::ServerContextBase& context, const proto::SecurityConfig& security);

/// Throws VERSION_MISMATCH unless the caller, a client or a node, has this release's kProtocolVersion.
void CheckCallerVersion(const grpc::ServerContextBase& context);

/// Verifies that the caller is a node of this cluster. Throws UNAUTHENTICATED.
void AuthenticateNode(const grpc::ServerContextBase& context, const proto::SecurityConfig& security);

}  // namespace splitplan
