// Accepts connections, and supervises their threads.
#pragma once

#include <list>
#include <thread>

#include "gateway/client_connection.hpp"
#include "gateway/engine/task_helpers.hpp"

namespace splitplan {

/// Each connection has a thread. Not thread-safe.
class GatewayServer {
public:
    /// Starts to listen.
    explicit GatewayServer(const GatewayOptions& options);
    GatewayServer(const GatewayServer&) = delete;
    GatewayServer& operator=(const GatewayServer&) = delete;
    /// Cancels all statements and closes all connections.
    ~GatewayServer();

    [[nodiscard]] uint16_t GetPort() const { return listener_.GetPort(); }
    /// The shutdown signals must be blocked.
    void ServeUntilShutdownSignal();

private:
    struct ConnectionThread {
        std::shared_ptr<ClientConnection> connection;
        std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
        bool is_terminated = false;
        std::future<void> result;
    };

    /// Waits for a new connection or for the end of one. Terminates those whose clients have left.
    void PollSockets();
    void AcceptConnections();
    void SuperviseConnections();
    void CancelStatement(uint64_t cancellation_key);

    SocketListener listener_;
    GatewayResources resources_;
    TaskHelpers task_helpers_;
    Mutex mutex_;
    std::map<uint64_t, std::shared_ptr<ClientConnection>> connections_by_key_ ABSL_GUARDED_BY(mutex_);
    std::list<ConnectionThread> threads_;
};

}  // namespace splitplan
