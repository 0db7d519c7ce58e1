#include "coordinator/connectivity_detector.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "object_store/http_client.hpp"
#include "rpc/authentication.hpp"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 2s;
/// Allows for one retransmission of the SYN.
constexpr auto kConnectionTimeout = 2s;
constexpr auto kConnectivityTimeout = 5s;
constexpr size_t kMaxProbedAddressCount = 4;
/// Every round but the first fails on an address that the peer has just reached, so the end of an outage cannot count.
constexpr uint64_t kMinFailedRoundCount = 3;

}  // namespace

bool RoleProbe::ProbeAddresses(std::vector<std::string> addresses) {
    std::ranges::shuffle(addresses, std::minstd_rand(std::random_device()()));
    {
        const MutexLock lock(mutex_);
        if (const auto preferred = std::ranges::find(addresses, preferred_address_); preferred != addresses.end()) {
            std::iter_swap(addresses.begin(), preferred);
        }
        addresses.resize(std::min(addresses.size(), is_reachable_ ? 1 : kMaxProbedAddressCount));
    }
    std::atomic<const std::string*> reached_address = nullptr;
    RunParallelLoop(addresses.size(), kMaxProbedAddressCount, [&](size_t index) {
        if (CanConnect(addresses[index], kConnectionTimeout)) {
            reached_address = &addresses[index];
        }
    });
    const MutexLock lock(mutex_);
    is_reachable_ = reached_address != nullptr;
    if (is_reachable_) {
        preferred_address_ = *reached_address;
    }
    return is_reachable_ || addresses.empty();
}

std::optional<std::string> RoleProbe::ConfirmAddress() const {
    std::optional<std::string> address;
    if (const MutexLock lock(mutex_); is_reachable_) {
        address = preferred_address_;
    }
    return address && CanConnect(*address, kConnectionTimeout) ? address : std::nullopt;
}

void RoleProbe::SetPreferredAddress(const std::string& address) {
    const MutexLock lock(mutex_);
    if (!is_reachable_) {
        preferred_address_ = address;
    }
}

ConnectivityDetector::ConnectivityDetector(const proto::NodeConfig& config, ChannelPool& channels,
                                           const NodeDirectory& workers, const NodeDirectory& coordinators)
    : config_(config),
      channels_(channels),
      workers_(workers),
      coordinators_(coordinators),
      comparison_task_("connectivity comparison", kRoundInterval,
                       [this] { failed_round_count_ = CompareConnectivity() ? failed_round_count_ + 1 : 0; }) {}

bool ConnectivityDetector::IsPartitioned() const { return failed_round_count_ >= kMinFailedRoundCount; }

bool ConnectivityDetector::CompareConnectivity() {
    std::vector<NodeDescription> peers = *coordinators_.ListNodes();
    std::erase_if(peers, [&](const NodeDescription& node) { return node.name == config_.name(); });
    if (peers.empty() || config_.coordinator().health_address().empty()) {
        return false;
    }
    std::vector<std::string> worker_addresses;
    std::ranges::transform(*workers_.ListNodes(), std::back_inserter(worker_addresses), &NodeDescription::address);
    const auto& endpoints = config_.object_store().endpoints();
    if (worker_probe_.ProbeAddresses(std::move(worker_addresses)) &&
        object_store_probe_.ProbeAddresses({endpoints.begin(), endpoints.end()})) {
        return false;
    }
    const NodeDescription& peer = peers[peer_index_ % peers.size()];
    try {
        const auto response =
            CallUnaryMethod(channels_.GetChannel(peer.address), peer.name,
                            &proto::ConnectivityService::Stub::ProbeConnectivity, {}, kConnectivityTimeout);
        worker_probe_.SetPreferredAddress(response.worker_address());
        object_store_probe_.SetPreferredAddress(response.object_store_endpoint());
        return true;
    } catch (const Error& error) {
        spdlog::debug("cannot compare connectivity: {}", error.what());
        ++peer_index_;
        return false;
    }
}

grpc::Status ConnectivityDetector::ProbeConnectivity(grpc::ServerContext* context,
                                                     const proto::ProbeConnectivityRequest* /*request*/,
                                                     proto::ProbeConnectivityResponse* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, config_.security());
        const auto worker_address = is_serving_ ? worker_probe_.ConfirmAddress() : std::nullopt;
        const auto endpoint = worker_address ? object_store_probe_.ConfirmAddress() : std::nullopt;
        if (!worker_address || !endpoint) {
            throw Error(ErrorCode::kUnavailable,
                        "{} accepts no clients, or cannot connect to a worker and the object store within timeout={}",
                        config_.name(), kConnectionTimeout);
        }
        response->set_worker_address(*worker_address);
        response->set_object_store_endpoint(*endpoint);
    });
}

}  // namespace splitplan
