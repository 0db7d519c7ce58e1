#include "rpc/health_server.hpp"

#include <absl/cleanup/cleanup.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/file.hpp"
#include "base/thread.hpp"
#include "rpc/address.hpp"

namespace splitplan {

HealthServer::HealthServer(const std::string& address) {
    const auto [host, port] = ParseAddress(GetListenAddress(address));
    const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
    addrinfo* socket_address = nullptr;
    if (const int status = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &socket_address)) {
        throw Error(ErrorCode::kInvalidArgument, "health_address={} is invalid: {}", address, gai_strerror(status));
    }
    const absl::Cleanup free_address = [&] { freeaddrinfo(socket_address); };
    descriptor_ = socket(socket_address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor_ < 0) {
        ThrowSystemError("create a socket for", address);
    }
    absl::Cleanup close_socket = [this] { close(descriptor_); };
    const int is_enabled = 1;
    setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    if (bind(descriptor_, socket_address->ai_addr, socket_address->ai_addrlen) != 0 ||
        listen(descriptor_, SOMAXCONN) != 0) {
        ThrowSystemError("listen on", address);
    }
    thread_ = StartThread([this](const std::stop_token& stop_token) { AnswerConnections(stop_token); });
    std::move(close_socket).Cancel();
}

HealthServer::~HealthServer() {
    thread_.request_stop();
    shutdown(descriptor_, SHUT_RDWR);  // Interrupts accept4.
    thread_.join();
    close(descriptor_);
}

void HealthServer::AnswerConnections(const std::stop_token& stop_token) const {
    while (!stop_token.stop_requested()) {
        const int connection = accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
        if (connection < 0) {
            std::this_thread::sleep_for(std::chrono::milliseconds(10));  // An error such as EMFILE persists.
            continue;
        }
        send(connection, kHealthResponse.data(), kHealthResponse.size(), MSG_NOSIGNAL);
        close(connection);
    }
}

}  // namespace splitplan
