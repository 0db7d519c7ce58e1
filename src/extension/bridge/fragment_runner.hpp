// Runs the remote and local plans of one execution of a fragment.
#pragma once

#include "extension/bridge/local_input.hpp"
#include "extension/bridge/remote_result.hpp"
#include "extension/connection_state.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {

/// Holds the fragment's uploads and at most one open remote result. Not thread-safe.
class FragmentRunner {
public:
    /// `fragment` must outlive the runner.
    FragmentRunner(duckdb::ClientContext& context, const RemoteFragment& fragment);
    FragmentRunner(const FragmentRunner&) = delete;
    FragmentRunner& operator=(const FragmentRunner&) = delete;
    ~FragmentRunner();

    /// The result is valid until the next remote call.
    RemoteResult& OpenRemoteResult(duckdb::LogicalOperator& plan, const std::vector<SharedUpload>& uploads);
    /// Downloads an intermediate result, under a pin that lasts until the statement ends.
    SharedRows RunRemotePlan(duckdb::LogicalOperator& plan, const std::vector<SharedUpload>& uploads);
    /// Runs `plan` in the client's DuckDB instance. Its LogicalInput leaves read `uploads` or `downloaded_rows`.
    SharedRows RunLocalPlan(OperatorPointer plan, const std::vector<SharedUpload>& uploads,
                            const SharedRows& downloaded_rows);

    void RecordCall(const QueryStatistics& call) { statistics_.AddCall(call); }
    void RecordUploadRewrite(std::string name) { statistics_.upload_rewrite = std::move(name); }
    [[nodiscard]] QueryStatistics GetStatistics() const;
    /// Adds the statistics of all remote calls to the connection's, once. The destructor calls it too, but can run on
    /// another thread after the statement has returned.
    void PublishStatistics();

private:
    duckdb::ClientContext& context_;
    const RemoteFragment& fragment_;
    duckdb::shared_ptr<ConnectionState> connection_state_;  ///< Null once the statistics are published.
    uint64_t query_number_;
    QueryStatistics statistics_;  ///< Of the calls before `result_`.
    std::unique_ptr<RemoteResult> result_;
};

}  // namespace splitplan
