#include "rpc/channel.hpp"

#include <absl/log/globals.h>
#include <absl/strings/str_split.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/support/client_interceptor.h>

#include <algorithm>
#include <map>
#include <random>

#include "base/backoff.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "base/retry_budget.hpp"
#include "rpc/address.hpp"
#include "rpc/authentication.hpp"
#include "rpc/socket_options.hpp"
#include "rpc/transport.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using Header = std::pair<std::string, std::string>;

constexpr auto kInitialBackoff = 20ms;
constexpr auto kMaxBackoff = 500ms;

struct ConnectionPolicy {
    KeepalivePolicy keepalive;
    /// gRPC multiplies the delay between connection attempts by 1.6 and adds 20% of jitter.
    std::chrono::milliseconds initial_backoff = kInitialBackoff;
    std::chrono::milliseconds max_backoff = kMaxBackoff;
};

constexpr ConnectionPolicy kNodePolicy{.keepalive = {.interval = 2s, .timeout = 5s}};
/// A client's ping can wait in the queue of a slow link.
constexpr ConnectionPolicy kClientPolicy{.keepalive = {.interval = 3s, .timeout = 10s}};
constexpr ConnectionPolicy kBackgroundPolicy{
    .keepalive = {.interval = 2s, .timeout = 20s}, .initial_backoff = 100ms, .max_backoff = 2s};
/// Applies until an endpoint has accepted a connection, so that a wrong endpoint is reported quickly.
constexpr auto kFirstConnectionTimeout = 2s;
constexpr size_t kMinAttemptCount = 3;
/// An unreachable endpoint fails sooner, so only slower attempts can end a call before it has tried every endpoint.
constexpr auto kMinChargedAttemptDuration = 20s;

class HeaderInterceptor final : public grpc::experimental::Interceptor {
public:
    explicit HeaderInterceptor(const Header& header) : header_(header) {}

    void Intercept(grpc::experimental::InterceptorBatchMethods* methods) override {
        if (methods->QueryInterceptionHookPoint(
                grpc::experimental::InterceptionHookPoints::PRE_SEND_INITIAL_METADATA)) {
            methods->GetSendInitialMetadata()->insert(header_);
            methods->GetSendInitialMetadata()->emplace(kProtocolVersionHeader, std::to_string(kProtocolVersion));
        }
        methods->Proceed();
    }

private:
    const Header& header_;
};

/// Adds one header and the protocol version to every call. Unlike gRPC's call credentials, it also works on a plaintext
/// channel.
class HeaderInterceptorFactory final : public grpc::experimental::ClientInterceptorFactoryInterface {
public:
    explicit HeaderInterceptorFactory(Header header) : header_(std::move(header)) {}

    grpc::experimental::Interceptor* CreateClientInterceptor(grpc::experimental::ClientRpcInfo* /*info*/) override {
        return new HeaderInterceptor(header_);
    }

private:
    Header header_;
};

/// A socket's path is limited to 107 bytes, so a descriptor stands for its directory.
std::string MakeTarget(const std::string& address) {
    if (!address.starts_with(kUnixSocketScheme)) {
        return "dns:///" + address;
    }
    static std::mutex mutex;
    static auto& directories = *new std::map<std::filesystem::path, File>();  // A channel can be in use during exit.
    const std::filesystem::path path = address.substr(kUnixSocketScheme.size());
    const std::scoped_lock lock(mutex);
    const File& directory = directories.try_emplace(path.parent_path(), path.parent_path(), O_PATH).first->second;
    return std::format("unix:/proc/self/fd/{}/{}", directory.GetDescriptor(), path.filename().native());
}

