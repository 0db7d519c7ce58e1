#include "write/row_replacement.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/error.hpp"
#include "storage/column_ranges.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/fault_point.hpp"
#include "storage/object_keys.hpp"
#include "storage/retention_check.hpp"
#include "storage/schema_validation.hpp"
#include "write/correction_barrier.hpp"

namespace splitplan {
namespace {

constexpr int kMaxCommitAttemptCount = 50;
/// Later attempts discard the view parts that they affect, so that merges of views cannot keep a correction out.
constexpr int kMaxViewCorrectionCount = 3;
/// The total time for which one correction yields to merges.
constexpr std::chrono::seconds kMaxBarrierWait(60);
constexpr size_t kMaxGroupSegmentCount = 32;
constexpr uint64_t kMaxGroupBytes = uint64_t{128} << 20;

using KeySet = absl::flat_hash_set<std::string_view>;

void InsertKeys(const SegmentGroup& segments, KeySet& keys) {
    for (const auto& segment : segments) {
        keys.insert(GetContentId(segment));
    }
}

/// Discards the rewrites that change a segment whose content is no longer among `live_segments`.
void DiscardStaleRewrites(const SegmentGroup& live_segments, std::vector<Rewrite>& rewrites) {
    KeySet live_keys;
    InsertKeys(live_segments, live_keys);
    const auto is_live = [&](const proto::Segment& segment) { return live_keys.contains(GetContentId(segment)); };
    std::erase_if(rewrites, [&](const Rewrite& rewrite) {
        return !std::ranges::all_of(rewrite.removed_segments, is_live) ||
               !std::ranges::all_of(rewrite.updated_segments, is_live, &SegmentUpdate::segment);
    });
}

std::vector<SegmentGroup> GroupUnexaminedSegments(const SegmentGroup& segments, const std::vector<Rewrite>& rewrites) {
    KeySet examined_keys;
    for (const Rewrite& rewrite : rewrites) {
        InsertKeys(rewrite.input_segments, examined_keys);
    }
    std::vector<SegmentGroup> groups;
    uint64_t byte_count = 0;
    for (const auto& segment : segments) {
        if (examined_keys.contains(GetContentId(segment))) {
            continue;
        }
        if (groups.empty() || groups.back().size() == kMaxGroupSegmentCount || byte_count >= kMaxGroupBytes) {
            groups.emplace_back();
            byte_count = 0;
        }
        groups.back().push_back(segment);
        byte_count += segment.byte_count();
    }
    if (groups.empty() && rewrites.empty()) {
        groups.emplace_back();  // A rewrite without segments validates the predicate or the keys.
    }
    return groups;
}

/// Binds `change` to the table in `head` and returns the segments that its predicate can match.
SegmentGroup FindCandidates(const PinnedSnapshot& head, TableChange& change) {
    const proto::TableState* table = head.FindTable(change.table.name());
    if (table == nullptr) {
        return {};
    }
    CheckSchemaCompatibility(table->schema(), change.table);
    change.table = table->schema();  // A rewrite must keep the columns that the writer does not know.
    change.last_examined_segment_id = table->last_segment_id();
    return head.FindSegments(table->schema().table_id(), change.replace_ranges).CopySegments();
}

/// Gives the rows that `change` adds the values that the rows which it deletes have in the columns that are not
/// updated.
void CompleteAddedRows(const RewriteClient& rewrites, proto::RewriteSegmentsRequest request, TableChange& change) {
    Rewrite completion{.input_segments = change.removed_segments};
    for (const SegmentUpdate& update : change.updated_segments) {
        completion.input_segments.push_back(update.segment);
    }
    if (completion.input_segments.empty()) {
        return;
    }
    request.mutable_partial_segments()->Swap(request.mutable_key_segments());
    rewrites.RunRewrite(std::move(request), 0, completion);
    if (completion.error) {
        std::rethrow_exception(completion.error);
    }
    change.added_segments = std::move(completion.output_segments);
}

/// `request` selects the rows to delete.
proto::CommitRecord CommitWithDeletion(Committer& committer, const RewriteClient& rewrites, const WriteIdentity& write,
                                       const TableChange& append, proto::RewriteSegmentsRequest request) {
    if (auto record = committer.FindCommit(write, append.table.name())) {
        return std::move(*record);
    }
    request.set_lease_id(write.lease_id);
    request.set_allows_deletion_vectors(committer.GetDatabase().GetWritableFormatVersion() >= 2);
    // Each attempt examines only the segments that were added or changed during the preceding one.
    std::vector<Rewrite> completed_rewrites;
    std::chrono::milliseconds remaining_wait = kMaxBarrierWait;
    for (int attempt_count = 1;; ++attempt_count) {
        const SnapshotPointer head = committer.GetDatabase().PinHead();
        TableChange change = append;
        change.operation = TableOperation::kReplace;
        try {
            const SegmentGroup segments = FindCandidates(*head, change);
            *request.mutable_table() = change.table;
            DiscardStaleRewrites(segments, completed_rewrites);
            for (Rewrite& rewrite :
                 rewrites.RewriteGroups(request, GroupUnexaminedSegments(segments, completed_rewrites))) {
                if (rewrite.error) {
                    std::rethrow_exception(rewrite.error);
                }
                completed_rewrites.push_back(std::move(rewrite));
            }
            for (const Rewrite& rewrite : completed_rewrites) {
                rewrite.AddToChange(change);
            }
            if (!request.updated_column_ids().empty()) {
                CompleteAddedRows(rewrites, request, change);
            }
        } catch (const Error& error) {
            // The segments of a merge's keys are collected once the writer's lease has ended, which this reports.
            if (auto record = error.GetCode() == ErrorCode::kObjectNotFound
                                  ? committer.FindCommit(write, append.table.name())
                                  : std::nullopt) {
                return std::move(*record);
            }
            CheckNotCollected(committer.GetDatabase(), *head, error);
            throw;
        }
        if (attempt_count <= kMaxViewCorrectionCount) {
            rewrites.GetWorkers().correct_view_parts(committer.GetDatabase(), *head, rewrites, write.lease_id, change);
        }
        WaitForCorrectionBarriers(committer.GetDatabase().GetCatalog().GetClient(), change.table.table_id(), rewrites,
                                  remaining_wait);
        ReachFaultPoint("replacement.before_commit");
        try {
            return committer.CommitChange(write, change);
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kCommitConflict || attempt_count == kMaxCommitAttemptCount) {
                throw;
            }
        }
    }
}

}  // namespace

