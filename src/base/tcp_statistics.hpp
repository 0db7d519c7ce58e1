// The kernel's counters of a TCP socket.
#pragma once

#include <cstdint>

namespace splitplan {

struct TcpStatistics {
    bool is_established = false;
    bool has_sent_last = false;  ///< No data has arrived since data was last sent.
    uint32_t sent_segment_count = 0;
    uint64_t acknowledged_bytes = 0;
    uint64_t received_bytes = 0;
};

/// Returns the default values if `descriptor` is not a TCP socket.
TcpStatistics GetTcpStatistics(int descriptor);

}  // namespace splitplan
