#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <filesystem>
#include <future>

#include "proto/catalog_member.grpc.pb.h"
#include "rpc/address.hpp"
#include "rpc/authentication.hpp"
#include "rpc/server.hpp"
#include "rpc/socket_options.hpp"
#include "rpc/unary_call.hpp"
#include "unit/error_matchers.hpp"
#include "unit/reserved_port.hpp"

namespace splitplan {
namespace {

constexpr auto kMethod = &proto::CatalogMemberService::Stub::GetMemberState;

class RpcTest : public testing::Test, public proto::CatalogMemberService::Service {
public:
    RpcTest() {
        security.set_cluster_secret("cluster-secret");
        security.set_token_secret("token-secret");
        server = StartInternalServer(port.GetAddress(), security, {this});
    }

    grpc::Status GetMemberState(grpc::ServerContext* context, const proto::GetMemberStateRequest* /*request*/,
                                proto::CatalogMemberState* response) override {
        return HandleCall([&] { response->set_name(handler(*context)); });
    }

    std::string CallAsNode(const proto::SecurityConfig& caller_security) const {
        return CallUnaryMethod(ChannelPool(caller_security).GetChannel(port.GetAddress()), "server", kMethod, {},
                               std::chrono::minutes(1))
            .name();
    }

    std::string CallAsUser(const std::string& endpoints) const {
        ClusterConnection connection({.endpoints = endpoints, .token = SignToken("analyst", security)});
        return CallCoordinator(connection, kMethod, {}).name();
    }

