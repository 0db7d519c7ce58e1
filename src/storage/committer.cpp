#include "storage/committer.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>

#include <future>

#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "storage/fault_point.hpp"
#include "storage/object_keys.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kCommitTimeout = 60s;
/// A change of coordinator costs two more object store round trips, so each one commits several waiting batches.
constexpr int kMaxConsecutiveCommitCount = 16;
constexpr size_t kMaxConcurrentSegmentChecks = 16;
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

void CheckSameBatch(const proto::CommitRecord& record, const WriteIdentity& write, const std::string& table_name,
                    const PinnedSnapshot& head) {
    if (record.content_digest() != write.content_digest || !absl::EqualsIgnoreCase(record.table_name(), table_name)) {
        throw Error(ErrorCode::kBatchIdReused,
                    "batch_id={} was committed as snapshot_id={} with different content; use a new batch id",
                    write.batch_id, record.snapshot().snapshot_id());
    }
    // Acknowledging the duplicate would report rows that the table of this name does not hold.
    const auto* table = head.FindTable(table_name);
    if (record.added_row_count() > 0 && (table == nullptr || !ContainsCommit(*table, record))) {
        throw Error(ErrorCode::kBatchIdReused,
                    "batch_id={} was committed as snapshot_id={} to a table that was then dropped or rolled back; "
                    "use a new batch id",
                    write.batch_id, record.snapshot().snapshot_id());
    }
}

[[noreturn]] void ThrowCommitTimeout(const WriteIdentity& write) {
    throw Error(ErrorCode::kOverloaded, "batch_id={} waited {} for other commits; repeat the operation", write.batch_id,
                kCommitTimeout);
}

}  // namespace

proto::CommitRecord Committer::CommitChange(const WriteIdentity& write, const TableChange& change) {
    Commit commit{.write = write, .change = change};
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
    const WriteState state = catalog.ReadWriteState(write.batch_id, write.lease_id);
    if (!state.committed_batch) {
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

proto::CommitRecord Committer::RunProtocol(Commit& commit) {
    while (true) {
        if (auto record = FindCommit(commit.write, commit.change.table.name())) {
            return std::move(*record);
        }
        database_.GetCatalog().CheckQuota();
        if (auto record = AdvanceHead(commit)) {
            if (observer_.observe_segments) {
                observer_.observe_segments(record->table_id(), commit.change.added_segments);
                for (const ViewEdit& edit : commit.change.view_edits) {
                    observer_.observe_segments(edit.view_id, edit.outputs);
                }
            }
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
        if (const WriteState state = catalog.ReadWriteState(write.batch_id, write.lease_id);
            state.committed_batch || !state.is_writer_alive) {
            return std::nullopt;
        }
        proto::CommitRecord record = PrepareLayer(commit, *parent);
        ReachFaultPoint("commit.before_swap");
        commit.has_sent_swap = true;
        const SnapshotPointer& source = commit.change.restored_snapshot ? commit.change.restored_snapshot : parent;
        if (catalog.SwapHead(parent->GetRecord(), record, write.lease_id, source->GetId())) {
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
    auto segment_check = std::async([&] { CheckSegmentsStored(lease_id, commit.change); });
    auto verification = std::async([&] { database_.VerifyHead(parent.GetRecord()); });
    const uint32_t format_version = std::max(parent.GetRecord().format_version(), database_.GetWritableFormatVersion());
    auto [manifest_content, record] =
        BuildLayer(database_.GetManifests(), parent, commit.change, lease_id, format_version);
    record.set_batch_id(commit.write.batch_id);
    record.set_content_digest(commit.write.content_digest);
    ReachFaultPoint("commit.before_manifest");
    if (observer_.observe_manifest) {
        observer_.observe_manifest(record.snapshot().manifest_key(), manifest_content);
    }
    record.mutable_snapshot()->set_manifest_digest(
        database_.GetManifests().WriteManifest(record.snapshot().manifest_key(), manifest_content));
    segment_check.get();
    verification.get();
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
        segment_lists.push_back(&edit.outputs);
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
}

}  // namespace splitplan
