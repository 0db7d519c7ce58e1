#include "write/write_service.hpp"

#include "base/digest.hpp"
#include "base/error.hpp"
#include "proto/write.grpc.pb.h"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"
#include "storage/schema_validation.hpp"
#include "write/maintenance.hpp"
#include "write/row_replacement.hpp"
#include "write/segment_receiver.hpp"
#include "write/segment_verifier.hpp"
#include "write/table_compaction.hpp"
#include "write/table_description.hpp"
#include "write/table_files.hpp"
#include "write/table_validation.hpp"
#include "write/user_leases.hpp"

namespace splitplan {
namespace {

using grpc::ServerContext;
using grpc::Status;

/// Several times the interval at which an idle coordinator advances its pin.
constexpr std::chrono::milliseconds kPinAdvanceTimeout(1500);

proto::CommitResponse MakeCommitResponse(const proto::CommitRecord& record) {
    proto::CommitResponse response;
    response.set_snapshot_id(record.snapshot().snapshot_id());
    response.set_row_count(record.added_row_count());
    response.set_deleted_row_count(record.removed_row_count());
    return response;
}

class WriteService final : public proto::WriteService::Service {
public:
    WriteService(proto::NodeConfig config, TokenRegistry& tokens, Database& database, ObjectStore& object_store,
                 const WorkerAccess& workers, Committer& committer, WarmOutputs warm_outputs)
        : config_(std::move(config)),
          tokens_(tokens),
          database_(database),
          catalog_(database.GetCatalog()),
          object_store_(object_store),
          workers_(workers),
          committer_(committer),
          compactor_(config_.maintenance(), committer, std::move(warm_outputs)) {
        CreatePrivateDirectory(config_.data_directory());
        if (!config_.maintenance().is_disabled()) {
            maintenance_.emplace(config_.maintenance(), committer_, compactor_, workers);
        }
    }

    Status BeginWrite(ServerContext* context, const proto::BeginWriteRequest* request,
                      proto::BeginWriteResponse* response) override {
        return HandleCall([&] {
            const Principal principal = AuthorizeTableWrite(*context, request->table_name());
            const SnapshotPointer head = database_.PinHead();
            if (const auto* table = head->FindTable(request->table_name())) {
                *response->mutable_table() = table->schema();
            }
            // The schema is read first, so it is never later than a commit that this lookup misses.
            response->set_has_batch_id(
                !request->batch_id().empty() &&
                committer_.HasBatchId(MakeWriteIdentity(principal, 0, request->batch_id(), ""), request->table_name()));
            *response->mutable_lease() = GrantUserLease(catalog_, principal);
        });
    }

    Status BeginCommand(ServerContext* context, const proto::BeginCommandRequest* /*request*/,
                        proto::WriteLease* response) override {
        return HandleCall([&] { *response = GrantUserLease(catalog_, Authorize(*context, Role::kWriter)); });
    }

    Status EndWrite(ServerContext* context, const proto::WriteLease* request, proto::WriteLease* response) override {
        return HandleCall([&] {
            if (CheckLeaseOwner(catalog_, request->lease_id(), Authorize(*context, Role::kWriter))) {
                catalog_.GetClient().RevokeLease(request->lease_id());
            }
            *response = *request;
        });
    }

    Status RenewWrite(ServerContext* context, const proto::WriteLease* request, proto::WriteLease* response) override {
        return HandleCall([&] {
            RenewOwnLease(catalog_, request->lease_id(), Authorize(*context, Role::kWriter));
            *response = *request;
        });
    }

    Status FindCommit(ServerContext* context, const proto::CommitRequest* request,
                      proto::FindCommitResponse* response) override {
        return HandleCall([&] {
            if (const auto record =
                    committer_.FindCommit(AuthorizeCommit(*context, *request), request->table().name())) {
                *response->mutable_commit() = MakeCommitResponse(*record);
            }
        });
    }

