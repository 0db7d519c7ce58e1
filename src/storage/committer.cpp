#include "storage/committer.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>

#include <future>
#include <set>

#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "storage/expired_batches.hpp"
#include "storage/fault_point.hpp"
#include "storage/object_keys.hpp"
#include "storage/segment_store.hpp"
#include "storage/view_change.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kCommitTimeout = 60s;
/// A change of coordinator costs two more object store round trips, so each one commits several waiting batches.
constexpr int kMaxConsecutiveCommitCount = 16;
constexpr size_t kMaxConcurrentSegmentChecks = 16;
/// Includes the second by which the object store rounds its time down.
constexpr auto kMaxClockSkew = 2s;
constexpr size_t kMaxBatchIdBytes = 256;
constexpr size_t kMaxContentDigestBytes = 64;

void ValidateIdentity(const WriteIdentity& write) {
    if (write.batch_id.empty() || write.batch_id.size() > kMaxBatchIdBytes) {
        throw Error(ErrorCode::kInvalidArgument, "batch_id has {} bytes; it must have 1 to {}", write.batch_id.size(),
                    kMaxBatchIdBytes);
    }
    if (write.content_digest.size() > kMaxContentDigestBytes) {
        throw Error(ErrorCode::kInvalidArgument, "content_digest has {} bytes; the limit is {}",
                    write.content_digest.size(), kMaxContentDigestBytes);
    }
}

struct BatchState : WriteState {
    BatchScope scope = BatchScope::kDatabase;  ///< In which a new commit stores the batch id.
};

BatchState ReadBatchState(Catalog& catalog, const WriteIdentity& write, const std::string& table_name) {
    BatchState state{catalog.ReadWriteState(write.batch_id, write.lease_id, table_name)};
    if (state.committed_batch && write.has_table_grant && !write.has_table_grant(state.committed_batch->table_name())) {
        state.committed_batch.reset();
        state.scope = BatchScope::kTable;
    }
    return state;
}

bool HasSameContent(const proto::CommitRecord& record, const WriteIdentity& write) {
    return record.content_digest() == write.content_digest || record.content_digest() == kUncheckedContentDigest ||
           (record.format_version() == 1 && !write.format_1_content_digest.empty() &&
            record.content_digest() == write.format_1_content_digest);
}

/// Returns one record for each table of the commit.
std::vector<proto::CommitRecord> ListTableRecords(const proto::CommitRecord& record) {
    std::vector records{record};
    records[0].clear_further_tables();
    for (const proto::CommitRecord& table_record : record.further_tables()) {
        *records.emplace_back(table_record).mutable_snapshot() = record.snapshot();
    }
    return records;
}

/// Acknowledging the duplicate would report a change that a table of that name does not have.
void CheckNotUndone(const proto::CommitRecord& record, const PinnedSnapshot& head) {
    std::vector records = ListTableRecords(record);
    // A transaction that changes an existing table can have created others to stage its rows, as can each later one.
    const auto creates_or_drops = [](const proto::CommitRecord& table_record) {
        return table_record.operation() == "create_table" || table_record.operation() == kDropOperationName;
    };
    if (!std::ranges::all_of(records, creates_or_drops)) {
        std::erase_if(records, creates_or_drops);
    }
    const auto is_undone = [&](const proto::CommitRecord& table_record) {
        return IsCommitUndone(head.FindTable(table_record.table_name()), table_record);
    };
    const auto undone = std::ranges::find_if(records, is_undone);
    if (undone != records.end()) {
        throw Error(ErrorCode::kBatchIdReused,
                    "batch_id={} was committed as snapshot_id={} to a table that was then dropped or rolled back; {}",
                    record.batch_id(), record.snapshot().snapshot_id(),
                    std::ranges::all_of(records, is_undone)
                        ? "to apply the batch again, use a new batch id"
                        : std::format("that is table \"{}\", and the batch's other tables have its changes",
                                      undone->table_name()));
    }
}

