#include "storage/scrubber.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "base/error.hpp"
#include "storage/expired_batches.hpp"

namespace splitplan {
namespace {

/// Records are far smaller than the size that the rate limit assumes for one call.
constexpr size_t kRecordsPerCall = 16;
constexpr size_t kMaxPendingRecordCount = 1000;

/// Returns false if a collection can have deleted the object of `record` and not yet its entry in the catalog.
bool IsRecordRequired(Database& database, const proto::CommitRecord& record) {
    const uint64_t snapshot_id = record.snapshot().snapshot_id();
    if (snapshot_id >= database.GetCatalog().ReadHorizon()) {
        return true;
    }
    // Below the horizon, a record only keeps its batch id, whose fingerprint a collection stores before the deletion.
    const std::vector<std::string> fingerprints = MakeBatchFingerprints({&record, 1});
    return !fingerprints.empty() && !HasExpiredBatch(database.GetObjectStore(), fingerprints.front()) &&
           database.GetCatalog().FindRecord(snapshot_id);
}

void RepairRecord(Database& database, const proto::CommitRecord& record) {
    CommitLog& commit_log = database.GetCommitLog();
    // An intact record of another commit is never replaced: it shows that the catalog is outdated.
    if (!commit_log.CompareWithRecord(record).has_value() &&
        (commit_log.HasRecord(GetLogPosition(record)) || IsRecordRequired(database, record))) {
        commit_log.WriteRecord(record);
        spdlog::warn("the commit record of snapshot_id={} was missing or corrupt, and was stored again",
                     record.snapshot().snapshot_id());
    }
}

}  // namespace

void Scrubber::StartPass() {
    ListHeadObjects();
    const auto keys = std::views::keys(objects_);
    pending_keys_.assign(keys.begin(), keys.end());
    deferred_keys_.clear();
    pending_records_.clear();
    next_record_id_ = 1;
    std::ranges::shuffle(pending_keys_, std::mt19937(std::random_device()()));
}

uint64_t Scrubber::VerifyNextObject() {
    if (!pending_keys_.empty()) {
        return VerifyDataObject();
    }
    RepairNextRecords();
    return 0;
}

void Scrubber::ReadNextRecords() {
    database_.GetCatalog().ScanHistory(next_record_id_.value_or(1), [&](const proto::CommitRecord& record) {
        if (record.snapshot().snapshot_id() > snapshot_id_) {
            return false;
        }
        pending_records_.push_back(record);
        next_record_id_ = record.snapshot().snapshot_id() + 1;
        return pending_records_.size() < kMaxPendingRecordCount;
    });
    if (pending_records_.size() < kMaxPendingRecordCount) {
        next_record_id_.reset();
    }
}

void Scrubber::RepairNextRecords() {
    if (pending_records_.empty()) {
        ReadNextRecords();
    }
    database_.PinHead();  // Throws if the catalog is outdated or fenced.
    for (size_t count = 0; count < kRecordsPerCall && !pending_records_.empty(); ++count) {
        const proto::CommitRecord record = std::move(pending_records_.front());
        pending_records_.pop_front();  // One unreadable record must not stop the pass.
        RepairRecord(database_, record);
    }
}

uint64_t Scrubber::VerifyDataObject() {
    const std::string key = pending_keys_.back();
    std::string content;
    try {
        content = database_.GetObjectStore().GetObject(key);
    } catch (const Error& error) {
        if (!IsDataLoss(error)) {
            pending_keys_.pop_back();
            if (deferred_keys_.insert(key).second) {
                pending_keys_.insert(pending_keys_.begin(), key);
            }
            throw;
        }
        if (database_.GetCatalog().ReadHorizon() > snapshot_id_) {
            ListHeadObjects();
        }
        if (!objects_.contains(key)) {
            return 0;  // Garbage collection deleted it.
        }
    }
    if (objects_.at(key).IsValidContent(content)) {
        damaged_keys_.erase(key);
    } else if (objects_.at(key).IsDerived()) {
        database_.GetDamagedViewSegments().AddKey(key);
    } else {
        damaged_keys_.insert(key);
        spdlog::error("object_key={} is missing or does not match its checksums; restore it from a backup", key);
    }
    pending_keys_.pop_back();
    return content.size();
}

void Scrubber::ListHeadObjects() {
    const SnapshotPointer head = database_.PinHead();
    objects_ = ListReachableObjects(database_.GetManifests(), head->GetReference());
    snapshot_id_ = head->GetId();
    const auto is_unused = [&](const std::string& key) { return !objects_.contains(key); };
    std::erase_if(pending_keys_, is_unused);
    std::erase_if(damaged_keys_, is_unused);
}

}  // namespace splitplan
