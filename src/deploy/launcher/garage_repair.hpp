// Brings a restarted Garage node up to date, and reports missing replicas. See
// journal/bugs/interrupted_catch_up_counts_as_complete.md.
#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <string>

#include "deploy/launcher/garage_counters.hpp"
#include "object_store/object_store.hpp"

namespace splitplan {

/// Calls a method of the node's administration API.
using GarageAdminCall = std::function<nlohmann::json(const std::string& method, const nlohmann::json& request)>;

struct GarageRepairOptions {
    std::string node_id;
    std::map<std::string, std::string> metrics_address_by_id;  ///< Of the topology's nodes, including this one.
    size_t replication_factor = 0;
    std::filesystem::path progress_path;  ///< The caller must remove it whenever the node starts.
};

/// Copies the metadata tables from the running peers, and then the blocks that they name. The work runs in Garage, so
/// a new instance continues that of an earlier one. Not thread-safe.
class GarageRepair {
public:
    GarageRepair(GarageAdminCall call_admin_api, std::unique_ptr<ObjectStore> object_store,
                 GarageRepairOptions options);

    /// The tables include the access key, without which the node refuses S3 requests.
    void StartTableRepair() const;
    /// Returns true if every node answers and none has an object.
    [[nodiscard]] bool IsStoreEmpty();
    /// Starts the next step if the previous one has finished. Throws UNAVAILABLE until the node has everything that
    /// its connected peers had. Returns true if it has by now copied from all peers, as their metrics prove.
    /// Invokes `reconnect_peers` after a failed call between two nodes.
    bool AdvanceRepair(const std::function<void()>& reconnect_peers);
    /// Throws UNAVAILABLE if the node has no connection to one of its peers.
    void CheckPeers() const;
    /// Like CheckPeers, but calls every host, because Garage notices a lost one only after several seconds.
    void ProbePeers() const;
    /// Throws UNAVAILABLE if the node failed to fetch a block of an object, unless no replica has that block.
    void CheckBlocks() const;
    /// Returns the connected nodes whose tables stay smaller than another's. Returns none if the tables are sharded.
    [[nodiscard]] std::set<std::string> FindLaggingNodes();

private:
    struct Progress;
    using CountersById = std::map<std::string, GarageCounters>;

    /// Adds the nodes that joined the layout after this host received its topology.
    void AddLayoutNodes();
    void SaveProgress(const Progress& progress) const;
    void StartTablePass(Progress& progress, const std::set<std::string>& node_ids) const;
    /// Throws UNAVAILABLE while the pass runs. Returns the counters after it, or nullopt if it may have missed entries.
    [[nodiscard]] std::optional<CountersById> FinishTablePass(const CountersById& initial_counters) const;
    [[nodiscard]] bool IsTablePassComplete(CountersById before, CountersById after) const;
    void StartBlockPass(Progress& progress, const CountersById& counters) const;
    void CheckBlockPass(const Progress& progress) const;

    /// `node` is an id, "self" or "*". Returns the responses by node id, without the peers that are down.
    nlohmann::json CallNodes(const std::string& node, const std::string& method, const nlohmann::json& body) const;
    [[nodiscard]] std::set<std::string> ListConnectedNodes() const;
    /// Returns only the table sizes of a peer that serves no metrics, such as one of storage format version 1.
    [[nodiscard]] CountersById FetchCounters(const std::set<std::string>& node_ids) const;
    /// Fetches the counters that have metrics again, and throws UNAVAILABLE if one of those nodes no longer serves
    /// them.
    [[nodiscard]] CountersById RefreshCounters(CountersById counters) const;
    [[nodiscard]] size_t CountBlockRepairs() const;
    /// Returns the nodes that answered.
    std::set<std::string> CheckWorkersIdle(const std::string& node, std::string_view name_part) const;

    GarageAdminCall call_admin_api_;
    std::unique_ptr<ObjectStore> object_store_;
    GarageRepairOptions options_;
};

}  // namespace splitplan
