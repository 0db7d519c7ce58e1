// gRPC servers with the cluster's transport security, message limits and keepalive settings.
#pragma once

#include <grpcpp/server.h>

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "proto/config.pb.h"

namespace splitplan {

/// Starts a server for clients. Each method must authenticate the bearer token. While `is_diverted` is set,
/// responses ask clients that have another endpoint to use it.
std::unique_ptr<grpc::Server> StartClientServer(const std::string& address, const proto::SecurityConfig& security,
                                                std::vector<grpc::Service*> services,
                                                const std::atomic<bool>* is_diverted = nullptr);

/// Starts a server for other cluster nodes. Each method must call AuthenticateNode.
std::unique_ptr<grpc::Server> StartInternalServer(const std::string& address, const proto::SecurityConfig& security,
                                                  const std::vector<grpc::Service*>& services);

}  // namespace splitplan
