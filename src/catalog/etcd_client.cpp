#include "catalog/etcd_client.hpp"

#include <algorithm>
#include <random>
#include <utility>

#include "base/backoff.hpp"
#include "base/error.hpp"
#include "proto/etcd.grpc.pb.h"
#include "proto/etcd_cluster.grpc.pb.h"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using etcdserverpb::AlarmRequest;
using etcdserverpb::Compare;

constexpr auto kReadTimeout = 300ms;
constexpr auto kWriteTimeout = 1500ms;
constexpr auto kCompactionTimeout = 5min;
constexpr auto kFailoverTimeout = 10s;
constexpr auto kBackgroundTimeout = 2500ms;
/// The first timeout is normal during an election.
constexpr int kMaxReadTimeoutCount = 2;
constexpr int64_t kPageKeyCount = 1000;

etcdserverpb::LeaseRequest MakeLeaseRequest(LeaseId lease_id) {
    etcdserverpb::LeaseRequest request;
    request.set_id(lease_id);
    return request;
}

etcdserverpb::TxnRequest MakeProbeRequest() { return EtcdTransaction().CountKeys({.begin = "probe"}).GetRequest(); }

template <typename Message>
Message& SetRange(Message& message, const KeyRange& range) {
    message.set_key(range.begin);
    message.set_range_end(range.end);
    return message;
}

/// After a change of leader, all reads of a member can wait for one unanswered read index request until etcd's timeout
/// of almost 6 s. A transaction that could write is ordered by the Raft log instead. See journal/slow-hosts.md.
void RouteThroughLog(etcdserverpb::TxnRequest& request) {
    request.add_failure()->mutable_request_delete_range()->set_key("absent");
}

/// A NOSPACE alarm persists across restarts, and blocks writes even on members that have no quota. Ignores failures,
/// which the caller's next write detects.
void DisarmSpaceAlarms(etcdserverpb::Maintenance::Stub& maintenance) {
    const auto send_request = [&](AlarmRequest::AlarmAction action, uint64_t member_id) {
        AlarmRequest request;
        request.set_action(action);
        request.set_member_id(member_id);
        request.set_alarm(etcdserverpb::NOSPACE);
        grpc::ClientContext context;
        context.set_deadline(gpr_time_from_millis(kWriteTimeout.count(), GPR_TIMESPAN));
        etcdserverpb::AlarmResponse response;
        std::ignore = maintenance.Alarm(&context, request, &response);
        return response;
    };
    const auto response = send_request(AlarmRequest::GET, 0);
    for (const auto& alarm : response.alarms()) {
        send_request(AlarmRequest::DEACTIVATE, alarm.member_id());
    }
}

}  // namespace

KeyRange MakePrefixRange(const std::string& prefix) {
    KeyRange range{.begin = prefix, .end = prefix};
    ++range.end.back();
    return range;
}

EtcdTransaction& EtcdTransaction::RequireAbsent(const KeyRange& range) {
    SetRange(*request_.add_compare(), range).set_version(0);
    return *this;
}

EtcdTransaction& EtcdTransaction::RequirePresent(const std::string& key) {
    Compare& compare = SetRange(*request_.add_compare(), {.begin = key});
    compare.set_result(Compare::GREATER);
    compare.set_version(0);
    return *this;
}

EtcdTransaction& EtcdTransaction::RequireValue(const std::string& key, Compare::CompareResult result,
                                               const std::string& value) {
    Compare& compare = SetRange(*request_.add_compare(), {.begin = key});
    compare.set_target(Compare::VALUE);
    compare.set_result(result);
    compare.set_value(value);
    return *this;
}

EtcdTransaction& EtcdTransaction::ReadRange(const KeyRange& range, int64_t limit) {
    SetRange(*request_.add_success()->mutable_request_range(), range).set_limit(limit);
    return *this;
}

EtcdTransaction& EtcdTransaction::CountKeys(const KeyRange& range) {
    SetRange(*request_.add_success()->mutable_request_range(), range).set_count_only(true);
    return *this;
}