std::shared_ptr<grpc::Channel> CreateAuthenticatedChannel(const std::string& address,
                                                          const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                                          Header header, const ConnectionPolicy& policy,
                                                          grpc::ChannelArguments arguments = {},
                                                          InterceptorFactories interceptors = {}) {
    for (const auto& [name, value] : GetTransportArguments(policy.keepalive)) {
        arguments.SetInt(name, value);
    }
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
    arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
    arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
    arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, static_cast<int>(policy.initial_backoff.count()));
    arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, static_cast<int>(policy.max_backoff.count()));
    // Despite its name, this argument is the timeout of one connection attempt.
    arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, static_cast<int>(policy.keepalive.timeout.count()));
    interceptors.push_back(std::make_unique<HeaderInterceptorFactory>(std::move(header)));
    return grpc::experimental::CreateCustomChannelWithInterceptors(MakeTarget(address), credentials, arguments,
                                                                   std::move(interceptors));
}

void LimitDownloadWindow(grpc::ChannelArguments& arguments) {
    constexpr int kDownloadWindowBytes = 8 << 20;
    // gRPC's adaptive window grows with scheduling delays, so a paused reader could receive most of a large result.
    arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
    arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kDownloadWindowBytes);
}

Header CreateAuthorizationHeader(const std::string& token) {
    if (token.empty()) {
        throw Error(ErrorCode::kUnauthenticated, "no token was given; set SPLITPLAN_TOKEN");
    }
    // gRPC aborts the process on a header value with such characters.
    if (!std::ranges::all_of(token, absl::ascii_isgraph)) {
        throw Error(ErrorCode::kUnauthenticated,
                    "the token contains whitespace or non-ASCII characters; check SPLITPLAN_TOKEN");
    }
    return {std::string(kAuthorizationHeader), std::string(kBearerPrefix) + token};
}

/// Without `ca_file`, a loopback endpoint is plaintext and any other is verified against the default root certificates.
std::shared_ptr<grpc::ChannelCredentials> CreateClientCredentials(const Address& address, const std::string& ca_file) {
    if (!ca_file.empty()) {
        return grpc::SslCredentials({.pem_root_certs = ReadFile(ca_file)});
    }
    return IsLoopbackHost(address.host) ? grpc::InsecureChannelCredentials() : grpc::SslCredentials({});
}

std::vector<ClientChannels::Endpoint> ParseEndpoints(const ClientOptions& options) {
    // gRPC would print each failed handshake to the user's terminal; the call's error reports it.
    absl::SetMinLogLevel(absl::LogSeverityAtLeast::kError);
    const std::vector<std::string> addresses =
        absl::StrSplit(options.endpoints, absl::ByAnyChar(", "), absl::SkipEmpty());
    if (addresses.empty()) {
        throw Error(ErrorCode::kInvalidArgument,
                    "no endpoint was given; pass host:port, set SPLITPLAN_ENDPOINT or run `splitplan profile save`");
    }
    const Header header = CreateAuthorizationHeader(options.token);
    const std::string ca_file = options.ca_file;
    std::vector<ClientChannels::Endpoint> endpoints;
    for (const auto& address : addresses) {
        const auto credentials = CreateClientCredentials(ParseAddress(address), ca_file);
        endpoints.emplace_back(address, [=](grpc::ChannelArguments arguments, InterceptorFactories interceptors) {
            LimitDownloadWindow(arguments);
            return CreateAuthenticatedChannel(address, credentials, header, kClientPolicy, arguments,
                                              std::move(interceptors));
        });
    }
    return endpoints;
}

}  // namespace

// A random first endpoint spreads clients over the coordinators.
ClusterConnection::ClusterConnection(const ClientOptions& partial_options, std::chrono::seconds failover_timeout)
    : failover_timeout_(failover_timeout),
      channels_(ParseEndpoints(ResolveClientOptions(partial_options)), std::random_device()()) {}

ClusterConnection::ClusterConnection(const ClusterConnection& other, size_t endpoint_offset)
    : failover_timeout_(other.failover_timeout_),
      channels_(other.channels_.GetEndpoints(),
                other.channels_.GetCurrentConnection()->endpoint_index + endpoint_offset),
      has_connected_(other.has_connected_.load()) {}

