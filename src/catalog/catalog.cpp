#include "catalog/catalog.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <map>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "catalog/history_expiry.hpp"
#include "catalog/pin_timers.hpp"

namespace splitplan {
namespace {

using etcdserverpb::Compare;
using etcdserverpb::KeyValue;

constexpr uint32_t kDefaultLeaseTtlSeconds = 60;
/// etcd's recommended maximum. A week of batch ids must fit.
constexpr uint64_t kDefaultQuotaBytes = uint64_t{8} << 30;
/// Longer than any pause of a catalog member.
constexpr std::chrono::seconds kPinLeaseTtl = std::chrono::days(30);
/// A release without pin timers can open a database of an earlier format, and then only etcd ends an abandoned pin.
constexpr uint32_t kFirstPinTimerFormatVersion = 3;
constexpr std::chrono::seconds kEarlierFormatPinLeaseTtl = std::chrono::hours(1);
/// etcd's limit.
constexpr int kMaxOperationCount = 128;
/// The deletion of a record takes two operations.
constexpr size_t kRecordsPerTransaction = kMaxOperationCount / 2;

constexpr const char* kDatabasePrefix = "database/";
constexpr const char* kHeadKey = "database/head";
constexpr const char* kHeadStatusKey = "database/head_status";
constexpr const char* kHorizonKey = "database/horizon";
constexpr const char* kHistoryPrefix = "database/history/";
constexpr const char* kBatchPrefix = "database/batches/";
constexpr const char* kTableBatchPrefix = "database/table_batches/";
constexpr const char* kWriterPrefix = "database/writers/";
constexpr const char* kPinPrefix = "database/pins/";

/// The bytewise order of the results equals the numeric order.
std::string EncodeId(uint64_t snapshot_id) { return std::format("{:020}", snapshot_id); }

std::string MakeHistoryKey(uint64_t snapshot_id) { return kHistoryPrefix + EncodeId(snapshot_id); }

std::string MakeBatchKey(BatchScope scope, const std::string& batch_id, const std::string& table_name) {
    return scope == BatchScope::kDatabase ? kBatchPrefix + batch_id
                                          : std::format("{}{}/{}/{}", kTableBatchPrefix, table_name.size(),
                                                        absl::AsciiStrToLower(table_name), batch_id);
}

std::string MakeBatchKey(BatchScope scope, const proto::CommitRecord& record) {
    return MakeBatchKey(scope, record.batch_id(), record.table_name());
}

std::string MakePinKey(const PinKey& pin) {
    return std::format("{}{}/{:016x}", kPinPrefix, EncodeId(pin.snapshot_id), pin.lease_id);
}

template <typename Message = proto::CommitRecord>
Message ParseEntry(const KeyValue& entry) {
    Message message;
    if (!message.ParseFromString(entry.value())) {
        throw Error(ErrorCode::kCorruptObject, "catalog key={} does not hold a {}", entry.key(), message.GetTypeName());
    }
    return message;
}

/// Returns the value that the read at `index` of a transaction found.
template <typename Message = proto::CommitRecord>
std::optional<Message> ParseReadResult(const etcdserverpb::TxnResponse& response, int index) {
    const auto& entries = response.responses().at(index).response_range().kvs();
    return entries.empty() ? std::nullopt : std::optional(ParseEntry<Message>(entries[0]));
}

bool HasReadResult(const etcdserverpb::TxnResponse& response, int index) {
    return !response.responses().at(index).response_range().kvs().empty();
}

proto::HeadStatus MakePublishedStatus(const proto::CommitRecord& head) {
    proto::HeadStatus status;
    status.set_manifest_key(head.snapshot().manifest_key());
    return status;
}

void PutRecord(EtcdTransaction& transaction, const proto::CommitRecord& record, BatchScope scope) {
    const std::string value = record.SerializeAsString();
    transaction.PutValue(MakeHistoryKey(record.snapshot().snapshot_id()), value);
    if (!record.batch_id().empty()) {
        transaction.PutValue(MakeBatchKey(scope, record), value);
    }
}

/// Returns false, and deletes nothing, if a batch id changed during the call.
bool TryDeleteRecords(EtcdClient& client, std::span<const proto::CommitRecord> records,
                      const EtcdTransaction& conditions) {
    EtcdTransaction reads = conditions;
    EtcdTransaction deletions = conditions;
    for (const proto::CommitRecord& record : records) {
        reads.ReadRange({.begin = MakeBatchKey(BatchScope::kDatabase, record)});
        reads.ReadRange({.begin = MakeBatchKey(BatchScope::kTable, record)});
        deletions.DeleteRange({.begin = MakeHistoryKey(record.snapshot().snapshot_id())});
    }
    const auto response = client.RunTransaction(reads);
    if (!response.succeeded()) {
        return true;
    }
    for (int index = 0; index < response.responses_size(); ++index) {
        for (const KeyValue& entry : response.responses(index).response_range().kvs()) {
            if (ParseEntry(entry).snapshot().snapshot_id() == records[index / 2].snapshot().snapshot_id()) {
                deletions.RequireValue(entry.key(), Compare::EQUAL, entry.value()).DeleteRange({.begin = entry.key()});
            }
        }
    }
    return client.RunTransaction(deletions).succeeded();
}

}  // namespace

std::string MakeWriterKey(LeaseId lease_id) { return std::format("{}{:016x}", kWriterPrefix, lease_id); }

Catalog::Catalog(const proto::CatalogConfig& config, ChannelPool& channels)
    : client_(config, channels),
      lease_ttl_(config.lease_ttl_seconds() == 0 ? kDefaultLeaseTtlSeconds : config.lease_ttl_seconds()),
      quota_bytes_(config.quota_bytes() == 0 ? kDefaultQuotaBytes : config.quota_bytes()) {}

std::chrono::seconds Catalog::GetPinLeaseTtl() const {
    return std::max(lease_ttl_,
                    head_format_version_ < kFirstPinTimerFormatVersion ? kEarlierFormatPinLeaseTtl : kPinLeaseTtl);
}

void Catalog::CheckQuota() {
    if (const uint64_t used_bytes = client_.GetUsedBytes(); used_bytes > quota_bytes_) {
        throw Error(ErrorCode::kUnavailable,
                    "the catalog is full: it uses {} bytes and catalog.quota_bytes={}; run `splitplan gc`, with a "
                    "shorter --retention and --batch-id-retention if necessary, or raise the quota",
                    used_bytes, quota_bytes_);
    }
}

HeadState Catalog::ReadHead(const PinKey& pin) {
    size_t member_index = 0;
    const auto response = client_.RunTransaction(EtcdTransaction()
                                                     .ReadRange({.begin = kHeadKey})
                                                     .ReadRange({.begin = kHeadStatusKey})
                                                     .ReadRange({.begin = MakePinKey(pin)}),
                                                 &member_index);
    HeadState state{.head = ParseReadResult(response, 0),
                    .has_pin = HasReadResult(response, 2),
                    .raft_term = response.header().raft_term(),
                    .member_index = member_index};
    head_format_version_ = state.head ? state.head->format_version() : 0;
    const auto status = ParseReadResult<proto::HeadStatus>(response, 1);
    if (state.head && status && status->manifest_key() == state.head->snapshot().manifest_key()) {
        state.published_head = status->has_published_parent() ? status->published_parent() : *state.head;
    }
    return state;
}

void Catalog::InitializeHead(const proto::CommitRecord& head, uint64_t horizon, const EtcdTransaction& conditions) {
    EtcdTransaction transaction = conditions;
    transaction.RequireAbsent({.begin = kHeadKey})
        .PutValue(kHeadKey, head.SerializeAsString())
        .PutValue(kHorizonKey, EncodeId(horizon));
    PutRecord(transaction, head, BatchScope::kDatabase);
    client_.RunTransaction(transaction);
}

bool Catalog::SwapHead(const proto::CommitRecord& parent, const proto::CommitRecord& record, LeaseId writer_lease_id,
                       std::optional<uint64_t> source_snapshot_id, BatchScope scope) {
    proto::HeadStatus status = MakePublishedStatus(record);
    *status.mutable_published_parent() = parent;
    EtcdTransaction transaction;
    transaction.RequireValue(kHeadKey, Compare::EQUAL, parent.SerializeAsString())
        .RequireAbsent({.begin = MakeBatchKey(scope, record)})
        .RequirePresent(MakeWriterKey(writer_lease_id))
        .RequireValue(kHorizonKey, Compare::LESS,
                      EncodeId(source_snapshot_id.value_or(parent.snapshot().snapshot_id()) + 1))
        .PutValue(kHeadKey, record.SerializeAsString())
        .PutValue(kHeadStatusKey, status.SerializeAsString())
        .DeleteRange({.begin = MakeWriterKey(writer_lease_id)});
    PutRecord(transaction, record, scope);
    if (client_.RunTransaction(transaction).succeeded()) {
        return true;
    }
    // An attempt that timed out can have been applied, which fails the conditions of the next attempt.
    const auto stored_record = FindRecord(record.snapshot().snapshot_id());
    return stored_record && stored_record->SerializeAsString() == record.SerializeAsString();
}

void Catalog::PublishHead(const proto::CommitRecord& record) {
    client_.RunTransaction(EtcdTransaction()
                               .RequireValue(kHeadKey, Compare::EQUAL, record.SerializeAsString())
                               .PutValue(kHeadStatusKey, MakePublishedStatus(record).SerializeAsString()));
}

void Catalog::ClearDatabase(TokenPolicy token_policy, const EtcdTransaction& conditions) {
    // The deletion includes this key, so it applies once however often the client sends it.
    const std::string request_key = std::format("{}clear_requests/{}", kDatabasePrefix, GenerateRandomId());
    client_.RunTransaction(EtcdTransaction(conditions).PutValue(request_key, ""));
    EtcdTransaction transaction = conditions;
    transaction.RequirePresent(request_key).DeleteRange(MakePrefixRange(kDatabasePrefix));
    if (token_policy == TokenPolicy::kDelete) {
        transaction.DeleteRange(MakePrefixRange(kTokenRecordPrefix)).PutValue(kTokenVersionKey, GenerateRandomId());
    }
    client_.RunTransaction(transaction);
}

std::optional<proto::CommitRecord> Catalog::FindRecord(uint64_t snapshot_id) {
    std::optional<proto::CommitRecord> record;
    client_.ScanRange({.begin = MakeHistoryKey(snapshot_id)}, [&](const KeyValue& entry) {
        record = ParseEntry(entry);
        return false;
    });
    return record;
}

void Catalog::ScanHistory(uint64_t first_snapshot_id, const std::function<bool(const proto::CommitRecord&)>& visit) {
    client_.ScanRange({.begin = MakeHistoryKey(first_snapshot_id), .end = MakePrefixRange(kHistoryPrefix).end},
                      [&](const KeyValue& entry) { return visit(ParseEntry(entry)); });
}

void Catalog::InsertRecords(std::span<const proto::CommitRecord> records, const EtcdTransaction& conditions) {
    std::map<std::string, const proto::CommitRecord*> entries;
    for (const proto::CommitRecord& record : records) {
        entries[MakeHistoryKey(record.snapshot().snapshot_id())] = &record;
        if (!record.batch_id().empty()) {
            const auto owner = entries.find(MakeBatchKey(BatchScope::kDatabase, record));
            const bool is_taken =
                owner != entries.end() && !absl::EqualsIgnoreCase(owner->second->table_name(), record.table_name());
            entries[MakeBatchKey(is_taken ? BatchScope::kTable : BatchScope::kDatabase, record)] = &record;
        }
    }
    for (auto entry = entries.begin(); entry != entries.end();) {
        EtcdTransaction transaction = conditions;
        for (int count = 0; count < kMaxOperationCount && entry != entries.end(); ++count, ++entry) {
            transaction.PutValue(entry->first, entry->second->SerializeAsString());
        }
        client_.RunTransaction(transaction);
    }
}

void Catalog::DeleteRecords(std::span<const proto::CommitRecord> records) {
    DeleteCatalogRecords(client_, records, {});
}

void DeleteCatalogRecords(EtcdClient& client, std::span<const proto::CommitRecord> records,
                          const EtcdTransaction& conditions) {
    while (!records.empty()) {
        const auto batch = records.first(std::min(records.size(), kRecordsPerTransaction));
        if (TryDeleteRecords(client, batch, conditions)) {
            records = records.subspan(batch.size());
        }
    }
}

void Catalog::RegisterWriter(LeaseId lease_id, const std::string& holder) {
    client_.PutValue(MakeWriterKey(lease_id), holder, lease_id);
}

void Catalog::DeregisterWriter(LeaseId lease_id) {
    client_.RunTransaction(EtcdTransaction().DeleteRange({.begin = MakeWriterKey(lease_id)}));
}

std::optional<std::string> Catalog::FindWriterHolder(LeaseId lease_id) {
    return client_.GetValue(MakeWriterKey(lease_id));
}

std::set<LeaseId> Catalog::ListWriters() {
    std::set<LeaseId> lease_ids;
    client_.ScanRange(MakePrefixRange(kWriterPrefix), [&](const KeyValue& entry) {
        lease_ids.insert(entry.lease());
        return true;
    });
    return lease_ids;
}

WriteState Catalog::ReadWriteState(const std::string& batch_id, LeaseId writer_lease_id,
                                   const std::string& table_name) {
    const auto response =
        client_.RunTransaction(EtcdTransaction()
                                   .ReadRange({.begin = MakeBatchKey(BatchScope::kTable, batch_id, table_name)})
                                   .ReadRange({.begin = MakeBatchKey(BatchScope::kDatabase, batch_id, table_name)})
                                   .ReadRange({.begin = MakeWriterKey(writer_lease_id)}));
    return {.committed_batch = ParseReadResult(response, HasReadResult(response, 0) ? 0 : 1),
            .is_writer_alive = HasReadResult(response, 2)};
}

bool Catalog::CreatePin(const PinKey& pin, const std::string& holder) {
    EtcdTransaction transaction;
    transaction.RequireValue(kHorizonKey, Compare::LESS, EncodeId(pin.snapshot_id + 1))
        .PutValue(MakePinKey(pin), holder, pin.lease_id);
    PutPinTimer(transaction, pin.lease_id, lease_ttl_);
    return client_.RunTransaction(transaction).succeeded();
}

std::optional<std::string> Catalog::FindPinHolder(const PinKey& pin) { return client_.GetValue(MakePinKey(pin)); }

std::vector<PinEntry> Catalog::ListPins() {
    std::vector<PinEntry> pins;
    client_.ScanRange(MakePrefixRange(kPinPrefix), [&](const KeyValue& entry) {
        pins.emplace_back(std::stoull(entry.key().substr(std::string_view(kPinPrefix).size())), entry.value());
        return true;
    });
    return pins;
}

uint64_t Catalog::ReadHorizon() { return std::stoull(client_.GetValue(kHorizonKey).value_or("0")); }

void Catalog::AdvanceHorizon(uint64_t horizon, std::optional<LeaseId> writer_lease_id) {
    AdvanceCatalogHorizon(client_, horizon, writer_lease_id, {});
}

void AdvanceCatalogHorizon(EtcdClient& client, uint64_t horizon, std::optional<LeaseId> writer_lease_id,
                           const EtcdTransaction& conditions) {
    EtcdTransaction transaction = conditions;
    if (writer_lease_id) {
        transaction.RequirePresent(MakeWriterKey(*writer_lease_id));
    }
    transaction.RequireValue(kHorizonKey, Compare::LESS, EncodeId(horizon))
        .RequireAbsent({.begin = kPinPrefix, .end = kPinPrefix + EncodeId(horizon)})
        .PutValue(kHorizonKey, EncodeId(horizon));
    client.RunTransaction(transaction);
}

void Catalog::RestoreHorizon(uint64_t horizon) {
    client_.RunTransaction(EtcdTransaction()
                               .RequireValue(kHorizonKey, Compare::LESS, EncodeId(horizon))
                               .PutValue(kHorizonKey, EncodeId(horizon)));
}

}  // namespace splitplan