EtcdTransaction& EtcdTransaction::PutValue(const std::string& key, const std::string& value, LeaseId lease_id) {
    auto& put = *request_.add_success()->mutable_request_put();
    put.set_key(key);
    put.set_value(value);
    put.set_lease(lease_id);
    return *this;
}

EtcdTransaction& EtcdTransaction::DeleteRange(const KeyRange& range) {
    SetRange(*request_.add_success()->mutable_request_delete_range(), range);
    return *this;
}

struct EtcdClient::Member {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
    std::unique_ptr<etcdserverpb::KV::Stub> values;
    std::unique_ptr<etcdserverpb::Lease::Stub> leases;
    std::unique_ptr<etcdserverpb::Maintenance::Stub> maintenance;
    std::unique_ptr<etcdserverpb::Cluster::Stub> cluster;
};

EtcdClient::EtcdClient(const proto::CatalogConfig& config, ChannelPool& channels, CatalogTraffic traffic)
    : channels_(channels),
      traffic_(traffic),
      replicas_(config.endpoints_size(), std::bind_front(&EtcdClient::ProbeMember, this)) {
    if (config.endpoints().empty()) {
        throw Error(ErrorCode::kInvalidArgument, "catalog.endpoints is empty; list the host:port of each member");
    }
    for (const auto& address : config.endpoints()) {
        const auto channel = traffic == CatalogTraffic::kBackground ? channels.CreateBackgroundChannel(address)
                                                                    : channels.GetChannel(address);
        members_.emplace_back(address, channel, etcdserverpb::KV::NewStub(channel),
                              etcdserverpb::Lease::NewStub(channel), etcdserverpb::Maintenance::NewStub(channel),
                              etcdserverpb::Cluster::NewStub(channel));
    }
    if (traffic == CatalogTraffic::kBackground) {
        replicas_.SelectReplica(std::random_device()() % members_.size());
    }
}

EtcdClient::~EtcdClient() = default;

etcdserverpb::TxnResponse EtcdClient::RunTransaction(const EtcdTransaction& transaction, size_t* member_index) {
    auto request = transaction.GetRequest();
    const bool is_read_only = std::ranges::all_of(request.success(), &etcdserverpb::RequestOp::has_request_range);
    etcdserverpb::TxnResponse response;
    int timeout_count = 0;
    const auto attempt = [&](Member& member, grpc::ClientContext& context) {
        if (member_index != nullptr) {
            *member_index = &member - members_.data();
        }
        grpc::Status status = member.values->Txn(&context, request, &response);
        if (is_read_only && traffic_ == CatalogTraffic::kInteractive &&
            status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED && ++timeout_count == kMaxReadTimeoutCount) {
            RouteThroughLog(request);
        }
        return status;
    };
    if (!CallWithFailover(is_read_only ? kReadTimeout : kWriteTimeout, attempt)) {
        throw Error(ErrorCode::kLeaseExpired, "a catalog lease expired before its first use; repeat the operation");
    }
    return response;
}

std::optional<std::string> EtcdClient::GetValue(const std::string& key) {
    std::optional<std::string> value;
    ScanRange({.begin = key}, [&](const etcdserverpb::KeyValue& entry) {
        value = entry.value();
        return false;
    });
    return value;
}

void EtcdClient::PutValue(const std::string& key, const std::string& value, LeaseId lease_id) {
    RunTransaction(EtcdTransaction().PutValue(key, value, lease_id));
}

void EtcdClient::ScanRange(KeyRange range, const std::function<bool(const etcdserverpb::KeyValue&)>& visit) {
    while (true) {
        const auto response = RunTransaction(EtcdTransaction().ReadRange(range, kPageKeyCount));
        const auto& page = response.responses().at(0).response_range();
        if (!std::ranges::all_of(page.kvs(), visit) || !page.more()) {
            return;
        }
        range.begin = page.kvs().rbegin()->key() + '\0';
    }
}

int64_t EtcdClient::CountKeys(const KeyRange& range) {
    return RunTransaction(EtcdTransaction().CountKeys(range)).responses().at(0).response_range().count();
}