    Status PutSegment(ServerContext* context, grpc::ServerReader<proto::PutSegmentRequest>* reader,
                      proto::Segment* response) override {
        return HandleCall([&] {
            const Principal principal = Authorize(*context, Role::kWriter);
            proto::PutSegmentRequest request;
            reader->Read(&request);
            const LeaseId lease_id = request.lease().lease_id();
            RenewOwnLease(catalog_, lease_id, principal);
            SegmentReceiver receiver(config_.data_directory());
            receiver.AppendContent(request.content());
            while (reader->Read(&request)) {
                receiver.AppendContent(request.content());
            }
            if (context->IsCancelled()) {
                throw Error(ErrorCode::kCancelled, "the segment upload was cancelled");
            }
            *response = receiver.StoreContent(object_store_, lease_id);
        });
    }

    Status Commit(ServerContext* context, const proto::CommitRequest* request,
                  proto::CommitResponse* response) override {
        return HandleCall([&] {
            auto [write, change] = ValidateCommit(*context, *request);
            if (const auto record = FindCommitOrVerifySegments(*context, write, change)) {
                *response = MakeCommitResponse(*record);
                return;
            }
            AddViewParts(*context, write, change);
            *response = MakeCommitResponse(request->replace_where().empty()
                                               ? committer_.CommitChange(write, change)
                                               : ReplaceRows(committer_, RewriteClient(workers_, context), write,
                                                             change, request->replace_where()));
        });
    }

    Status Merge(ServerContext* context, const proto::MergeRequest* request, proto::CommitResponse* response) override {
        return HandleCall([&] {
            auto [write, change] = ValidateCommit(*context, request->commit());
            if (const auto record = FindCommitOrVerifySegments(*context, write, change)) {
                *response = MakeCommitResponse(*record);
                return;
            }
            const proto::ColumnUpdate& update = request->column_update();
            if (!request->has_column_update()) {
                AddViewParts(*context, write, change);
            }
            *response = MakeCommitResponse(
                MergeRows(committer_, RewriteClient(workers_, context), write, change,
                          request->has_column_update() ? update.key_column_ids() : request->key_column_ids(),
                          update.updated_column_ids()));
        });
    }

    Status AddColumn(ServerContext* context, const proto::AddColumnRequest* request,
                     proto::CommitResponse* response) override {
        return HandleCall([&] {
            *response = CommitTableChange(*context, *request,
                                          {.operation = TableOperation::kAddColumn, .added_column = request->column()});
        });
    }

    Status DropTable(ServerContext* context, const proto::DropTableRequest* request,
                     proto::CommitResponse* response) override {
        return HandleCall(
            [&] { *response = CommitTableChange(*context, *request, {.operation = TableOperation::kDropTable}); });
    }

    Status RollBackTable(ServerContext* context, const proto::RollBackTableRequest* request,
                         proto::CommitResponse* response) override {
        return HandleCall(
            [&] { *response = CommitTableChange(*context, *request, {.operation = TableOperation::kRollback}); });
    }

    Status SetClusterKey(ServerContext* context, const proto::SetClusterKeyRequest* request,
                         proto::CommitResponse* response) override {
        return HandleCall([&] {
            const auto& names = request->column_names();
            *response = CommitTableChange(
                *context, *request,
                {.operation = TableOperation::kSetClusterKey, .cluster_column_names = {names.begin(), names.end()}});
        });
    }

    Status DescribeTable(ServerContext* context, const proto::DescribeTableRequest* request,
                         proto::DescribeTableResponse* response) override {
        return HandleCall([&] {
            Authorize(*context, Role::kReader).RequireTableGrant(request->table_name());
            const SnapshotPointer head = database_.PinHead();
            *response = DescribeLayout(*compactor_.ReadLayout(*head, request->table_name()), compactor_.GetPolicy());
            response->set_snapshot_id(head->GetId());
        });
    }

