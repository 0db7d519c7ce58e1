#include "coordinator/health_monitor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/error.hpp"
#include "rpc/authentication.hpp"
#include "rpc/unary_call.hpp"

namespace splitplan {

HealthMonitor::HealthMonitor(proto::SecurityConfig security, ChannelPool& channels, PeerLister list_peers,
                             std::vector<std::unique_ptr<HealthCheck>> checks)
    : security_(std::move(security)), channels_(channels), list_peers_(std::move(list_peers)) {
    for (auto& check : checks) {
        CheckState& state = states_.emplace_back(std::move(check), std::random_device()());
        const HealthCheck::Options& options = state.check->GetOptions();
        round_tasks_.emplace_back(options.name + " check", options.round_interval, [this, &state] { RunRound(state); });
    }
}

const HealthCheck::Options* HealthMonitor::FindFault() const {
    const auto state = std::ranges::find_if(states_, [](const CheckState& item) { return item.has_fault.load(); });
    return state == states_.end() ? nullptr : &state->check->GetOptions();
}

grpc::Status HealthMonitor::CheckHealth(grpc::ServerContext* context, const proto::CheckHealthRequest* request,
                                        proto::HealthReport* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, security_);
        const auto state = std::ranges::find(states_, request->check_name(),
                                             [](const CheckState& item) { return item.check->GetOptions().name; });
        if (state == states_.end()) {
            throw Error(ErrorCode::kUnavailable, "the coordinator does not run check_name={}", request->check_name());
        }
        if (const auto* fault = FindFault(); fault != nullptr && !state->check->GetOptions().is_essential) {
            throw Error(ErrorCode::kUnavailable, "the coordinator has a fault of check_name={}", fault->name);
        }
        *response = state->check->ReportHealth();
    });
}

void HealthMonitor::RunRound(CheckState& state) {
    const HealthCheck::Options& options = state.check->GetOptions();
    state.confirmed_round_count =
        CompareWithPeer(state) ? std::min(state.confirmed_round_count + 1, options.round_count) : 0;
    const auto now = std::chrono::steady_clock::now();
    const bool is_confirmed = state.confirmed_round_count == options.round_count;
    if (is_confirmed) {
        state.recovery_time = now + options.recovery_delay;
    }
    state.has_fault = is_confirmed || now < state.recovery_time;
}

bool HealthMonitor::CompareWithPeer(CheckState& state) {
    HealthCheck& check = *state.check;
    if (state.has_fault && check.GetOptions().is_essential) {
        return check.SuspectFault() && check.ConfirmFault({}, {});
    }
    const std::vector<NodeDescription> peers = list_peers_();
    if (peers.empty() || !check.SuspectFault()) {
        return false;
    }
    const NodeDescription& peer = peers[state.peer_index % peers.size()];
    proto::CheckHealthRequest request;
    request.set_check_name(check.GetOptions().name);
    const auto start_time = std::chrono::steady_clock::now();
    proto::HealthReport report;
    try {
        report = CallUnaryMethod(channels_.GetChannel(peer.address), peer.name,
                                 &proto::HealthService::Stub::CheckHealth, request, check.GetOptions().peer_timeout);
    } catch (const Error& error) {
        spdlog::debug("no peer confirms the fault of check_name={}: {}", request.check_name(), error.what());
        ++state.peer_index;
        return false;
    }
    const bool is_confirmed = check.ConfirmFault(report, std::chrono::steady_clock::now() - start_time);
    state.peer_index += is_confirmed ? 0 : 1;
    return is_confirmed;
}

}  // namespace splitplan
