#include "base/tcp_statistics.hpp"

// glibc's tcp_info lacks the byte counts.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace splitplan {

TcpStatistics GetTcpStatistics(int descriptor) {
    constexpr uint8_t kEstablishedState = 1;
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
    return {.is_established = info.tcpi_state == kEstablishedState,
            .has_sent_last = info.tcpi_last_data_sent < info.tcpi_last_data_recv,
            .sent_segment_count = info.tcpi_data_segs_out,
            .acknowledged_bytes = info.tcpi_bytes_acked,
            .received_bytes = info.tcpi_bytes_received};
}

}  // namespace splitplan
