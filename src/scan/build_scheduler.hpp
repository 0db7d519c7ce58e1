// Lets other tasks preempt one that builds a large structure.
#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <string_view>

#include "scan/huge_page_allocator.hpp"

namespace splitplan {

/// The scheduler calls of a task that builds or awaits a shared structure.
struct BuildScheduler {
    /// Called for every vector of rows. It can block to let other tasks run, and throws on cancellation.
    std::function<void()> yield_cpu = [] {};
    /// Runs an operation that waits without occupying a CPU slot.
    std::function<void(const std::function<void()>&)> run_blocking = [](const auto& operation) { operation(); };
    /// Runs the task's next slice before those of other tasks. The tasks that await its build call it.
    std::function<void()> promote_task = [] {};
    std::string_view query_id;
    std::chrono::nanoseconds time_slice{0};
};

/// Calls `visit(first_index, count)` for consecutive blocks of `element_count` elements, and yields before each.
template <typename Function>
void VisitBlocks(size_t element_count, const BuildScheduler& scheduler, const Function& visit) {
    constexpr size_t kBlockElementCount = 1 << 15;
    for (size_t first_index = 0; first_index < element_count; first_index += kBlockElementCount) {
        scheduler.yield_cpu();
        visit(first_index, std::min(kBlockElementCount, element_count - first_index));
    }
}

template <typename Element>
HugePageVector<Element> MakeFilledVector(size_t element_count, Element value, const BuildScheduler& scheduler) {
    HugePageVector<Element> elements;
    elements.reserve(element_count);
    VisitBlocks(element_count, scheduler,
                [&](size_t first_index, size_t count) { elements.resize(first_index + count, value); });
    return elements;
}

}  // namespace splitplan
