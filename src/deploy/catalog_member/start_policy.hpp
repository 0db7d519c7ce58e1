// Decides which catalog members run while the catalog has no quorum.
//
// At most a bare majority runs, and it includes the most advanced log of any voter, so every quorum includes that log.
// Such a majority can fail to form a quorum if etcd's member list was changing. Its other member is then exchanged.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/catalog_member.pb.h"

namespace splitplan {

/// Given the `states` of all members, returns the name of the waiting member that starts next from its own disk. A
/// member with an empty disk is returned only if the whole catalog is new, or to vote for the most advanced log.
std::optional<std::string> ChooseMemberToStart(const std::vector<proto::CatalogMemberState>& states);

/// Returns the name of the running member that a waiting one can replace, if a majority runs.
std::optional<std::string> ChooseMemberToStop(const std::vector<proto::CatalogMemberState>& states);

}  // namespace splitplan
