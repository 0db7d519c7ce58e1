#include "storage/commit_log.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include "base/error.hpp"
#include "storage/damage_reports.hpp"
#include "storage/manifest_store.hpp"
#include "storage/record_object.hpp"

namespace splitplan {
namespace {

constexpr const char* kRecordPrefix = "commits/";
constexpr const char* kEpochStartPrefix = "epoch_starts/";
constexpr const char* kHorizonPrefix = "horizons/";
/// More successors than concurrent commits explain are cheaper to list.
constexpr size_t kMaxProbedRecordCount = 8;

/// The result sorts immediately before the position's key.
std::string MakeKeyStem(const LogPosition& position, std::string_view prefix = kRecordPrefix) {
    return std::format("{}{:010}/{:020}", prefix, position.catalog_epoch, position.snapshot_id);
}

std::string MakeRecordKey(const LogPosition& position) { return MakeKeyStem(position) + ".commit"; }

std::string MakeFenceKey(uint64_t catalog_epoch) { return MakeKeyStem({.catalog_epoch = catalog_epoch}) + ".fence"; }

std::string MakeHorizonKey(uint64_t horizon) { return std::format("{}{:020}", kHorizonPrefix, horizon); }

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

/// Finds the positions from `first` on without a listing. Returns nullopt if only a listing can find them.
/// An epoch's records are consecutive and expire in order, and each later epoch has a fence.
std::optional<std::vector<LogPosition>> ProbePositions(ObjectStore& object_store, const LogPosition& first) {
    const auto has_record = [&](uint64_t snapshot_id) {
        return object_store.HasObject(
            MakeRecordKey({.catalog_epoch = first.catalog_epoch, .snapshot_id = snapshot_id}));
    };
    auto has_successor = std::async(has_record, first.snapshot_id + 1);
    std::vector<LogPosition> positions;
    if (has_record(first.snapshot_id)) {
        positions.push_back(first);
    } else if (first.snapshot_id == 0 || !has_record(first.snapshot_id - 1)) {
        return std::nullopt;
    }
    // An earlier request could miss the fence of a restore whose listing missed the record of `first`.
    auto is_fenced = std::async([&] { return object_store.HasObject(MakeFenceKey(first.catalog_epoch + 1)); });
    uint64_t next_id = first.snapshot_id + 1;
    for (bool has_next = has_successor.get(); has_next; has_next = has_record(++next_id)) {
        if (positions.size() == kMaxProbedRecordCount) {
            return std::nullopt;
        }
        positions.emplace_back(first.catalog_epoch, next_id);
    }
    return is_fenced.get() ? std::nullopt : std::optional(positions);
}

}  // namespace

LogPosition GetLogPosition(const proto::CommitRecord& record) {
    return {.catalog_epoch = record.snapshot().catalog_epoch(), .snapshot_id = record.snapshot().snapshot_id()};
}

proto::CommitRecord MakeCommitRecord(const LogPosition& position, std::string_view operation, uint32_t format_version) {
    proto::CommitRecord record;
    record.set_format_version(format_version);
    record.mutable_snapshot()->set_catalog_epoch(position.catalog_epoch);
    record.mutable_snapshot()->set_snapshot_id(position.snapshot_id);
    record.set_commit_time_microseconds(absl::ToUnixMicros(absl::Now()));
    record.set_operation(operation);
    return record;
}

proto::CommitRecord MakeInitialRecord() {
    return MakeCommitRecord({.catalog_epoch = 1}, "initialize", /*format_version=*/1);
}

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
    if (record.snapshot().snapshot_id() == 1) {
        writer_.CheckFirstCommit(record);
    }
    writer_.PutObject(MakeRecordKey(GetLogPosition(record)), EncodeRecordObject(record));
    end_time = Clock::now();
}

proto::CommitRecord CommitLog::ReadRecord(const LogPosition& position) {
    const std::string key = MakeRecordKey(position);
    proto::CommitRecord record;
    ReadRecordObject(object_store_, key, record);
    CheckFormatVersion(record.format_version(), key);
    return record;
}

