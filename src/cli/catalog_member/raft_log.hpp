// Reads the write-ahead log of an etcd member that is not running.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace splitplan {

/// Ordered as Raft orders logs by recency.
struct LogPosition {
    uint64_t term = 0;
    uint64_t index = 0;

    auto operator<=>(const LogPosition&) const = default;
};

/// Returns the position of the last intact entry or snapshot under `etcd_directory`, or zeros if there is none.
LogPosition ReadLastLogPosition(const std::filesystem::path& etcd_directory);

}  // namespace splitplan
