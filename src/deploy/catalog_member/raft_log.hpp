// Reads the write-ahead log of an etcd member.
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

enum class LoggedRole : uint8_t {
    kUnknown,  ///< The entries that were read do not change the member's role.
    kVoter,
    /// The member's promotion is above the stored commit index, which etcd syncs only with a later entry.
    kNonVoter,
    kRemoved,
};

struct LogSummary {
    LogPosition last_position;  ///< Of the last intact entry or snapshot, or zeros if there is none.
    LoggedRole role = LoggedRole::kUnknown;
};

LogSummary ReadLogSummary(const std::filesystem::path& etcd_directory);

}  // namespace splitplan
