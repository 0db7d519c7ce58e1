#include "catalog/catalog.hpp"

#include "base/error.hpp"

namespace splitplan {
namespace {

using etcdserverpb::Compare;
using etcdserverpb::KeyValue;

constexpr uint32_t kDefaultLeaseTtlSeconds = 60;
/// etcd's recommended maximum. A week of batch ids must fit.
constexpr uint64_t kDefaultQuotaBytes = uint64_t{8} << 30;
/// Each record takes two of the 128 operations that etcd allows in a transaction.
constexpr size_t kRecordsPerTransaction = 64;

constexpr const char* kDatabasePrefix = "database/";
constexpr const char* kHeadKey = "database/head";
constexpr const char* kHeadStatusKey = "database/head_status";
constexpr const char* kHorizonKey = "database/horizon";
constexpr const char* kHistoryPrefix = "database/history/";
constexpr const char* kBatchPrefix = "database/batches/";
constexpr const char* kWriterPrefix = "database/writers/";
constexpr const char* kPinPrefix = "database/pins/";

/// The bytewise order of the results equals the numeric order.
std::string EncodeId(uint64_t snapshot_id) { return std::format("{:020}", snapshot_id); }

std::string MakeHistoryKey(uint64_t snapshot_id) { return kHistoryPrefix + EncodeId(snapshot_id); }

std::string MakeWriterKey(LeaseId lease_id) { return std::format("{}{:016x}", kWriterPrefix, lease_id); }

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

void PutRecord(EtcdTransaction& transaction, const proto::CommitRecord& record) {
    const std::string value = record.SerializeAsString();
    transaction.PutValue(MakeHistoryKey(record.snapshot().snapshot_id()), value);
    if (!record.batch_id().empty()) {
        transaction.PutValue(kBatchPrefix + record.batch_id(), value);
    }
}

void DeleteRecord(EtcdTransaction& transaction, const proto::CommitRecord& record) {
    transaction.DeleteRange({.begin = MakeHistoryKey(record.snapshot().snapshot_id())});
    transaction.DeleteRange({.begin = kBatchPrefix + record.batch_id()});
}

}  // namespace

Catalog::Catalog(const proto::CatalogConfig& config, ChannelPool& channels)
    : client_(config, channels),
      lease_ttl_(config.lease_ttl_seconds() == 0 ? kDefaultLeaseTtlSeconds : config.lease_ttl_seconds()),
      quota_bytes_(config.quota_bytes() == 0 ? kDefaultQuotaBytes : config.quota_bytes()) {}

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
    const auto status = ParseReadResult<proto::HeadStatus>(response, 1);
    if (state.head && status && status->manifest_key() == state.head->snapshot().manifest_key()) {
        state.published_head = status->has_published_parent() ? status->published_parent() : *state.head;
    }
    return state;
}

void Catalog::InitializeHead(const proto::CommitRecord& head, uint64_t horizon) {
    EtcdTransaction transaction;
    transaction.RequireAbsent({.begin = kHeadKey})
        .PutValue(kHeadKey, head.SerializeAsString())
        .PutValue(kHorizonKey, EncodeId(horizon));
    PutRecord(transaction, head);
    client_.RunTransaction(transaction);
}

bool Catalog::SwapHead(const proto::CommitRecord& parent, const proto::CommitRecord& record, LeaseId writer_lease_id,
                       std::optional<uint64_t> source_snapshot_id) {
    proto::HeadStatus status = MakePublishedStatus(record);
    *status.mutable_published_parent() = parent;
    EtcdTransaction transaction;
    transaction.RequireValue(kHeadKey, Compare::EQUAL, parent.SerializeAsString())
        .RequireAbsent({.begin = kBatchPrefix + record.batch_id()})
        .RequirePresent(MakeWriterKey(writer_lease_id))
        .RequireValue(kHorizonKey, Compare::LESS,
                      EncodeId(source_snapshot_id.value_or(parent.snapshot().snapshot_id()) + 1))
        .PutValue(kHeadKey, record.SerializeAsString())
        .PutValue(kHeadStatusKey, status.SerializeAsString())
        .DeleteRange({.begin = MakeWriterKey(writer_lease_id)});
    PutRecord(transaction, record);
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

void Catalog::ClearDatabase() {
    client_.RunTransaction(EtcdTransaction().DeleteRange(MakePrefixRange(kDatabasePrefix)));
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

void Catalog::InsertRecords(std::span<const proto::CommitRecord> records) { ApplyInBatches(records, PutRecord); }

void Catalog::DeleteRecords(std::span<const proto::CommitRecord> records) { ApplyInBatches(records, DeleteRecord); }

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

WriteState Catalog::ReadWriteState(const std::string& batch_id, LeaseId writer_lease_id) {
    const auto response = client_.RunTransaction(EtcdTransaction()
                                                     .ReadRange({.begin = kBatchPrefix + batch_id})
                                                     .ReadRange({.begin = MakeWriterKey(writer_lease_id)}));
    return {.committed_batch = ParseReadResult(response, 0), .is_writer_alive = HasReadResult(response, 1)};
}

bool Catalog::CreatePin(const PinKey& pin, const std::string& holder) {
    EtcdTransaction transaction;
    transaction.RequireValue(kHorizonKey, Compare::LESS, EncodeId(pin.snapshot_id + 1))
        .PutValue(MakePinKey(pin), holder, pin.lease_id);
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

void Catalog::AdvanceHorizon(uint64_t horizon) {
    EtcdTransaction transaction;
    transaction.RequireValue(kHorizonKey, Compare::LESS, EncodeId(horizon))
        .RequireAbsent({.begin = kPinPrefix, .end = kPinPrefix + EncodeId(horizon)})
        .PutValue(kHorizonKey, EncodeId(horizon));
    client_.RunTransaction(transaction);
}

void Catalog::ApplyInBatches(std::span<const proto::CommitRecord> records, const RecordOperation& add_operations) {
    while (!records.empty()) {
        const auto batch = records.first(std::min(records.size(), kRecordsPerTransaction));
        EtcdTransaction transaction;
        for (const auto& record : batch) {
            add_operations(transaction, record);
        }
        client_.RunTransaction(transaction);
        records = records.subspan(batch.size());
    }
}

}  // namespace splitplan
