// Keeps the parts of materialized views valid across a commit that deletes rows.
#pragma once

#include "storage/database.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

/// Adds an edit to `change` for each part from which its deleted rows can be removed. The work is proportional to those
/// rows and to the view segments that hold their groups. The commit discards the other parts that it affects, including
/// those whose edit fails or takes too long. `change` must have been prepared on `head`.
void CorrectViewParts(Database& database, const PinnedSnapshot& head, const RewriteClient& rewrites, LeaseId lease_id,
                      TableChange& change);

}  // namespace splitplan
