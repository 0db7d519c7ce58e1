#include "query/token_registry.hpp"

#include <absl/time/clock.h>

#include <algorithm>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "catalog/catalog.hpp"
#include "storage/fault_point.hpp"

namespace splitplan {
namespace {

constexpr const char* kRevisionPrefix = "token_revisions/";
constexpr const char* kChangePrefix = "token_changes/";

std::string MakeChangePrefix(const std::string& token_id) {
    return std::format("{}{}/", kChangePrefix, EncodeHex(token_id));
}

std::string MakeChangeKey(const std::string& token_id, uint64_t revision) {
    return std::format("{}{:020}", MakeChangePrefix(token_id), revision);
}

proto::TokenRecord ParseRecord(const std::string& value) {
    proto::TokenRecord record;
    if (!record.ParseFromString(value)) {
        throw Error(ErrorCode::kCorruptObject, "a token record in the catalog is malformed");
    }
    return record;
}

std::optional<std::string_view> FindRefusalReason(const proto::TokenRecord& record) {
    if (record.token_id().empty()) {
        return "is not in the catalog";
    }
    if (record.is_revoked()) {
        return "was revoked";
    }
    if (absl::Now() >= absl::FromUnixSeconds(record.expiry_time_seconds())) {
        return "has expired";
    }
    return std::nullopt;
}

}  // namespace

TokenRegistry::TokenRegistry(const proto::NodeConfig& config, ChannelPool& channels, ObjectStore& object_store)
    : security_(config.security()),
      client_(config.catalog(), channels),
      object_store_(object_store),
      connection_counts_(client_.CountConnectionAttempts()),
      validation_task_("token cache validation", kMaxCacheAge / 4, [this] { ValidateCache(); }) {}

TokenRegistry::~TokenRegistry() { client_.DisableRetries(); }

Principal TokenRegistry::AuthenticateUser(const grpc::ServerContextBase& context) {
    CheckCallerVersion(context);
    const std::string token_id = VerifyBearerToken(context, security_);
    if (token_id == kRootTokenId) {
        return {.user = "admin", .role = Role::kAdmin, .granted_tables = {"*"}};
    }
    const proto::TokenRecord record = GetRecord(token_id);
    if (const auto reason = FindRefusalReason(record)) {
        throw Error(ErrorCode::kUnauthenticated, "token_id={} {}; ask an admin for a new token", token_id, *reason);
    }
    return {.user = record.user(),
            .role = ParseRole(record.role()),
            .granted_tables = {record.tables().begin(), record.tables().end()},
            .first_snapshot_ids = {record.first_snapshot_ids().begin(), record.first_snapshot_ids().end()}};
}

proto::TokenRecord TokenRegistry::UpdateRecord(const std::string& token_id, LeaseId lease_id,
                                               const std::function<void(proto::TokenRecord&)>& update) {
    const std::string key = kTokenRecordPrefix + token_id;
    while (true) {
        const auto [previous_value, revision] = ReadRecord(token_id);
        proto::TokenRecord record = ParseRecord(previous_value.value_or(""));
        update(record);
        if (previous_value && !record.is_revoked() && HasLostChange(token_id, revision)) {
            record.set_is_revoked(true);
        }
        EtcdTransaction transaction;
        transaction.RequirePresent(MakeWriterKey(lease_id));
        if (previous_value) {
            transaction.RequireValue(key, etcdserverpb::Compare::EQUAL, *previous_value);
            if (revision > 0) {
                transaction.RequireValue(kRevisionPrefix + token_id, etcdserverpb::Compare::EQUAL,
                                         std::to_string(revision));
            } else {
                transaction.RequireAbsent({.begin = kRevisionPrefix + token_id});
            }
            transaction.PutValue(kRevisionPrefix + token_id, std::to_string(revision + 1));
        } else {
            transaction.RequireAbsent({.begin = key});
        }
        transaction.PutValue(key, record.SerializeAsString()).PutValue(kTokenVersionKey, GenerateRandomId());
        ReachFaultPoint("token.before_update");
        if (client_.RunTransaction(transaction).succeeded()) {
            ValidateCache();
            if (previous_value) {
                object_store_.PutObject(MakeChangeKey(token_id, revision + 1), "");
            }
            return record;
        }
        if (!client_.GetValue(MakeWriterKey(lease_id))) {
            throw Error(ErrorCode::kLeaseExpired,
                        "lease_id={} ended before token_id={} was changed; repeat the command", lease_id, token_id);
        }
    }
}

std::vector<proto::TokenRecord> TokenRegistry::ListRecords() {
    std::vector<proto::TokenRecord> records;
    client_.ScanRange(MakePrefixRange(kTokenRecordPrefix), [&](const etcdserverpb::KeyValue& entry) {
        records.push_back(ParseRecord(entry.value()));
        return true;
    });
    const std::vector<std::string> change_keys = object_store_.ListObjects(kChangePrefix, "");
    for (proto::TokenRecord& record : records) {
        const std::string prefix = MakeChangePrefix(record.token_id());
        const auto key = std::ranges::lower_bound(change_keys, prefix);
        if (!record.is_revoked() && key != change_keys.end() && key->starts_with(prefix)) {
            record.set_is_revoked(HasLostChange(record.token_id(), ReadRecord(record.token_id()).revision));
        }
    }
    return records;
}

TokenRegistry::StoredRecord TokenRegistry::ReadRecord(const std::string& token_id) {
    const auto response = client_.RunTransaction(EtcdTransaction()
                                                     .ReadRange({.begin = kTokenRecordPrefix + token_id})
                                                     .ReadRange({.begin = kRevisionPrefix + token_id}));
    StoredRecord record;
    for (const auto& entry : response.responses(0).response_range().kvs()) {
        record.value = entry.value();
    }
    for (const auto& entry : response.responses(1).response_range().kvs()) {
        record.revision = std::stoull(entry.value());
    }
    return record;
}

bool TokenRegistry::HasLostChange(const std::string& token_id, uint64_t revision) {
    const auto keys = object_store_.ListObjects(MakeChangePrefix(token_id), MakeChangeKey(token_id, revision));
    // The change can have happened since `revision` was read.
    return !keys.empty() && keys.back() > MakeChangeKey(token_id, ReadRecord(token_id).revision);
}

proto::TokenRecord TokenRegistry::GetRecord(const std::string& token_id) {
    std::unique_lock lock(mutex_);
    std::optional<CachedRecord> previous_entry;
    if (const auto entry = cached_records_.find(token_id);
        entry != cached_records_.end() && std::chrono::steady_clock::now() - validation_time_ < kMaxCacheAge) {
        if (entry->second.version == cached_version_) {
            return entry->second.record;
        }
        previous_entry = entry->second;
    }
    const uint64_t generation = cache_generation_;
    CachedRecord entry{.version = cached_version_};
    lock.unlock();
    entry.stored_record = ReadRecord(token_id);
    entry.record = ParseRecord(entry.stored_record.value.value_or(""));
    if (previous_entry && previous_entry->stored_record == entry.stored_record) {
        entry.record = previous_entry->record;
    } else if (entry.stored_record.value && !entry.record.is_revoked()) {
        entry.record.set_is_revoked(HasLostChange(token_id, entry.stored_record.revision));
    }
    lock.lock();
    if (generation == cache_generation_) {
        cached_records_[token_id] = entry;
    }
    return entry.record;
}

void TokenRegistry::ValidateCache() {
    const auto start_time = std::chrono::steady_clock::now();
    std::vector<uint64_t> connection_counts = client_.CountConnectionAttempts();
    size_t member_index = 0;
    const auto response =
        client_.RunTransaction(EtcdTransaction().ReadRange({.begin = kTokenVersionKey}), &member_index);
    const auto& entries = response.responses(0).response_range().kvs();
    const std::scoped_lock lock(mutex_);
    // Old disks can restore the version, the revision and the term, but they need a new process or an election.
    if (response.header().raft_term() != validation_term_ ||
        client_.CountConnectionAttempts()[member_index] != connection_counts_[member_index] ||
        std::chrono::steady_clock::now() - validation_time_ >= kMaxCacheAge) {
        cached_records_.clear();
        ++cache_generation_;
    }
    cached_version_ = entries.empty() ? std::nullopt : std::optional(entries[0].value());
    validation_term_ = response.header().raft_term();
    connection_counts_ = std::move(connection_counts);
    validation_time_ = start_time;
}

}  // namespace splitplan
