// Socket options for which gRPC has no channel argument.
#pragma once

#include <grpcpp/support/channel_arguments.h>

namespace splitplan {

inline constexpr int kMaxUnsentBytes = 16 << 10;

/// Sets TCP_NOTSENT_LOWAT to kMaxUnsentBytes on the channel's sockets. By default the kernel accepts megabytes of an
/// upload, behind which a ping would time out on a slow link. The limit does not apply to bytes in flight.
void LimitUnsentBytes(grpc::ChannelArguments& arguments);

}  // namespace splitplan
