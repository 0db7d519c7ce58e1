// Socket options for which gRPC has no channel argument.
#pragma once

#include <grpcpp/support/channel_arguments.h>

#include <atomic>
#include <memory>

namespace splitplan {

inline constexpr int kMaxUnsentBytes = 16 << 10;

/// Sets TCP_NOTSENT_LOWAT to kMaxUnsentBytes on the channel's sockets. By default the kernel accepts megabytes of an
/// upload, behind which a ping would time out on a slow link. The limit does not apply to bytes in flight.
/// Stores each new socket in `last_descriptor`.
void ConfigureClientSockets(grpc::ChannelArguments& arguments, std::shared_ptr<std::atomic<int>> last_descriptor);

/// Increments `socket_count` before each connection attempt of the channel, and enlarges the send buffer of a Unix
/// socket. Excludes ConfigureClientSockets.
void ConfigureNodeSockets(grpc::ChannelArguments& arguments, std::shared_ptr<std::atomic<uint64_t>> socket_count);

}  // namespace splitplan
