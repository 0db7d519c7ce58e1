// The calls that a connection makes to bind a statement and to pin its snapshot.
#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>

#include <atomic>

#include "extension/client/query_statistics.hpp"

namespace splitplan {

/// Counts from the end of the previous statement, because Python prepares and executes a statement in two transactions.
/// Thread-safe.
class CatalogTraffic final : public duckdb::ClientContextState {
public:
    static duckdb::shared_ptr<CatalogTraffic> Get(duckdb::ClientContext& context) {
        return context.registered_state->GetOrCreate<CatalogTraffic>("splitplan_catalog_traffic");
    }

    void RecordCall(const google::protobuf::MessageLite& request, const google::protobuf::MessageLite& response) {
        ++round_trip_count_;
        bytes_uploaded_ += kMessageHeaderBytes + request.ByteSizeLong();
        bytes_downloaded_ += kMessageHeaderBytes + response.ByteSizeLong();
    }

    /// Adds the recorded calls to `statistics`, and resets the counts.
    void MoveCounts(QueryStatistics& statistics) {
        statistics.round_trip_count += round_trip_count_.exchange(0);
        statistics.bytes_uploaded += bytes_uploaded_.exchange(0);
        statistics.bytes_downloaded += bytes_downloaded_.exchange(0);
    }

    using ClientContextState::QueryEnd;
    void QueryEnd() override { round_trip_count_ = bytes_uploaded_ = bytes_downloaded_ = 0; }

private:
    std::atomic<uint64_t> round_trip_count_ = 0;
    std::atomic<uint64_t> bytes_uploaded_ = 0;
    std::atomic<uint64_t> bytes_downloaded_ = 0;
};

}  // namespace splitplan
