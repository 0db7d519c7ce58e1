// Brings a restarted Garage node up to date, and reports missing replicas. See journal/object-store-durability.md.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "object_store/object_store.hpp"

namespace splitplan {

/// Calls a method of the node's administration API.
using GarageAdminCall = std::function<nlohmann::json(const std::string& method, const nlohmann::json& request)>;

/// Copies the metadata tables from the running peers, and then the blocks that they name. The work runs in Garage, so
/// a new instance continues that of an earlier one. Not thread-safe.
class GarageRepair {
public:
    GarageRepair(GarageAdminCall call_admin_api, std::unique_ptr<ObjectStore> object_store, size_t replication_factor);

    /// Idempotent. The tables include the access key, without which the node refuses S3 requests.
    void StartTableRepair();
    /// Starts the next step if the previous one has finished. Throws UNAVAILABLE until the node is up to date.
    void AdvanceRepair();
    /// Throws UNAVAILABLE if the node has no connection to one of its peers.
    void CheckPeers() const;
    /// Throws UNAVAILABLE if the node failed to fetch a block of an object, unless no replica has that block.
    void CheckBlocks() const;

private:
    /// `node` is "self" or "*". Returns the responses by node id, without the peers that are down.
    nlohmann::json CallNodes(const std::string& node, const std::string& method, const nlohmann::json& body) const;
    [[nodiscard]] bool HasStartedBlockRepair() const;
    void CheckWorkersIdle(const std::string& node, std::string_view name_part) const;

    GarageAdminCall call_admin_api_;
    std::unique_ptr<ObjectStore> object_store_;
    size_t replication_factor_;
    bool has_started_table_repair_ = false;
};

}  // namespace splitplan
