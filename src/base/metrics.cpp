#include "base/metrics.hpp"

namespace splitplan {

const std::shared_ptr<prometheus::Registry>& GetMetricsRegistry() {
    static const auto kRegistry = std::make_shared<prometheus::Registry>();
    return kRegistry;
}

}  // namespace splitplan
