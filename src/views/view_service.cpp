#include "views/view_service.hpp"

#include "base/digest.hpp"
#include "rpc/status.hpp"
#include "storage/fault_point.hpp"
#include "storage/segment_tree.hpp"
#include "views/index/key_index_definition.hpp"
#include "views/maintenance/view_tasks.hpp"
#include "views/maintenance/view_update.hpp"
#include "write/maintenance.hpp"
#include "write/user_leases.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxNameBytes = 255;
constexpr size_t kMaxQueryBytes = size_t{16} << 10;
constexpr std::chrono::milliseconds kCoverageCheckInterval(200);

uint64_t SumSegmentBytes(ManifestStore& manifests, const proto::NodeReference& root) {
    uint64_t byte_count = 0;
    VisitTree(manifests, root,
              {.visit_segment = [&](const proto::Segment& segment) { byte_count += segment.byte_count(); },
               .cache_policy = CachePolicy::kBypass});
    return byte_count;
}

proto::ViewDescription DescribeView(ManifestStore& manifests, const PinnedSnapshot& snapshot, const std::string& name) {
    const auto [table, view] = LocateView(snapshot, name);
    proto::ViewDescription description;
    description.set_name(view->name());
    description.set_table_name(table->schema().name());
    description.set_query(view->query());
    description.set_snapshot_id(snapshot.GetId());
    description.set_row_count(view->segment_root().row_count());
    description.set_byte_count(SumSegmentBytes(manifests, view->segment_root()));
    description.set_segment_count(view->segment_root().segment_count());
    description.set_part_count(view->part_root().segment_count());
    description.set_table_row_count(table->root().row_count());
    description.set_covered_row_count(table->root().row_count() - view->uncovered_root().row_count());
    description.set_is_automatic(view->is_automatic());
    description.set_upkeep_read_row_count(view->upkeep_read_row_count());
    description.set_upkeep_written_byte_count(view->upkeep_written_byte_count());
    if (const views::AvailableView resolved = ResolveView(*view, table->schema()); !resolved.definition) {
        description.set_unusable_reason(resolved.unusable_reason);
    } else if (resolved.definition->kind == views::ViewKind::kKeyIndex) {
        description.set_indexed_column_name(std::ranges::find(table->schema().columns(),
                                                              resolved.definition->key_column_id,
                                                              &proto::ColumnSchema::column_id)
                                                ->name());
    }
    return description;
}

/// The error does not name the table, which is invisible without a grant.
void RequireViewGrant(const Principal& principal, const std::string& view_name, const std::string& table_name) {
    if (!principal.HasTableGrant(table_name)) {
        throw Error(ErrorCode::kPermissionDenied, R"(user "{}" has no grant on the table of materialized view "{}")",
                    principal.user, view_name);
    }
}

}  // namespace

ViewService::ViewService(const proto::MaintenanceConfig& config, TokenRegistry& tokens, Committer& committer,
                         const WorkerAccess& workers, HistoryService& history)
    : tokens_(tokens),
      history_(history),
      committer_(committer),
      database_(committer.GetDatabase()),
      workers_(workers),
      discard_task_("discarding damaged view parts", kCoverageCheckInterval,
                    [this] { DiscardDamagedParts(committer_); }) {
    if (!config.is_disabled()) {
        JobElection& election = election_.emplace(database_, workers.directory, workers.queries.channels, "views");
        maintenance_.emplace(GetCompactionInterval(config), committer, workers, election);
        automatic_views_.emplace(config, history, committer, workers, election);
    }
}

grpc::Status ViewService::CreateView(grpc::ServerContext* context, const proto::CreateViewRequest* request,
                                     proto::ViewDescription* response) {
    return HandleCall([&] {
        const Principal principal = AuthorizeWriter(*context);
        const std::string& name = request->name();
        if (name.empty() || name.size() > kMaxNameBytes || request->query().size() > kMaxQueryBytes) {
            throw Error(ErrorCode::kInvalidArgument,
                        "the view's name has {} bytes and its query {}; they must have 1 to {} and at most {}",
                        name.size(), request->query().size(), kMaxNameBytes, kMaxQueryBytes);
        }
        const std::string table_name =
            request->has_key_index() ? request->key_index().table_name() : views::FindBaseTableName(request->query());
        principal.RequireTableGrant(table_name);
        if (database_.GetWritableFormatVersion() < 2) {
            throw Error(ErrorCode::kVersionMismatch, "materialized views need format_version=2; upgrade every node");
        }
        const SnapshotPointer head = database_.PinHead();
        const proto::TableState& table = head->GetTable(table_name);
        const std::string query = request->has_key_index()
                                      ? views::MakeKeyIndexQuery(table.schema(), request->key_index().column_name())
                                      : request->query();
        if (const auto existing = FindView(*head, name); !existing) {
            const TableChange change{.operation = TableOperation::kCreateView,
                                     .table = table.schema(),
                                     .view = DefineBuildableView(name, query, table, RewriteClient(workers_, context))};
            if (views::IsKeyIndex(change.view) && database_.GetWritableFormatVersion() < 4) {
                throw Error(ErrorCode::kVersionMismatch, "key indexes need format_version=4; upgrade every node");
            }
            CheckLeaseOwner(database_.GetCatalog(), request->lease_id(), principal);
            ReachFaultPoint("view.before_definition");
            committer_.CommitChange({.lease_id = request->lease_id(), .batch_id = "view-" + GenerateRandomId()},
                                    change);
        } else if (existing->view->query() != query) {
            throw Error(ErrorCode::kInvalidArgument,
                        "materialized view \"{}\" already exists with another query; drop it or choose another name",
                        name);
        }
        *response = DescribeView(database_.GetManifests(), *database_.PinHead(), name);
    });
}

