// Metrics of the calls that a server handles.
#pragma once

#include <grpcpp/support/server_interceptor.h>

#include <memory>

namespace splitplan {

/// Records each method's calls in progress, durations and results by error code.
std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface> CreateMetricsInterceptorFactory();

}  // namespace splitplan
