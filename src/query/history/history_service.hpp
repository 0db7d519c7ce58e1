// Serves the query history of the whole cluster.
#pragma once

#include "catalog/membership.hpp"
#include "proto/history.grpc.pb.h"
#include "query/history/query_history.hpp"
#include "query/token_registry.hpp"

namespace splitplan {

/// Merges the stored records with the recent ones of every coordinator that answers. Thread-safe.
class HistoryService final : public proto::QueryHistoryService::Service {
public:
    HistoryService(const proto::NodeConfig& config, TokenRegistry& tokens, QueryHistory& history,
                   const NodeDirectory& coordinators, ChannelPool& channels)
        : config_(config),
          tokens_(tokens),
          history_(history),
          coordinators_(coordinators),
          channels_(channels),
          totals_store_(history.GetObjectStore()) {}

    grpc::Status ListHistory(grpc::ServerContext* context, const proto::ListHistoryRequest* request,
                             proto::QueryRecordList* response) override;
    /// Returns the sum of the current totals of each coordinator that answers, and the checkpoints of all others.
    proto::WorkloadTotals CollectTotals();
    void StartViewUsage(uint64_t view_id) { history_.StartViewUsage(view_id); }

private:
    /// Returns the result of ListHistory, or nothing if the call is cancelled while it waits.
    proto::QueryRecordList ListRecords(const grpc::ServerContext& context, const Principal& principal);
    proto::QueryRecordList CollectRecords();

    const proto::NodeConfig& config_;
    TokenRegistry& tokens_;
    QueryHistory& history_;
    const NodeDirectory& coordinators_;
    ChannelPool& channels_;
    std::mutex mutex_;         ///< A call holds the whole history in memory, so one runs at a time.
    std::mutex totals_mutex_;  ///< Guards the following members, and is held during I/O.
    TotalsStore totals_store_;
    std::map<std::string, proto::WorkloadTotals> totals_by_writer_id_;
    std::chrono::steady_clock::time_point next_totals_read_time_;
};

class HistoryPeerService final : public proto::QueryHistoryPeerService::Service {
public:
    HistoryPeerService(const proto::SecurityConfig& security, QueryHistory& history)
        : security_(security), history_(history) {}

    grpc::Status ListRecentRecords(grpc::ServerContext* context, const proto::ListHistoryRequest* request,
                                   proto::QueryRecordList* response) override;
    grpc::Status GetWorkloadTotals(grpc::ServerContext* context, const proto::ListHistoryRequest* request,
                                   proto::WorkloadTotals* response) override;

private:
    const proto::SecurityConfig& security_;
    QueryHistory& history_;
};

}  // namespace splitplan