void CheckSameBatch(const proto::CommitRecord& record, const WriteIdentity& write, const std::string& table_name,
                    const PinnedSnapshot& head) {
    if (record.content_digest() == kUncheckedContentDigest && write.content_digest == kUncheckedContentDigest) {
        return;
    }
    // IF NOT EXISTS and IF EXISTS can give the repetition of a transaction another first table.
    const auto has_name = [&](const proto::CommitRecord& table_record) {
        return absl::EqualsIgnoreCase(table_record.table_name(), table_name);
    };
    if (!HasSameContent(record, write) ||
        (!has_name(record) && std::ranges::none_of(record.further_tables(), has_name))) {
        throw Error(ErrorCode::kBatchIdReused,
                    "batch_id={} was committed as snapshot_id={} with another table, other files or other options, so "
                    "nothing was committed now; if this is the same batch, it is already applied, and another batch "
                    "id would apply it twice",
                    write.batch_id, record.snapshot().snapshot_id());
    }
    CheckNotUndone(record, head);
}

void CheckNotExpired(ObjectStore& object_store, const WriteIdentity& write, const std::string& table_name) {
    for (const std::string& digest : std::set{write.content_digest, write.format_1_content_digest}) {
        if (!digest.empty() && digest != kUncheckedContentDigest &&
            HasExpiredBatch(object_store, MakeBatchFingerprint(write.batch_id, table_name, digest))) {
            throw Error(ErrorCode::kBatchIdReused,
                        "batch_id={} was already committed with this content, and its result has expired, so nothing "
                        "was committed now; another batch id would apply it a second time",
                        write.batch_id);
        }
    }
}

/// Returns the time for a commit whose own clock is behind its parent's time. The object store's clock tells which of
/// the two is wrong. The parent's must not be inherited if it is ahead, or AT (TIMESTAMP) would omit the later commits.
int64_t CorrectCommitTime(ObjectStore& object_store, const proto::CommitRecord& parent, int64_t time_microseconds) {
    const auto times = object_store.FindObjectTimes(parent.snapshot().manifest_key());
    const absl::Time parent_time = absl::FromUnixMicros(parent.commit_time_microseconds());
    if (!times || parent_time > absl::FromChrono(times->current_time + kMaxClockSkew)) {
        return time_microseconds;
    }
    return absl::ToUnixMicros(std::max(parent_time, absl::FromChrono(times->current_time)));
}

void ReportSegments(const CommitObserver& observer, std::span<const TableChange> changes,
                    const proto::CommitRecord& record) {
    for (int index = 0; observer.observe_segments && std::cmp_less(index, changes.size()); ++index) {
        observer.observe_segments((index == 0 ? record : record.further_tables(index - 1)).table_id(),
                                  changes[index].added_segments);
        for (const ViewEdit& edit : changes[index].view_edits) {
            if (!KeepsInputs(edit)) {
                observer.observe_segments(edit.view_id, edit.outputs);
            }
        }
    }
}

[[noreturn]] void ThrowCommitTimeout(const WriteIdentity& write) {
    throw Error(ErrorCode::kOverloaded, "batch_id={} waited {} for other commits; repeat the operation", write.batch_id,
                kCommitTimeout);
}

}  // namespace

proto::CommitRecord Committer::CommitChanges(const WriteIdentity& write, std::span<const TableChange> changes,
                                             const ParentCheck& check_parent) {
    Commit commit{.write = write, .changes = changes, .check_parent = check_parent};
    try {
        return RunProtocol(commit);
    } catch (const Error& error) {
        if (!error.IsRetryable() && !commit.has_sent_swap) {
            database_.PinHead();  // Throws if the cause is a stale catalog, whose head was used unverified.
        }
        if (commit.has_sent_swap && error.GetCode() == ErrorCode::kUnavailable) {
            throw Error(ErrorCode::kCommitResultUnknown, "{}; repeat the write with batch_id={}", error.GetMessage(),
                        write.batch_id);
        }
        throw;
    }
}

