#include "storage/commit_log.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "storage/manifest_store.hpp"

namespace splitplan {
namespace {

constexpr const char* kRecordPrefix = "commits/";
constexpr const char* kHorizonPrefix = "horizons/";
constexpr size_t kDigestBytes = 32;

/// The result sorts immediately before the position's key.
std::string MakeKeyStem(const LogPosition& position) {
    return std::format("{}{:010}/{:020}", kRecordPrefix, position.catalog_epoch, position.snapshot_id);
}

std::string MakeRecordKey(const LogPosition& position) { return MakeKeyStem(position) + ".commit"; }

/// Parses the component at `index` of a key whose components are separated by "/" or ".".
uint64_t ParseKeyComponent(const std::string& key, size_t index) {
    const std::vector<std::string_view> components = absl::StrSplit(key, absl::ByAnyChar("/."));
    uint64_t number = 0;
    if (index >= components.size() || !absl::SimpleAtoi(components[index], &number)) {
        throw Error(ErrorCode::kCorruptObject, "object_key={} was not written by splitplan; remove it", key);
    }
    return number;
}

std::vector<LogPosition> ParsePositions(const std::vector<std::string>& keys) {
    std::vector<LogPosition> positions;
    positions.reserve(keys.size());
    for (const auto& key : keys) {
        positions.emplace_back(ParseKeyComponent(key, 1), ParseKeyComponent(key, 2));
    }
    return positions;
}

}  // namespace

LogPosition GetLogPosition(const proto::CommitRecord& record) {
    return {.catalog_epoch = record.snapshot().catalog_epoch(), .snapshot_id = record.snapshot().snapshot_id()};
}

proto::CommitRecord MakeCommitRecord(const LogPosition& position, std::string_view operation) {
    proto::CommitRecord record;
    record.set_format_version(kStorageFormatVersion);
    record.mutable_snapshot()->set_catalog_epoch(position.catalog_epoch);
    record.mutable_snapshot()->set_snapshot_id(position.snapshot_id);
    record.set_commit_time_microseconds(absl::ToUnixMicros(absl::Now()));
    record.set_operation(operation);
    return record;
}

proto::CommitRecord MakeInitialRecord() { return MakeCommitRecord({.catalog_epoch = 1}, "initialize"); }

void CommitLog::WriteRecord(const proto::CommitRecord& record, Clock::time_point start_time) {
    const std::string content = record.SerializeAsString();
    std::unique_lock lock(mutex_);
    if (content == last_write_content_) {
        const auto previous_end_time = last_write_end_time_;
        lock.unlock();
        if (previous_end_time.get() > start_time) {
            return;
        }
        lock.lock();
    }
    std::promise<Clock::time_point> result;
    auto end_time = Clock::time_point::min();
    const absl::Cleanup publish_result = [&] { result.set_value(end_time); };
    last_write_content_ = content;
    last_write_end_time_ = result.get_future();
    lock.unlock();
    object_store_.PutObject(MakeRecordKey(GetLogPosition(record)), ComputeDigest(content) + content);
    end_time = Clock::now();
}

proto::CommitRecord CommitLog::ReadRecord(const LogPosition& position) {
    const std::string key = MakeRecordKey(position);
    const std::string object = object_store_.GetObject(key);
    const std::string content = object.substr(std::min(kDigestBytes, object.size()));
    proto::CommitRecord record;
    if (!object.starts_with(ComputeDigest(content)) || !record.ParseFromString(content)) {
        throw Error(ErrorCode::kCorruptObject, "object_key={} does not match its digest; restore it from a backup",
                    key);
    }
    CheckFormatVersion(record.format_version(), key);
    return record;
}

void CommitLog::DeleteRecords(std::span<const proto::CommitRecord> records) {
    std::vector<std::string> keys;
    for (const auto& record : records) {
        keys.push_back(MakeRecordKey(GetLogPosition(record)));
    }
    object_store_.DeleteObjects(keys);
}

void CommitLog::WriteFence(uint64_t catalog_epoch) {
    object_store_.PutObject(MakeKeyStem({.catalog_epoch = catalog_epoch}) + ".fence", "");
}

std::vector<LogPosition> CommitLog::ListPositions(const LogPosition& first) {
    return ParsePositions(object_store_.ListObjects(kRecordPrefix, MakeKeyStem(first)));
}

std::vector<LogPosition> CommitLog::ListPositions() {
    return ParsePositions(object_store_.ListObjectsAtAllEndpoints(kRecordPrefix));
}

void CommitLog::WriteHorizon(uint64_t horizon) {
    const std::string key = std::format("{}{:020}", kHorizonPrefix, horizon);
    object_store_.PutObject(key, "");
    auto lower_keys = object_store_.ListObjects(kHorizonPrefix, "");
    lower_keys.erase(std::ranges::lower_bound(lower_keys, key), lower_keys.end());
    object_store_.DeleteObjects(lower_keys);
}

uint64_t CommitLog::ReadHorizon() {
    const auto keys = object_store_.ListObjectsAtAllEndpoints(kHorizonPrefix);
    return keys.empty() ? 0 : ParseKeyComponent(keys.back(), 1);
}

}  // namespace splitplan
