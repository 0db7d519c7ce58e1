// Decides which catalog member can start while the catalog has no quorum.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/catalog_member.pb.h"

namespace splitplan {

/// Given the `states` of all members, returns the name of the waiting member that starts next from its own disk.
///
/// Members start in descending order of their logs and only until a bare majority of voters runs, so every majority
/// includes the most advanced log. A member with an empty disk is returned only if the whole catalog is new.
std::optional<std::string> ChooseMemberToStart(const std::vector<proto::CatalogMemberState>& states);

}  // namespace splitplan
