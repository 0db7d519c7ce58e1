#include "write/sql/sql_writer.hpp"

#include "plan/row_changes.hpp"
#include "query/planning_limits.hpp"
#include "storage/fault_point.hpp"
#include "transport/task_calls.hpp"
#include "write/sql/row_change.hpp"
#include "write/sql/table_queues.hpp"
#include "write/sql/table_statements.hpp"
#include "write/sql/transaction_commit.hpp"
#include "write/sql/transaction_layer.hpp"
#include "write/table_validation.hpp"
#include "write/user_leases.hpp"
#include "write/write_stage.hpp"

namespace splitplan {
namespace {

using Statement = proto::WriteStatement;

/// Row versions, several tables in a commit and renamed or dropped columns need it.
constexpr uint32_t kSqlWriteFormatVersion = 4;
/// The number of times that a statement which is its own transaction runs, after conflicts.
constexpr int kMaxStatementRunCount = 10;
constexpr int kMaxRestartCountAfterLostOutput = 2;
/// An UPDATE can adopt appended rows, unless a merge has mixed them with rows that it has updated. A longer run that
/// ends in a conflict would probably meet another merge.
constexpr std::chrono::seconds kLongRunDuration{1};
/// After this many validations, appends wait for the statement.
constexpr int kMaxUnprotectedValidationCount = 2;

WriteIdentity AuthorizeBatch(Database& database, const Principal& principal, const proto::WriteBatch& batch) {
    principal.RequireRole(Role::kWriter);
    // An ended lease is no error here: the request can repeat a commit that succeeded.
    CheckLeaseOwner(database.GetCatalog(), batch.lease_id(), principal);
    if (database.GetWritableFormatVersion() < kSqlWriteFormatVersion) {
        throw Error(ErrorCode::kVersionMismatch,
                    "a node of an earlier release is registered; upgrade every node before writing in SQL");
    }
    return MakeWriteIdentity(principal, batch.lease_id(), batch.batch_id(),
                             batch.content_digest().empty() ? kUncheckedContentDigest : batch.content_digest());
}

/// The tasks of a write stage hold consecutive rows of one order, so their segments of a partition form one run.
void JoinRuns(std::vector<proto::Segment>& segments) {
    for (size_t index = 1; index < segments.size(); ++index) {
        // NULL and 'NULL' have one partition_value, but are sorted separately.
        if (segments[index].has_run() && segments[index].partition_value() != "NULL" &&
            segments[index].partition_value() == segments[index - 1].partition_value()) {
            segments[index].mutable_run()->set_run_id(segments[index - 1].run().run_id());
        }
    }
}

uint64_t CountDeletedRows(const proto::SegmentMatch& match) {
    uint64_t row_count = 0;
    for (const DeletedRange& range : DecodeRowBitmap(match.deleted_rows())) {
        row_count += range.end - range.begin;
    }
    return row_count;
}

/// Runs one call's statement. Not thread-safe.
class StatementRunner {
public:
    StatementRunner(Committer& committer, const WorkerAccess& workers, ChangePlanner& planner, const WriteCall& call,
                    const Statement& statement)
        : committer_(committer),
          planner_(planner),
          call_(call),
          statement_(statement),
          rewrites_(workers, &call.context) {}

    proto::WriteResult RunCall() {
        call_.principal.RequireTableGrant(statement_.table().name());
        const std::string& final_name = statement_.alteration().has_new_table_name()
                                            ? statement_.alteration().new_table_name()
                                            : statement_.table().name();
        call_.principal.RequireTableGrant(final_name);
        if (statement_.commits()) {
            const auto record = committer_.FindCommit(write_, final_name);
            return record ? MakeCommitResult(*record) : RunAndCommit();
        }
        RenewOwnLease(database_.GetCatalog(), write_.lease_id, call_.principal);
        proto::WriteResult result;
        if (statement_.has_validation()) {
            const proto::Validation& validation = statement_.validation();
            edits_ = ReadEdits(database_, validation.layer(), write_.lease_id);
            read_set_ = validation.read_set();
            ValidateRows(*database_.PinSnapshot(validation.snapshot_id()));
        } else if (ApplyStatement()) {
            result.set_row_count(CountChangedRows());
            *result.mutable_read_set() = read_set_;
        } else {
            return result;
        }
        ReachFaultPoint("transaction.before_layer");
        *result.mutable_layer() =
            StoreLayer(database_, GetBase(), edits_, write_.lease_id, !statement_.has_validation());
        return result;
    }

private:
    [[nodiscard]] const PinnedSnapshot& GetBase() const {
        return snapshot_->GetBase() ? *snapshot_->GetBase() : *snapshot_;
    }

