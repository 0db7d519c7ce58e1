#include "rpc/client_channels.hpp"

#include <grpc/grpc.h>

#include <format>
#include <random>

#include "base/tcp_statistics.hpp"
#include "proto/probe.grpc.pb.h"
#include "rpc/socket_options.hpp"
#include "rpc/transport.hpp"

namespace splitplan {
namespace {

using grpc::experimental::InterceptionHookPoints;

class MonitoringInterceptor final : public grpc::experimental::Interceptor {
public:
    MonitoringInterceptor(FailureDetector& detector, std::shared_ptr<Peer> peer, grpc::ClientContext& context,
                          std::function<void()> on_diverted)
        : context_(context),
          on_diverted_(std::move(on_diverted)),
          monitored_call_(std::in_place, detector, std::move(peer)) {}

    void Intercept(grpc::experimental::InterceptorBatchMethods* methods) override {
        if (methods->QueryInterceptionHookPoint(InterceptionHookPoints::PRE_SEND_INITIAL_METADATA)) {
            // The context releases its own reference before it destroys its interceptors.
            grpc_call_ref(context_.c_call());
            const std::shared_ptr<grpc_call> call(context_.c_call(), grpc_call_unref);
            on_stop_.emplace(monitored_call_->GetStopToken(), [call] {
                grpc_call_cancel_with_status(call.get(), GRPC_STATUS_UNAVAILABLE,
                                             "the connection answers no probe, but a new one does", nullptr);
            });
        }
        if (methods->QueryInterceptionHookPoint(InterceptionHookPoints::POST_RECV_STATUS)) {
            if (methods->GetRecvTrailingMetadata()->contains(kDiversionTrailer)) {
                on_diverted_();
            }
            monitored_call_.reset();
        }
        methods->Proceed();
    }

private:
    grpc::ClientContext& context_;
    std::function<void()> on_diverted_;
    std::optional<FailureDetector::Call> monitored_call_;
    std::optional<std::stop_callback<std::function<void()>>> on_stop_;
};

class MonitoringInterceptorFactory final : public grpc::experimental::ClientInterceptorFactoryInterface {
public:
    MonitoringInterceptorFactory(FailureDetector& detector, std::weak_ptr<Peer> peer, std::function<void()> on_diverted)
        : detector_(detector), peer_(std::move(peer)), on_diverted_(std::move(on_diverted)) {}

    grpc::experimental::Interceptor* CreateClientInterceptor(grpc::experimental::ClientRpcInfo* info) override {
        auto peer = peer_.lock();
        const bool is_probe = info->method() == std::format("/{}/Probe", proto::ProbeService::service_full_name());
        return !peer || is_probe
                   ? nullptr
                   : new MonitoringInterceptor(detector_, std::move(peer), *info->client_context(), on_diverted_);
    }

private:
    FailureDetector& detector_;
    std::weak_ptr<Peer> peer_;
    std::function<void()> on_diverted_;  ///< Runs only while a call keeps `peer_` alive.
};

}  // namespace

class ClientChannels::MonitoredConnection final : public Peer, public Connection {
public:
    explicit MonitoredConnection(ClientChannels& channels) : channels_(channels) {}

    bool SendProbe(const std::stop_token& stop_token) override {
        grpc::ClientContext context;
        const std::stop_callback cancel_call(stop_token, [&] { context.TryCancel(); });
        proto::ProbeMessage response;
        const grpc::Status status = proto::ProbeService::Stub(channel).Probe(&context, {}, &response);
        return status.ok() || status.error_code() == grpc::StatusCode::UNIMPLEMENTED;  // From an older coordinator.
    }

    /// A load balancer can give each new connection another coordinator, including the silent one.
    std::vector<std::shared_ptr<Peer>> ListAlternatives() override {
        return {channels_.CreateConnection(endpoint_index + 1),
                channels_.CreateConnection(endpoint_index + channels_.endpoints_.size() - 1),
                channels_.CreateConnection(endpoint_index)};
    }

    /// Most silences are short pauses that all sessions of a coordinator see at once, and each round would add three
    /// handshakes per session to its backlog. The jitter spreads the rounds of a longer pause.
    FailureDetector::Clock::duration ChooseRoundDelay() override {
        return std::chrono::milliseconds(300 + (std::random_device()() % 200));
    }

    void FailOver(const std::shared_ptr<Peer>& alternative) override {
        channels_.ReplaceConnection(*this, std::static_pointer_cast<MonitoredConnection>(alternative));
    }

    uint64_t CountTransferredBytes() override {
        const TcpStatistics statistics = GetTcpStatistics(*descriptor);
        return statistics.received_bytes + (statistics.acknowledged_bytes / kAcknowledgementUnit);
    }

    /// Of the channel's last socket. If it was closed and reused, its counters can only delay a failover.
    const std::shared_ptr<std::atomic<int>> descriptor = std::make_shared<std::atomic<int>>(-1);

private:
    /// The kernel of a paused process still acknowledges probes and other small requests.
    static constexpr uint64_t kAcknowledgementUnit = 4096;

    ClientChannels& channels_;
};

ClientChannels::ClientChannels(std::vector<Endpoint> endpoints, size_t endpoint_index)
    : endpoints_(std::move(endpoints)) {
    current_connection_ = CreateConnection(endpoint_index);
}

std::shared_ptr<const ClientChannels::Connection> ClientChannels::GetCurrentConnection() const {
    const MutexLock lock(mutex_);
    return current_connection_;
}

void ClientChannels::RecordFailure(const Connection& connection) {
    if (endpoints_.size() > 1) {
        ReplaceConnection(connection, CreateConnection(connection.endpoint_index + 1));
    }
}

std::shared_ptr<ClientChannels::MonitoredConnection> ClientChannels::CreateConnection(size_t endpoint_index) {
    auto connection = std::make_shared<MonitoredConnection>(*this);
    grpc::ChannelArguments arguments;
    ConfigureClientSockets(arguments, connection->descriptor);
    InterceptorFactories interceptors;
    interceptors.push_back(std::make_unique<MonitoringInterceptorFactory>(
        detector_, connection, [this, &diverted_connection = *connection] { RecordFailure(diverted_connection); }));
    connection->endpoint_index = endpoint_index % endpoints_.size();
    connection->channel = endpoints_[connection->endpoint_index].create_channel(arguments, std::move(interceptors));
    return connection;
}

void ClientChannels::ReplaceConnection(const Connection& old_connection,
                                       std::shared_ptr<const Connection> new_connection) {
    const MutexLock lock(mutex_);
    if (current_connection_.get() == &old_connection) {
        current_connection_.swap(new_connection);
    }
}

}  // namespace splitplan
