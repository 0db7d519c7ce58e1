// The metrics of a Garage node that show what it holds and whether its synchronization calls succeeded.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

namespace splitplan {

/// Metrics name a node by this many leading hexadecimal digits of its id.
inline constexpr size_t kGarageShortIdLength = 16;

/// A counter starts at 0 with the node's process. An absent map entry is 0.
struct GarageCounters {
    using CountMap = std::map<std::string, uint64_t>;

    bool has_metrics = true;  ///< If false, only entry_count_by_table is known.
    CountMap entry_count_by_table;
    CountMap sync_call_count_by_table;
    CountMap failed_sync_call_count_by_peer;      ///< By short id.
    CountMap sent_block_reference_count_by_peer;  ///< By short id.
    uint64_t call_count = 0;
    uint64_t known_block_count = 0;
    uint64_t queued_block_count = 0;
    uint64_t failed_block_count = 0;
    uint64_t checked_block_count = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GarageCounters, has_metrics, entry_count_by_table, sync_call_count_by_table,
                                   failed_sync_call_count_by_peer, sent_block_reference_count_by_peer, call_count,
                                   known_block_count, queued_block_count, failed_block_count, checked_block_count)

/// Throws UNAVAILABLE if the node at `metrics_address` does not answer.
GarageCounters FetchGarageCounters(const std::string& metrics_address);

/// Reads the table sizes from the text of GetNodeStatistics, which a node without a metrics listener also returns.
GarageCounters ParseGarageStatistics(std::string_view text);

}  // namespace splitplan