    CommitQueue OpenQueue(std::string (*make_prefix)(uint64_t table_id)) {
        return CommitQueue(database_.GetCatalog(), make_prefix(statement_.table().table_id()),
                           [this] { CheckNotCancelled(); });
    }

    void CheckNotCancelled() const {
        rewrites_.CheckNotCancelled();
        if (call_.query != nullptr) {
            call_.query->report_progress(last_progress_);
        }
    }

    /// After a conflict, it runs the statement again on the head. Statements that conflict then take turns.
    proto::WriteResult RunAndCommit() {
        if (snapshot_->GetBase()) {
            throw Error(ErrorCode::kInvalidArgument, "a statement on an uncommitted layer cannot commit by itself");
        }
        if (MatchesRows(statement_) && !statement_.has_other_calls() && table_queue_.IsContended()) {
            WaitForTurn();
        }
        for (int run_count = 1;; ++run_count) {
            const auto start_time = std::chrono::steady_clock::now();
            try {
                return ApplyStatement() ? CommitStatement() : proto::WriteResult();
            } catch (const Error& error) {
                if (error.GetCode() != ErrorCode::kCommitConflict || statement_.has_other_calls() ||
                    run_count == kMaxStatementRunCount) {
                    throw;
                }
            }
            const bool is_long = std::chrono::steady_clock::now() - start_time > kLongRunDuration;
            WaitForTurn();
            if (is_long && MatchesRows(statement_)) {
                merge_barrier_.AcquireLock();
            }
        }
    }

    void WaitForTurn() {
        if (MatchesRows(statement_)) {
            table_queue_.AcquireLock();
        }
        snapshot_ = database_.PinHead();
    }

    proto::WriteResult CommitStatement() {
        TransactionCommit commit(committer_, rewrites_);
        ReadSets read_sets;
        read_sets[statement_.statement_index()] = read_set_;
        for (int attempt_count = 0; attempt_count < kMaxTransactionCommitAttemptCount; ++attempt_count) {
            CheckNotCancelled();
            write_.statement_row_count = CountChangedRows();
            proto::WriteResult result = commit.TryCommit(write_, edits_, read_sets);
            if (result.stale_statement_indexes().empty()) {
                return result;
            }
            if (++validation_count_ > kMaxUnprotectedValidationCount) {
                table_queue_.AcquireLock();
                append_barrier_.AcquireLock();
            }
            ValidateRows(*database_.PinHead());
        }
        ThrowCommitConflict(statement_.table().name(), "repeatedly changed rows of");
    }

    /// Sets `edits_` to those of the transaction up to and including the statement. Returns false if it has no effect.
    bool ApplyStatement() {
        edits_ = snapshot_->GetBase() ? ReadEdits(database_, snapshot_->GetReference(), write_.lease_id)
                                      : proto::TransactionEdits();
        proto::TableEdit* edit = BeginStatement(*snapshot_, call_.principal, statement_, edits_);
        const bool is_definition = statement_.operation() >= Statement::CREATE_TABLE;
        if (call_.query == nullptr ? !is_definition : statement_.operation() > Statement::CREATE_TABLE) {
            throw Error(ErrorCode::kInvalidArgument, "operation={} {} a plan", static_cast<int>(statement_.operation()),
                        call_.query == nullptr ? "needs" : "cannot have");
        }
        if (edit == nullptr || call_.query == nullptr) {
            return edit != nullptr;
        }
        const bool stores_rows = statement_.operation() != Statement::DELETE_ROWS;
        const ChangePlan plan = PlanChange(edit->schema(), stores_rows);
        WriteOutput output = RunChangePlan(plan, edit->schema(), stores_rows, nullptr);
        inserted_row_count_ = output.inserted_row_count;
        edit->mutable_added_segments()->Add(output.segments.begin(), output.segments.end());
        for (const uint64_t table_id : plan.read_table_ids) {
            if (std::ranges::count(edits_.copied_table_ids(), table_id) == 0) {
                edits_.add_copied_table_ids(table_id);
            }
        }
        if (MatchesRows(statement_)) {
            AddRowChange(plan, output.matches, *edit);
        }
        return true;
    }

