#include "coordinator/write/table_compaction.hpp"

#include <algorithm>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "coordinator/views/view_tasks.hpp"
#include "storage/fault_point.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxMergesPerCommit = 64;
constexpr int kMaxConflictCount = 8;

class TableCompaction {
public:
    TableCompaction(Committer& committer, const RewriteClient& rewrites) : committer_(committer), rewrites_(rewrites) {}

    /// Returns true if the merged segments can be merged further.
    bool RunPass(const std::string& table_name, const CompactionPolicy& policy) {
        Database& database = committer_.GetDatabase();
        const SnapshotPointer head = database.PinHead();
        const proto::TableState& table = head->GetTable(table_name);
        response_.set_snapshot_id(head->GetId());
        const std::vector<SegmentGroup> groups = PlanCompaction(database.GetManifests(), table.root(), policy);
        for (size_t index = 0; index < groups.size(); index += kMaxMergesPerCommit) {
            MergeGroups(table.schema(),
                        std::span(groups).subspan(index, std::min(kMaxMergesPerCommit, groups.size() - index)), policy);
        }
        if (merge_error_) {
            std::rethrow_exception(merge_error_);
        }
        return std::ranges::any_of(groups, [&](const auto& group) { return group.size() == policy.max_input_count; });
    }

    [[nodiscard]] const proto::CompactResponse& GetResponse() const { return response_; }

private:
    void MergeGroups(const proto::TableSchema& schema, std::span<const SegmentGroup> groups,
                     const CompactionPolicy& policy) {
        rewrites_.CheckNotCancelled();
        const auto lease = committer_.GetDatabase().CreateWriter();
        proto::RewriteSegmentsRequest request;
        request.set_lease_id(lease->GetId());
        *request.mutable_table() = schema;
        request.set_is_background(!policy.is_full);
        ReachFaultPoint("compaction.before_rewrite");
        TableChange change{.operation = TableOperation::kCompact, .table = schema};
        for (const Rewrite& rewrite : rewrites_.RewriteGroups(request, groups)) {
            rewrite.AddToChange(change);
            merge_error_ = merge_error_ ? merge_error_ : rewrite.error;
        }
        if (change.removed_segments.empty()) {
            return;
        }
        Database& database = committer_.GetDatabase();
        if (const auto error = CoverNewSegments(database, *database.PinHead(), rewrites_, lease->GetId(), change)) {
            throw Error(*error);
        }
        ReachFaultPoint("compaction.before_commit");
        const WriteIdentity write{.lease_id = lease->GetId(), .batch_id = "compact-" + GenerateRandomId()};
        response_.set_snapshot_id(committer_.CommitChange(write, change).snapshot().snapshot_id());
        response_.set_removed_segment_count(response_.removed_segment_count() + change.removed_segments.size());
        response_.set_added_segment_count(response_.added_segment_count() + change.rewritten_segments.size());
    }

    Committer& committer_;
    const RewriteClient& rewrites_;
    proto::CompactResponse response_;
    std::exception_ptr merge_error_;
};

}  // namespace

proto::CompactResponse CompactTable(Committer& committer, const RewriteClient& rewrites, const std::string& table_name,
                                    const CompactionPolicy& policy) {
    TableCompaction compaction(committer, rewrites);
    int conflict_count = 0;
    while (true) {
        try {
            if (!compaction.RunPass(table_name, policy)) {
                return compaction.GetResponse();
            }
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kCommitConflict || ++conflict_count > kMaxConflictCount) {
                throw;
            }
        }
    }
}

}  // namespace splitplan
