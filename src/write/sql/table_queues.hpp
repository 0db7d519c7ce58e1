// The key prefixes of the CommitQueues of one table. They only prevent wasted work; a commit detects its own conflicts.
#pragma once

#include <cstdint>
#include <format>
#include <string>

namespace splitplan {

/// The statements that have had a conflict, and those that began meanwhile, take turns in it.
inline std::string MakeStatementQueuePrefix(uint64_t table_id) {
    return std::format("table_queues/{}/statements/", table_id);
}

/// While a statement holds it, insertions wait briefly before they commit.
inline std::string MakeAppendBarrierPrefix(uint64_t table_id) {
    return std::format("table_queues/{}/appends/", table_id);
}

/// While a statement holds it, no background merge starts.
inline std::string MakeMergeBarrierPrefix(uint64_t table_id) {
    return std::format("table_queues/{}/merges/", table_id);
}

}  // namespace splitplan
