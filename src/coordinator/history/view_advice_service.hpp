// Proposes materialized views for the queries in the history.
#pragma once

#include "coordinator/history/history_service.hpp"
#include "proto/view_advice.grpc.pb.h"

namespace splitplan {

/// The arguments must outlive it. Thread-safe.
class ViewAdviceService final : public proto::ViewAdviceService::Service {
public:
    ViewAdviceService(TokenRegistry& tokens, HistoryService& history, Database& database, const NodeDirectory& workers,
                      ChannelPool& channels)
        : tokens_(tokens), history_(history), database_(database), workers_(workers), channels_(channels) {}

    grpc::Status SuggestViews(grpc::ServerContext* context, const proto::SuggestViewsRequest* request,
                              proto::SuggestViewsResponse* response) override;

private:
    TokenRegistry& tokens_;
    HistoryService& history_;
    Database& database_;
    const NodeDirectory& workers_;
    ChannelPool& channels_;
};

}  // namespace splitplan
