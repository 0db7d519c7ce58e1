#include "rpc/authentication.hpp"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <jwt-cpp/traits/nlohmann-json/defaults.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "rpc/channel.hpp"

namespace splitplan {
namespace {

constexpr std::array<std::string_view, 3> kRoleNames{"reader", "writer", "admin"};

std::string_view GetHeader(const grpc::ServerContextBase& context, std::string_view name) {
    const auto& headers = context.client_metadata();
    const auto header = headers.find({name.data(), name.size()});
    return header == headers.end() ? std::string_view()
                                   : std::string_view(header->second.data(), header->second.size());
}

jwt::algorithm::hs256 GetSigningAlgorithm(const proto::SecurityConfig& security) {
    if (security.token_secret().empty()) {
        throw Error(ErrorCode::kInvalidArgument, "security.token_secret is empty; set it to a random string");
    }
    return jwt::algorithm::hs256(security.token_secret());
}

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Role ParseRole(std::string_view name) {
    const auto* match = std::ranges::find(kRoleNames, name);
    if (match == kRoleNames.end()) {
        throw Error(ErrorCode::kInvalidArgument, "role \"{}\" is unknown; use reader, writer or admin", name);
    }
    return static_cast<Role>(match - kRoleNames.begin());
}

bool Principal::HasTableGrant(std::string_view table_name) const { return HasSnapshotGrant(table_name, UINT64_MAX); }

bool Principal::HasSnapshotGrant(std::string_view table_name, uint64_t snapshot_id) const {
    return std::ranges::any_of(granted_tables, [&](const std::string& grant) {
        if (!absl::EqualsIgnoreCase(grant, table_name)) {
            return grant == "*";
        }
        const auto first_id = first_snapshot_ids.find(grant);
        return first_id == first_snapshot_ids.end() || first_id->second <= snapshot_id;
    });
}

void Principal::RequireRole(Role required_role) const {
    if (role < required_role) {
        throw Error(ErrorCode::kPermissionDenied,
                    "user \"{}\" has role={}, but this operation requires role={}; use a token with that role", user,
                    GetRoleName(role), GetRoleName(required_role));
    }
}

void Principal::RequireTableGrant(std::string_view table_name) const {
    if (!HasTableGrant(table_name)) {
        throw Error(ErrorCode::kPermissionDenied,
                    "user \"{}\" has no grant on table \"{}\"; ask an admin to run `splitplan token grant`", user,
                    table_name);
    }
}

void Principal::RequireSnapshotGrant(std::string_view table_name, uint64_t snapshot_id) const {
    RequireTableGrant(table_name);
    if (!HasSnapshotGrant(table_name, snapshot_id)) {
        throw Error(ErrorCode::kPermissionDenied,
                    "the grant of user \"{}\" on table \"{}\" does not cover snapshot_id={}, which precedes the "
                    "table that was granted; use a token with the grant \"*\"",
                    user, table_name, snapshot_id);
    }
}

std::string SignToken(const std::string& token_id, const proto::SecurityConfig& security) {
    return jwt::create().set_id(token_id).sign(GetSigningAlgorithm(security));
}

std::string VerifyBearerToken(const grpc::ServerContextBase& context, const proto::SecurityConfig& security) {
    try {
        const auto token =
            jwt::decode(std::string(absl::StripPrefix(GetHeader(context, kAuthorizationHeader), kBearerPrefix)));
        jwt::verify().allow_algorithm(GetSigningAlgorithm(security)).verify(token);
        return token.get_id();
    } catch (const std::exception&) {
        throw Error(ErrorCode::kUnauthenticated,
                    "the token is malformed or was not issued by this cluster; check SPLITPLAN_TOKEN");
    }
}

void CheckCallerVersion(const grpc::ServerContextBase& context) {
    if (const std::string_view version = GetHeader(context, kProtocolVersionHeader);
        version != std::to_string(kProtocolVersion)) {
        throw Error(ErrorCode::kVersionMismatch,
                    "the caller has protocol_version={:.16}, but this server has protocol_version={}; install "
                    "splitplan {} on every client and node",
                    version.empty() ? "2 or earlier" : version, kProtocolVersion, SPLITPLAN_VERSION);
    }
}

void AuthenticateNode(const grpc::ServerContextBase& context, const proto::SecurityConfig& security) {
    const std::string_view secret = GetHeader(context, kClusterSecretHeader);
    if (secret.empty() || secret.size() != security.cluster_secret().size() ||
        CRYPTO_memcmp(secret.data(), security.cluster_secret().data(), secret.size()) != 0) {
        throw Error(ErrorCode::kUnauthenticated,
                    "the caller's security.cluster_secret is missing or wrong; clients must connect to a coordinator");
    }
}

}  // namespace splitplan
