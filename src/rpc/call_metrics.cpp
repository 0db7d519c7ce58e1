#include "rpc/call_metrics.hpp"

#include <prometheus/counter.h>
#include <prometheus/histogram.h>

#include "base/error.hpp"
#include "base/metrics.hpp"

namespace splitplan {
namespace {

struct CallMetricFamilies {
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

const CallMetricFamilies& GetCallMetricFamilies() {
    static const auto& families = *new CallMetricFamilies;  // A call can end during exit.
    return families;
}

/// Its lifetime is that of one call.
class MetricsInterceptor final : public grpc::experimental::Interceptor {
public:
    explicit MetricsInterceptor(std::string_view method_path)
        : metrics_(method_path.substr(method_path.rfind('/') + 1)) {}

    void Intercept(grpc::experimental::InterceptorBatchMethods* methods) override {
        if (methods->QueryInterceptionHookPoint(grpc::experimental::InterceptionHookPoints::PRE_SEND_STATUS)) {
            metrics_.RecordResult(methods->GetSendStatus());
        }
        methods->Proceed();
    }

private:
    CallMetrics metrics_;
};

class MetricsInterceptorFactory final : public grpc::experimental::ServerInterceptorFactoryInterface {
public:
    grpc::experimental::Interceptor* CreateServerInterceptor(grpc::experimental::ServerRpcInfo* info) override {
        return new MetricsInterceptor(info->method());
    }
};

}  // namespace

CallMetrics::CallMetrics(std::string_view method)
    : labels_{{"method", std::string(method)}}, active_calls_(GetCallMetricFamilies().active_calls.Add(labels_)) {
    active_calls_.Increment();
}

CallMetrics::~CallMetrics() { active_calls_.Decrement(); }

void CallMetrics::RecordResult(const grpc::Status& status) {
    const CallMetricFamilies& families = GetCallMetricFamilies();
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time_;
    families.durations.Add(labels_, families.duration_buckets).Observe(duration.count());
    if (const auto error = Error::Parse(status.error_message())) {
        labels_["code"] = error->GetCodeName();
    } else {
        labels_["code"] = status.ok() ? "OK" : "TRANSPORT";
    }
    families.results.Add(labels_).Increment();
}

std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface> CreateMetricsInterceptorFactory() {
    return std::make_unique<MetricsInterceptorFactory>();
}

}  // namespace splitplan
