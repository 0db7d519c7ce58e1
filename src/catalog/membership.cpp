#include "catalog/membership.hpp"

#include <algorithm>
#include <bit>
#include <future>
#include <map>
#include <mutex>

#include "base/backoff.hpp"
#include "base/error.hpp"
#include "base/periodic_task.hpp"
#include "catalog/renewed_lease.hpp"
#include "proto/catalog.grpc.pb.h"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kMinNodeLeaseTtl = 6s;
/// With four renewals per lease, the nodes of one role renew at most 85 times a second.
constexpr uint64_t kNodesPerMinLeaseTtl = 128;
/// The node count is too low while many nodes start together, and after an overloaded catalog has lost leases.
constexpr auto kInitialLeaseTtl = 48s;
constexpr auto kMaxUnloadedLatency = 100ms;
constexpr auto kPollInterval = 200ms;
/// Bounds the load that one directory puts on the catalog.
constexpr auto kMinRefreshIntervalPerNode = 2ms;
constexpr auto kConfirmationTimeout = 5s;

std::string GetKeyPrefix(NodeRole role) { return role == NodeRole::kWorker ? "workers/" : "coordinators/"; }

/// Powers of two keep a growing cluster from replacing its leases often.
std::chrono::seconds GetNodeLeaseTtl(uint64_t node_count) {
    return kMinNodeLeaseTtl * std::bit_ceil((node_count / kNodesPerMinLeaseTtl) + 1);
}

proto::NodeRecord MakeNodeRecord(const NodeDescription& node) {
    proto::NodeRecord record;
    record.set_name(node.name);
    record.set_address(node.address);
    record.set_thread_count(node.thread_count);
    record.set_memory_limit_bytes(node.memory_limit_bytes);
    record.set_exchange_version(node.exchange_version);
    record.set_format_version(kStorageFormatVersion);
    return record;
}

/// The result is true if the node confirms its membership.
std::future<bool> RequestConfirmation(ChannelPool& channels, const NodeDescription& node) {
    struct Call {
        proto::NodeRecord request;
        std::unique_ptr<proto::MembershipService::Stub> stub;
        grpc::ClientContext context;
        proto::ConfirmMembershipResponse response;
        std::promise<bool> is_confirmed;
    };
    const auto call = std::make_shared<Call>(MakeNodeRecord(node),
                                             proto::MembershipService::NewStub(channels.GetChannel(node.address)));
    auto result = call->is_confirmed.get_future();
    call->context.set_deadline(std::chrono::system_clock::now() + kConfirmationTimeout);
    call->stub->async()->ConfirmMembership(
        &call->context, &call->request, &call->response,
        [call](const grpc::Status& status) { call->is_confirmed.set_value(status.ok()); });
    return result;
}

}  // namespace

uint32_t ReadSupportedFormatVersion(EtcdClient& client) {
    uint32_t format_version = kStorageFormatVersion;
    for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kWorker}) {
        client.ScanRange(MakePrefixRange(GetKeyPrefix(role)), [&](const etcdserverpb::KeyValue& entry) {
            if (proto::NodeRecord record; record.ParseFromString(entry.value())) {
                format_version = std::clamp(record.format_version(), 1U, format_version);
            }
            return true;
        });
    }
    return format_version;
}

void CheckExchangeVersion(std::string_view node_name, uint32_t exchange_version) {
    if (exchange_version != kExchangeVersion) {
        throw Error(ErrorCode::kVersionMismatch,
                    "{} has exchange_version={}, but another node of the cluster has exchange_version={}; "
                    "run the same release on all coordinators and workers",
                    node_name, exchange_version, kExchangeVersion);
    }
}

struct NodeRegistration::State {
    State(const proto::CatalogConfig& config, ChannelPool& channels, NodeDescription description, NodeRole node_role,
          std::function<void()> callback)
        : client(config, channels, CatalogTraffic::kBackground),
          node(std::move(description)),
          role(node_role),
          on_registered(std::move(callback)) {}