proto::CommitRecord ReplaceRows(Committer& committer, const RewriteClient& rewrites, const WriteIdentity& write,
                                const TableChange& append, const std::string& predicate) {
    proto::RewriteSegmentsRequest request;
    request.set_delete_predicate(predicate);
    return CommitWithDeletion(committer, rewrites, write, append, std::move(request));
}

proto::CommitRecord MergeRows(Committer& committer, const RewriteClient& rewrites, const WriteIdentity& write,
                              TableChange append, const google::protobuf::RepeatedField<uint32_t>& key_column_ids,
                              const google::protobuf::RepeatedField<uint32_t>& updated_column_ids) {
    if (key_column_ids.empty()) {
        throw Error(ErrorCode::kInvalidArgument, "key_column_ids is empty; a merge needs a key");
    }
    if (append.added_segments.empty()) {
        return committer.CommitChange(write, append);
    }
    ColumnRanges ranges = append.added_segments.front().column_ranges();
    for (const auto& segment : append.added_segments) {
        // A worker's error can quote a key, so the segment must not be another table's.
        if (!IsKeyOfWriter(segment.object_key(), write.lease_id)) {
            throw Error(ErrorCode::kInvalidArgument, "object_key={} is not stored under lease_id={}",
                        segment.object_key(), write.lease_id);
        }
        WidenRanges(ranges, segment.column_ranges());
    }
    append.replace_ranges.clear();
    std::ranges::copy_if(ranges, std::back_inserter(append.replace_ranges), [&](const proto::ColumnRange& range) {
        return std::ranges::count(key_column_ids, range.column_id()) > 0;
    });
    proto::RewriteSegmentsRequest request;
    *request.mutable_key_column_ids() = key_column_ids;
    *request.mutable_updated_column_ids() = updated_column_ids;
    request.mutable_key_segments()->Assign(append.added_segments.begin(), append.added_segments.end());
    return CommitWithDeletion(committer, rewrites, write, append, std::move(request));
}

}  // namespace splitplan
