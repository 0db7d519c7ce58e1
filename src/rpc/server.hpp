// gRPC servers with the cluster's transport security, message limits and keepalive settings.
#pragma once

#include <grpcpp/server.h>

#include <memory>
#include <string>
#include <vector>

#include "proto/config.pb.h"

namespace splitplan {

/// Starts a server for clients. Each method must authenticate the bearer token.
std::unique_ptr<grpc::Server> StartClientServer(const std::string& address, const proto::SecurityConfig& security,
                                                std::vector<grpc::Service*> services);

/// Starts a server for other cluster nodes. Each method must call AuthenticateNode.
std::unique_ptr<grpc::Server> StartInternalServer(const std::string& address, const proto::SecurityConfig& security,
                                                  const std::vector<grpc::Service*>& services);

}  // namespace splitplan