    proto::SecurityConfig security;
    std::function<std::string(const grpc::ServerContext&)> handler;
    ReservedPort port;
    std::unique_ptr<grpc::Server> server;
};

TEST_F(RpcTest, InternalServiceRequiresClusterSecret) {
    handler = [&](const auto& context) {
        AuthenticateNode(context, security);
        return "accepted";
    };
    proto::SecurityConfig other_security;
    other_security.set_cluster_secret("another-secret");
    EXPECT_EQ(CallAsNode(security), "accepted");
    EXPECT_THAT([&] { CallAsNode(other_security); }, ThrowsErrorCode(ErrorCode::kUnauthenticated));
    EXPECT_THAT([&] { CallAsNode({}); }, ThrowsErrorCode(ErrorCode::kUnauthenticated));
    EXPECT_THAT([&] { CallAsUser(port.GetAddress()); }, ThrowsErrorCode(ErrorCode::kUnauthenticated));
}

TEST_F(RpcTest, ClientFailsOverToListeningEndpoint) {
    handler = [&](const auto& context) { return VerifyBearerToken(context, security); };
    const ReservedPort closed_port;
    // The first endpoint is random.
    for (int index = 0; index < 16; ++index) {
        EXPECT_EQ(CallAsUser(closed_port.GetAddress() + ", " + port.GetAddress()), "analyst");
    }
}

TEST_F(RpcTest, ClientLeavesADivertedServerOnlyForAnotherEndpoint) {
    struct DivertedService final : proto::CatalogMemberService::Service {
        grpc::Status GetMemberState(grpc::ServerContext* /*context*/, const proto::GetMemberStateRequest* /*request*/,
                                    proto::CatalogMemberState* response) override {
            response->set_name("diverted");
            return grpc::Status::OK;
        }
    } service;
    const ReservedPort diverted_port;
    const std::atomic<bool> is_diverted = true;
    const auto diverted_server = StartClientServer(diverted_port.GetAddress(), security, {&service}, &is_diverted);
    handler = [](const auto&) { return "healthy"; };
    const auto call_twice = [](const std::string& endpoints) {
        ClusterConnection connection({.endpoints = endpoints, .token = "token"});
        CallCoordinator(connection, kMethod, {});
        return CallCoordinator(connection, kMethod, {}).name();
    };
    EXPECT_EQ(call_twice(diverted_port.GetAddress()), "diverted");
    // The first endpoint is random.
    for (int index = 0; index < 16; ++index) {
        EXPECT_EQ(call_twice(diverted_port.GetAddress() + "," + port.GetAddress()), "healthy");
    }
}

TEST_F(RpcTest, ClientRepeatsOnlyUnavailableCalls) {
    std::atomic<int> call_count = 0;
    handler = [&](const auto&) -> std::string {
        throw Error(++call_count < 3 ? ErrorCode::kUnavailable : ErrorCode::kOverloaded, "injected");
    };
    EXPECT_THAT([&] { CallAsUser(port.GetAddress()); }, ThrowsErrorCode(ErrorCode::kOverloaded));
    EXPECT_EQ(call_count, 3);
}

TEST_F(RpcTest, FailoverTimeoutRestartsOnlyWhenRequested) {
    ClusterConnection connection({.endpoints = port.GetAddress(), .token = "token"}, std::chrono::seconds(0));
    int call_count = 0;
    const auto fail_call = [&](const auto&, const auto&) { throw Error(ErrorCode::kUnavailable, "{}", ++call_count); };
    EXPECT_THAT([&] { connection.CallWithFailover(fail_call, [&] { return call_count <= 5; }); },
                ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_EQ(call_count, 7);
}

TEST_F(RpcTest, ClientSocketLimitsUnsentBytes) {
    handler = [](const auto&) { return ""; };
    ClusterConnection connection({.endpoints = port.GetAddress(), .token = "token"});
    CallCoordinator(connection, kMethod, {});
    std::vector<int> limits;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
        socklen_t byte_count = sizeof(int);
        getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &limits.emplace_back(),
                   &byte_count);
    }
    EXPECT_THAT(limits, testing::Contains(kMaxUnsentBytes));
}

TEST_F(RpcTest, LongErrorKeepsItsCode) {
    for (const char byte : {'a', '\x80', '\xff'}) {
        handler = [&](const auto&) -> std::string {
            throw Error(ErrorCode::kQueryFailed, "{}", std::string(1 << 20, byte));
        };
        EXPECT_THAT([&] { CallAsNode(security); }, ThrowsErrorCode(ErrorCode::kQueryFailed));
    }
}

TEST_F(RpcTest, PlaintextIsRefusedOffLoopback) {
    const std::string address = std::format("0.0.0.0:{}", ParseAddress(port.GetAddress()).port);
    EXPECT_THAT([&] { StartClientServer(address, security, {}); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
    EXPECT_THAT([&] { StartInternalServer(address, security, {}); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
    EXPECT_THAT([&] { ChannelPool(security).GetChannel(address); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
}

TEST(KeepaliveTest, CallFailsBeforeItsDeadlineWhenPeerStopsResponding) {
    const ReservedPort port;
    ASSERT_EQ(listen(port.GetDescriptor(), 1), 0);
    auto connection = std::async(std::launch::async, [&] {
        constexpr std::array<char, 9> kEmptySettingsFrame{0, 0, 0, 4};
        const int descriptor = accept4(port.GetDescriptor(), nullptr, nullptr, SOCK_CLOEXEC);
        send(descriptor, kEmptySettingsFrame.data(), kEmptySettingsFrame.size(), 0);
        return descriptor;
    });
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + std::chrono::seconds(50));
    proto::CatalogMemberState response;
    proto::CatalogMemberService::Stub stub(ChannelPool({}).GetChannel(port.GetAddress()));
    EXPECT_EQ(stub.GetMemberState(&context, {}, &response).error_code(), grpc::StatusCode::UNAVAILABLE);
    close(connection.get());
}

TEST_F(RpcTest, InternalServerPingsAnIdleConnection) {
    using namespace std::string_view_literals;
    // The preface, an empty SETTINGS frame, and the acknowledgement of the server's settings.
    constexpr auto kHandshake = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0\0\0\0\4\1\0\0\0\0"sv;
    constexpr auto kPingHeader = "\0\0\x08\6\0\0\0\0\0"sv;
    sockaddr address{};
    socklen_t address_size = sizeof(address);
    getsockname(port.GetDescriptor(), &address, &address_size);
    const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    ASSERT_EQ(connect(descriptor, &address, address_size), 0);
    send(descriptor, kHandshake.data(), kHandshake.size(), 0);
    std::string received_bytes;
    for (char byte = 0; !received_bytes.ends_with(kPingHeader) && recv(descriptor, &byte, 1, 0) == 1;) {
        received_bytes += byte;
    }
    EXPECT_TRUE(received_bytes.ends_with(kPingHeader));
    close(descriptor);
}

TEST(AddressTest, ClassifiesLoopbackHosts) {
    for (const char* address : {"127.0.0.1:1", "127.9.8.7:1", "localhost:1", "[::1]:1"}) {
        EXPECT_TRUE(IsLoopbackHost(ParseAddress(address).host)) << address;
    }
    for (const char* host : {"0.0.0.0", "::", "127.0.0.1.invalid", "localhost.invalid"}) {
        EXPECT_FALSE(IsLoopbackHost(host)) << host;
    }
}

TEST(AddressTest, RefusesMalformedAddresses) {
    for (const char* address : {"", "host", ":1", "host:", "host:65536", "host:-1", "https://host:1"}) {
        EXPECT_THAT([&] { ParseAddress(address); }, ThrowsErrorCode(ErrorCode::kInvalidArgument)) << address;
    }
}

}  // namespace
}  // namespace splitplan
