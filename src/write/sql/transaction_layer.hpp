// A transaction is an uncommitted layer on its pinned snapshot: a manifest that no catalog names, which holds the
// transaction's edits and the tables that result from them. Each statement stores a new one under the writer's lease.
#pragma once

#include "proto/transaction.pb.h"
#include "storage/database.hpp"
#include "storage/table_change.hpp"

namespace splitplan {

/// Returns the layer of `selector` on `base`. Throws LEASE_EXPIRED or PERMISSION_DENIED unless `user` holds its lease.
SnapshotPointer OpenLayer(Database& database, const std::shared_ptr<const Snapshot>& base,
                          const proto::SnapshotSelector& selector, const std::string& user);

/// Throws INVALID_ARGUMENT unless a coordinator has stored `layer` under `lease_id`, as an uncommitted layer.
proto::TransactionEdits ReadEdits(Database& database, const proto::SnapshotReference& layer, LeaseId lease_id);

/// A layer that is not `readable` only holds `edits`, which can then refer to later snapshots than `base`.
proto::SnapshotReference StoreLayer(Database& database, const PinnedSnapshot& base,
                                    const proto::TransactionEdits& edits, LeaseId lease_id, bool is_readable);

/// Returns the changes that apply `edits` to `parent`, with the drops last. `parent` must have each matched segment.
std::vector<TableChange> ListTableChanges(ManifestStore& manifests, const PinnedSnapshot& parent,
                                          const proto::TransactionEdits& edits, LeaseId lease_id);

/// Returns the table name of the first result of ListTableChanges, to which the commit's batch id belongs.
std::string GetFirstTableName(const proto::TransactionEdits& edits);

/// Returns the edit of `table`, which is in the snapshot or layer that results from `edits`. Adds it if necessary.
proto::TableEdit& EditTable(proto::TransactionEdits& edits, const proto::TableState& table);
/// Throws LIMIT_EXCEEDED if the transaction changes too many tables.
proto::TableEdit& AddTableEdit(proto::TransactionEdits& edits);

bool HaveSameSchema(const proto::TableSchema& left, const proto::TableSchema& right);

}  // namespace splitplan