    void AddRowChange(const ChangePlan& plan, std::span<proto::SegmentMatch> matches, proto::TableEdit& edit) {
        const uint64_t table_id = edit.schema().table_id();
        const proto::TableState& committed_table =
            edit.has_base_schema() ? GetBase().GetTable(table_id) : proto::TableState::default_instance();
        if (read_set_.scans().empty() && (plan.scans_row_ids || !matches.empty())) {
            read_set_.add_scans();  // No stage reads the table, so no statistics limit what it depends on.
        }
        ResolveMatches(manifests_, committed_table,
                       FindReadSegments(manifests_, snapshot_->GetTable(table_id), read_set_, 0), matches);
        proto::RowChange& change = *edit.add_row_changes();
        change.set_statement_index(statement_.statement_index());
        change.mutable_matches()->Assign(matches.begin(), matches.end());
        change.set_last_segment_id(committed_table.last_segment_id());
        if (statement_.has_other_calls() || plan.read_table_ids.contains(table_id) ||
            (!statement_.commits() && !statement_.checks_all_columns())) {
            change.set_row_version(committed_table.row_version());
        }
    }

    ChangePlan PlanChange(const proto::TableSchema& table, bool stores_rows) {
        ChangePlan plan;
        RunWithPlanningLimits([&] { rewrites_.CheckNotCancelled(); },
                              [&] { plan = planner_.PlanChange(call_.query->start, statement_, table, stores_rows); });
        return plan;
    }

    /// The scans of row ids read `target_segments` if that is set. Otherwise this sets `read_set_` to their ranges.
    void BindTargetScans(ExecutableQuery& query, const std::vector<proto::Segment>* target_segments) {
        proto::ReadSet read_set;
        for (const proto::Stage& stage : query.plan.stages()) {
            if (!ReadsRowIds(stage.scan().column_ids())) {
                continue;
            }
            *read_set.add_scans()->mutable_ranges() = stage.scan().ranges();
            if (target_segments != nullptr) {
                SegmentCover& cover = query.stage_segments[stage.stage_id()] = {};
                for (const proto::Segment& segment : *target_segments) {
                    cover.AddSegment(segment, /*owner=*/nullptr);
                }
            }
        }
        if (target_segments == nullptr) {
            read_set_ = std::move(read_set);
        } else if (read_set.scans().empty()) {
            ThrowCommitConflict(statement_.table().name(), "changed or compacted");
        }
    }

    WriteOutput RunChangePlan(const ChangePlan& plan, const proto::TableSchema& table, bool stores_rows,
                              const std::vector<proto::Segment>* target_segments) {
        proto::StartQuery query = plan.query;
        WriteOutput total;
        for (const std::string& part : plan.parts) {
            query.set_plan(part);
            WriteOutput output = RunPlanPart(query, table, stores_rows, target_segments);
            std::ranges::move(output.segments, std::back_inserter(total.segments));
            std::ranges::move(output.matches, std::back_inserter(total.matches));
            total.inserted_row_count += output.inserted_row_count;
            AddStatistics(output.summary.statistics(), call_.query->statistics);
        }
        return total;
    }

