// Answers a load balancer's health checks.
#pragma once

#include <string>
#include <thread>

namespace splitplan {

inline constexpr std::string_view kHealthResponse = "serving";

/// Sends kHealthResponse on each TCP connection and closes it, without reading. It has its own thread and no TLS, so a
/// process whose gRPC threads are saturated still answers promptly, and a paused one does not.
class HealthServer {
public:
    explicit HealthServer(const std::string& address);
    HealthServer(const HealthServer&) = delete;
    HealthServer& operator=(const HealthServer&) = delete;
    ~HealthServer();

private:
    void AnswerConnections(const std::stop_token& stop_token) const;

    int descriptor_ = -1;
    std::jthread thread_;
};

}  // namespace splitplan
