#include "storage/database.hpp"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr const char* kHeadAgesKey = "database/head_ages";

/// A malformed pin_id gives a key that does not exist.
PinKey ParsePinKey(const proto::Pin& pin) {
    LeaseId lease_id = 0;
    return {.snapshot_id = pin.snapshot().snapshot_id(),
            .lease_id = absl::SimpleAtoi(pin.pin_id(), &lease_id) ? lease_id : 0};
}

bool IsSameCommit(const proto::CommitRecord& left, const proto::CommitRecord& right) {
    return left.snapshot().manifest_key() == right.snapshot().manifest_key();
}

proto::SnapshotDescription DescribeRecord(const proto::CommitRecord& record, const proto::CommitRecord& table) {
    proto::SnapshotDescription description;
    description.set_snapshot_id(record.snapshot().snapshot_id());
    description.set_commit_time_microseconds(record.commit_time_microseconds());
    description.set_operation(table.operation());
    description.set_table_name(table.table_name());
    description.set_batch_id(record.batch_id());
    description.set_added_row_count(table.added_row_count());
    description.set_removed_row_count(table.removed_row_count());
    description.set_user(record.user());
    return description;
}

}  // namespace

Database::Database(const proto::CatalogConfig& config, ChannelPool& channels, ObjectStore& object_store,
                   const std::string& node_name, const DatabaseOptions& options)
    : retries_at_shutdown_(options.retries_at_shutdown),
      max_verification_age_(options.GetMaxVerificationAge()),
      holder_(kNodeHolderPrefix + node_name),
      catalog_(config, channels),
      object_store_(object_store),
      manifests_(object_store, options.metadata_cache_bytes),
      commit_log_(object_store),
      node_pin_(catalog_, holder_),
      head_call_([this] { return ReadHead(); }),
      published_head_call_([this] { return ReadPublishedHead(); }),
      pin_task_("pin advance", options.pin_advance_interval, [this] { AdvancePin(); }),
      verification_task_("head verification", options.head_verification_interval, [this] {
          catalog_.GetClient().SelectLeader();
          const proto::CommitRecord head = PinHead()->GetRecord();
          VerifyHead(head);
      }) {
    // The first read over a new connection needs the object store, so a later change of member should not open one.
    for (const auto& address : config.endpoints()) {
        channels.GetChannel(address)->GetState(true);
    }
}

Database::~Database() {
    if (!retries_at_shutdown_) {
        catalog_.GetClient().DisableRetries();
    }
    try {
        if (has_loaded_timeline_ && IsBucketVerified()) {
            SaveHeadTimeline();
        }
    } catch (const Error& error) {
        spdlog::warn("the time since the last collection will not count toward retention: {}", error.what());
    }
}

SnapshotPointer Database::PinUnverifiedHead() {
    const PinKey pin_key = node_pin_.GetKey();
    auto hold = std::make_unique<NodePin::Hold>(node_pin_, pin_key.snapshot_id);
    const HeadState state = catalog_.ReadHead(pin_key);
    // A hold does not lower a pin that has advanced.
    if (!state.head || !state.has_pin || node_pin_.GetKey() != pin_key || !IsTrusted(state, GetKnownHead())) {
        return PinHead();
    }
    return std::make_shared<PinnedSnapshot>(manifests_, *state.head, std::move(hold));
}

SnapshotPointer Database::PinSnapshot(uint64_t snapshot_id) {
    SnapshotPointer head = PinPublishedHead();
    if (snapshot_id > head->GetId()) {
        head = PinHead();
    }
    if (snapshot_id == head->GetId()) {
        return head;
    }
    if (snapshot_id < head->GetId() && snapshot_id >= restored_horizon_) {
        auto hold = std::make_unique<NodePin::Hold>(node_pin_, snapshot_id);
        if (auto record = catalog_.FindRecord(snapshot_id); record && node_pin_.LowerPin(snapshot_id)) {
            return std::make_shared<PinnedSnapshot>(manifests_, std::move(*record), std::move(hold));
        }
    }
    throw Error(ErrorCode::kSnapshotNotFound,
                "snapshot_id={} is outside the retained range {} to {}; splitplan_snapshots() lists the snapshots",
                snapshot_id, catalog_.ReadHorizon(), head->GetId());
}

void Database::AdvancePin() {
    const uint64_t head_id = PinHead()->GetId();
    head_timeline_.RecordHead(head_id);
    if (!has_loaded_timeline_) {
        LoadHeadTimeline();
    }
    node_pin_.AdvancePin();
}

