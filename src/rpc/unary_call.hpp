// Unary gRPC calls that throw on failure.
#pragma once

#include <grpcpp/client_context.h>

#include <chrono>

#include "rpc/channel.hpp"
#include "rpc/status.hpp"

namespace splitplan {

template <typename Stub, typename Request, typename Response>
using UnaryMethod = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Response*);

/// Makes one attempt. Errors name `peer`.
template <typename Stub, typename Request, typename Response>
Response CallUnaryMethod(const std::shared_ptr<grpc::Channel>& channel, std::string_view peer,
                         UnaryMethod<Stub, Request, Response> method, const Request& request,
                         std::chrono::milliseconds timeout) {
    Stub stub(channel);
    grpc::ClientContext context;
    context.set_deadline(gpr_time_from_millis(timeout.count(), GPR_TIMESPAN));
    Response response;
    CheckStatus((stub.*method)(&context, request, &response), peer);
    return response;
}

/// Calls `method`, on another coordinator if necessary. `timeout` applies to each attempt.
template <typename Stub, typename Request, typename Response>
Response CallCoordinator(ClusterConnection& connection, UnaryMethod<Stub, Request, Response> method,
                         const Request& request, std::chrono::milliseconds timeout = std::chrono::hours(24)) {
    Response response;
    connection.CallWithFailover([&](const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint) {
        response = CallUnaryMethod(channel, endpoint, method, request, timeout);
    });
    return response;
}

}  // namespace splitplan