void ClusterConnection::CallWithFailover(
    const std::function<void(const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint)>& call,
    const std::function<bool()>& restarts_timeout) {
    const auto& endpoints = channels_.GetEndpoints();
    Backoff backoff(kInitialBackoff, kMaxBackoff);
    std::chrono::steady_clock::time_point first_failure_time;
    RetryBudget budget;
    for (size_t attempt_count = 1;; ++attempt_count) {
        const auto start_time = std::chrono::steady_clock::now();
        const auto connection = channels_.GetCurrentConnection();
        try {
            call(connection->channel, endpoints[connection->endpoint_index].address);
            has_connected_ = true;
            return;
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kUnavailable && error.GetCode() != ErrorCode::kCommitResultUnknown) {
                throw;
            }
            // A channel is idle after it loses an established connection, but not after it fails to connect.
            if (const auto state = connection->channel->GetState(false);
                state == GRPC_CHANNEL_READY || state == GRPC_CHANNEL_IDLE) {
                has_connected_ = true;
            }
            channels_.RecordFailure(*connection);
            const auto now = std::chrono::steady_clock::now();
            if (attempt_count == 1 || (restarts_timeout && restarts_timeout())) {
                first_failure_time = now;
                attempt_count = 1;
                budget = {};
            }
            const bool has_budget =
                now - start_time < kMinChargedAttemptDuration || budget.ChargeFailedAttempt(now - start_time);
            if ((!has_budget || attempt_count >= std::max(kMinAttemptCount, endpoints.size())) &&
                now - first_failure_time >= (has_connected_ ? failover_timeout_ : kFirstConnectionTimeout)) {
                throw;
            }
        }
        if (attempt_count % endpoints.size() == 0) {
            backoff.WaitBeforeRetry();
        }
    }
}

ChannelPool::ChannelPool(const proto::SecurityConfig& security) : cluster_secret_(security.cluster_secret()) {
    if (!security.certificate_file().empty()) {
        tls_credentials_ = grpc::SslCredentials({.pem_root_certs = ReadFile(security.ca_file()),
                                                 .pem_private_key = ReadFile(security.private_key_file()),
                                                 .pem_cert_chain = ReadFile(security.certificate_file())});
    }
}

std::shared_ptr<grpc::Channel> ChannelPool::GetChannel(const std::string& address) {
    const std::scoped_lock lock(mutex_);
    auto& channel = channels_[address];
    if (!channel) {
        grpc::ChannelArguments arguments;
        ConfigureNodeSockets(arguments, socket_counts_[address] = std::make_shared<std::atomic<uint64_t>>());
        channel =
            CreateAuthenticatedChannel(address, GetCredentials(address),
                                       {std::string(kClusterSecretHeader), cluster_secret_}, kNodePolicy, arguments);
    }
    return channel;
}

std::shared_ptr<grpc::Channel> ChannelPool::GetStreamChannel(const std::string& address) {
    const std::scoped_lock lock(mutex_);
    auto& channel = stream_channels_[address];
    if (!channel) {
        channel = CreateAuthenticatedChannel(address, GetCredentials(address),
                                             {std::string(kClusterSecretHeader), cluster_secret_}, kNodePolicy);
    }
    return channel;
}

uint64_t ChannelPool::CountConnectionAttempts(const std::string& address) {
    const std::scoped_lock lock(mutex_);
    const auto entry = socket_counts_.find(address);
    return entry == socket_counts_.end() ? 0 : entry->second->load();
}

std::shared_ptr<grpc::Channel> ChannelPool::CreateBackgroundChannel(const std::string& address) const {
    return CreateAuthenticatedChannel(address, GetCredentials(address),
                                      {std::string(kClusterSecretHeader), cluster_secret_}, kBackgroundPolicy);
}

std::shared_ptr<grpc::ChannelCredentials> ChannelPool::GetCredentials(const std::string& address) const {
    if (tls_credentials_) {
        return tls_credentials_;
    }
    if (!address.starts_with(kUnixSocketScheme)) {
        RequireLoopbackAddress(address);
    }
    return grpc::InsecureChannelCredentials();
}

}  // namespace splitplan
