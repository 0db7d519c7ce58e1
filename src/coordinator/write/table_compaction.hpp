// Plans merges, runs them on the workers and commits the results.
#pragma once

#include "coordinator/write/rewrite_client.hpp"
#include "proto/write.pb.h"
#include "storage/committer.hpp"
#include "storage/compaction_planner.hpp"

namespace splitplan {

/// Each commit preserves the table's rows, so an interruption loses only work. A merge that fails does not prevent the
/// others; its error is thrown after they are committed.
proto::CompactResponse CompactTable(Committer& committer, const RewriteClient& rewrites, const std::string& table_name,
                                    const CompactionPolicy& policy);

}  // namespace splitplan
