#include "coordinator/admin_service.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "rpc/status.hpp"
#include "storage/table_change.hpp"
#include "storage/table_ids.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxNameBytes = 128;
constexpr size_t kMaxRecordBytes = 64 << 10;

void CheckName(std::string_view field_name, const std::string& name) {
    if (name.empty() || name.size() > kMaxNameBytes || std::ranges::any_of(name, absl::ascii_iscntrl)) {
        throw Error(ErrorCode::kInvalidArgument, "{} \"{}\" must have 1 to {} bytes and no control characters",
                    field_name, name, kMaxNameBytes);
    }
}

void CheckTokenId(const std::string& token_id) {
    CheckName("token_id", token_id);
    if (token_id == kRootTokenId) {
        throw Error(ErrorCode::kInvalidArgument,
                    "token_id={} cannot be changed; replace security.token_secret to invalidate it", token_id);
    }
}

/// A TTL of 0 stores the Unix epoch, which has passed on every coordinator whatever its clock's offset.
void SetTtl(proto::TokenRecord& record, uint32_t ttl_seconds) {
    record.set_expiry_time_seconds(ttl_seconds == 0 ? 0 : absl::ToUnixSeconds(absl::Now()) + ttl_seconds);
}

/// Returns the first snapshot that a grant of `table_name` covers if it is made at `head`. It follows the last drop.
uint64_t FindFirstSnapshotId(Catalog& catalog, const PinnedSnapshot& head, const std::string& table_name) {
    const proto::TableState* table = head.FindTable(table_name);
    if (table == nullptr) {
        return head.GetId() + 1;
    }
    // A rollback assigns a new table_id, and can follow a drop.
    const uint64_t last_id = GetCreationSnapshotId(table->schema().table_id());
    uint64_t first_id = last_id;
    for (const auto& [earlier_table_id, restored_snapshot_id] : table->restored_snapshot_ids()) {
        first_id = std::min(first_id, GetCreationSnapshotId(earlier_table_id));
    }
    first_id = std::max(first_id, table->rename_snapshot_id());
    // The record of a rename lacks the old name.
    const auto can_free_name = [&](const proto::CommitRecord& record) {
        return record.operation() == kRenameOperationName ||
               (record.operation() == kDropOperationName && absl::EqualsIgnoreCase(record.table_name(), table_name));
    };
    if (first_id < last_id) {
        catalog.ScanHistory(std::max(first_id + 1, catalog.ReadHorizon()), [&](const proto::CommitRecord& record) {
            const uint64_t snapshot_id = record.snapshot().snapshot_id();
            if (snapshot_id < last_id &&
                (can_free_name(record) || std::ranges::any_of(record.further_tables(), can_free_name))) {
                first_id = snapshot_id + 1;
            }
            return snapshot_id < last_id;
        });
    }
    return first_id;
}

/// Limits each grant of `record` that is not among `earlier_tables` to the present and future tables of its name.
void SetFirstSnapshotIds(Database& database, proto::TokenRecord& record, const std::set<std::string>& earlier_tables) {
    SnapshotPointer head;  // The removal of a grant must not depend on the object store.
    for (const std::string& table : record.tables()) {
        if (table != "*" && !earlier_tables.contains(table)) {
            head = head ? head : database.PinPublishedHead();
            (*record.mutable_first_snapshot_ids())[table] = FindFirstSnapshotId(database.GetCatalog(), *head, table);
        }
    }
}

void UpdateGrants(Database& database, proto::TokenRecord& record,
                  const google::protobuf::RepeatedPtrField<std::string>& added_tables,
                  const google::protobuf::RepeatedPtrField<std::string>& removed_tables) {
    const std::set<std::string> earlier_tables(record.tables().begin(), record.tables().end());
    std::set<std::string> tables = earlier_tables;
    // Both are exempt from the size limit.
    auto first_snapshot_ids = std::exchange(*record.mutable_first_snapshot_ids(), {});
    auto last_removed_tables = std::exchange(*record.mutable_last_removed_tables(), {});
    for (const auto& table : added_tables) {
        tables.insert(absl::AsciiStrToLower(table));
    }
    for (const auto& table : removed_tables) {
        tables.erase(absl::AsciiStrToLower(table));
        first_snapshot_ids.erase(absl::AsciiStrToLower(table));
    }
    if (!removed_tables.empty() && tables.contains("*")) {
        throw Error(ErrorCode::kInvalidArgument,
                    R"(token_id={} would still reach table "{}" through "*"; ungrant "*" and grant tables by name)",
                    record.token_id(), removed_tables[0]);
    }
    record.mutable_tables()->Assign(tables.begin(), tables.end());
    if (record.ByteSizeLong() > kMaxRecordBytes && !added_tables.empty()) {
        throw Error(ErrorCode::kLimitExceeded,
                    "the token's record has {} bytes, above the limit of {}; grant fewer tables or \"*\"",
                    record.ByteSizeLong(), kMaxRecordBytes);
    }
    *record.mutable_first_snapshot_ids() = std::move(first_snapshot_ids);
    *record.mutable_last_removed_tables() = std::move(last_removed_tables);
    SetFirstSnapshotIds(database, record, earlier_tables);
}

