// The client side of WriteService.
#pragma once

#include <filesystem>

#include "ingest/client_lease.hpp"

namespace splitplan {

/// One write to a table. It renews its lease until destruction; without a commit, its segments become garbage.
class WriteTransaction {
public:
    WriteTransaction(ClusterConnection& connection, const std::string& table_name, const std::string& batch_id = "");

    /// Returns nullptr if the table does not exist.
    [[nodiscard]] const proto::TableSchema* FindTable() const;
    /// Returns true if a commit with the batch id existed at construction.
    [[nodiscard]] bool HasBatchId() const { return write_.has_batch_id(); }
    /// Returns the result of the earlier commit that `request` repeats. It needs no segments, and of the table only the
    /// name.
    std::optional<proto::CommitResponse> FindCommit(proto::CommitRequest request);
    /// Thread-safe.
    proto::Segment PutSegment(const std::filesystem::path& path);
    /// With `merge_column_ids`, the new rows replace the existing rows that have the same values in those columns.
    /// Ends the lease, unless the outcome is unknown.
    proto::CommitResponse Commit(proto::CommitRequest request, const std::vector<uint32_t>& merge_column_ids = {},
                                 const std::vector<uint32_t>& updated_column_ids = {});

private:
    proto::CommitResponse SendCommit(const proto::MergeRequest& merge);

    ClusterConnection& connection_;
    proto::BeginWriteResponse write_;
    ClientLease lease_;
};

}  // namespace splitplan
