// The effect of CREATE, DROP and ALTER TABLE on the edits of a transaction.
#pragma once

#include "proto/transaction.pb.h"
#include "rpc/authentication.hpp"
#include "storage/pinned_snapshot.hpp"

namespace splitplan {

/// Checks `statement` against `snapshot`, which results from `edits`, and applies all of it except its rows. Returns
/// the edit of its table, or null if IF EXISTS or IF NOT EXISTS leaves it without an effect.
proto::TableEdit* BeginStatement(const PinnedSnapshot& snapshot, const Principal& principal,
                                 const proto::WriteStatement& statement, proto::TransactionEdits& edits);

}  // namespace splitplan
