#include "cli/catalog_member/raft_log.hpp"

#include <absl/crc/crc32c.h>

#include <cstring>
#include <optional>
#include <set>

#include "base/file.hpp"
#include "proto/etcd_cluster.pb.h"

namespace splitplan {
namespace {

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

struct FilePositions {
    /// The last one written, which supersedes any earlier entry with a higher index.
    LogPosition entry;
    LogPosition snapshot;
};

FilePositions ReadFilePositions(std::string_view content) {
    FilePositions positions;
    absl::crc32c_t checksum{0};
    etcdserverpb::WalEntry entry;
    etcdserverpb::WalSnapshot snapshot;
    while (const auto record = ConsumeRecord(content)) {
        const absl::crc32c_t expected_checksum{record->crc()};
        checksum = record->type() == WalRecord::CRC ? expected_checksum : absl::ExtendCrc32c(checksum, record->data());
        if (checksum != expected_checksum) {
            break;
        }
        if (record->type() == WalRecord::ENTRY && entry.ParseFromString(record->data())) {
            positions.entry = {.term = entry.term(), .index = entry.index()};
        } else if (record->type() == WalRecord::SNAPSHOT && snapshot.ParseFromString(record->data())) {
            positions.snapshot = {.term = snapshot.term(), .index = snapshot.index()};
        }
    }
    return positions;
}

}  // namespace

LogPosition ReadLastLogPosition(const std::filesystem::path& etcd_directory) {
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
    LogPosition last_position;
    for (const auto& path : paths) {
        const FilePositions positions = ReadFilePositions(ReadFile(path));
        last_position = std::max({last_position, positions.entry, positions.snapshot});
        if (positions.entry.index > 0) {
            break;
        }
    }
    return last_position;
}

}  // namespace splitplan
