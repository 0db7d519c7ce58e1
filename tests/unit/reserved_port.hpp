// A free loopback port for a test server.
#pragma once

#include <arpa/inet.h>
#include <unistd.h>

#include <format>

#include "base/file.hpp"

namespace splitplan {

/// Keeps a port bound, so that only a process that names it can listen on it.
class ReservedPort {
public:
    ReservedPort() : descriptor_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
        const int is_enabled = 1;
        sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
        socklen_t size = sizeof(address);
        if (setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
            bind(descriptor_, reinterpret_cast<sockaddr*>(&address), size) != 0 ||
            getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &size) != 0) {
            ThrowSystemError("bind", "127.0.0.1:0");
        }
        port_ = ntohs(address.sin_port);
    }
    ~ReservedPort() { close(descriptor_); }

    [[nodiscard]] int GetDescriptor() const { return descriptor_; }
    [[nodiscard]] std::string GetAddress() const { return std::format("127.0.0.1:{}", port_); }

private:
    int descriptor_;
    uint16_t port_ = 0;
};

}  // namespace splitplan
