// Runs one etcd member such that an old or empty disk cannot lose acknowledged writes.
#pragma once

#include "proto/catalog_member.pb.h"

namespace splitplan {

/// Supervises etcd until a shutdown signal arrives.
///
/// A member cannot tell whether its disk is current, so every start is treated as suspect. If the other members have a
/// quorum, it moves its data aside and joins as a learner. Otherwise it waits until every member reports its log, and
/// starts when ChooseMemberToStart selects it.
void RunCatalogMember(const proto::CatalogMemberConfig& config);

}  // namespace splitplan
