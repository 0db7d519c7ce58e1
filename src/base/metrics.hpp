// The process's Prometheus metrics.
#pragma once

#include <prometheus/registry.h>

#include <memory>

namespace splitplan {

/// Returns the registry that a server process exposes. Labels must hold no private values.
const std::shared_ptr<prometheus::Registry>& GetMetricsRegistry();

}  // namespace splitplan
