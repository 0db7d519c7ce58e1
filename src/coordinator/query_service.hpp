// The gRPC services that the extension calls.
#pragma once

#include "coordinator/execute_call.hpp"
#include "coordinator/query_registry_service.hpp"
#include "proto/schema.grpc.pb.h"

namespace splitplan {

/// Authenticates every call and shows a user only the tables that are granted to it. Thread-safe.
class QueryService final : public proto::QueryService::Service {
public:
    QueryService(QueryEnvironment& environment, QueryRegistryService& registries)
        : environment_(environment), registries_(registries) {}

    grpc::Status DescribeDatabase(grpc::ServerContext* context, const proto::DescribeDatabaseRequest* request,
                                  proto::DescribeDatabaseResponse* response) override;
    grpc::Status UpdatePins(grpc::ServerContext* context, const proto::UpdatePinsRequest* request,
                            proto::UpdatePinsResponse* response) override;
    grpc::Status ListSnapshots(grpc::ServerContext* context, const proto::ListSnapshotsRequest* request,
                               proto::ListSnapshotsResponse* response) override;
    grpc::Status FindSnapshot(grpc::ServerContext* context, const proto::FindSnapshotRequest* request,
                              proto::SnapshotReference* response) override;
    grpc::Status Execute(grpc::ServerContext* context, ExecuteStream* stream) override;
    grpc::Status ExplainViews(grpc::ServerContext* context, const proto::StartQuery* request,
                              proto::ExplainViewsResponse* response) override;
    grpc::Status ListQueries(grpc::ServerContext* context, const proto::ListQueriesRequest* request,
                             proto::ListQueriesResponse* response) override;
    grpc::Status CancelQuery(grpc::ServerContext* context, const proto::CancelQueryRequest* request,
                             proto::CancelQueryResponse* response) override;

private:
    grpc::Status HandleUserCall(const grpc::ServerContext& context,
                                const std::function<void(const Principal&)>& handler) const;

    QueryEnvironment& environment_;
    QueryRegistryService& registries_;
};

/// Authenticates like QueryService. Thread-safe.
class SchemaService final : public proto::SchemaService::Service {
public:
    explicit SchemaService(QueryEnvironment& environment) : environment_(environment) {}

    grpc::Status DescribeTables(grpc::ServerContext* context, const proto::DescribeTablesRequest* request,
                                proto::DescribeTablesResponse* response) override;

private:
    QueryEnvironment& environment_;
};

}  // namespace splitplan
