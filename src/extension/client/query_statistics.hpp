// What a statement's remote calls read and transferred.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "proto/query.pb.h"

namespace splitplan {

/// The size of the prefix of a gRPC message.
inline constexpr uint64_t kMessageHeaderBytes = 5;

struct QueryStatistics {
    std::string query_id;
    std::optional<uint64_t> snapshot_id;  ///< Unset if the statement failed before it had a snapshot.
    uint64_t bytes_uploaded = 0;          ///< gRPC messages, including the plan and retries.
    uint64_t bytes_downloaded = 0;
    uint64_t rows_uploaded = 0;  ///< Including the rows of uploads that the cluster already had.
    uint64_t rows_downloaded = 0;
    uint64_t round_trip_count = 0;
    proto::ExecutionStatistics execution;       ///< Its retry_count includes the client's own retries.
    std::vector<proto::QueryProfile> profiles;  ///< Of each finished call, if DuckDB profiles the statement.

    std::vector<proto::ViewDecision> view_decisions;
    std::vector<proto::PassRecord> passes;  ///< The coordinator's, with splitplan_trace_passes.
    std::string upload_rewrite;             ///< The rewrite that reduced a large upload, if any.

    [[nodiscard]] std::string GetUploadStrategy() const { return upload_rewrite.empty() ? "relation" : upload_rewrite; }
    /// Returns the distinct names of the materialized views that were read, in order and separated by commas.
    [[nodiscard]] std::string JoinViewNames() const;
    /// Adds the counters of a later call of the same statement and takes its ids.
    void AddCall(const QueryStatistics& call);
    /// Returns each counter with its name.
    [[nodiscard]] std::vector<std::pair<std::string, uint64_t>> ListCounters() const;
};

}  // namespace splitplan