    WriteOutput RunPlanPart(const proto::StartQuery& query, const proto::TableSchema& table, bool stores_rows,
                            const std::vector<proto::Segment>* target_segments) {
        const QueryResources& resources = rewrites_.GetWorkers().queries;
        ScanResolver scans(database_, call_.principal, snapshot_, resources.limits.scan_batch_segments);
        const auto plan_stages = [&](const ObservedRowCounts& observed_row_counts) {
            StagedQuery staged = call_.query->plan_stages(query, scans, observed_row_counts);
            staged.query.request_prototype.clear_max_download_bytes();
            BindTargetScans(staged.query, target_segments);
            return staged;
        };
        int restart_count = 0;
        const auto can_restart = [&](const Error& error) {
            return scans.DisableViewsAfterDamage(error) ||
                   (error.GetCode() == ErrorCode::kUnitLost && restart_count++ < kMaxRestartCountAfterLostOutput);
        };
        proto::SegmentOutput description;
        *description.mutable_table() = table;
        description.set_lease_id(write_.lease_id);
        description.set_has_row_changes(MatchesRows(statement_));
        description.set_discards_rows(!stores_rows);
        WriteOutput output;
        try {
            output = RunWriteStage(
                resources, {.plan_stages = plan_stages, .can_restart = can_restart}, description,
                [&](const QueryProgress& progress) { call_.query->report_progress(last_progress_ = progress); });
        } catch (const Error& error) {
            if (error.GetCode() == ErrorCode::kObjectNotFound) {
                scans.CheckSnapshotsRetained();
                RenewOwnLease(database_.GetCatalog(), write_.lease_id, call_.principal);
            }
            throw;
        }
        std::ranges::for_each(output.segments, std::bind_front(ValidatePartitionValue, std::cref(table)));
        JoinRuns(output.segments);
        return output;
    }

    std::pair<proto::TableEdit*, proto::RowChange*> FindRowChange() {
        for (proto::TableEdit& edit : *edits_.mutable_tables()) {
            for (proto::RowChange& change : *edit.mutable_row_changes()) {
                if (change.statement_index() == statement_.statement_index() &&
                    edit.schema().table_id() == statement_.table().table_id()) {
                    return {&edit, &change};
                }
            }
        }
        throw Error(ErrorCode::kInvalidArgument,
                    "the transaction has no DELETE, UPDATE or MERGE with statement_index={}",
                    statement_.statement_index());
    }

    /// Runs the statement on the rows of `head` that it has not examined. If it matches the values there that it
    /// matched in the segments which have changed, it has the same effect on `head`, and only its deletions move.
    void ValidateRows(const PinnedSnapshot& head) {
        CheckTableEdits(head, edits_);
        const auto [edit, change] = FindRowChange();
        const proto::TableState& table = head.GetTable(statement_.table().table_id());
        UnexaminedRows rows = FindUnexaminedRows(manifests_, table, *change, read_set_);
        const RowDeletions earlier_deletions(*edit, statement_.statement_index(), write_.lease_id);
        for (proto::Segment& segment : rows.segments) {
            segment = earlier_deletions.ApplyToSegment(std::move(segment));
        }
        // DELETE and UPDATE treat each row by itself. So until its result is reported, a statement can change further
        // rows, unless it has stored new values for a row that has changed.
        const bool is_update = statement_.operation() == Statement::UPDATE_ROWS;
        const bool adopts_rows =
            statement_.commits() && !change->has_row_version() &&
            (statement_.operation() == Statement::DELETE_ROWS || (is_update && rows.stale_matches.empty()));
        WriteOutput output;
        if (!rows.segments.empty()) {
            output = RunOnSegments(adopts_rows && is_update ? edit->schema() : statement_.table(),
                                   adopts_rows && is_update, rows.segments);
        }
        if (!adopts_rows && !MatchSameValues(rows.stale_matches, output.matches)) {
            ThrowCommitConflict(table.schema().name(), "added, changed or deleted rows that a statement matches in");
        }
        ResolveMatches(manifests_, table, rows.segments, output.matches);
        change->mutable_matches()->Assign(rows.valid_matches.begin(), rows.valid_matches.end());
        change->mutable_matches()->Add(output.matches.begin(), output.matches.end());
        change->set_last_segment_id(table.last_segment_id());
        edit->mutable_added_segments()->Add(output.segments.begin(), output.segments.end());
    }

