#include "rpc/server.hpp"

#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>

#include "base/error.hpp"
#include "base/file.hpp"
#include "proto/probe.grpc.pb.h"
#include "rpc/address.hpp"
#include "rpc/authentication.hpp"
#include "rpc/call_metrics.hpp"
#include "rpc/status.hpp"
#include "rpc/transport.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

/// Cancels the calls of a caller that is gone. Nothing waits for this timeout, so it is longer than the caller's.
constexpr KeepalivePolicy kServerKeepalive{.interval = 10s, .timeout = 20s};
/// gRPC ends a handler thread when this many are idle. Its default of 2 creates a thread for most concurrent calls.
constexpr int kMaxIdleThreadCount = 64;

class ProbeService final : public proto::ProbeService::Service {
    grpc::Status Probe(grpc::ServerContext* /*context*/, const proto::ProbeMessage* /*request*/,
                       proto::ProbeMessage* /*response*/) override {
        return grpc::Status::OK;
    }

    grpc::Status CheckVersion(grpc::ServerContext* context, const proto::ProbeMessage* /*request*/,
                              proto::ProbeMessage* /*response*/) override {
        return HandleCall([&] { CheckCallerVersion(*context); });
    }
};

class DiversionInterceptor final : public grpc::experimental::Interceptor {
    void Intercept(grpc::experimental::InterceptorBatchMethods* methods) override {
        if (methods->QueryInterceptionHookPoint(grpc::experimental::InterceptionHookPoints::PRE_SEND_STATUS)) {
            methods->GetSendTrailingMetadata()->emplace(kDiversionTrailer, "1");
        }
        methods->Proceed();
    }
};

class DiversionInterceptorFactory final : public grpc::experimental::ServerInterceptorFactoryInterface {
public:
    explicit DiversionInterceptorFactory(const std::atomic<bool>& is_diverted) : is_diverted_(is_diverted) {}

    grpc::experimental::Interceptor* CreateServerInterceptor(grpc::experimental::ServerRpcInfo* /*info*/) override {
        return is_diverted_ ? new DiversionInterceptor : nullptr;
    }

private:
    const std::atomic<bool>& is_diverted_;
};

std::shared_ptr<grpc::ServerCredentials> CreateCredentials(const std::string& address,
                                                           const proto::SecurityConfig& security,
                                                           grpc_ssl_client_certificate_request_type request_type) {
    if (security.certificate_file().empty()) {
        RequireLoopbackAddress(address);
        return grpc::InsecureServerCredentials();
    }
    grpc::SslServerCredentialsOptions options(request_type);
    options.pem_root_certs = ReadFile(security.ca_file());
    options.pem_key_cert_pairs.push_back(
        {.private_key = ReadFile(security.private_key_file()), .cert_chain = ReadFile(security.certificate_file())});
    return grpc::SslServerCredentials(options);
}

std::unique_ptr<grpc::Server> StartServer(const std::string& address,
                                          const std::shared_ptr<grpc::ServerCredentials>& credentials,
                                          const std::vector<grpc::Service*>& services, bool pings_idle_connections,
                                          const std::atomic<bool>* is_diverted = nullptr) {
    grpc::ServerBuilder builder;
    builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, pings_idle_connections ? 1 : 0);
    for (const auto& [name, value] : GetTransportArguments(kServerKeepalive)) {
        builder.AddChannelArgument(name, value);
    }
    builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
    builder.SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, kMaxIdleThreadCount);
    std::vector<std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface>> interceptors;
    interceptors.push_back(CreateMetricsInterceptorFactory());
    if (is_diverted != nullptr) {
        interceptors.push_back(std::make_unique<DiversionInterceptorFactory>(*is_diverted));
    }
    builder.experimental().SetInterceptorCreators(std::move(interceptors));
    builder.AddListeningPort(GetListenAddress(address), credentials);
    for (auto* service : services) {
        builder.RegisterService(service);
    }
    auto server = builder.BuildAndStart();
    if (!server) {
        throw Error(ErrorCode::kUnavailable,
                    "cannot listen on address {}; check that the port is free and the certificate is valid", address);
    }
    return server;
}

}  // namespace

std::unique_ptr<grpc::Server> StartClientServer(const std::string& address, const proto::SecurityConfig& security,
                                                std::vector<grpc::Service*> services,
                                                const std::atomic<bool>* is_diverted) {
    static auto* const probe_service = new ProbeService;
    services.push_back(probe_service);
    return StartServer(address, CreateCredentials(address, security, GRPC_SSL_DONT_REQUEST_CLIENT_CERTIFICATE),
                       services, /*pings_idle_connections=*/false, is_diverted);
}

std::unique_ptr<grpc::Server> StartInternalServer(const std::string& address, const proto::SecurityConfig& security,
                                                  const std::vector<grpc::Service*>& services) {
    // Overlay networks and firewalls discard the state of a silent path, which delays the next call on it.
    return StartServer(address,
                       CreateCredentials(address, security, GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY),
                       services, /*pings_idle_connections=*/true);
}

}  // namespace splitplan