LeaseId EtcdClient::GrantLease(std::chrono::seconds ttl) {
    etcdserverpb::LeaseGrantRequest request;
    request.set_ttl(ttl.count());
    etcdserverpb::LeaseResponse response;
    CallWithFailover(kWriteTimeout, [&](Member& member, grpc::ClientContext& context) {
        return member.leases->LeaseGrant(&context, request, &response);
    });
    return response.id();
}

bool EtcdClient::RenewLease(LeaseId lease_id) {
    etcdserverpb::LeaseResponse response;
    CallWithFailover(kReadTimeout, [&](Member& member, grpc::ClientContext& context) {
        const auto stream = member.leases->LeaseKeepAlive(&context);
        stream->WriteLast(MakeLeaseRequest(lease_id), {});
        stream->Read(&response);
        return stream->Finish();
    });
    return response.ttl() > 0;
}

void EtcdClient::RevokeLease(LeaseId lease_id) {
    CallWithFailover(kWriteTimeout, [&](Member& member, grpc::ClientContext& context) {
        etcdserverpb::LeaseResponse response;
        return member.leases->LeaseRevoke(&context, MakeLeaseRequest(lease_id), &response);
    });
}

uint64_t EtcdClient::GetUsedBytes() {
    etcdserverpb::StatusResponse response;
    CallWithFailover(kReadTimeout, [&](Member& member, grpc::ClientContext& context) {
        return member.maintenance->Status(&context, {}, &response);
    });
    return static_cast<uint64_t>(response.db_size_in_use());
}

std::vector<std::string> EtcdClient::ListMemberNames() {
    etcdserverpb::MemberListResponse response;
    CallWithFailover(kReadTimeout, [&](Member& member, grpc::ClientContext& context) {
        return member.cluster->MemberList(&context, {}, &response);
    });
    std::vector<std::string> names;
    std::ranges::transform(response.members(), std::back_inserter(names), &etcdserverpb::Member::name);
    return names;
}

void EtcdClient::CompactRevisions() {
    // etcd counts the pages of the first pass as free only after later backend commits, which the second pass forces.
    for (int pass_index = 0; pass_index < 2; ++pass_index) {
        etcdserverpb::CompactionRequest request;
        // The write creates a revision that has not been compacted.
        request.set_revision(RunTransaction(EtcdTransaction().PutValue("compaction", "")).header().revision());
        request.set_physical(true);
        CallWithFailover(kCompactionTimeout, [&](Member& member, grpc::ClientContext& context) {
            etcdserverpb::CompactionResponse response;
            const grpc::Status status = member.values->Compact(&context, request, &response);
            const bool is_already_compacted = status.error_code() == grpc::StatusCode::OUT_OF_RANGE;
            return is_already_compacted ? grpc::Status::OK : status;
        });
    }
}

void EtcdClient::SelectLeader() {
    const size_t first_index = replicas_.GetCurrentIndex();
    for (size_t offset = 0; offset < members_.size(); ++offset) {
        const size_t index = (first_index + offset) % members_.size();
        grpc::ClientContext context;
        context.set_deadline(gpr_time_from_millis(kReadTimeout.count(), GPR_TIMESPAN));
        etcdserverpb::StatusResponse status;
        if (members_[index].maintenance->Status(&context, {}, &status).ok() &&
            status.leader() == status.header().member_id()) {
            replicas_.SelectReplica(index);
            return;
        }
    }
}