    WriteOutput RunOnSegments(const proto::TableSchema& table, bool stores_rows,
                              const std::vector<proto::Segment>& segments) try {
        return RunChangePlan(PlanChange(table, stores_rows), table, stores_rows, &segments);
    } catch (const Error& error) {
        // A MERGE can fail on a part of the table although it would not on the whole.
        if (error.GetCode() == ErrorCode::kQueryFailed) {
            ThrowCommitConflict(table.name(), "added or compacted rows on which a statement fails in");
        }
        throw;
    }

    /// As in DuckDB, a row that a join repeats counts once in a DELETE, and each time in the other statements.
    uint64_t CountChangedRows() {
        uint64_t row_count = inserted_row_count_;
        if (MatchesRows(statement_)) {
            const bool is_delete = statement_.operation() == Statement::DELETE_ROWS;
            for (const proto::SegmentMatch& match : FindRowChange().second->matches()) {
                row_count += is_delete ? CountDeletedRows(match) : match.changed_row_count();
            }
        }
        return row_count;
    }

    Committer& committer_;
    ChangePlanner& planner_;
    const WriteCall& call_;
    const Statement& statement_;
    RewriteClient rewrites_;
    Database& database_ = committer_.GetDatabase();
    ManifestStore& manifests_ = database_.GetManifests();
    WriteIdentity write_ = AuthorizeBatch(database_, call_.principal, statement_.batch());
    SnapshotPointer snapshot_ = std::dynamic_pointer_cast<const PinnedSnapshot>(call_.snapshot);
    CommitQueue table_queue_ = OpenQueue(MakeStatementQueuePrefix);
    CommitQueue append_barrier_ = OpenQueue(MakeAppendBarrierPrefix);
    CommitQueue merge_barrier_ = OpenQueue(MakeMergeBarrierPrefix);
    proto::TransactionEdits edits_;
    proto::ReadSet read_set_;
    QueryProgress last_progress_;
    uint64_t inserted_row_count_ = 0;
    int validation_count_ = 0;
};

}  // namespace

proto::WriteResult SqlWriter::RunStatement(const WriteCall& call, const Statement& statement) {
    if (statement.has_validation() && call.query == nullptr) {
        throw Error(ErrorCode::kInvalidArgument, "a validation needs the plan of its statement");
    }
    return StatementRunner(committer_, workers_, planner_, call, statement).RunCall();
}

proto::QuerySummary SqlWriter::RunQueryStatement(WriteCall call, StatementQuery query) {
    Statement statement;
    if (!statement.ParseFromString(query.start.write())) {
        throw Error(ErrorCode::kInvalidArgument, "StartQuery.write is not a WriteStatement");
    }
    call.query = &query;
    proto::QuerySummary summary;
    summary.set_write_result(RunStatement(call, statement).SerializeAsString());
    *summary.mutable_statistics() = query.statistics;
    return summary;
}

proto::WriteResult SqlWriter::CommitTransaction(const Principal& principal, const grpc::ServerContext& context,
                                                const proto::CommitTransactionRequest& request) {
    Database& database = committer_.GetDatabase();
    const WriteIdentity write = AuthorizeBatch(database, principal, request.batch());
    // The layer of a committed transaction can have been collected.
    if (const auto record =
            request.batch().content_digest().empty() ? committer_.FindCommit(write, "") : std::nullopt) {
        return MakeCommitResult(*record);
    }
    const proto::TransactionEdits edits = ReadEdits(database, request.layer(), write.lease_id);
    for (const proto::TableEdit& edit : edits.tables()) {
        for (const proto::TableSchema* schema : {&edit.base_schema(), &edit.schema()}) {
            if (!schema->name().empty()) {
                principal.RequireTableGrant(schema->name());
            }
        }
    }
    if (const auto record = committer_.FindCommit(write, GetFirstTableName(edits))) {
        return MakeCommitResult(*record);
    }
    const RewriteClient rewrites(workers_, &context);
    return TransactionCommit(committer_, rewrites).TryCommit(write, edits, request.read_sets());
}

}  // namespace splitplan
