// Node membership, recorded in the catalog under leases.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "catalog/etcd_client.hpp"
#include "proto/config.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

/// The version of the tasks and batches that nodes exchange. Clients do not depend on it.
inline constexpr uint32_t kExchangeVersion = 5;

/// The latest storage format that this release reads and writes. It also reads all earlier ones.
inline constexpr uint32_t kStorageFormatVersion = 4;

/// Returns the latest storage format that all registered nodes support.
uint32_t ReadSupportedFormatVersion(EtcdClient& client);

/// Throws VERSION_MISMATCH unless `exchange_version`, that of the node `node_name`, is kExchangeVersion.
void CheckExchangeVersion(std::string_view node_name, uint32_t exchange_version);

enum class NodeRole : uint8_t { kWorker, kCoordinator };

struct NodeDescription {
    std::string name;
    std::string address;
    uint32_t thread_count = 0;
    uint64_t memory_limit_bytes = 0;
    uint32_t exchange_version = kExchangeVersion;

    bool operator==(const NodeDescription&) const = default;
};

/// Keeps a node registered for this object's lifetime, and registers it again if its lease expires. The lease
/// lengthens with the number of nodes, which bounds the rate of renewals in the cluster. Thread-safe.
class NodeRegistration {
public:
    NodeRegistration(
        const proto::CatalogConfig& config, ChannelPool& channels, NodeDescription node,
        NodeRole role = NodeRole::kWorker, std::function<void()> on_registered = [] {});
    ~NodeRegistration();

private:
    struct State;
    std::unique_ptr<State> state_;
};

/// An eventually consistent view of the registered nodes of one role. A node whose lease has ended stays listed
/// while it confirms its membership, so a slow catalog does not remove running nodes. Thread-safe.
class NodeDirectory {
public:
    NodeDirectory(const proto::CatalogConfig& config, ChannelPool& channels, NodeRole role = NodeRole::kWorker);
    ~NodeDirectory();

    /// Returns the nodes sorted by name, without I/O. The pointer changes only when the nodes do.
    [[nodiscard]] std::shared_ptr<const std::vector<NodeDescription>> ListNodes() const;

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace splitplan