void Database::LoadHeadTimeline() {
    const std::string ages = catalog_.GetClient().GetValue(kHeadAgesKey).value_or("");
    head_timeline_.MergeAges(ages);
    has_loaded_timeline_ = true;
}

void Database::SaveHeadTimeline() {
    LoadHeadTimeline();
    catalog_.GetClient().RunTransaction(
        verifier_.MakeTransaction().PutValue(kHeadAgesKey, head_timeline_.FormatAges()));
}

void Database::CheckRetained(uint64_t snapshot_id) {
    if (snapshot_id < catalog_.ReadHorizon()) {
        ThrowSnapshotExpired(snapshot_id);
    }
}

proto::Pin Database::CreateClientPin(const Snapshot& snapshot, const std::string& user) {
    proto::Pin pin;
    *pin.mutable_snapshot() = snapshot.GetReference();
    pin.set_pin_id(std::to_string(catalog_.GetClient().GrantLease(catalog_.GetPinLeaseTtl())));
    pin.set_lease_ttl_seconds(catalog_.GetLeaseTtl().count());
    if (!catalog_.CreatePin(ParsePinKey(pin), kUserHolderPrefix + user)) {
        catalog_.GetClient().RevokeLease(ParsePinKey(pin).lease_id);
        ThrowSnapshotExpired(pin.snapshot().snapshot_id());
    }
    return pin;
}

SnapshotPointer Database::OpenClientPin(const proto::Pin& pin, const std::string& user) {
    RenewClientPin(pin, user);
    return PinSnapshot(pin.snapshot().snapshot_id());
}

void Database::RenewClientPin(const proto::Pin& pin, const std::string& user) {
    if (!HoldsClientPin(pin, user) ||
        !RenewPin(catalog_.GetClient(), ParsePinKey(pin).lease_id, catalog_.GetLeaseTtl())) {
        ThrowSnapshotExpired(pin.snapshot().snapshot_id());
    }
}

void Database::ReleaseClientPin(const proto::Pin& pin, const std::string& user) {
    if (HoldsClientPin(pin, user)) {
        catalog_.GetClient().RevokeLease(ParsePinKey(pin).lease_id);
    }
}

std::optional<proto::SnapshotReference> Database::FindSnapshotAtTime(int64_t time_microseconds,
                                                                     uint64_t max_snapshot_id) {
    std::optional<proto::SnapshotReference> snapshot;
    catalog_.ScanHistory(catalog_.ReadHorizon(), [&](const proto::CommitRecord& record) {
        const uint64_t snapshot_id = record.snapshot().snapshot_id();
        if (snapshot_id > max_snapshot_id) {
            return false;
        }
        // A later record does not end the scan, because its writer's clock can have been ahead. A restored catalog
        // gives the empty database the time of the restore.
        if (snapshot_id == 0 || record.commit_time_microseconds() <= time_microseconds) {
            snapshot = record.snapshot();
        }
        return true;
    });
    return snapshot;
}

std::vector<proto::SnapshotDescription> Database::ListSnapshots() {
    const SnapshotPointer head = PinPublishedHead();
    std::vector<proto::SnapshotDescription> snapshots;
    catalog_.ScanHistory(std::max<uint64_t>(catalog_.ReadHorizon(), 1), [&](const proto::CommitRecord& record) {
        if (record.snapshot().snapshot_id() > head->GetId()) {
            return false;
        }
        snapshots.push_back(DescribeRecord(record, record));
        for (const proto::CommitRecord& table : record.further_tables()) {
            snapshots.push_back(DescribeRecord(record, table));
        }
        return true;
    });
    // This corrects a time from a clock that was ahead, and agrees with FindSnapshotAtTime for every time.
    int64_t next_time_microseconds = INT64_MAX;
    for (proto::SnapshotDescription& snapshot : std::views::reverse(snapshots)) {
        next_time_microseconds = std::min(next_time_microseconds, snapshot.commit_time_microseconds());
        snapshot.set_commit_time_microseconds(next_time_microseconds);
    }
    return snapshots;
}

uint32_t Database::GetWritableFormatVersion() {
    uint32_t known_version = writable_format_version_;
    if (known_version < kStorageFormatVersion) {
        const uint32_t version = std::max(catalog_.ReadHead().head.value_or(proto::CommitRecord()).format_version(),
                                          ReadSupportedFormatVersion(catalog_.GetClient()));
        while (known_version < version && !writable_format_version_.compare_exchange_weak(known_version, version)) {
        }
    }
    return writable_format_version_;
}

