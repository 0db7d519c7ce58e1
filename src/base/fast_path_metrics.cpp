#include "base/fast_path_metrics.hpp"

#include <prometheus/counter.h>

#include "base/metrics.hpp"

namespace splitplan {

void CountFastPathUse(std::string_view name) {
    static auto& uses = prometheus::BuildCounter()
                            .Name("splitplan_fast_path_uses_total")
                            .Help("Uses of optional rewrites, kernels and caches by name")
                            .Register(*GetMetricsRegistry());
    uses.Add({{"name", std::string(name)}}).Increment();
}

}  // namespace splitplan
