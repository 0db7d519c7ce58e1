#include "deploy/launcher/port_allocator.hpp"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "base/error.hpp"
#include "base/file.hpp"
#include "deploy/launcher/topology.hpp"

namespace splitplan {
namespace {

// Some systems lower the start of the ephemeral port range from 32768 to 16384.
constexpr uint32_t kFirstPort = 8192;
constexpr uint32_t kEndPort = 16384;
constexpr uint32_t kBlockCount = (kEndPort - kFirstPort) / kPortsPerNode;

int CreateSocket(int family) {
    const int descriptor = socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor < 0) {
        ThrowSystemError("create", "socket");
    }
    return descriptor;
}

template <typename SocketAddress>
bool TryBindSocket(int descriptor, const SocketAddress& address) {
    return bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

bool IsLoopbackPortFree(uint32_t port) {
    const int descriptor = CreateSocket(AF_INET);
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    const bool is_free = TryBindSocket(
        descriptor, sockaddr_in{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}});
    close(descriptor);
    return is_free;
}

PortAllocator::~PortAllocator() { std::ranges::for_each(descriptors_, close); }

uint32_t PortAllocator::ReserveBlock(uint32_t preferred_base_port) {
    if (preferred_base_port != 0 && TryReserveBlock(preferred_base_port)) {
        return preferred_base_port;
    }
    const uint32_t first_index = std::random_device()() % kBlockCount;
    for (uint32_t index = first_index; index < first_index + kBlockCount; ++index) {
        const uint32_t base_port = kFirstPort + (index % kBlockCount * kPortsPerNode);
        if (TryReserveBlock(base_port)) {
            return base_port;
        }
    }
    throw Error(ErrorCode::kUnavailable, "no {} consecutive ports are free between {} and {}; stop another cluster",
                kPortsPerNode, kFirstPort, kEndPort);
}

bool PortAllocator::TryReserveBlock(uint32_t base_port) {
    sockaddr_un address{.sun_family = AF_UNIX};
    std::format_to(&address.sun_path[1], "splitplan-ports-{}", base_port);
    const int descriptor = CreateSocket(AF_UNIX);
    if (!TryBindSocket(descriptor, address) ||
        !std::ranges::all_of(std::views::iota(base_port, base_port + kPortsPerNode), IsLoopbackPortFree)) {
        close(descriptor);
        return false;
    }
    descriptors_.push_back(descriptor);
    return true;
}

}  // namespace splitplan