std::optional<proto::CommitRecord> Committer::FindCommit(const WriteIdentity& write, const std::string& table_name) {
    ValidateIdentity(write);
    Catalog& catalog = database_.GetCatalog();
    const BatchState state = ReadBatchState(catalog, write, table_name);
    // A collection stores the fingerprint before it deletes the batch id, so this order misses no batch.
    if (!state.committed_batch) {
        CheckNotExpired(database_.GetObjectStore(), write, table_name);
        if (!state.is_writer_alive) {
            throw Error(ErrorCode::kLeaseExpired,
                        "lease_id={} ended before batch_id={} was committed (lease_ttl={}); repeat the write",
                        write.lease_id, write.batch_id, catalog.GetLeaseTtl());
        }
        return std::nullopt;
    }
    const SnapshotPointer head = database_.PinHead();
    CheckSameBatch(*state.committed_batch, write, table_name, *head);
    database_.GetCommitLog().WriteRecord(*state.committed_batch);
    database_.VerifyHead(head->GetRecord());
    if (state.is_writer_alive) {
        catalog.DeregisterWriter(write.lease_id);
    }
    return state.committed_batch;
}

bool Committer::HasBatchId(const WriteIdentity& write, const std::string& table_name) {
    ValidateIdentity(write);
    return ReadBatchState(database_.GetCatalog(), write, table_name).committed_batch.has_value();
}

proto::CommitRecord Committer::RunProtocol(Commit& commit) {
    while (true) {
        if (auto record = FindCommit(commit.write, commit.first_change.table.name())) {
            return std::move(*record);
        }
        database_.GetCatalog().CheckQuota();
        // Not part of an attempt, which it can slow down. The swap requires the lease that keeps the segments.
        for (const TableChange& change : commit.changes) {
            CheckSegmentsStored(commit.write.lease_id, change);
        }
        ReachFaultPoint("commit.before_queue");
        if (auto record = AdvanceHead(commit)) {
            ReportSegments(observer_, commit.changes, *record);
            ReachFaultPoint("commit.before_record");
            database_.GetCommitLog().WriteRecord(*record);
            ReachFaultPoint("commit.before_acknowledgement");
            // A restore writes its fence and then lists the records, so it sees this record or is seen here.
            database_.VerifyHead(*record);
            database_.GetCatalog().PublishHead(*record);
            return std::move(*record);
        }
    }
}

std::optional<proto::CommitRecord> Committer::AdvanceHead(Commit& commit) {
    const WriteIdentity& write = commit.write;
    ++waiting_count_;
    const std::unique_lock lock(mutex_, kCommitTimeout);
    --waiting_count_;
    if (!lock) {
        ThrowCommitTimeout(write);
    }
    const absl::Cleanup release_queue_lock = [&] {
        // The commits that are waiting when the first one ends share its lock.
        remaining_commit_count_ =
            std::min(waiting_count_.load(),
                     (remaining_commit_count_ == 0 ? kMaxConsecutiveCommitCount : remaining_commit_count_) - 1);
        if (remaining_commit_count_ == 0 || std::uncaught_exceptions() > 0) {
            queue_.ReleaseLock();
        }
    };
    queue_.AcquireLockIfContended();
    Catalog& catalog = database_.GetCatalog();
    const auto deadline = Clock::now() + kCommitTimeout;
    while (true) {
        // The head is read first: if the batch is absent afterwards, `parent` does not contain it.
        const SnapshotPointer parent = database_.PinUnverifiedHead();
        const BatchState state = ReadBatchState(catalog, write, commit.first_change.table.name());
        if (state.committed_batch || !state.is_writer_alive) {
            return std::nullopt;
        }
        proto::CommitRecord record = PrepareLayer(commit, *parent);
        ReachFaultPoint("commit.before_swap");
        commit.has_sent_swap = true;
        const SnapshotPointer& source =
            commit.first_change.restored_snapshot ? commit.first_change.restored_snapshot : parent;
        if (catalog.SwapHead(parent->GetRecord(), record, write.lease_id, source->GetId(), state.scope)) {
            return record;
        }
        if (source != parent) {
            database_.CheckRetained(source->GetId());
        }
        if (Clock::now() > deadline) {
            ThrowCommitTimeout(write);
        }
        queue_.AcquireLock();
    }
}

