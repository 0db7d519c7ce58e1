// The coordinator's ViewService.
#pragma once

#include <optional>

#include "proto/view.grpc.pb.h"
#include "query/token_registry.hpp"
#include "views/advice/automatic_views.hpp"
#include "views/maintenance/view_maintenance.hpp"

namespace splitplan {

/// Also chooses and maintains the views for its lifetime. The arguments must outlive it. Thread-safe.
class ViewService final : public proto::ViewService::Service {
public:
    ViewService(const proto::MaintenanceConfig& config, TokenRegistry& tokens, Committer& committer,
                const WorkerAccess& workers, HistoryService& history);

    grpc::Status CreateView(grpc::ServerContext* context, const proto::CreateViewRequest* request,
                            proto::ViewDescription* response) override;
    grpc::Status BuildView(grpc::ServerContext* context, const proto::BuildViewRequest* request,
                           proto::BuildViewResponse* response) override;
    grpc::Status DropView(grpc::ServerContext* context, const proto::DropViewRequest* request,
                          proto::DropViewResponse* response) override;
    grpc::Status ListViews(grpc::ServerContext* context, const proto::ListViewsRequest* request,
                           proto::ListViewsResponse* response) override;

private:
    Principal AuthorizeWriter(const grpc::ServerContext& context);

    TokenRegistry& tokens_;
    HistoryService& history_;
    Committer& committer_;
    Database& database_;
    const WorkerAccess& workers_;
    PeriodicTask discard_task_;
    std::optional<JobElection> election_;
    std::optional<ViewMaintenance> maintenance_;
    std::optional<AutomaticViews> automatic_views_;
};

}  // namespace splitplan