std::optional<bool> CommitLog::CompareWithRecord(const proto::CommitRecord& record) {
    const LogPosition position = GetLogPosition(record);
    if (!HasRecord(position)) {
        return std::nullopt;
    }
    try {
        return ReadRecord(position).snapshot().manifest_key() == record.snapshot().manifest_key();
    } catch (const Error& error) {
        if (!IsDataLoss(error)) {
            throw;
        }
        return std::nullopt;
    }
}

bool CommitLog::HasRecord(const LogPosition& position) { return object_store_.HasObject(MakeRecordKey(position)); }

void CommitLog::WriteEpochStart(const LogPosition& start) {
    if (const std::string key = MakeKeyStem(start, kEpochStartPrefix); !object_store_.HasObject(key)) {
        writer_.PutObject(key, "");
    }
}

std::vector<proto::CommitRecord> CommitLog::DeleteRecords(std::vector<proto::CommitRecord> records) {
    // A restore's record is the only evidence that a fenced catalog's later records were discarded.
    for (const proto::CommitRecord& record : records) {
        if (record.operation() == "restore") {
            WriteEpochStart(GetLogPosition(record));
        }
    }
    const auto get_key = [](const proto::CommitRecord& record) { return MakeRecordKey(GetLogPosition(record)); };
    std::vector<std::string> keys;
    std::ranges::transform(records, std::back_inserter(keys), get_key);
    std::vector<std::string> refused_keys = writer_.DeleteObjects(keys);
    std::ranges::sort(refused_keys);
    std::erase_if(records,
                  [&](const auto& record) { return std::ranges::binary_search(refused_keys, get_key(record)); });
    return records;
}

void CommitLog::WriteFence(uint64_t catalog_epoch) { writer_.PutObject(MakeFenceKey(catalog_epoch), ""); }

std::vector<LogPosition> CommitLog::ListPositions(const LogPosition& first) {
    if (auto positions = ProbePositions(object_store_, first)) {
        return std::move(*positions);
    }
    return ParsePositions(object_store_.ListObjects(kRecordPrefix, MakeKeyStem(first)));
}

std::vector<LogPosition> CommitLog::ListPositions() {
    std::vector<LogPosition> positions = ParsePositions(object_store_.ListObjectsAtAllEndpoints(kRecordPrefix));
    // DeleteRecords stores an epoch's start before it deletes that record, so this order misses none.
    for (const LogPosition& start : ParsePositions(object_store_.ListObjectsAtAllEndpoints(kEpochStartPrefix))) {
        std::erase_if(positions, [&](const LogPosition& position) {
            return position.catalog_epoch < start.catalog_epoch && position.snapshot_id >= start.snapshot_id;
        });
    }
    return positions;
}

std::vector<LogPosition> CommitLog::ListPositionsAtAllEndpoints(const LogPosition& first) {
    return ParsePositions(object_store_.ListObjectsAtAllEndpoints(kRecordPrefix, MakeKeyStem(first)));
}

void CommitLog::WriteHorizon(uint64_t horizon) {
    const std::string key = MakeHorizonKey(horizon);
    writer_.PutObject(key, "");
    auto lower_keys = object_store_.ListObjects(kHorizonPrefix, "");
    lower_keys.erase(std::ranges::lower_bound(lower_keys, key), lower_keys.end());
    writer_.DeleteObjects(lower_keys);
}

uint64_t CommitLog::ReadHorizon() {
    const auto keys = object_store_.ListObjectsAtAllEndpoints(kHorizonPrefix);
    return keys.empty() ? 0 : ParseKeyComponent(keys.back(), 1);
}

uint64_t CommitLog::ReadHorizonFrom(uint64_t known_horizon) {
    const auto keys = object_store_.ListObjects(kHorizonPrefix, MakeHorizonKey(known_horizon));
    return keys.empty() ? known_horizon : ParseKeyComponent(keys.back(), 1);
}

}  // namespace splitplan