/// Checks `removed_tables` against `earlier_tables`, the grants before their removal, and stores them for a repetition.
/// Returns those that the previous removal had already removed.
std::set<std::string> RecordRemoval(proto::TokenRecord& record,
                                    const google::protobuf::RepeatedPtrField<std::string>& earlier_tables,
                                    const google::protobuf::RepeatedPtrField<std::string>& removed_tables) {
    const std::set<std::string> granted_tables(earlier_tables.begin(), earlier_tables.end());
    const std::set<std::string> last_tables(record.last_removed_tables().begin(), record.last_removed_tables().end());
    std::set<std::string> tables;
    std::set<std::string> already_removed_tables;
    for (const std::string& name : removed_tables) {
        const std::string& table = *tables.insert(absl::AsciiStrToLower(name)).first;
        if (granted_tables.contains(table)) {
            continue;
        }
        if (!last_tables.contains(table)) {
            throw Error(
                ErrorCode::kInvalidArgument,
                R"(token_id={} has no grant "{:.128}", so this request removed none; pass each name as a separate )"
                "argument, as `splitplan token list` prints it",
                record.token_id(), name);
        }
        already_removed_tables.insert(table);
    }
    if (tables.size() > already_removed_tables.size()) {
        record.mutable_last_removed_tables()->Assign(tables.begin(), tables.end());
    }
    return already_removed_tables;
}

void LogChange(const Principal& admin, const proto::TokenRecord& record) {
    spdlog::info("token changed: admin={} token_id={} user={} role={} table_count={} expiry_time={} is_revoked={}",
                 admin.user, record.token_id(), record.user(), record.role(), record.tables_size(),
                 record.expiry_time_seconds(), record.is_revoked());
}

}  // namespace

grpc::Status AdminService::CreateToken(grpc::ServerContext* context, const proto::CreateTokenRequest* request,
                                       proto::CreateTokenResponse* response) {
    return HandleAdminCall(*context, [&](const Principal& admin) {
        CheckTokenId(request->token_id());
        CheckName("user", request->user());
        *response->mutable_record() =
            tokens_.UpdateRecord(request->token_id(), request->lease_id(), [&](proto::TokenRecord& record) {
                if (record.token_id().empty()) {
                    record.set_token_id(request->token_id());
                    record.set_user(request->user());
                    record.set_role(GetRoleName(ParseRole(request->role())));
                    SetTtl(record, request->ttl_seconds());
                    UpdateGrants(database_, record, request->tables(), {});
                }
            });
        response->set_token(SignToken(request->token_id(), security_));
        LogChange(admin, response->record());
    });
}

grpc::Status AdminService::UpdateToken(grpc::ServerContext* context, const proto::UpdateTokenRequest* request,
                                       proto::TokenRecord* response) {
    return HandleAdminCall(*context, [&](const Principal& admin) {
        CheckTokenId(request->token_id());
        std::set<std::string> already_removed_tables;
        *response = tokens_.UpdateRecord(request->token_id(), request->lease_id(), [&](proto::TokenRecord& record) {
            if (record.token_id().empty()) {
                throw Error(ErrorCode::kInvalidArgument, "token_id={} does not exist; see `splitplan token list`",
                            request->token_id());
            }
            const auto earlier_tables = record.tables();
            UpdateGrants(database_, record, request->added_tables(), request->removed_tables());
            already_removed_tables = RecordRemoval(record, earlier_tables, request->removed_tables());
            if (request->has_ttl_seconds()) {
                SetTtl(record, request->ttl_seconds());
            }
            record.set_is_revoked(record.is_revoked() || request->revoke());
        });
        response->mutable_already_removed_tables()->Assign(already_removed_tables.begin(),
                                                           already_removed_tables.end());
        LogChange(admin, *response);
    });
}

grpc::Status AdminService::ListTokens(grpc::ServerContext* context, const proto::ListTokensRequest* /*request*/,
                                      proto::ListTokensResponse* response) {
    return HandleAdminCall(*context, [&](const Principal& /*admin*/) {
        const auto records = tokens_.ListRecords();
        response->mutable_records()->Assign(records.begin(), records.end());
    });
}

grpc::Status AdminService::HandleAdminCall(const grpc::ServerContext& context,
                                           const std::function<void(const Principal&)>& handler) {
    return HandleCall([&] {
        const Principal principal = tokens_.AuthenticateUser(context);
        principal.RequireRole(Role::kAdmin);
        handler(principal);
    });
}

}  // namespace splitplan
