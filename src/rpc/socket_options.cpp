#include "rpc/socket_options.hpp"

#include <grpc/support/sync.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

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

void LimitUnsentBytes(grpc::ChannelArguments& arguments) {
    static constexpr grpc_socket_mutator::Methods kMethods{
        .configure_socket =
            [](int descriptor, grpc_socket_mutator*) {
                setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(kMaxUnsentBytes));
                return true;
            },
        .compare = [](grpc_socket_mutator*, grpc_socket_mutator*) { return 0; },
        .destroy = [](grpc_socket_mutator* mutator) { delete mutator; }};
    arguments.SetSocketMutator(new grpc_socket_mutator{.methods = &kMethods, .reference_count = {1}});
}

}  // namespace splitplan
