#include "rpc/call_metrics.hpp"

#include <grpcpp/support/status.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <chrono>

#include "base/error.hpp"
#include "base/metrics.hpp"

namespace splitplan {
namespace {

struct CallMetrics {
    prometheus::Family<prometheus::Counter>& results = prometheus::BuildCounter()
                                                           .Name("splitplan_calls_total")
                                                           .Help("Finished calls by error code")
                                                           .Register(*GetMetricsRegistry());
    prometheus::Family<prometheus::Gauge>& active_calls = prometheus::BuildGauge()
                                                              .Name("splitplan_active_calls")
                                                              .Help("Calls in progress")
                                                              .Register(*GetMetricsRegistry());
    prometheus::Family<prometheus::Histogram>& durations = prometheus::BuildHistogram()
                                                               .Name("splitplan_call_duration_seconds")
                                                               .Help("Duration of calls")
                                                               .Register(*GetMetricsRegistry());
    prometheus::Histogram::BucketBoundaries duration_buckets{0.001, 0.003, 0.01, 0.03, 0.1, 0.3,
                                                             1,     3,     10,   30,   100, 300};
};

/// Its lifetime is that of one call.
class MetricsInterceptor final : public grpc::experimental::Interceptor {
public:
    MetricsInterceptor(const CallMetrics& metrics, std::string_view method_path)
        : metrics_(metrics),
          labels_{{"method", std::string(method_path.substr(method_path.rfind('/') + 1))}},
          active_calls_(metrics.active_calls.Add(labels_)) {
        active_calls_.Increment();
    }

    ~MetricsInterceptor() override { active_calls_.Decrement(); }

    void Intercept(grpc::experimental::InterceptorBatchMethods* methods) override {
        if (methods->QueryInterceptionHookPoint(grpc::experimental::InterceptionHookPoints::PRE_SEND_STATUS)) {
            RecordResult(methods->GetSendStatus());
        }
        methods->Proceed();
    }

private:
    void RecordResult(const grpc::Status& status) {
        const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time_;
        metrics_.durations.Add(labels_, metrics_.duration_buckets).Observe(duration.count());
        if (const auto error = Error::Parse(status.error_message())) {
            labels_["code"] = error->GetCodeName();
        } else {
            labels_["code"] = status.ok() ? "OK" : "TRANSPORT";
        }
        metrics_.results.Add(labels_).Increment();
    }

    const CallMetrics& metrics_;
    prometheus::Labels labels_;
    prometheus::Gauge& active_calls_;
    std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

class MetricsInterceptorFactory final : public grpc::experimental::ServerInterceptorFactoryInterface {
public:
    grpc::experimental::Interceptor* CreateServerInterceptor(grpc::experimental::ServerRpcInfo* info) override {
        return new MetricsInterceptor(metrics_, info->method());
    }

private:
    CallMetrics metrics_;
};

}  // namespace

std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface> CreateMetricsInterceptorFactory() {
    return std::make_unique<MetricsInterceptorFactory>();
}

}  // namespace splitplan
