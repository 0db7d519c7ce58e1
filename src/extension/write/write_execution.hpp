// Runs a fragment whose rows the cluster writes to a table.
#pragma once

#include "extension/write/transaction_writes.hpp"
#include "placement/remote_fragment.hpp"

namespace splitplan {

/// Destruction cancels the remote work. Not thread-safe.
class WriteExecution {
public:
    /// `uploads` is indexed by input_id. With `has_other_calls`, they can derive from remote rows.
    WriteExecution(duckdb::ClientContext& context, const RemoteFragment& fragment,
                   const std::vector<SharedUpload>& uploads, bool has_other_calls);

    /// Returns the statement's row count, or nullopt while it runs; another thread then calls `on_ready` later.
    std::optional<uint64_t> PollRowCount(const std::function<void()>& on_ready);
    /// Requires that PollRowCount has returned the count.
    [[nodiscard]] const QueryStatistics& GetStatistics() const { return statistics_; }
    /// Thread-safe.
    [[nodiscard]] uint32_t GetProgressPercent() const { return remote_query_->GetProgressPercent(); }

private:
    duckdb::ClientContext& context_;
    TransactionWrites& writes_;
    proto::WriteStatement statement_;
    WriteQuery query_;
    std::unique_ptr<RemoteQuery> remote_query_;
    QueryStatistics statistics_;
};

}  // namespace splitplan
