#include "catalog/membership.hpp"

#include <mutex>

#include "base/periodic_task.hpp"
#include "catalog/renewed_lease.hpp"
#include "proto/catalog.pb.h"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kMinNodeLeaseTtl = 6s;
/// A node's lease lasts this fraction of lease_ttl_seconds, so a higher setting also lowers the rate of renewals.
constexpr int kNodeLeaseDivisor = 10;
constexpr auto kPollInterval = 200ms;
/// Bounds the load that one directory puts on the catalog.
constexpr auto kMinRefreshIntervalPerNode = 2ms;

std::string GetKeyPrefix(NodeRole role) { return role == NodeRole::kWorker ? "workers/" : "coordinators/"; }

}  // namespace

struct NodeRegistration::State {
    State(const proto::CatalogConfig& config, ChannelPool& channels, NodeDescription description, NodeRole node_role)
        : client(config, channels),
          node(std::move(description)),
          role(node_role),
          lease_ttl(std::max(kMinNodeLeaseTtl, std::chrono::seconds(config.lease_ttl_seconds()) / kNodeLeaseDivisor)) {}

    void EnsureRegistration() {
        if (lease && !lease->HasExpired()) {
            return;
        }
        proto::NodeRecord record;
        record.set_name(node.name);
        record.set_address(node.address);
        record.set_thread_count(node.thread_count);
        record.set_memory_limit_bytes(node.memory_limit_bytes);
        auto new_lease = std::make_unique<RenewedLease>(client, lease_ttl);
        client.PutValue(GetKeyPrefix(role) + node.name, record.SerializeAsString(), new_lease->GetId());
        lease = std::move(new_lease);
    }

    EtcdClient client;
    NodeDescription node;
    NodeRole role;
    std::chrono::seconds lease_ttl;
    std::unique_ptr<RenewedLease> lease;
    PeriodicTask task{"node registration", kPollInterval, [this] { EnsureRegistration(); }};
};

NodeRegistration::NodeRegistration(const proto::CatalogConfig& config, ChannelPool& channels, NodeDescription node,
                                   NodeRole role)
    : state_(std::make_unique<State>(config, channels, std::move(node), role)) {
    state_->task.RequestRun();
}

NodeRegistration::~NodeRegistration() { state_->client.DisableRetries(); }

struct NodeDirectory::State {
    State(const proto::CatalogConfig& config, ChannelPool& channels, NodeRole node_role)
        : client(config, channels), role(node_role) {}

    void RefreshNodes() {
        const auto now = std::chrono::steady_clock::now();
        if (now < next_refresh_time) {
            return;
        }
        auto new_nodes = std::make_shared<std::vector<NodeDescription>>();
        client.ScanRange(MakePrefixRange(GetKeyPrefix(role)), [&](const etcdserverpb::KeyValue& entry) {
            if (proto::NodeRecord record; record.ParseFromString(entry.value())) {
                new_nodes->emplace_back(record.name(), record.address(), record.thread_count(),
                                        record.memory_limit_bytes());
            }
            return true;
        });
        next_refresh_time = now + (kMinRefreshIntervalPerNode * std::ssize(*new_nodes));
        const std::scoped_lock lock(mutex);
        if (*nodes != *new_nodes) {
            nodes = std::move(new_nodes);
        }
    }

    EtcdClient client;
    NodeRole role;
    std::chrono::steady_clock::time_point next_refresh_time;
    std::mutex mutex;
    std::shared_ptr<const std::vector<NodeDescription>> nodes = std::make_shared<std::vector<NodeDescription>>();
    PeriodicTask task{"node directory refresh", kPollInterval, [this] { RefreshNodes(); }};
};

NodeDirectory::NodeDirectory(const proto::CatalogConfig& config, ChannelPool& channels, NodeRole role)
    : state_(std::make_unique<State>(config, channels, role)) {
    state_->task.RequestRun();
}

NodeDirectory::~NodeDirectory() { state_->client.DisableRetries(); }

std::shared_ptr<const std::vector<NodeDescription>> NodeDirectory::ListNodes() const {
    const std::scoped_lock lock(state_->mutex);
    return state_->nodes;
}

}  // namespace splitplan
