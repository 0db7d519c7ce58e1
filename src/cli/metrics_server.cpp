#include "cli/metrics_server.hpp"

#include <unistd.h>

#include <ctime>

#include "base/file.hpp"
#include "base/metrics.hpp"
#include "rpc/address.hpp"

namespace splitplan {
namespace {

class ProcessCollector final : public prometheus::Collectable {
public:
    [[nodiscard]] std::vector<prometheus::MetricFamily> Collect() const override {
        const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
        const std::string page_counts = ReadFile("/proc/self/statm");
        const double resident_bytes = std::stod(page_counts.substr(page_counts.find(' '))) * getpagesize();
        return {{.name = "process_cpu_seconds_total",
                 .help = "User and system CPU time",
                 .type = prometheus::MetricType::Counter,
                 .metric = {{.counter = {cpu_seconds}}}},
                {.name = "process_resident_memory_bytes",
                 .help = "Resident set size",
                 .type = prometheus::MetricType::Gauge,
                 .metric = {{.gauge = {resident_bytes}}}}};
    }
};

}  // namespace

MetricsServer::MetricsServer(const std::string& address)
    : process_collector_(std::make_shared<ProcessCollector>()), exposer_(GetListenAddress(address)) {
    exposer_.RegisterCollectable(process_collector_);
    exposer_.RegisterCollectable(GetMetricsRegistry());
}

}  // namespace splitplan
