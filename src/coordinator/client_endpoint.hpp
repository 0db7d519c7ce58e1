// The ports on which a coordinator serves clients and load balancers.
#pragma once

#include <atomic>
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
    /// Closes the health port, which makes load balancers move their clients, and asks those that connect directly to
    /// use another endpoint for their next calls. The client port is open afterwards, and no call is interrupted here.
    void DivertClients(std::string_view reason);

private:
    void OpenClientPort();

    const proto::NodeConfig& config_;
    std::vector<grpc::Service*> services_;
    std::atomic<bool> is_diverted_ = false;
    std::unique_ptr<grpc::Server> server_;
    std::optional<HealthServer> health_server_;
};

}  // namespace splitplan
