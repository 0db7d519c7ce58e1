// A client's current channel to a cluster, which is replaced when it fails, becomes silent or is diverted.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/support/channel_arguments.h>
#include <grpcpp/support/client_interceptor.h>

#include "base/failure_detector.hpp"
#include "base/mutex.hpp"

namespace splitplan {

using InterceptorFactories = std::vector<std::unique_ptr<grpc::experimental::ClientInterceptorFactoryInterface>>;

/// FailureDetector monitors every call on these channels, and a call that it stops fails as UNAVAILABLE. Must outlive
/// those calls. Thread-safe.
class ClientChannels {
public:
    using ChannelFactory = std::function<std::shared_ptr<grpc::Channel>(grpc::ChannelArguments, InterceptorFactories)>;

    struct Endpoint {
        std::string address;
        ChannelFactory create_channel;
    };

    struct Connection {
        size_t endpoint_index = 0;
        std::shared_ptr<grpc::Channel> channel;
    };

    /// `endpoint_index` is taken modulo the number of endpoints.
    ClientChannels(std::vector<Endpoint> endpoints, size_t endpoint_index);

    [[nodiscard]] const std::vector<Endpoint>& GetEndpoints() const { return endpoints_; }
    [[nodiscard]] std::shared_ptr<const Connection> GetCurrentConnection() const;
    /// Moves to the next endpoint if `connection` is current.
    void RecordFailure(const Connection& connection);

private:
    class MonitoredConnection;

    std::shared_ptr<MonitoredConnection> CreateConnection(size_t endpoint_index);
    void ReplaceConnection(const Connection& old_connection, std::shared_ptr<const Connection> new_connection);

    const std::vector<Endpoint> endpoints_;
    mutable Mutex mutex_;
    std::shared_ptr<const Connection> current_connection_ ABSL_GUARDED_BY(mutex_);
    FailureDetector detector_;
};

}  // namespace splitplan
