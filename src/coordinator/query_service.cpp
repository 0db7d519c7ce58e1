#include "coordinator/query_service.hpp"

#include <duckdb/common/case_insensitive_map.hpp>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "coordinator/running_task_usage.hpp"
#include "coordinator/snapshot_selection.hpp"
#include "query/planning_limits.hpp"
#include "query/scan_statistics.hpp"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

void DescribeSelectedTables(Database& database, const Principal& principal,
                            const proto::DescribeTablesRequest& selection, proto::DescribeTablesResponse& response) {
    const proto::DescribeDatabaseRequest& request = selection.database();
    CheckClientVersions(request.session());
    const SelectedSnapshot selected = SelectSnapshot(database, request.snapshot(), request.session(), principal.user);
    *response.mutable_database()->mutable_pin() = selected.pin;
    const auto snapshot =
        request.has_at_snapshot_id() ? database.PinSnapshot(request.at_snapshot_id()) : selected.snapshot;
    if (request.retain_at_pin()) {
        *response.mutable_database()->mutable_at_pin() = database.CreateClientPin(*snapshot, principal.user);
    }
    const duckdb::case_insensitive_map_t<uint64_t> checksums(selection.schema_checksums().begin(),
                                                             selection.schema_checksums().end());
    uint64_t prefetch_bytes = selection.prefetch_bytes();
    for (const proto::TableDescription& table : snapshot->ListTables()) {
        const std::string& name = table.schema().name();
        const auto checksum = checksums.find(name);
        if ((checksum == checksums.end() && prefetch_bytes == 0) ||
            !principal.HasSnapshotGrant(name, snapshot->GetGrantSnapshotId(table.schema().table_id()))) {
            continue;
        }
        proto::TableDescription description = AddDistinctCounts(*snapshot, table);
        if (checksum == checksums.end()) {
            prefetch_bytes -= std::min<uint64_t>(prefetch_bytes, description.ByteSizeLong());
            if (prefetch_bytes > 0) {
                *response.mutable_database()->add_tables() = std::move(description);
            }
        } else if (checksum->second == ComputeChecksum(table.schema().SerializeAsString())) {
            description.clear_schema();
            description.mutable_schema()->set_name(name);
            *response.add_unchanged_tables() = std::move(description);
        } else {
            *response.mutable_database()->add_tables() = std::move(description);
        }
    }
}

}  // namespace

grpc::Status SchemaService::DescribeTables(grpc::ServerContext* context, const proto::DescribeTablesRequest* request,
                                           proto::DescribeTablesResponse* response) {
    return HandleCall([&] {
        DescribeSelectedTables(environment_.database, environment_.tokens.AuthenticateUser(*context), *request,
                               *response);
    });
}

grpc::Status QueryService::DescribeDatabase(grpc::ServerContext* context, const proto::DescribeDatabaseRequest* request,
                                            proto::DescribeDatabaseResponse* response) {
    return HandleUserCall(*context, [&](const Principal& principal) {
        proto::DescribeTablesRequest selection;
        *selection.mutable_database() = *request;
        selection.set_prefetch_bytes(std::numeric_limits<uint64_t>::max());
        proto::DescribeTablesResponse description;
        DescribeSelectedTables(environment_.database, principal, selection, description);
        *response = std::move(*description.mutable_database());
    });
}

grpc::Status QueryService::UpdatePins(grpc::ServerContext* context, const proto::UpdatePinsRequest* request,
                                      proto::UpdatePinsResponse* /*response*/) {
    return HandleUserCall(*context, [&](const Principal& principal) {
        for (const proto::Pin& pin : request->released_pins()) {
            environment_.database.ReleaseClientPin(pin, principal.user);
        }
        std::exception_ptr failure;  // One expired pin must not prevent the renewal of the others.
        for (const proto::Pin& pin : request->renewed_pins()) {
            try {
                environment_.database.RenewClientPin(pin, principal.user);
            } catch (const Error&) {
                failure = std::current_exception();
            }
        }
        if (failure) {
            std::rethrow_exception(failure);
        }
    });
}

grpc::Status QueryService::ListSnapshots(grpc::ServerContext* context, const proto::ListSnapshotsRequest* /*request*/,
                                         proto::ListSnapshotsResponse* response) {
    return HandleUserCall(*context, [&](const Principal& principal) {
        for (proto::SnapshotDescription& snapshot : environment_.database.ListSnapshots()) {
            if (snapshot.table_name().empty() ||
                principal.HasSnapshotGrant(snapshot.table_name(), snapshot.snapshot_id())) {
                *response->add_snapshots() = std::move(snapshot);
            }
        }
    });
}

grpc::Status QueryService::FindSnapshot(grpc::ServerContext* context, const proto::FindSnapshotRequest* request,
                                        proto::SnapshotReference* response) {
    return HandleUserCall(*context, [&](const Principal& principal) {
        Database& database = environment_.database;
        const auto latest = SelectSnapshot(database, request->snapshot(), request->session(), principal.user).snapshot;
        const auto snapshot =
            database.FindSnapshotAtTime(request->time_microseconds(), latest->GetReference().snapshot_id());
        if (!snapshot) {
            throw Error(ErrorCode::kSnapshotNotFound,
                        "AT (TIMESTAMP => ...) is before the oldest retained snapshot; splitplan_snapshots() lists the "
                        "commit times");
        }
        *response = *snapshot;
    });
}

grpc::Status QueryService::Execute(grpc::ServerContext* context, ExecuteStream* stream) {
    return HandleUserCall(
        *context, [&](const Principal& principal) { ServeExecuteCall(environment_, principal, *context, *stream); });
}

grpc::Status QueryService::ExplainViews(grpc::ServerContext* context, const proto::StartQuery* request,
                                        proto::ExplainViewsResponse* response) {
    return HandleUserCall(*context, [&](const Principal& principal) {
        CheckClientVersions(request->session());
        Database& database = environment_.database;
        ScanResolver scans(database, principal,
                           SelectSnapshot(database, request->snapshot(), request->session(), principal.user).snapshot,
                           environment_.limits.scan_batch_segments);
        views::ViewDecisions decisions;
        RunWithPlanningLimits([] {}, [&] { decisions = environment_.planner.ExplainViews(*request, scans); });
        *response->mutable_view_decisions() = decisions;
    });
}

grpc::Status QueryService::ListQueries(grpc::ServerContext* context, const proto::ListQueriesRequest* /*request*/,
                                       proto::ListQueriesResponse* response) {
    return HandleUserCall(*context, [&](const Principal& principal) {
        *response = registries_.ListClusterQueries(principal);
        AddRunningTaskCpuTime(environment_.worker_pool, environment_.channels, *response);
    });
}

grpc::Status QueryService::CancelQuery(grpc::ServerContext* context, const proto::CancelQueryRequest* request,
                                       proto::CancelQueryResponse* response) {
    return HandleUserCall(*context, [&](const Principal& principal) {
        *response = registries_.CancelClusterQuery(principal, request->query_id());
    });
}

grpc::Status QueryService::HandleUserCall(const grpc::ServerContext& context,
                                          const std::function<void(const Principal&)>& handler) const {
    return HandleCall([&] { handler(environment_.tokens.AuthenticateUser(context)); });
}

}  // namespace splitplan
