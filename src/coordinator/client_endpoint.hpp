// The ports on which a coordinator serves clients and load balancers.
#pragma once

#include <optional>

#include "rpc/health_server.hpp"
#include "rpc/server.hpp"

namespace splitplan {

/// Starts closed, and can be opened again after it was closed. Not thread-safe.
class ClientEndpoint {
public:
    ClientEndpoint(const proto::NodeConfig& config, std::vector<grpc::Service*> services)
        : config_(config), services_(std::move(services)) {}
    ClientEndpoint(const ClientEndpoint&) = delete;
    ClientEndpoint& operator=(const ClientEndpoint&) = delete;
    /// Lets the running calls finish for a few seconds.
    ~ClientEndpoint();

    /// Does nothing if the ports are open.
    void OpenPorts();
    /// Closes the connections too, so clients repeat their calls on another coordinator. Waits for the handlers.
    void ClosePorts(std::string_view reason);
    /// Like ClosePorts, but a call some seconds later reopens the client port, for the clients that have no
    /// alternative.
    void DivertClients(std::string_view reason);
    /// Makes load balancers move their clients. The client port is open afterwards, for those that connect directly.
    void CloseHealthPort(std::string_view reason);
    [[nodiscard]] bool IsServing() const { return server_ && !is_diverted_ && !is_unhealthy_; }

private:
    void OpenClientPort();

    const proto::NodeConfig& config_;
    std::vector<grpc::Service*> services_;
    std::unique_ptr<grpc::Server> server_;
    std::optional<HealthServer> health_server_;
    std::chrono::steady_clock::time_point close_time_;
    bool is_diverted_ = false;
    bool is_unhealthy_ = false;
};

}  // namespace splitplan
