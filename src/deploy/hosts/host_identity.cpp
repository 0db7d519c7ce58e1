#include "deploy/hosts/host_identity.hpp"

#include <absl/cleanup/cleanup.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/polling.hpp"
#include "deploy/launcher/topology.hpp"
#include "rpc/address.hpp"

namespace splitplan {
namespace {

constexpr timeval kSocketTimeout{.tv_sec = 1, .tv_usec = 0};
constexpr int kAcceptTimeoutMilliseconds = 200;
constexpr int kMaxAcceptCount = 16;

bool IsInterfaceAddress(const addrinfo& address) {
    const int descriptor = socket(address.ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    const absl::Cleanup close_socket = [&] { close(descriptor); };
    // An address that is in use is local too.
    return bind(descriptor, address.ai_addr, address.ai_addrlen) == 0 || errno == EADDRINUSE;
}

std::string AcceptAndReceive(int listener, size_t byte_count) {
    const int connection = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC);
    const absl::Cleanup close_socket = [&] { close(connection); };
    setsockopt(connection, SOL_SOCKET, SO_RCVTIMEO, &kSocketTimeout, sizeof(kSocketTimeout));
    std::string content(byte_count, '\0');
    content.resize(std::max<ssize_t>(0, recv(connection, content.data(), content.size(), MSG_WAITALL)));
    return content;
}

/// Returns true if a connection to `address`, which has `port`, arrives at this machine, as it can through a NAT.
bool IsForwardedAddress(const addrinfo& address, uint16_t port) {
    const int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    const int client = socket(address.ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    const absl::Cleanup close_sockets = [&] {
        close(listener);
        close(client);
    };
    const int is_enabled = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &kSocketTimeout, sizeof(kSocketTimeout));
    const sockaddr_in any_address{.sin_family = AF_INET, .sin_port = htons(port)};
    const std::string nonce = GenerateRandomId();
    if (bind(listener, reinterpret_cast<const sockaddr*>(&any_address), sizeof(any_address)) != 0 ||
        listen(listener, SOMAXCONN) != 0 || connect(client, address.ai_addr, address.ai_addrlen) != 0 ||
        send(client, nonce.data(), nonce.size(), MSG_NOSIGNAL) != std::ssize(nonce)) {
        return false;
    }
    // Other hosts connect to this port too.
    pollfd request{.fd = listener, .events = POLLIN};
    for (int count = 0; count < kMaxAcceptCount && poll(&request, 1, kAcceptTimeoutMilliseconds) == 1; ++count) {
        if (AcceptAndReceive(listener, nonce.size()) == nonce) {
            return true;
        }
    }
    return false;
}

bool IsOwnAddress(const Address& address) {
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* results = nullptr;
    if (getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &results) != 0) {
        return false;
    }
    const absl::Cleanup free_results = [&] { freeaddrinfo(results); };
    for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
        if (IsInterfaceAddress(*result) || IsForwardedAddress(*result, address.port)) {
            return true;
        }
    }
    return false;
}

}  // namespace

void CheckDirectoryOwner(const proto::HostBundle& bundle, const std::filesystem::path& data_directory) {
    std::string other_host;
    for (const auto& node : bundle.topology().nodes()) {
        if ((node.role() == proto::Node::catalog || node.role() == proto::Node::object_store) &&
            std::filesystem::exists(data_directory / node.name())) {
            if (node.host() == bundle.host()) {
                return;
            }
            other_host = node.host();
        }
    }
    if (!other_host.empty()) {
        throw Error(ErrorCode::kInvalidArgument,
                    "--data-dir \"{}\" belongs to host {}, but --bundle is that of host {}; pass this host's bundle",
                    data_directory.native(), other_host, bundle.host());
    }
}

void WaitForHostName(const proto::HostBundle& bundle, const ProcessTable& processes, std::chrono::seconds timeout) {
    std::optional<Address> address;
    for (const auto& node : bundle.topology().nodes()) {
        if (node.host() == bundle.host()) {
            if (processes.IsNodeRunning(node.name())) {
                return;
            }
            const bool has_client_port = node.role() != proto::Node::worker;
            address = ParseAddress(GetAddress(node, has_client_port ? PortKind::kClient : PortKind::kInternal));
        }
    }
    if (address && !WaitUntil([&] { return IsOwnAddress(*address); }, timeout)) {
        throw Error(ErrorCode::kUnavailable,
                    "--bundle is that of host {}, and that name does not lead to this machine after timeout={}; pass "
                    "this host's bundle, or correct the name's address",
                    bundle.host(), timeout);
    }
}

}  // namespace splitplan
