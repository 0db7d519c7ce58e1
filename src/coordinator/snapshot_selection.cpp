#include "coordinator/snapshot_selection.hpp"

#include <duckdb/main/database.hpp>

#include "base/error.hpp"
#include "write/sql/transaction_layer.hpp"

namespace splitplan {
namespace {

std::shared_ptr<const Snapshot> PinMonotonicHead(Database& database, const proto::ClientSession& session,
                                                 std::chrono::nanoseconds batching_interval) {
    auto snapshot = database.PinPublishedHead(batching_interval);
    if (snapshot->GetId() < session.highest_snapshot_id()) {
        snapshot = database.PinHead();
    }
    if (const uint64_t head_id = snapshot->GetReference().snapshot_id(); head_id < session.highest_snapshot_id()) {
        throw Error(ErrorCode::kSnapshotNotFound,
                    "the head is snapshot_id={}, but this session has read snapshot_id={}, so the endpoint now serves "
                    "a different database; DETACH and ATTACH it again",
                    head_id, session.highest_snapshot_id());
    }
    return snapshot;
}

std::shared_ptr<const Snapshot> PinSnapshotAgain(Database& database, const proto::SnapshotReference& reference) {
    try {
        auto snapshot = database.PinSnapshot(reference.snapshot_id());
        if (snapshot->GetReference().manifest_digest() == reference.manifest_digest()) {
            return snapshot;
        }
    } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kSnapshotNotFound) {
            throw;
        }
    }
    throw Error(ErrorCode::kSnapshotExpired, "snapshot_id={} is no longer retained; run the query again",
                reference.snapshot_id());
}

}  // namespace

void CheckClientVersions(const proto::ClientSession& session) {
    const std::string_view duckdb_version = duckdb::DuckDB::LibraryVersion();
    if (session.protocol_version() != kProtocolVersion || session.duckdb_version() != duckdb_version) {
        throw Error(ErrorCode::kVersionMismatch,
                    "the client has protocol_version={} and DuckDB {:.32}, but the cluster has protocol_version={}; "
                    "install splitplan {} with DuckDB {}",
                    session.protocol_version(), session.duckdb_version(), kProtocolVersion, SPLITPLAN_VERSION,
                    duckdb_version);
    }
}

SelectedSnapshot SelectSnapshot(Database& database, const proto::SnapshotSelector& selector,
                                const proto::ClientSession& session, const std::string& user,
                                std::chrono::nanoseconds batching_interval) {
    SelectedSnapshot selected;
    if (selector.pin().pin_id().empty()) {
        selected.snapshot = selector.has_pin() ? PinSnapshotAgain(database, selector.pin().snapshot())
                                               : PinMonotonicHead(database, session, batching_interval);
        if (selector.retain_pin()) {
            selected.pin = database.CreateClientPin(*selected.snapshot, user);
        }
    } else {
        selected = {.snapshot = database.OpenClientPin(selector.pin(), user), .pin = selector.pin()};
    }
    *selected.pin.mutable_snapshot() = selected.snapshot->GetReference();
    if (selector.has_layer()) {
        selected.snapshot = OpenLayer(database, selected.snapshot, selector, user);
    }
    return selected;
}

}  // namespace splitplan
