#include "write/rewrite_placement.hpp"

#include <algorithm>

namespace splitplan {
namespace {

/// Each return of a worker that still lacks the object store delays a rewrite by 15 s or more.
constexpr std::chrono::minutes kDemotionDuration{5};

}  // namespace

const NodeDescription& RewritePlacement::SelectWorker(const std::vector<NodeDescription>& workers, size_t worker_index,
                                                      size_t attempt_index, Clock::time_point now,
                                                      const std::vector<std::string>& unavailable_worker_names) const {
    std::vector<size_t> preferred_indexes;
    std::vector<size_t> demoted_indexes;
    const MutexLock lock(mutex_);
    for (size_t index = 0; index < workers.size(); ++index) {
        const auto entry = demotion_end_times_.find(workers[index].name);
        const bool is_demoted = entry != demotion_end_times_.end() && now < entry->second;
        (is_demoted ? demoted_indexes : preferred_indexes).push_back(index);
    }
    const auto get_worker = [&](size_t attempt) -> const NodeDescription& {
        // The end of an outage of the whole object store can demote most workers.
        if (demoted_indexes.size() > preferred_indexes.size()) {
            return workers[(worker_index + attempt) % workers.size()];
        }
        const size_t position = attempt % workers.size();
        return workers[position < preferred_indexes.size()
                           ? preferred_indexes[(worker_index + position) % preferred_indexes.size()]
                           : demoted_indexes[position - preferred_indexes.size()]];
    };
    // A demotion by another rewrite changes the order between two attempts. Later rounds skip no worker, because the
    // others can be unreachable.
    for (size_t offset = 0; attempt_index < workers.size() && offset < workers.size(); ++offset) {
        if (const NodeDescription& worker = get_worker(attempt_index + offset);
            std::ranges::count(unavailable_worker_names, worker.name) == 0) {
            return worker;
        }
    }
    return get_worker(attempt_index);
}

void RewritePlacement::RecordSuccess(const std::string& worker_name,
                                     const std::vector<std::string>& unavailable_worker_names, Clock::time_point now) {
    const MutexLock lock(mutex_);
    for (const std::string& name : unavailable_worker_names) {
        demotion_end_times_[name] = now + kDemotionDuration;
    }
    std::erase_if(demotion_end_times_,
                  [&](const auto& entry) { return entry.first == worker_name || entry.second <= now; });
}

}  // namespace splitplan
