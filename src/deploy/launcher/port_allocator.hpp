// Chooses loopback ports for the nodes of a local cluster.
#pragma once

#include <cstdint>
#include <vector>

namespace splitplan {

/// Reserves blocks of kPortsPerNode ports below the range that the kernel assigns to outgoing connections.
///
/// A reservation is a bound abstract Unix socket. Every process of the cluster inherits the descriptors, so no other
/// cluster takes a node's ports before the node binds them or while it is down. Not thread-safe.
class PortAllocator {
public:
    PortAllocator() = default;
    PortAllocator(const PortAllocator&) = delete;
    PortAllocator& operator=(const PortAllocator&) = delete;
    ~PortAllocator();

    /// Returns the first port of a free block: `preferred_base_port` if that block is free. 0 means no preference.
    uint32_t ReserveBlock(uint32_t preferred_base_port);

    [[nodiscard]] const std::vector<int>& GetDescriptors() const { return descriptors_; }

private:
    bool TryReserveBlock(uint32_t base_port);

    std::vector<int> descriptors_;
};

bool IsLoopbackPortFree(uint32_t port);

}  // namespace splitplan
