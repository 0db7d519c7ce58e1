// Metrics of the calls that a server handles.
#pragma once

#include <grpcpp/support/server_interceptor.h>
#include <grpcpp/support/status.h>
#include <prometheus/gauge.h>
#include <prometheus/labels.h>

#include <chrono>

#include <memory>

namespace splitplan {

/// Counts one call of `method` as active during its lifetime. Not thread-safe.
class CallMetrics {
public:
    explicit CallMetrics(std::string_view method);
    CallMetrics(const CallMetrics&) = delete;
    CallMetrics& operator=(const CallMetrics&) = delete;
    ~CallMetrics();

    void RecordResult(const grpc::Status& status);

private:
    prometheus::Labels labels_;
    prometheus::Gauge& active_calls_;
    std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

/// Records each method's calls in progress, durations and results by error code.
std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface> CreateMetricsInterceptorFactory();

}  // namespace splitplan
