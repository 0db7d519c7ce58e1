#include "write/sql/transaction_commit.hpp"

#include <thread>

#include "base/digest.hpp"
#include "storage/fault_point.hpp"
#include "storage/retention_check.hpp"
#include "write/correction_barrier.hpp"
#include "write/sql/row_change.hpp"
#include "write/sql/table_queues.hpp"
#include "write/sql/transaction_layer.hpp"

namespace splitplan {
namespace {

/// Later attempts discard the view parts that they affect, so that merges of views cannot keep a commit out.
constexpr int kMaxViewCorrectingAttemptCount = 3;

/// Returns true if segments and row ids for the schema `base` are valid for `current`.
bool ExtendsSchema(const proto::TableSchema& current, const proto::TableSchema& base) {
    const auto is_same_column = [](const proto::ColumnSchema& left, const proto::ColumnSchema& right) {
        return left.column_id() == right.column_id() && left.type() == right.type();
    };
    return current.partition_by() == base.partition_by() &&
           std::ranges::mismatch(base.columns(), current.columns(), is_same_column).in1 == base.columns().end();
}

void CheckEditedTable(const proto::TableState* table, const proto::TableEdit& edit, bool was_copied) {
    const proto::TableSchema& base = edit.base_schema();
    if (table == nullptr || table->schema().name() != base.name()) {
        ThrowCommitConflict(base.name(), "dropped, replaced, renamed or rolled back");
    }
    const bool has_other_rows = table->row_version() != edit.base_row_version();
    if (!edit.has_schema()) {
        // The transaction can have replaced the table with a copy, which lacks those changes.
        if (was_copied && has_other_rows) {
            ThrowCommitConflict(base.name(), "changed rows that a copy lacks in");
        }
        return;
    }
    // An updated row would lose its value in a new column.
    const bool needs_same_schema =
        !HaveSameSchema(edit.schema(), base) || (!edit.row_changes().empty() && !edit.added_segments().empty());
    if (needs_same_schema ? !HaveSameSchema(table->schema(), base) : !ExtendsSchema(table->schema(), base)) {
        ThrowCommitConflict(base.name(), "altered");
    }
    if (has_other_rows && (edit.schema().partition_by() != base.partition_by() ||
                           std::ranges::any_of(edit.row_changes(), &proto::RowChange::has_row_version))) {
        ThrowCommitConflict(base.name(), "changed rows of");
    }
}

std::vector<uint32_t> ListStaleStatements(ManifestStore& manifests, const PinnedSnapshot& parent,
                                          const proto::TransactionEdits& edits, const ReadSets& read_sets) {
    CheckTableEdits(parent, edits);
    std::vector<uint32_t> indexes;
    for (const proto::TableEdit& edit : edits.tables()) {
        for (const proto::RowChange& change : edit.row_changes()) {
            const auto read_set = read_sets.find(change.statement_index());
            if (read_set == read_sets.end()) {
                throw Error(ErrorCode::kInvalidArgument, "read_sets lacks statement_index={}",
                            change.statement_index());
            }
            if (edit.has_base_schema() &&
                !FindUnexaminedRows(manifests, parent.GetTable(edit.base_schema().table_id()), change, read_set->second)
                     .IsEmpty()) {
                indexes.push_back(change.statement_index());
            }
        }
    }
    return indexes;
}

std::string IdentifyLiveRows(proto::Segment segment) {
    segment.mutable_deletion_vector()->clear_content_key();
    return segment.object_key() + ComputeDigest(segment.deletion_vector().SerializeAsString());
}

proto::Segment ApplyUpdate(const SegmentUpdate& update) {
    proto::Segment segment = update.segment;
    *segment.mutable_deletion_vector() = update.deletion_vector;
    return segment;
}

}  // namespace

void ThrowCommitConflict(const std::string& table_name, std::string_view cause) {
    throw Error(ErrorCode::kCommitConflict,
                "a concurrent commit {} table \"{}\", so nothing was committed; repeat the transaction", cause,
                table_name);
}

void CheckTableEdits(const PinnedSnapshot& parent, const proto::TransactionEdits& edits) {
    std::set<uint64_t> edited_table_ids;
    for (const proto::TableEdit& edit : edits.tables()) {
        if (edit.has_base_schema()) {
            const uint64_t table_id = edit.base_schema().table_id();
            CheckEditedTable(parent.FindTable(table_id), edit,
                             std::ranges::count(edits.copied_table_ids(), table_id) > 0);
            edited_table_ids.insert(table_id);
        }
    }
    for (const proto::TableEdit& edit : edits.tables()) {
        const proto::TableState* table = edit.has_schema() ? parent.FindTable(edit.schema().name()) : nullptr;
        if (table != nullptr && !edited_table_ids.contains(table->schema().table_id())) {
            ThrowCommitConflict(table->schema().name(), "created");
        }
    }
}

proto::WriteResult TransactionCommit::TryCommit(const WriteIdentity& write, const proto::TransactionEdits& edits,
                                                const ReadSets& read_sets) {
    Database& database = committer_.GetDatabase();
    const auto check_parent = [&](const PinnedSnapshot& parent) {
        if (!ListStaleStatements(database.GetManifests(), parent, edits, read_sets).empty()) {
            ThrowCommitConflict(edits.tables(0).base_schema().name(), "repeatedly changed rows of");
        }
    };
    while (true) {
        rewrites_.CheckNotCancelled();
        const SnapshotPointer head = database.PinHead();
        proto::WriteResult result;
        result.set_head_snapshot_id(head->GetId());
        const auto stale_indexes = ListStaleStatements(database.GetManifests(), *head, edits, read_sets);
        result.mutable_stale_statement_indexes()->Assign(stale_indexes.begin(), stale_indexes.end());
        auto changes = stale_indexes.empty() ? ListTableChanges(database.GetManifests(), *head, edits, write.lease_id)
                                             : std::vector<TableChange>();
        if (changes.empty()) {
            return result;
        }
        ++attempt_count_;
        for (TableChange& change : changes) {
            ReadRetainedSnapshot(database, *head, [&] { CompleteChange(*head, write.lease_id, change); });
            WaitForBarriers(change);
        }
        ReachFaultPoint("transaction.before_commit");
        try {
            return MakeCommitResult(committer_.CommitChanges(write, changes, check_parent));
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kCommitConflict || attempt_count_ >= kMaxTransactionCommitAttemptCount) {
                throw;
            }
        }
    }
}