grpc::Status ViewService::BuildView(grpc::ServerContext* context, const proto::BuildViewRequest* request,
                                    proto::BuildViewResponse* response) {
    return HandleCall([&] {
        const Principal principal = AuthorizeWriter(*context);
        const SnapshotPointer head = database_.PinHead();
        const proto::TableState& table = *LocateView(*head, request->name()).table;
        RequireViewGrant(principal, request->name(), table.schema().name());
        response->set_last_segment_id(request->has_last_segment_id() ? request->last_segment_id()
                                                                     : table.last_segment_id());
        const ViewUpdateResult result =
            RunViewUpdate(committer_, RewriteClient(workers_, context),
                          {.names = {request->name()}, .last_segment_id = response->last_segment_id()});
        if (result == ViewUpdateResult::kBusy) {
            std::this_thread::sleep_for(kCoverageCheckInterval);
        }
        response->set_is_complete(result == ViewUpdateResult::kComplete);
        *response->mutable_view() = DescribeView(database_.GetManifests(), *database_.PinHead(), request->name());
        RequireViewGrant(principal, request->name(), response->view().table_name());  // The name can be reused.
    });
}

grpc::Status ViewService::DropView(grpc::ServerContext* context, const proto::DropViewRequest* request,
                                   proto::DropViewResponse* response) {
    return HandleCall([&] {
        const Principal principal = AuthorizeWriter(*context);
        CheckLeaseOwner(database_.GetCatalog(), request->lease_id(), principal);
        const WriteIdentity write{.lease_id = request->lease_id(),
                                  .batch_id = request->batch_id(),
                                  .content_digest = ComputeDigest("drop_view " + request->name())};
        TableChange change{.operation = TableOperation::kDropView};
        const SnapshotPointer head = database_.PinHead();
        if (const auto record = database_.GetCatalog().ReadWriteState(write.batch_id, write.lease_id).committed_batch) {
            change.table.set_name(record->table_name());
        } else {
            const auto [table, view] = LocateView(*head, request->name());
            change.table = table->schema();
            change.view = *view;
        }
        RequireViewGrant(principal, request->name(), change.table.name());
        response->set_snapshot_id(committer_.CommitChange(write, change).snapshot().snapshot_id());
    });
}

grpc::Status ViewService::ListViews(grpc::ServerContext* context, const proto::ListViewsRequest* request,
                                    proto::ListViewsResponse* response) {
    return HandleCall([&] {
        const Principal principal = tokens_.AuthenticateUser(*context);
        const SnapshotPointer head = database_.PinHead();
        const proto::WorkloadTotals totals = history_.CollectTotals();
        for (const proto::TableState& table : head->GetManifest().tables()) {
            if (table.views().empty() || !principal.HasTableGrant(table.schema().name())) {
                continue;
            }
            const uint64_t table_byte_count = SumSegmentBytes(database_.GetManifests(), table.root());
            for (const proto::ViewState& view : table.views()) {
                auto& description = *response->add_views() = DescribeView(database_.GetManifests(), *head, view.name());
                description.set_table_byte_count(table_byte_count);
                if (const auto usage = totals.usage_by_view_id().find(view.schema().table_id());
                    usage != totals.usage_by_view_id().end() && usage->second.query_count() > 0) {
                    description.set_query_count(usage->second.query_count());
                    description.set_last_use_time_microseconds(usage->second.last_time_microseconds());
                }
                if (request->includes_object_keys()) {
                    for (const proto::Segment& segment :
                         SearchTree(database_.GetManifests(), view.segment_root(), {})) {
                        description.add_object_keys(segment.object_key());
                    }
                }
            }
        }
    });
}

Principal ViewService::AuthorizeWriter(const grpc::ServerContext& context) {
    Principal principal = tokens_.AuthenticateUser(context);
    principal.RequireRole(Role::kWriter);
    return principal;
}

}  // namespace splitplan
