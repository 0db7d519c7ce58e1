#include "rpc/socket_options.hpp"

#include <grpc/support/sync.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <functional>

// ChannelArguments::SetSocketMutator is public, but gRPC does not install the header that defines its argument.
// NOLINTNEXTLINE(readability-identifier-naming)
struct grpc_socket_mutator {
    struct Methods {
        bool (*configure_socket)(int descriptor, grpc_socket_mutator* mutator);
        int (*compare)(grpc_socket_mutator* left, grpc_socket_mutator* right);
        void (*destroy)(grpc_socket_mutator* mutator);
        void (*unused_method)();
    };

    const Methods* methods;
    gpr_refcount reference_count;
};

namespace splitplan {
namespace {

/// While a write is blocked, gRPC enforces neither deadlines nor its keepalive timeout. A Unix socket's default buffer
/// holds under 300 writes, which is too few to outlast that timeout. The kernel caps this at net.core.wmem_max.
constexpr int kUnixSendBufferBytes = 4 << 20;

struct SocketCallback : grpc_socket_mutator {
    std::function<void(int descriptor)> function;
};

void SetSocketCallback(grpc::ChannelArguments& arguments, std::function<void(int descriptor)> function) {
    static constexpr grpc_socket_mutator::Methods kMethods{
        .configure_socket =
            [](int descriptor, grpc_socket_mutator* mutator) {
                static_cast<SocketCallback*>(mutator)->function(descriptor);
                return true;
            },
        .compare = [](grpc_socket_mutator*, grpc_socket_mutator*) { return 0; },
        .destroy = [](grpc_socket_mutator* mutator) { delete static_cast<SocketCallback*>(mutator); }};
    arguments.SetSocketMutator(new SocketCallback{{.methods = &kMethods, .reference_count = {1}}, std::move(function)});
}

}  // namespace

void ConfigureClientSockets(grpc::ChannelArguments& arguments, std::shared_ptr<std::atomic<int>> last_descriptor) {
    SetSocketCallback(arguments, [last_descriptor = std::move(last_descriptor)](int descriptor) {
        *last_descriptor = descriptor;
        setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(kMaxUnsentBytes));
    });
}

void ConfigureNodeSockets(grpc::ChannelArguments& arguments, std::shared_ptr<std::atomic<uint64_t>> socket_count) {
    SetSocketCallback(arguments, [socket_count = std::move(socket_count)](int descriptor) {
        ++*socket_count;
        int domain = 0;
        socklen_t domain_bytes = sizeof(domain);
        getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &domain_bytes);
        if (domain == AF_UNIX) {
            setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &kUnixSendBufferBytes, sizeof(kUnixSendBufferBytes));
        }
    });
}

}  // namespace splitplan
