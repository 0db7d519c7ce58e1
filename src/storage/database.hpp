// A coordinator's handle on the layered database: the catalog's head and pins, and the manifests in the object store.
#pragma once

#include <memory>
#include <vector>

#include "object_store/object_store.hpp"
#include "rpc/channel.hpp"
#include "storage/snapshot.hpp"

namespace splitplan {

/// Thread-safe.
class Database {
public:
    Database(const proto::CatalogConfig& config, ChannelPool& channels, ObjectStore& object_store,
             const std::string& node_name = "coordinator");
    ~Database();

    /// Pins a head that includes every commit acknowledged before this call. Concurrent calls share a transaction.
    std::shared_ptr<const Snapshot> PinHead();
    /// Throws SNAPSHOT_NOT_FOUND if `snapshot_id` is above the head or below the garbage collection horizon.
    std::shared_ptr<const Snapshot> PinSnapshot(uint64_t snapshot_id);

    /// Creates a pin that a client holds across calls and coordinators.
    proto::Pin CreateClientPin(const Snapshot& snapshot, const std::string& user);
    /// Throws SNAPSHOT_EXPIRED if `pin` has expired or does not belong to `user`.
    std::shared_ptr<const Snapshot> OpenClientPin(const proto::Pin& pin, const std::string& user);
    void RenewClientPin(const proto::Pin& pin, const std::string& user);
    void ReleaseClientPin(const proto::Pin& pin, const std::string& user);

    /// Returns the retained snapshots in ascending order.
    std::vector<proto::SnapshotDescription> ListSnapshots();

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace splitplan
