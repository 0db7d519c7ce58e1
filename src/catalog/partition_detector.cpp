#include "catalog/partition_detector.hpp"

#include <random>

#include "base/error.hpp"
#include "rpc/authentication.hpp"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kMaxSuccessInterval = 1s;
constexpr auto kProbeTimeout = 750ms;
constexpr auto kPeerTimeout = 1s;
/// A pause of this process can make one probe time out.
constexpr int kProbeCount = 2;
/// An overload of this node or of the catalog also delays the peer's answer, and so extends the timeout.
constexpr int kPeerLatencyFactor = 4;

}  // namespace

bool PartitionDetector::DetectPartition(std::vector<NodeDescription> coordinators) {
    const auto success_time = client_.GetLastSuccessTime();
    if (success_time < detection_time_) {
        return !client_.ProbeMembers(kProbeTimeout);
    }
    std::erase_if(coordinators, [&](const NodeDescription& node) { return node.name == config_.name(); });
    if (coordinators.empty() || Clock::now() - success_time < kMaxSuccessInterval) {
        return false;
    }
    const auto peer_latency = MeasurePeerLatency(coordinators[std::random_device()() % coordinators.size()]);
    if (!peer_latency) {
        return false;
    }
    for (int probe_index = 0; probe_index < kProbeCount; ++probe_index) {
        if (client_.ProbeMembers(kProbeTimeout + (kPeerLatencyFactor * *peer_latency)) ||
            client_.GetLastSuccessTime() != success_time) {
            return false;
        }
    }
    detection_time_ = Clock::now();
    return true;
}

grpc::Status PartitionDetector::ProbeCatalog(grpc::ServerContext* context,
                                             const proto::ProbeCatalogRequest* /*request*/,
                                             proto::ProbeCatalogResponse* /*response*/) {
    return HandleCall([&] {
        AuthenticateNode(*context, config_.security());
        if (!client_.ProbeMembers(kProbeTimeout)) {
            throw Error(ErrorCode::kUnavailable, "{} cannot read the catalog within timeout={}", config_.name(),
                        kProbeTimeout);
        }
    });
}

std::optional<PartitionDetector::Clock::duration> PartitionDetector::MeasurePeerLatency(const NodeDescription& peer) {
    const auto start_time = Clock::now();
    try {
        CallUnaryMethod(channels_.GetChannel(peer.address), peer.name, &proto::CatalogProbeService::Stub::ProbeCatalog,
                        {}, kPeerTimeout);
    } catch (const Error&) {
        return std::nullopt;
    }
    return Clock::now() - start_time;
}

}  // namespace splitplan
