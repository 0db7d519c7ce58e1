// Proposes materialized views for the recorded scans, for an operator who creates them.
#pragma once

#include "proto/view_advice.grpc.pb.h"
#include "query/history/history_service.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

/// The arguments must outlive it. Thread-safe.
class ViewAdviceService final : public proto::ViewAdviceService::Service {
public:
    ViewAdviceService(TokenRegistry& tokens, HistoryService& history, Database& database, const WorkerAccess& workers)
        : tokens_(tokens), history_(history), database_(database), workers_(workers) {}

    grpc::Status SuggestViews(grpc::ServerContext* context, const proto::SuggestViewsRequest* request,
                              proto::SuggestViewsResponse* response) override;

private:
    TokenRegistry& tokens_;
    HistoryService& history_;
    Database& database_;
    const WorkerAccess& workers_;
};

}  // namespace splitplan
