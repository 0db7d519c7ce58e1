// A client's endpoint and credentials, and the profiles in which a user saves them.
#pragma once

#include <filesystem>
#include <string>

namespace splitplan {

inline constexpr auto kDefaultProfileName = "default";

struct ClientOptions {
    std::string endpoints;  ///< Comma-separated host:port list.
    std::string token;
    std::string ca_file;
    std::string profile;
};

/// Fills the empty fields from `saved`, unless `options` has other endpoints, which must not receive the saved token.
ClientOptions MergeSavedOptions(ClientOptions options, const ClientOptions& saved);

/// Fills the empty fields from, in order: the profile that `profile` or SPLITPLAN_PROFILE names; SPLITPLAN_ENDPOINT,
/// SPLITPLAN_TOKEN and SPLITPLAN_CA_FILE; the default profile.
ClientOptions ResolveClientOptions(ClientOptions options);

/// Returns the path of the profile, which only its owner can read.
std::filesystem::path SaveProfile(const std::string& name, const ClientOptions& options);

}  // namespace splitplan