proto::CommitRecord Committer::PrepareLayer(const Commit& commit, const PinnedSnapshot& parent) {
    const LeaseId lease_id = commit.write.lease_id;
    auto verification = std::async([&] { database_.VerifyHead(parent.GetRecord()); });
    // A duplicate can have been committed, and its batch id can have expired, since FindCommit.
    auto expiry_check = std::async(
        [&] { CheckNotExpired(database_.GetObjectStore(), commit.write, commit.first_change.table.name()); });
    const uint32_t format_version = std::max(parent.GetRecord().format_version(), database_.GetWritableFormatVersion());
    commit.check_parent(parent);
    auto [manifest_content, record] =
        BuildLayer(database_.GetManifests(), parent, commit.changes, lease_id, format_version);
    record.set_batch_id(commit.write.batch_id);
    record.set_content_digest(commit.write.content_digest);
    record.set_user(commit.write.user);
    record.set_statement_row_count(commit.write.statement_row_count);
    if (parent.GetId() > 0 && record.commit_time_microseconds() < parent.GetRecord().commit_time_microseconds()) {
        record.set_commit_time_microseconds(
            CorrectCommitTime(database_.GetObjectStore(), parent.GetRecord(), record.commit_time_microseconds()));
    }
    ReachFaultPoint("commit.before_manifest");
    if (observer_.observe_manifest) {
        observer_.observe_manifest(record.snapshot().manifest_key(), manifest_content);
    }
    record.mutable_snapshot()->set_manifest_digest(
        database_.GetManifests().WriteManifest(record.snapshot().manifest_key(), manifest_content));
    verification.get();
    expiry_check.get();
    return std::move(record);
}

void Committer::CheckSegmentsStored(LeaseId lease_id, const TableChange& change) {
    const auto throw_not_stored = [&](const std::string& key) {
        const bool is_writer_alive = database_.GetCatalog().FindWriterHolder(lease_id).has_value();
        throw Error(is_writer_alive ? ErrorCode::kInvalidArgument : ErrorCode::kLeaseExpired,
                    "object_key={} is listed twice or is not stored under lease_id={}", key, lease_id);
    };
    absl::flat_hash_set<std::string> distinct_keys;
    std::vector segment_lists{&change.added_segments, &change.rewritten_segments};
    for (const ViewEdit& edit : change.view_edits) {
        if (!KeepsInputs(edit)) {
            segment_lists.push_back(&edit.outputs);
        }
    }
    for (const auto* segments : segment_lists) {
        for (const auto& segment : *segments) {
            if (!IsKeyOfWriter(segment.object_key(), lease_id) || !distinct_keys.insert(segment.object_key()).second) {
                throw_not_stored(segment.object_key());
            }
        }
    }
    const std::vector<std::string> keys(distinct_keys.begin(), distinct_keys.end());
    ObjectStore& object_store = database_.GetObjectStore();
    RunParallelLoop(keys.size(), kMaxConcurrentSegmentChecks, [&](size_t index) {
        const std::string& key = keys[index];
        if (!object_store.HasObject(key) && std::ranges::count(object_store.ListObjectsAtAllEndpoints(key), key) == 0) {
            throw_not_stored(key);
        }
    });
    for (const proto::Segment& segment : change.added_segments) {
        if (!HasTrueChecksums(object_store, segment)) {
            throw Error(ErrorCode::kInvalidArgument,
                        "segment object_key={}: byte_count or block_checksums differs from the result of PutSegment",
                        segment.object_key());
        }
    }
}

}  // namespace splitplan
