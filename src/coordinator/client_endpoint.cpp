#include "coordinator/client_endpoint.hpp"

#include <spdlog/spdlog.h>

namespace splitplan {

ClientEndpoint::~ClientEndpoint() {
    constexpr std::chrono::seconds kDrainTimeout{5};
    if (server_) {
        server_->Shutdown(std::chrono::system_clock::now() + kDrainTimeout);
    }
}

void ClientEndpoint::OpenPorts() {
    const proto::CoordinatorConfig& coordinator = config_.coordinator();
    if (!health_server_ && !coordinator.health_address().empty()) {
        health_server_.emplace(coordinator.health_address());
    }
    OpenClientPort();
    is_diverted_ = false;
}

void ClientEndpoint::DivertClients(std::string_view reason) {
    if (!is_diverted_.exchange(true)) {
        spdlog::warn("closing health_address={}: {}", config_.coordinator().health_address(), reason);
    }
    health_server_.reset();
    OpenClientPort();
}

void ClientEndpoint::OpenClientPort() {
    const proto::CoordinatorConfig& coordinator = config_.coordinator();
    if (!server_) {
        server_ = StartClientServer(coordinator.client_address(), config_.security(), services_, &is_diverted_);
        spdlog::info("coordinator is serving: client_address={}", coordinator.client_address());
    }
}

void ClientEndpoint::ClosePorts(std::string_view reason) {
    health_server_.reset();
    if (const auto server = std::move(server_)) {
        spdlog::warn("closing client_address={}: {}", config_.coordinator().client_address(), reason);
        server->Shutdown(gpr_inf_past(GPR_CLOCK_MONOTONIC));
    }
}

}  // namespace splitplan
