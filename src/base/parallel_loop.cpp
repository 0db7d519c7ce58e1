#include "base/parallel_loop.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace splitplan {

void RunParallelLoop(size_t index_count, size_t max_thread_count, const std::function<void(size_t index)>& function) {
    std::atomic<size_t> next_index = 0;
    const auto run_iterations = [&] {
        const absl::Cleanup end_loop = [&] { next_index = index_count; };
        for (size_t index = next_index++; index < index_count; index = next_index++) {
            function(index);
        }
    };
    std::vector<std::future<void>> results;
    while (results.size() + 1 < std::min(index_count, max_thread_count)) {
        results.push_back(std::async(run_iterations));
    }
    run_iterations();
    for (auto& result : results) {
        result.get();
    }
}

}  // namespace splitplan
