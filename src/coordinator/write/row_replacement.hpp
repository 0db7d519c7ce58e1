// Deletes the rows that match a predicate and adds new segments in one commit.
#pragma once

#include "coordinator/write/rewrite_client.hpp"
#include "storage/committer.hpp"

namespace splitplan {

/// Commits `append` together with the deletion. Serializable: the predicate applies to every row of the commit's
/// parent snapshot, including rows committed while this call runs.
proto::CommitRecord ReplaceRows(Committer& committer, const RewriteClient& rewrites, const WriteIdentity& write,
                                const TableChange& append, const std::string& predicate);

}  // namespace splitplan