std::unique_ptr<RenewedLease> Database::CreateWriter() {
    auto lease = std::make_unique<RenewedLease>(catalog_.GetClient(), catalog_.GetLeaseTtl());
    catalog_.RegisterWriter(lease->GetId(), holder_);
    return lease;
}

Database::KnownHead Database::GetKnownHead() {
    const std::scoped_lock lock(known_head_mutex_);
    return known_head_;
}

bool Database::IsTrusted(const HeadState& state, const KnownHead& known_head) {
    return known_head.snapshot && !verifier_.HasRefusedCatalog() &&
           verifier_.HasVerifiedWithin(max_verification_age_) && state.raft_term == known_head.raft_term &&
           catalog_.GetClient().CountConnectionAttempts()[state.member_index] ==
               known_head.connection_counts[state.member_index];
}

SnapshotPointer Database::ReadHead() {
    while (true) {
        KnownHead head = GetKnownHead();
        const PinKey pin_key = node_pin_.GetKey();
        const HeadState state = catalog_.ReadHead(pin_key);
        if (!state.head) {
            const proto::CommitRecord empty_database = MakeInitialRecord();
            verifier_.VerifyCatalog();
            VerifyHead(empty_database);
            catalog_.InitializeHead(empty_database, 0);
        } else if (!state.has_pin) {
            node_pin_.ReplaceLostPin(pin_key);
        } else {
            const bool is_trusted = IsTrusted(state, head);
            if (is_trusted && IsSameCommit(head.snapshot->GetRecord(), *state.head)) {
                return head.snapshot;
            }
            const bool is_published = state.published_head && IsSameCommit(*state.published_head, *state.head);
            if (!is_trusted) {
                head.raft_term = state.raft_term;
                head.connection_counts = catalog_.GetClient().CountConnectionAttempts();
                verifier_.VerifyCatalog();
            }
            head.snapshot = OpenHead(*state.head, is_trusted && is_published);
            if (!is_trusted) {
                RestoreStoredHorizon(head.snapshot->GetId());
            }
            if (state.published_head && !is_published) {
                catalog_.PublishHead(*state.head);
            }
            const std::scoped_lock lock(known_head_mutex_);
            known_head_ = head;
            if (!is_trusted) {
                verifier_.ClearRefusal();
            }
            return head.snapshot;
        }
    }
}

SnapshotPointer Database::ReadPublishedHead() {
    const KnownHead head = GetKnownHead();
    const HeadState state = catalog_.ReadHead(node_pin_.GetKey());
    if (!state.head || !state.has_pin || !IsTrusted(state, head)) {
        return PinHead();
    }
    if (IsSameCommit(head.snapshot->GetRecord(), state.published_head.value_or(*state.head))) {
        return head.snapshot;
    }
    if (!state.published_head) {
        return PinHead();
    }
    SnapshotPointer snapshot = OpenHead(*state.published_head, true);
    const std::scoped_lock lock(known_head_mutex_);
    if (known_head_.snapshot == head.snapshot) {
        known_head_.snapshot = snapshot;
    }
    return snapshot;
}

SnapshotPointer Database::OpenHead(const proto::CommitRecord& record, bool is_verified) {
    auto verification =
        is_verified ? std::async(std::launch::deferred, [] {}) : std::async([&] { VerifyHead(record); });
    auto hold = std::make_unique<NodePin::Hold>(node_pin_, record.snapshot().snapshot_id());
    std::packaged_task<SnapshotPointer()> open_snapshot(
        [&] { return std::make_shared<PinnedSnapshot>(manifests_, record, std::move(hold)); });
    open_snapshot();
    verification.get();  // A stale catalog explains a missing manifest, so this error takes precedence.
    return open_snapshot.get_future().get();
}

void Database::RestoreStoredHorizon(uint64_t head_id) {
    const uint64_t catalog_horizon = catalog_.ReadHorizon();
    const uint64_t horizon = std::min(commit_log_.ReadHorizonFrom(catalog_horizon), head_id);
    if (horizon > catalog_horizon) {
        catalog_.RestoreHorizon(horizon);
    }
    restored_horizon_ = std::max(horizon, catalog_horizon);  // Another coordinator can have restored it.
}

bool Database::HoldsClientPin(const proto::Pin& pin, const std::string& user) {
    return catalog_.FindPinHolder(ParsePinKey(pin)) == kUserHolderPrefix + user;
}

void Database::ThrowSnapshotExpired(uint64_t snapshot_id) {
    throw Error(ErrorCode::kSnapshotExpired, "lease on snapshot_id={} expired after lease_ttl={}; run the query again",
                snapshot_id, catalog_.GetLeaseTtl());
}

}  // namespace splitplan
