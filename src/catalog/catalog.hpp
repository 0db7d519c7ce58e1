// The database's mutable state: head, history, batch ids, writer leases, pins and garbage collection horizon.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/etcd_client.hpp"
#include "proto/manifest.pb.h"

namespace splitplan {

inline constexpr const char* kTokenRecordPrefix = "tokens/";
/// Holds a random value that every change of a token's record replaces.
inline constexpr const char* kTokenVersionKey = "token_version";

enum class TokenPolicy : uint8_t { kKeep, kDelete };

/// Returns the key that exists while the holder of the lease is a registered writer.
std::string MakeWriterKey(LeaseId lease_id);

struct PinKey {
    uint64_t snapshot_id = 0;
    LeaseId lease_id = 0;

    bool operator==(const PinKey&) const = default;
};

struct PinEntry {
    uint64_t snapshot_id = 0;
    std::string holder;
};

struct HeadState {
    std::optional<proto::CommitRecord> head;  ///< Absent if the catalog is empty.
    /// The latest commit that can have been acknowledged or read, which has its commit record: `head` or its parent.
    /// Absent if `head` did not come from SwapHead.
    std::optional<proto::CommitRecord> published_head;
    bool has_pin = false;
    uint64_t raft_term = 0;   ///< Changes with every election, and so with every restart of the whole catalog.
    size_t member_index = 0;  ///< Of the member that answered.
};

/// A batch id is unique in the database, unless its writer had no grant on the table that already used it.
enum class BatchScope : uint8_t { kDatabase, kTable };

struct WriteState {
    std::optional<proto::CommitRecord> committed_batch;
    bool is_writer_alive = false;
};

/// Invariant: no pin lies below the horizon, and the horizon never decreases. A pin therefore protects its snapshot
/// and every later one. A method with `conditions` writes only while they hold. Thread-safe.
class Catalog {
public:
    Catalog(const proto::CatalogConfig& config, ChannelPool& channels);

    EtcdClient& GetClient() { return client_; }
    [[nodiscard]] std::chrono::seconds GetLeaseTtl() const { return lease_ttl_; }
    /// Returns the TTL for the etcd lease of a new pin; see pin_timers.hpp. Depends on the last result of ReadHead.
    [[nodiscard]] std::chrono::seconds GetPinLeaseTtl() const;

    /// Throws if the catalog uses more than catalog.quota_bytes. Only commits are subject to the quota.
    void CheckQuota();

    /// Reads the head and the existence of `pin` at one revision.
    HeadState ReadHead(const PinKey& pin = {});
    /// Sets the head and the horizon, unless the catalog already has a head.
    void InitializeHead(const proto::CommitRecord& head, uint64_t horizon, const EtcdTransaction& conditions = {});
    /// Makes `record` the head if `parent` is the head, its batch id is absent, the writer is registered and the
    /// horizon has not passed `source_snapshot_id`, whose objects `record` can name. Publishes `parent` and deregisters
    /// the writer. Returns whether the history holds `record`, so a repeated call returns true.
    bool SwapHead(const proto::CommitRecord& parent, const proto::CommitRecord& record, LeaseId writer_lease_id,
                  std::optional<uint64_t> source_snapshot_id = std::nullopt, BatchScope scope = BatchScope::kDatabase);
    /// Does nothing if `record` is no longer the head.
    void PublishHead(const proto::CommitRecord& record);
    /// Deletes everything that this class stores. A request that the network delays deletes nothing after the return.
    void ClearDatabase(TokenPolicy token_policy = TokenPolicy::kKeep, const EtcdTransaction& conditions = {});

    std::optional<proto::CommitRecord> FindRecord(uint64_t snapshot_id);
    /// Visits the records from `first_snapshot_id` in ascending order, until `visit` returns false.
    void ScanHistory(uint64_t first_snapshot_id, const std::function<bool(const proto::CommitRecord&)>& visit);
    /// Stores history entries and batch ids. Of the `records` with one batch id and table, the last one gets the id.
    void InsertRecords(std::span<const proto::CommitRecord> records, const EtcdTransaction& conditions = {});
    /// Deletes the history entries, and the batch ids that no other commit has reused.
    void DeleteRecords(std::span<const proto::CommitRecord> records);

    void RegisterWriter(LeaseId lease_id, const std::string& holder);
    void DeregisterWriter(LeaseId lease_id);
    std::optional<std::string> FindWriterHolder(LeaseId lease_id);
    std::set<LeaseId> ListWriters();
    /// Reads the batch id and the writer's registration at one revision. Prefers a commit of `table_name`.
    WriteState ReadWriteState(const std::string& batch_id, LeaseId writer_lease_id, const std::string& table_name = "");

    /// Starts the pin's timer too. Returns false if the snapshot lies below the horizon.
    bool CreatePin(const PinKey& pin, const std::string& holder);
    std::optional<std::string> FindPinHolder(const PinKey& pin);
    /// Returns the pins in ascending order of snapshot_id.
    std::vector<PinEntry> ListPins();

    uint64_t ReadHorizon();
    /// Does nothing if a pin lies below `horizon` or the horizon has already reached it, or if a given writer is no
    /// longer registered.
    void AdvanceHorizon(uint64_t horizon, std::optional<LeaseId> writer_lease_id = std::nullopt);
    /// Raises the horizon to one that the catalog has lost. A pin below it no longer protects anything.
    void RestoreHorizon(uint64_t horizon);

private:
    EtcdClient client_;
    std::chrono::seconds lease_ttl_;
    uint64_t quota_bytes_;
    std::atomic<uint32_t> head_format_version_ = 0;
};

}  // namespace splitplan