    Status Compact(ServerContext* context, const proto::CompactRequest* request,
                   proto::CompactResponse* response) override {
        return HandleCall([&] {
            AuthorizeTableWrite(*context, request->table_name());
            *response = compactor_.CompactTable(RewriteClient(workers_, context), request->table_name());
        });
    }

    Status CollectGarbage(ServerContext* context, const proto::CollectGarbageRequest* request,
                          proto::CollectGarbageResponse* response) override {
        return HandleCall([&] {
            Authorize(*context, Role::kAdmin);
            proto::MaintenanceConfig maintenance = config_.maintenance();
            if (request->has_retention_seconds()) {
                maintenance.set_retention_seconds(request->retention_seconds());
            }
            CollectionOptions options = GetCollectionOptions(maintenance);
            options.command_lease_id = request->lease_id();
            options.pin_advance_timeout = kPinAdvanceTimeout;
            if (request->has_batch_id_retention_seconds()) {
                options.batch_id_retention = std::chrono::seconds(request->batch_id_retention_seconds());
                options.min_batch_id_count = 0;
            }
            const CollectionResult result = splitplan::CollectGarbage(database_, options);
            catalog_.GetClient().CompactRevisions();
            response->set_horizon_snapshot_id(result.horizon_snapshot_id);
            response->set_deleted_object_count(result.deleted_object_count);
            response->set_undeleted_object_count(result.undeleted_object_count);
        });
    }

    Status ListPins(ServerContext* context, const proto::ListPinsRequest* /*request*/,
                    proto::ListPinsResponse* response) override {
        return HandleCall([&] {
            Authorize(*context, Role::kAdmin);
            for (const PinEntry& pin : catalog_.ListPins()) {
                proto::PinDescription& description = *response->add_pins();
                description.set_snapshot_id(pin.snapshot_id);
                description.set_holder(pin.holder);
            }
        });
    }

    Status ListFiles(ServerContext* context, const proto::ListFilesRequest* request,
                     proto::ListFilesResponse* response) override {
        return HandleCall([&] {
            Authorize(*context, Role::kReader)
                .RequireSnapshotGrant(request->table_name(),
                                      request->has_snapshot_id() ? request->snapshot_id() : UINT64_MAX);
            *response =
                ListTableFiles(database_, RewriteClient(workers_, context), config_.object_store().bucket(), *request);
        });
    }

private:
    Principal Authorize(const ServerContext& context, Role role) {
        Principal principal = tokens_.AuthenticateUser(context);
        principal.RequireRole(role);
        return principal;
    }

    Principal AuthorizeTableWrite(const ServerContext& context, const std::string& table_name) {
        Principal principal = Authorize(context, Role::kWriter);
        principal.RequireTableGrant(table_name);
        return principal;
    }

    WriteIdentity AuthorizeCommit(const ServerContext& context, const proto::CommitRequest& request) {
        const Principal principal = AuthorizeTableWrite(context, request.table().name());
        // An ended lease is no error here: the request can repeat a commit that succeeded.
        CheckLeaseOwner(catalog_, request.lease().lease_id(), principal);
        WriteIdentity write =
            MakeWriteIdentity(principal, request.lease().lease_id(), request.batch_id(), request.content_digest());
        write.format_1_content_digest = request.format_1_content_digest();
        return write;
    }

    std::pair<WriteIdentity, TableChange> ValidateCommit(const ServerContext& context,
                                                         const proto::CommitRequest& request) {
        const WriteIdentity write = AuthorizeCommit(context, request);
        for (const proto::Segment& segment : request.added_segments()) {
            ValidatePartitionValue(request.table(), segment);
        }
        if (const auto& table = request.table(); table.table_id() == 0) {
            ValidateSchema(table);
            ValidateColumnTypes({table.columns().begin(), table.columns().end()});
        }
        return {write,
                {.table = request.table(),
                 .added_segments = {request.added_segments().begin(), request.added_segments().end()},
                 .replace_ranges = {request.replace_ranges().begin(), request.replace_ranges().end()}}};
    }