bool EtcdClient::ProbeMembers(std::chrono::nanoseconds timeout) {
    struct Probe {
        grpc::ClientContext context;
        etcdserverpb::TxnResponse response;
        grpc::Status status;
    };
    const auto request = MakeProbeRequest();
    grpc::CompletionQueue queue;
    std::vector<Probe> probes(members_.size());
    for (size_t index = 0; index < probes.size(); ++index) {
        Probe& probe = probes[index];
        probe.context.set_deadline(gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
        probe.context.set_wait_for_ready(true);  // The channel to a restarted member can be in its reconnect backoff.
        members_[index]
            .values->AsyncTxn(&probe.context, request, &queue)
            ->Finish(&probe.response, &probe.status, &probe);
    }
    bool has_succeeded = false;
    void* tag = nullptr;
    bool is_ok = false;
    for (size_t finished_count = 0; finished_count < probes.size() && queue.Next(&tag, &is_ok); ++finished_count) {
        if (static_cast<Probe*>(tag)->status.ok()) {
            has_succeeded = true;
            last_success_time_ = std::chrono::steady_clock::now();
            std::ranges::for_each(probes, &grpc::ClientContext::TryCancel, &Probe::context);
        }
    }
    return has_succeeded;
}

std::vector<uint64_t> EtcdClient::CountConnectionAttempts() const {
    std::vector<uint64_t> connection_counts;
    connection_counts.reserve(members_.size());
    for (const Member& member : members_) {
        connection_counts.push_back(channels_.CountConnectionAttempts(member.address));
    }
    return connection_counts;
}

bool EtcdClient::ProbeMember(size_t index, const std::stop_token& stop_token) {
    grpc::ClientContext context;
    const std::stop_callback cancel_call(stop_token, [&] { context.TryCancel(); });
    etcdserverpb::TxnResponse response;
    return members_.size() == 1 || members_[index].values->Txn(&context, MakeProbeRequest(), &response).ok();
}

grpc::Status EtcdClient::RunAttempt(size_t member_index, std::chrono::milliseconds timeout, const Attempt& attempt) {
    grpc::ClientContext context;
    context.set_deadline(gpr_time_from_millis(timeout.count(), GPR_TIMESPAN));
    context.AddMetadata("hasleader", "true");  // A member without a leader then fails at once.
    if (traffic_ == CatalogTraffic::kBackground) {
        return attempt(members_[member_index], context);
    }
    const auto call = replicas_.MonitorCall(member_index);
    const std::stop_callback cancel_call(call.GetStopToken(), [&] { context.TryCancel(); });
    return attempt(members_[member_index], context);
}

bool EtcdClient::CallWithFailover(std::chrono::milliseconds attempt_timeout, const Attempt& attempt) {
    const auto deadline = std::chrono::steady_clock::now() + kFailoverTimeout;
    Backoff backoff(25ms, 200ms);
    if (traffic_ == CatalogTraffic::kBackground) {
        backoff = Backoff(100ms, 1s);
        attempt_timeout = kBackgroundTimeout;
    }
    bool has_disarmed_alarms = false;
    for (size_t attempt_count = 1;; ++attempt_count) {
        const size_t index = replicas_.GetCurrentIndex();
        const Member& member = members_[index];
        const grpc::Status status = RunAttempt(index, attempt_timeout, attempt);
        if (status.ok() || status.error_code() == grpc::StatusCode::NOT_FOUND) {
            last_success_time_ = std::chrono::steady_clock::now();
            return status.ok();
        }
        if (status.error_code() == grpc::StatusCode::INVALID_ARGUMENT) {
            throw Error(ErrorCode::kInternal, "the catalog refused a request: {}", status.error_message());
        }
        // The same status code also reports a temporary overload.
        if (status.error_message().ends_with("database space exceeded")) {
            if (std::exchange(has_disarmed_alarms, true)) {
                throw Error(ErrorCode::kUnavailable,
                            "a catalog member exceeds etcd's --quota-backend-bytes (address={}); restart each member "
                            "with this version of splitplan, which disables that quota",
                            member.address);
            }
            DisarmSpaceAlarms(*member.maintenance);
            continue;
        }
        const bool is_last_attempt = !has_retries_ || std::chrono::steady_clock::now() > deadline;
        // When all nodes start together, leaving a slow TLS handshake would only add one on another member.
        if (traffic_ == CatalogTraffic::kInteractive || is_last_attempt ||
            member.channel->GetState(false) != GRPC_CHANNEL_CONNECTING) {
            replicas_.RecordFailure(index);
        }
        if (is_last_attempt) {
            throw Error(ErrorCode::kUnavailable,
                        "no catalog member answered (address={}: {}); a majority of the members must be reachable",
                        member.address, status.error_message());
        }
        if (status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED) {
            attempt_timeout += attempt_timeout / 2;
        } else if (attempt_count % members_.size() == 0) {
            backoff.WaitBeforeRetry();
        }
    }
}

}  // namespace splitplan
