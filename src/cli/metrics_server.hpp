// The HTTP endpoint that Prometheus scrapes.
#pragma once

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>

#include <memory>
#include <string>

namespace splitplan {

/// Serves GetMetricsRegistry() and the process's CPU time and memory at /metrics for this object's lifetime.
class MetricsServer {
public:
    explicit MetricsServer(const std::string& address);

private:
    std::shared_ptr<prometheus::Collectable> process_collector_;
    prometheus::Exposer exposer_;
};

}  // namespace splitplan