void TransactionCommit::CompleteChange(const PinnedSnapshot& head, LeaseId lease_id, TableChange& change) {
    if (change.operation == TableOperation::kCreateTable) {
        change.table.clear_table_id();
    }
    SegmentGroup copied_segments;
    std::ranges::copy_if(change.added_segments, std::back_inserter(copied_segments), ShouldRewriteSegment);
    const auto rewritten_updates =
        std::ranges::stable_partition(change.updated_segments, std::not_fn(ShouldRewriteSegment), ApplyUpdate);
    std::ranges::transform(rewritten_updates, std::back_inserter(copied_segments), ApplyUpdate);
    CopyLiveRows(change.table, lease_id, copied_segments);
    for (proto::Segment& segment : change.added_segments) {
        if (ShouldRewriteSegment(segment)) {
            segment = copies_.at(IdentifyLiveRows(segment));
        }
    }
    for (const SegmentUpdate& update : rewritten_updates) {
        change.removed_segments.push_back(update.segment);
        change.rewritten_segments.push_back(copies_.at(IdentifyLiveRows(ApplyUpdate(update))));
    }
    change.updated_segments.erase(rewritten_updates.begin(), rewritten_updates.end());
    if (change.operation == TableOperation::kReplace && attempt_count_ <= kMaxViewCorrectingAttemptCount) {
        rewrites_.GetWorkers().correct_view_parts(committer_.GetDatabase(), head, rewrites_, lease_id, change);
    }
}

void TransactionCommit::CopyLiveRows(const proto::TableSchema& table, LeaseId lease_id, const SegmentGroup& segments) {
    std::vector<SegmentGroup> groups;
    for (const proto::Segment& segment : segments) {
        if (!copies_.contains(IdentifyLiveRows(segment))) {
            groups.push_back({segment});
        }
    }
    if (groups.empty()) {
        return;
    }
    proto::RewriteSegmentsRequest request;
    request.set_lease_id(lease_id);
    *request.mutable_table() = table;
    request.set_rewrites_live_rows(true);
    for (const Rewrite& rewrite : rewrites_.RewriteGroups(request, groups)) {
        if (rewrite.error) {
            std::rethrow_exception(rewrite.error);
        }
        copies_[IdentifyLiveRows(rewrite.input_segments.at(0))] = rewrite.output_segments.at(0);
    }
}

void TransactionCommit::WaitForBarriers(const TableChange& change) {
    constexpr std::chrono::seconds kMaxAppendWait{2};
    constexpr std::chrono::milliseconds kAppendPollInterval{20};
    Catalog& catalog = committer_.GetDatabase().GetCatalog();
    if (change.operation == TableOperation::kAppend) {
        CommitQueue barrier(catalog, MakeAppendBarrierPrefix(change.table.table_id()));
        const auto deadline = std::chrono::steady_clock::now() + kMaxAppendWait;
        while (barrier.IsContended() && std::chrono::steady_clock::now() < deadline) {
            std::this_thread::sleep_for(kAppendPollInterval);
        }
    } else if (!change.updated_segments.empty() || !change.removed_segments.empty()) {
        WaitForCorrectionBarriers(catalog.GetClient(), change.table.table_id(), rewrites_, remaining_merge_wait_);
    }
}

proto::WriteResult MakeCommitResult(const proto::CommitRecord& record) {
    proto::WriteResult result;
    result.set_committed_snapshot_id(record.snapshot().snapshot_id());
    result.set_row_count(record.statement_row_count());
    return result;
}

}  // namespace splitplan
