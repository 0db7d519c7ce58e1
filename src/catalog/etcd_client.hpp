// Linearizable transactions and leases on an etcd cluster.
#pragma once

#include <grpcpp/client_context.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/failure_detector.hpp"
#include "proto/config.pb.h"
#include "proto/etcd.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

using LeaseId = int64_t;

/// The keys in [begin, end), or `begin` alone if `end` is empty.
struct KeyRange {
    std::string begin;
    std::string end;
};

/// Returns the range of the keys that start with `prefix`, which must end with an ASCII character.
KeyRange MakePrefixRange(const std::string& prefix);

/// Builds a transaction whose operations apply atomically if all of its conditions hold.
class EtcdTransaction {
public:
    EtcdTransaction& RequireAbsent(const KeyRange& range);
    EtcdTransaction& RequirePresent(const std::string& key);
    /// Requires that `key` exists and that its value compares with `value`, bytewise, as `result`.
    EtcdTransaction& RequireValue(const std::string& key, etcdserverpb::Compare::CompareResult result,
                                  const std::string& value);

    EtcdTransaction& ReadRange(const KeyRange& range, int64_t limit = 0);
    EtcdTransaction& CountKeys(const KeyRange& range);
    EtcdTransaction& PutValue(const std::string& key, const std::string& value, LeaseId lease_id = 0);
    EtcdTransaction& DeleteRange(const KeyRange& range);

    [[nodiscard]] const etcdserverpb::TxnRequest& GetRequest() const { return request_; }

private:
    etcdserverpb::TxnRequest request_;
};

enum class CatalogTraffic : uint8_t {
    /// A query or commit waits for the call, so a slow member is replaced quickly.
    kInteractive,
    /// Every node makes the call. The client starts at a random member and tolerates seconds of latency, so that it
    /// needs one connection and its retries do not add to an overload.
    kBackground,
};

/// A call that fails or times out is repeated on the next member, so a write can apply more than once and must be
/// idempotent or conditional. Methods throw UNAVAILABLE after bounded retries, and the outcome of a write is then
/// unknown. Thread-safe.
class EtcdClient {
public:
    EtcdClient(const proto::CatalogConfig& config, ChannelPool& channels,
               CatalogTraffic traffic = CatalogTraffic::kInteractive);
    ~EtcdClient();

    /// Throws LEASE_EXPIRED if the transaction attaches a key to a lease that has ended.
    /// `member_index`, if given, receives the index in `config.endpoints` of the member that answered.
    etcdserverpb::TxnResponse RunTransaction(const EtcdTransaction& transaction, size_t* member_index = nullptr);
    std::optional<std::string> GetValue(const std::string& key);
    void PutValue(const std::string& key, const std::string& value, LeaseId lease_id = 0);
    /// Invokes `visit` in key order until it returns false. Each page of 1,000 keys is read at its own revision.
    void ScanRange(KeyRange range, const std::function<bool(const etcdserverpb::KeyValue&)>& visit);
    int64_t CountKeys(const KeyRange& range);

    LeaseId GrantLease(std::chrono::seconds ttl);
    /// Returns false if the lease has ended.
    bool RenewLease(LeaseId lease_id);
    /// Deletes the lease's keys. Does nothing if the lease has ended.
    void RevokeLease(LeaseId lease_id);

    /// Returns the size of one member's database without its free pages. Superseded revisions count until compacted.
    uint64_t GetUsedBytes();
    /// Returns the names in one member's copy of the member list.
    std::vector<std::string> ListMemberNames();
    /// Deletes all superseded revisions. Members other than the current one can finish after the call returns.
    void CompactRevisions();

    /// Directs later calls to the leader, if one answers, which saves a round trip between members.
    void SelectLeader();

    /// Sends a linearizable read to every member at once. Returns true if one succeeds within `timeout`.
    bool ProbeMembers(std::chrono::nanoseconds timeout);
    /// Returns a count for each member. While it is constant, that member's interactive replies come from one process.
    [[nodiscard]] std::vector<uint64_t> CountConnectionAttempts() const;
    /// Returns when a call or probe last succeeded, or else the time of construction.
    [[nodiscard]] std::chrono::steady_clock::time_point GetLastSuccessTime() const { return last_success_time_; }

    /// Makes current and later calls fail after one attempt, so that shutdown does not wait for an absent catalog.
    void DisableRetries() { has_retries_ = false; }

private:
    struct Member;
    using Attempt = std::function<grpc::Status(Member&, grpc::ClientContext&)>;

    /// Returns false if etcd reports that a lease does not exist. `attempt_timeout` grows with each timeout.
    bool CallWithFailover(std::chrono::milliseconds attempt_timeout, const Attempt& attempt);
    grpc::Status RunAttempt(size_t member_index, std::chrono::milliseconds timeout, const Attempt& attempt);
    /// Returns true if the member serves a linearizable read.
    bool ProbeMember(size_t index, const std::stop_token& stop_token);

    ChannelPool& channels_;
    CatalogTraffic traffic_;
    std::vector<Member> members_;
    std::atomic<bool> has_retries_ = true;
    std::atomic<std::chrono::steady_clock::time_point> last_success_time_ = std::chrono::steady_clock::now();
    ReplicaSet replicas_;
};

}  // namespace splitplan