    void EnsureRegistration() {
        if (!is_registered || lease->HasExpired()) {
            ReplaceLease(std::max(lease_ttl, kInitialLeaseTtl));
            node_count = 0;
        } else if (std::chrono::steady_clock::now() < next_count_time) {
            return;
        }
        const auto start_time = std::chrono::steady_clock::now();
        const int64_t previous_count = std::exchange(node_count, client.CountKeys(MakePrefixRange(GetKeyPrefix(role))));
        const auto ttl = GetNodeLeaseTtl(node_count);
        const bool is_count_reliable =
            node_count == previous_count && std::chrono::steady_clock::now() - start_time < kMaxUnloadedLatency;
        if (ttl > lease_ttl || (ttl < lease_ttl && is_count_reliable)) {
            ReplaceLease(ttl);
        }
        next_count_time = std::chrono::steady_clock::now() + AddJitter(ttl);
    }

    void ReplaceLease(std::chrono::seconds ttl) {
        // A write that throws can have attached the key to `new_lease`, whose revocation then deletes it.
        is_registered = false;
        auto new_lease = std::make_unique<RenewedLease>(client, ttl);
        client.PutValue(GetKeyPrefix(role) + node.name, MakeNodeRecord(node).SerializeAsString(), new_lease->GetId());
        lease = std::move(new_lease);
        lease_ttl = ttl;
        is_registered = true;
        on_registered();
    }

    EtcdClient client;
    NodeDescription node;
    NodeRole role;
    std::function<void()> on_registered;
    bool is_registered = false;
    int64_t node_count = 0;
    std::chrono::steady_clock::time_point next_count_time;
    std::chrono::seconds lease_ttl{0};
    std::unique_ptr<RenewedLease> lease;
    PeriodicTask task{"node registration", kPollInterval, [this] { EnsureRegistration(); }};
};

NodeRegistration::NodeRegistration(const proto::CatalogConfig& config, ChannelPool& channels, NodeDescription node,
                                   NodeRole role, std::function<void()> on_registered)
    : state_(std::make_unique<State>(config, channels, std::move(node), role, std::move(on_registered))) {
    state_->task.RequestRun();
}

NodeRegistration::~NodeRegistration() { state_->client.DisableRetries(); }

struct NodeDirectory::State {
    State(const proto::CatalogConfig& config, ChannelPool& channel_pool, NodeRole node_role)
        : channels(channel_pool), client(config, channel_pool), role(node_role) {}

    void RefreshNodes() {
        const auto now = std::chrono::steady_clock::now();
        if (now < next_refresh_time) {
            return;
        }
        auto new_nodes = std::make_shared<std::vector<NodeDescription>>();
        client.ScanRange(MakePrefixRange(GetKeyPrefix(role)), [&](const etcdserverpb::KeyValue& entry) {
            if (proto::NodeRecord record; record.ParseFromString(entry.value())) {
                new_nodes->emplace_back(record.name(), record.address(), record.thread_count(),
                                        record.memory_limit_bytes(), record.exchange_version());
            }
            return true;
        });
        RetainRunningNodes(*new_nodes);
        next_refresh_time = now + (kMinRefreshIntervalPerNode * std::ssize(*new_nodes));
        const std::scoped_lock lock(mutex);
        if (*nodes != *new_nodes) {
            nodes = std::move(new_nodes);
        }
    }

    /// Adds each listed node that `new_nodes` lacks, until a call to it has failed.
    void RetainRunningNodes(std::vector<NodeDescription>& new_nodes) {
        std::vector<NodeDescription> missing_nodes;
        std::ranges::set_difference(*nodes, new_nodes, std::back_inserter(missing_nodes), {}, &NodeDescription::name,
                                    &NodeDescription::name);
        auto previous_confirmations = std::exchange(confirmations, {});
        for (const NodeDescription& node : missing_nodes) {
            auto& confirmation = previous_confirmations[node.name];
            if (confirmation.valid() && confirmation.wait_for(0s) == std::future_status::ready && !confirmation.get()) {
                continue;
            }
            confirmations[node.name] =
                confirmation.valid() ? std::move(confirmation) : RequestConfirmation(channels, node);
            new_nodes.push_back(node);
        }
        std::ranges::sort(new_nodes, {}, &NodeDescription::name);
    }

    ChannelPool& channels;
    EtcdClient client;
    NodeRole role;
    std::map<std::string, std::future<bool>> confirmations;  ///< By node name.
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
