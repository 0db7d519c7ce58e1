// Conversion between exceptions and gRPC statuses. The status message is Error::what().
#pragma once

#include <grpcpp/support/status.h>

#include <functional>
#include <string_view>

namespace splitplan {

/// Runs a service method's `handler` and converts any exception into the returned status.
grpc::Status HandleCall(const std::function<void()>& handler);

/// Throws the Error that a failed `status` carries. A transport failure becomes UNAVAILABLE and names `peer`.
void CheckStatus(const grpc::Status& status, std::string_view peer);

}  // namespace splitplan