    /// Returns the batch's earlier commit, if it has one. Otherwise makes the new segments' statistics true, or throws.
    std::optional<proto::CommitRecord> FindCommitOrVerifySegments(const ServerContext& context,
                                                                  const WriteIdentity& write, TableChange& change) {
        if (change.added_segments.empty()) {
            return std::nullopt;
        }
        if (auto record = committer_.FindCommit(write, change.table.name())) {
            return record;
        }
        if (change.table.table_id() != 0) {  // ValidateCommit has checked only the schema of a new table.
            CheckSchemaCompatibility(database_.PinHead()->GetTable(change.table.name()).schema(), change.table);
        }
        ValidateSegments(change.table, change.added_segments);
        committer_.CheckSegmentsStored(write.lease_id, change);
        try {
            segment_verifier_.VerifySegments(change.table, change.added_segments, [&] {
                if (context.IsCancelled()) {
                    throw Error(ErrorCode::kCancelled, "the commit was cancelled");
                }
            });
        } catch (const Error& error) {
            // The segments are collected once the writer's lease has ended, which this reports.
            if (auto record = IsDataLoss(error) ? committer_.FindCommit(write, change.table.name()) : std::nullopt) {
                return record;
            }
            throw;
        }
        return std::nullopt;
    }

    /// A load does not depend on the views, so a part that cannot be built is omitted.
    void AddViewParts(const ServerContext& context, const WriteIdentity& write, TableChange& change) {
        if (config_.maintenance().builds_views_in_commits()) {
            workers_.cover_new_segments(database_, *database_.PinHead(), RewriteClient(workers_, &context),
                                        write.lease_id, change);
        }
    }

    template <typename Request>
    proto::CommitResponse CommitTableChange(const ServerContext& context, Request request, TableChange change) {
        const Principal principal = AuthorizeTableWrite(context, request.table_name());
        if (change.operation == TableOperation::kAddColumn) {
            ValidateColumnTypes({change.added_column});
        }
        change.table.set_name(request.table_name());
        const LeaseId lease_id = request.lease_id();
        CheckLeaseOwner(catalog_, lease_id, principal);
        request.clear_lease_id();  // A repeated command has another lease, and must have the same digest.
        const WriteIdentity write =
            MakeWriteIdentity(principal, lease_id, request.batch_id(), ComputeDigest(request.SerializeAsString()));
        if constexpr (std::is_same_v<Request, proto::RollBackTableRequest>) {
            // The snapshot can have expired since the commit that this request repeats.
            if (const auto record = committer_.FindCommit(write, request.table_name())) {
                return MakeCommitResponse(*record);
            }
            principal.RequireSnapshotGrant(request.table_name(), request.snapshot_id());
            if (database_.GetWritableFormatVersion() < 3) {
                throw Error(ErrorCode::kVersionMismatch,
                            "a node of an earlier release is registered, whose garbage collection would delete the "
                            "restored segments; upgrade every node");
            }
            change.restored_snapshot = database_.PinSnapshot(request.snapshot_id());
        }
        return MakeCommitResponse(committer_.CommitChange(write, change));
    }

    proto::NodeConfig config_;
    TokenRegistry& tokens_;
    Database& database_;
    Catalog& catalog_;
    ObjectStore& object_store_;
    const WorkerAccess& workers_;
    Committer& committer_;
    SegmentVerifier segment_verifier_{object_store_};
    TableCompactor compactor_;
    std::optional<Maintenance> maintenance_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateWriteService(const proto::NodeConfig& config, TokenRegistry& tokens,
                                                  Database& database, ObjectStore& object_store,
                                                  const WorkerAccess& workers, Committer& committer,
                                                  WarmOutputs warm_outputs) {
    return std::make_unique<WriteService>(config, tokens, database, object_store, workers, committer,
                                          std::move(warm_outputs));
}

}  // namespace splitplan
