#include "deploy/catalog_member/raft_log.hpp"

#include <absl/crc/crc32c.h>

#include <cstring>
#include <map>
#include <optional>
#include <set>

#include "base/file.hpp"
#include "proto/etcd_cluster.pb.h"

namespace splitplan {
namespace {

using etcdserverpb::ConfigurationChange;
using etcdserverpb::WalRecord;

/// Removes one frame from `content`. Returns nullopt at the zero-filled or torn end of a file.
std::optional<WalRecord> ConsumeRecord(std::string_view& content) {
    // The little-endian header holds the record's size in its low 56 bits and the padding's size in the next 3.
    constexpr int kSizeBitCount = 56;
    uint64_t header = 0;
    std::memcpy(&header, content.data(), std::min(sizeof(header), content.size()));
    const uint64_t record_bytes = header & ((uint64_t{1} << kSizeBitCount) - 1);
    const uint64_t frame_bytes = sizeof(header) + record_bytes + ((header >> kSizeBitCount) & 0b111);
    WalRecord record;
    if (header == 0 || frame_bytes > content.size() ||
        !record.ParseFromString(content.substr(sizeof(header), record_bytes))) {
        return std::nullopt;
    }
    content.remove_prefix(frame_bytes);
    return record;
}

struct FileSummary {
    /// The last one written, which supersedes any earlier entry with a higher index.
    LogPosition entry;
    LogPosition snapshot;
    uint64_t member_id = 0;
    uint64_t commit_index = 0;
    std::map<uint64_t, ConfigurationChange::Type> own_change_by_index;
};

void AddEntry(const etcdserverpb::WalEntry& entry, FileSummary& summary) {
    summary.entry = {.term = entry.term(), .index = entry.index()};
    auto& changes = summary.own_change_by_index;
    changes.erase(changes.lower_bound(entry.index()), changes.end());
    if (ConfigurationChange change; entry.type() == etcdserverpb::WalEntry::CONFIGURATION_CHANGE &&
                                    change.ParseFromString(entry.data()) && change.member_id() == summary.member_id) {
        changes[entry.index()] = change.type();
    }
}

LoggedRole GetRole(const FileSummary& summary) {
    LoggedRole role = LoggedRole::kUnknown;
    for (const auto& [index, type] : summary.own_change_by_index) {
        if (type == ConfigurationChange::REMOVE_MEMBER) {
            return LoggedRole::kRemoved;
        }
        if (type == ConfigurationChange::ADD_VOTER && role == LoggedRole::kUnknown) {
            role = index <= summary.commit_index ? LoggedRole::kVoter : LoggedRole::kNonVoter;
        }
    }
    return role;
}

FileSummary SummarizeFile(std::string_view content) {
    FileSummary summary;
    absl::crc32c_t checksum{0};
    etcdserverpb::WalEntry entry;
    etcdserverpb::WalSnapshot snapshot;
    etcdserverpb::WalMetadata metadata;
    etcdserverpb::WalState state;
    while (const auto record = ConsumeRecord(content)) {
        const absl::crc32c_t expected_checksum{record->crc()};
        checksum = record->type() == WalRecord::CRC ? expected_checksum : absl::ExtendCrc32c(checksum, record->data());
        if (checksum != expected_checksum) {
            break;
        }
        if (record->type() == WalRecord::ENTRY && entry.ParseFromString(record->data())) {
            AddEntry(entry, summary);
        } else if (record->type() == WalRecord::SNAPSHOT && snapshot.ParseFromString(record->data())) {
            summary.snapshot = {.term = snapshot.term(), .index = snapshot.index()};
        } else if (record->type() == WalRecord::METADATA && metadata.ParseFromString(record->data())) {
            summary.member_id = metadata.member_id();
        } else if (record->type() == WalRecord::STATE && state.ParseFromString(record->data())) {
            summary.commit_index = state.commit_index();
        }
    }
    return summary;
}

}  // namespace

LogSummary ReadLogSummary(const std::filesystem::path& etcd_directory) {
    const auto log_directory = etcd_directory / "member" / "wal";
    if (!std::filesystem::exists(log_directory)) {
        return {};
    }
    std::set<std::filesystem::path, std::greater<>> paths;
    for (const auto& entry : std::filesystem::directory_iterator(log_directory)) {
        if (entry.path().extension() == ".wal") {
            paths.insert(entry.path());
        }
    }
    LogSummary summary;
    for (const auto& path : paths) {
        const FileSummary file = SummarizeFile(ReadFile(path));
        summary.last_position = std::max({summary.last_position, file.entry, file.snapshot});
        if (file.entry.index > 0) {
            summary.role = GetRole(file);
            break;
        }
    }
    return summary;
}

}  // namespace splitplan
