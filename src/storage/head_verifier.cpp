#include "storage/head_verifier.hpp"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/error.hpp"
#include "catalog/restart_ids.hpp"
#include "storage/bucket_ownership.hpp"

namespace splitplan {
namespace {

/// The restart ids after which every endpoint of the object store has confirmed the head.
constexpr const char* kVerifiedRestartsKey = "verified_restarts";
/// The epoch of a fence that a coordinator has found.
constexpr const char* kFenceKey = "database/fence";

uint64_t ReadFenceEpoch(EtcdClient& client) {
    uint64_t epoch = 0;
    return absl::SimpleAtoi(client.GetValue(kFenceKey).value_or("0"), &epoch) ? epoch : 0;
}

/// Unlike steady_clock, it advances while the host is suspended, during which a restore can fence the catalog.
std::chrono::nanoseconds ReadBootTime() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

bool HeadVerifier::HasVerifiedWithin(std::chrono::milliseconds age) const {
    return verification_boot_time_.load() > ReadBootTime() - age;
}

void HeadVerifier::VerifyHead(const proto::CommitRecord& head) {
    CheckBucket(head);
    const LogPosition position = GetLogPosition(head);
    const auto listing_time = CommitLog::Clock::now();
    const auto listing_boot_time = ReadBootTime();
    const std::vector<LogPosition> positions = commit_log_.ListPositions(position);
    CheckPositions(head, positions);
    if (position.snapshot_id > 0) {
        if (positions.empty() || positions.front() != position) {
            // The bucket can have been emptied or replaced since CheckBucket read its id.
            if (!HasDatabaseId(object_store_, GetDatabaseId())) {
                owns_bucket_ = false;
                CheckBucket(head);
            }
            commit_log_.WriteRecord(head, listing_time);
            // A restore writes its fence and then lists the records, so it sees this record or is seen here.
            CheckPositions(head, commit_log_.ListPositions(position));
        }
        AdvanceLastPosition(position);
    }
    verification_boot_time_ = std::max(verification_boot_time_.load(), listing_boot_time);
}

void HeadVerifier::VerifyCatalog() {
    EtcdClient& client = catalog_.GetClient();
    // This read comes first, so that the head is not from before any of these restarts.
    std::vector<std::string> restart_ids = client.ListMemberNames();
    std::ranges::transform(restart_ids, restart_ids.begin(), ParseRestartId);
    const std::string verified_ids = client.GetValue(kVerifiedRestartsKey).value_or("");
    const auto is_verified = [&](const std::string& id) { return absl::StrContains(verified_ids, id); };

    const proto::CommitRecord head = ReadCatalogHead();
    owns_bucket_ = false;
    CheckBucket(head);
    AdvanceLastPosition({.catalog_epoch = ReadFenceEpoch(client)});
    CheckPositions(head, {});
    if (std::ranges::all_of(restart_ids, is_verified)) {
        return;
    }
    std::vector<LogPosition> positions;
    try {
        positions = commit_log_.ListPositionsAtAllEndpoints(GetLogPosition(head));
    } catch (const Error& error) {
        throw Error(error.GetCode(), "the catalog has restarted, so every object store host must confirm its head: {}",
                    error.GetMessage());
    }
    CheckPositions(head, positions);
    if (head.snapshot().snapshot_id() > 0 && commit_log_.CompareWithRecord(head) == false) {
        has_refused_catalog_ = true;
        throw Error(ErrorCode::kUnavailable,
                    "the catalog and the object store have different commits as snapshot_id={}; "
                    "run `splitplan catalog restore`",
                    head.snapshot().snapshot_id());
    }
    client.PutValue(kVerifiedRestartsKey, absl::StrJoin(restart_ids, " "));
}

proto::CommitRecord HeadVerifier::ReadCatalogHead() { return catalog_.ReadHead().head.value_or(MakeInitialRecord()); }

EtcdTransaction HeadVerifier::MakeTransaction() { return MakeDatabaseTransaction(GetDatabaseId()); }

std::string HeadVerifier::GetDatabaseId() {
    const std::scoped_lock lock(mutex_);
    return database_id_;
}

void HeadVerifier::CheckDatabaseId() {
    const std::string database_id = GetDatabaseId();
    if (HasDatabaseId(object_store_, database_id)) {
        return;
    }
    owns_bucket_ = false;
    CheckBucket(ReadCatalogHead());  // Stores the id again if the object store's disks predate it.
    if (!HasDatabaseId(object_store_, database_id)) {
        throw Error(ErrorCode::kUnavailable, "the bucket no longer holds database_id={}; repeat the request",
                    database_id);
    }
}

void HeadVerifier::CheckFirstCommit(const proto::CommitRecord& record) {
    if (GetDatabaseId().empty()) {
        CheckBucket(record);
    }
    // The id can be that of a database that replaced the commit's before any check saw an id.
    const auto catalog_record = catalog_.FindRecord(record.snapshot().snapshot_id());
    if (!catalog_record || catalog_record->snapshot().manifest_key() != record.snapshot().manifest_key()) {
        throw Error(ErrorCode::kUnavailable, "the catalog no longer lists batch_id={} as snapshot_id={}",
                    record.batch_id(), record.snapshot().snapshot_id());
    }
}

void HeadVerifier::RecordDatabaseId(const std::string& database_id) {
    const std::scoped_lock lock(mutex_);
    if (database_id_.empty()) {
        database_id_ = database_id;
    }
    if (database_id != database_id_) {
        is_database_replaced_ = true;
    }
}

void HeadVerifier::CheckBucket(const proto::CommitRecord& head) {
    try {
        // A database without a commit claims nothing, so its bucket can become a location of backups at any time.
        if (head.snapshot().snapshot_id() == 0) {
            RequireNoBackups(object_store_);
        } else if (!owns_bucket_) {
            const std::string database_id = GetDatabaseId();
            // Disks from before the database had an id must not receive a new one, which would pass for a replacement.
            if (!database_id.empty() && !HasDatabaseId(object_store_, database_id) && !HasDatabaseId(object_store_)) {
                CheckBucketOwner(catalog_, object_store_, head);
                CheckPositions(head, {});
            }
            RecordDatabaseId(ClaimBucket(catalog_, object_store_, head));
            owns_bucket_ = true;
        }
    } catch (const Error& error) {
        if (!error.IsRetryable()) {
            has_refused_catalog_ = true;
        }
        throw;
    }
    if (is_database_replaced_) {
        throw Error(
            ErrorCode::kUnavailable,
            "the catalog and the bucket no longer hold database_id={}, but another database; repeat the request",
            GetDatabaseId());
    }
}

void HeadVerifier::CheckPositions(const proto::CommitRecord& head, const std::vector<LogPosition>& positions) {
    const LogPosition position = GetLogPosition(head);
    const LogPosition last_position = AdvanceLastPosition(positions.empty() ? LogPosition() : positions.back());
    if (last_position.catalog_epoch > position.catalog_epoch) {
        has_refused_catalog_ = true;
        // An empty catalog does not own the bucket, and must stay usable with another.
        if (position.snapshot_id > 0 && ReadFenceEpoch(catalog_.GetClient()) < last_position.catalog_epoch) {
            catalog_.GetClient().RunTransaction(
                MakeTransaction().PutValue(kFenceKey, std::to_string(last_position.catalog_epoch)));
        }
        throw Error(ErrorCode::kUnavailable,
                    "catalog_epoch={} was fenced by a restore to catalog_epoch={}; use the restored catalog, or run "
                    "`splitplan catalog restore` if that is lost",
                    position.catalog_epoch, last_position.catalog_epoch);
    }
    if (last_position <= position) {
        return;
    }
    if (const LogPosition current = GetLogPosition(ReadCatalogHead()); current < last_position) {
        has_refused_catalog_ = true;
        throw Error(ErrorCode::kUnavailable,
                    "the catalog ends at snapshot_id={}, but the object store records snapshot_id={}; "
                    "run `splitplan catalog restore`",
                    current.snapshot_id, last_position.snapshot_id);
    }
}

LogPosition HeadVerifier::AdvanceLastPosition(const LogPosition& position) {
    const std::scoped_lock lock(mutex_);
    return last_position_ = std::max(last_position_, position);
}

}  // namespace splitplan
