// The checks and the choice of snapshot that begin a client's call.
#pragma once

#include "storage/database.hpp"

namespace splitplan {

/// Throws VERSION_MISMATCH unless the client has this coordinator's protocol and DuckDB versions.
void CheckClientVersions(const proto::ClientSession& session);

struct SelectedSnapshot {
    std::shared_ptr<const Snapshot> snapshot;
    proto::Pin pin;
};

/// Pins the snapshot that `selector` names, or a head that is at least `session.highest_snapshot_id`.
/// With a layer, the result's pin is that of its base. See Database::PinPublishedHead for `batching_interval`.
SelectedSnapshot SelectSnapshot(Database& database, const proto::SnapshotSelector& selector,
                                const proto::ClientSession& session, const std::string& user,
                                std::chrono::nanoseconds batching_interval = {});

}  // namespace splitplan
