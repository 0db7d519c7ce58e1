#include "rpc/transport.hpp"

#include <openssl/crypto.h>

#include "rpc/channel.hpp"

namespace splitplan {
namespace {

/// gRPC's threads can still be closing TLS connections when the process exits, so OpenSSL must not free its global
/// state then. This has an effect only before the first use of OpenSSL.
[[gnu::constructor]] void DisableOpenSslExitHandler() { OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr); }

}  // namespace

std::map<std::string, int> GetTransportArguments(const KeepalivePolicy& keepalive) {
    return {
        {GRPC_ARG_MAX_RECEIVE_MESSAGE_LENGTH, kMaxMessageBytes},
        {GRPC_ARG_MAX_SEND_MESSAGE_LENGTH, kMaxMessageBytes},
        {GRPC_ARG_KEEPALIVE_TIME_MS, keepalive.interval.count()},
        {GRPC_ARG_KEEPALIVE_TIMEOUT_MS, keepalive.timeout.count()},
        // gRPC applies this timeout, 60 s by default, to keepalive pings too. It has no public constant.
        {"grpc.http2.ping_timeout_ms", keepalive.timeout.count()},
        // A long query's stream is silent, so neither side can limit the number of pings without data.
        {GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0},
        {GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0},
    };
}

}  // namespace splitplan
