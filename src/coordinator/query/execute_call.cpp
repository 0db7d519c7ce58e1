#include "coordinator/query/execute_call.hpp"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "base/digest.hpp"
#include "coordinator/execution/query_executor.hpp"
#include "coordinator/query/key_pruning.hpp"
#include "coordinator/query/planning_limits.hpp"
#include "coordinator/query/query_profiler.hpp"
#include "coordinator/query/result_stream.hpp"
#include "coordinator/query/snapshot_selection.hpp"
#include "storage/deletion_vector.hpp"

namespace splitplan {
namespace {

using Phase = QueryProfiler::Phase;

constexpr std::chrono::milliseconds kProgressInterval{500};
/// When even the shortest queries take long, a query waits for a small part of that time to share its catalog read.
constexpr int kRunTimePerPinInterval = 8;
constexpr std::chrono::nanoseconds kMaxPinInterval = std::chrono::milliseconds(50);
/// Each revision can repeat all finished stages.
constexpr int kMaxRevisionCount = 2;
constexpr std::chrono::milliseconds kTaskDeadlineMargin{500};
/// A longer timeout could overflow the clock, and gives the tasks no deadline.
constexpr std::chrono::years kMaxTaskDeadlineDelay{1};
constexpr uint64_t kMaxWithheldInputBytes = 1 << 20;

/// A broken connection repeats one fragment. The download bound allows more of that as the result grows.
uint64_t GetFragmentBytes(const proto::ResultChunk& chunk) {
    constexpr uint64_t kMinFragmentBytes = 4 << 10;
    return kMinFragmentBytes * (chunk.chunk_index() + 1);
}

TableSize MeasureReturnedTable(const PlannedQuery& planned, ScanResolver& scans) {
    const proto::Stage& stage = *planned.plan.stages().rbegin();
    TableSize size;
    if (planned.returns_whole_table && stage.has_scan()) {
        for (const proto::Segment& segment : scans.ListSegments(stage.scan())) {
            size.row_count += CountLiveRows(segment);
            size.stored_bytes += segment.byte_count();
        }
    }
    return size;
}

/// Returns true if `plan` reads a view and has several result tasks, of which one can fail after another has finished.
bool CanStreamView(const proto::StagePlan& plan) {
    return plan.stages().rbegin()->parallelism() != proto::Stage::SINGLE &&
           std::ranges::any_of(plan.stages(), [](const proto::Stage& stage) { return stage.scan().has_view_id(); });
}

/// Ends the execution of a plan, so that the query restarts with `planned`.
struct PlanRevision : std::exception {
    explicit PlanRevision(PlannedQuery planned) : planned(std::make_shared<PlannedQuery>(std::move(planned))) {}

    std::shared_ptr<PlannedQuery> planned;
};

class ExecuteCall final : public QueryListener {
public:
    ExecuteCall(QueryEnvironment& environment, const Principal& principal, grpc::ServerContext& context,
                ExecuteStream& stream, const proto::StartQuery& start)
        : environment_(environment),
          principal_(principal),
          context_(context),
          stream_(stream),
          start_(start),
          registration_(environment.registry, DescribeQuery(), [this] { InterruptStream(); }, timeout_) {}

    void RunQuery() {
        QueryUploads uploads(environment_.uploads, principal_.user, start_);
        if (!uploads.GetMissingUploads().digests().empty()) {
            *response_.mutable_missing_uploads() = uploads.GetMissingUploads();
            SendResponse();
        }
        // A slow upload holds neither an admission slot nor a pin.
        ReceiveUploads(uploads);
        profiler_.StartPhase(Phase::kAdmission);
        registration_.WaitForAdmission();

        profiler_.StartPhase(Phase::kPin);
        registration_.UpdateDescription(
            [](proto::QueryDescription& description) { description.set_state("planning"); });
        const auto batching_interval =
            std::min(environment_.registry.GetShortestRunTime() / kRunTimePerPinInterval, kMaxPinInterval);
        SelectedSnapshot selected = SelectSnapshot(environment_.database, start_.snapshot(), start_.session(),
                                                   principal_.user, batching_interval);
        profiler_.StartPhase(Phase::kPlanning);
        ScanResolver scans(environment_.database, principal_, selected.snapshot,
                           environment_.limits.scan_batch_segments);
        plan_query_ = [&] { return PlanQuery(uploads, scans); };
        try {
            PlannedQuery planned = plan_query_();
            redacted_plan_ = std::move(planned.redacted_plan);
            view_decisions_ = std::move(planned.view_decisions);
            AnnouncePin(selected.pin);
            SendSummary(ExecuteWithViewFallback(std::move(planned), uploads, scans, selected), selected);
        } catch (const Error& error) {
            if (has_created_pin_ && registration_.IsCancelled()) {
                // A client that has stopped reading would go on renewing the pin.
                environment_.database.ReleaseClientPin(selected.pin, principal_.user);
            }
            if (error.GetCode() == ErrorCode::kObjectNotFound) {
                scans.CheckSnapshotsRetained();
            } else if (error.GetCode() == ErrorCode::kDownloadLimitExceeded && result_) {
                result_->ThrowDownloadLimitExceeded();  // A worker's message does not name the local consumer.
            }
            throw;
        }
    }

    /// `error_code` is empty after success.
    void RecordHistory(std::string_view error_code) {
        proto::QueryRecord record =
            CreateQueryRecord(registration_.GetDescription(), response_.summary(), profiler_.BuildProfile());
        record.set_bytes_downloaded(record.bytes_downloaded() + response_.ByteSizeLong());
        record.set_error_code(error_code);
        environment_.history.AddRecord(std::move(record), std::move(redacted_plan_), principal_);
    }

    void ReportProgress(const QueryProgress& progress) override {
        if (context_.IsCancelled()) {
            ThrowDisconnected();
        }
        registration_.UpdateDescription([&](proto::QueryDescription& description) {
            description.set_task_count(progress.task_count);
            description.set_completed_task_count(progress.completed_task_count);
            description.set_cpu_microseconds(progress.cpu_microseconds);
        });
        SendProgress(progress);
    }

    void RecordTask(const proto::TaskProfile& profile) override { profiler_.RecordTask(profile); }

    void ReportUnexpectedRowCount(const proto::ExpectedRowCount& expected, uint64_t row_count) override {
        const std::vector leaf_indexes(expected.leaf_indexes().begin(), expected.leaf_indexes().end());
        if (revision_count_ == kMaxRevisionCount || !observed_row_counts_.emplace(leaf_indexes, row_count).second) {
            return;
        }
        if (PlannedQuery planned = plan_query_();
            planned.plan.SerializeAsString() != running_plan_->SerializeAsString()) {
            ++revision_count_;
            spdlog::info("revised the plan of query_id={} for an input of row_count={}", start_.query_id(), row_count);
            throw PlanRevision(std::move(planned));
        }
    }

    void CheckResultSize(uint64_t byte_count) override { result_->CheckResultSize(byte_count); }

    void AppendResult(const BatchBuffer& batches) override {
        profiler_.StartPhase(Phase::kDownload);
        result_->AppendResult(batches);
        profiler_.StartPhase(Phase::kExecution);
    }

    void RestartResult() override { result_->RestartResult(); }

private:
    [[nodiscard]] proto::QueryDescription DescribeQuery() const {
        proto::QueryDescription description;
        description.set_query_id(start_.query_id());
        description.set_user(principal_.user);
        description.set_state("uploading");
        description.set_start_time_microseconds(absl::ToUnixMicros(absl::Now()));
        description.set_coordinator(environment_.config.name());
        return description;
    }

    [[nodiscard]] StatementTimeout GetTimeout() const {
        const double seconds = start_.statement_timeout_seconds();
        return {.seconds = seconds > 0 ? seconds : static_cast<double>(environment_.limits.statement_timeout.count()),
                .initial_age_seconds = std::max(0.0, start_.statement_age_seconds())};
    }

    /// Follows the timeout, so that a running coordinator reports that instead of a failed task.
    [[nodiscard]] SchedulerTime GetTaskDeadline() const {
        const std::chrono::duration<double> delay(timeout_.seconds - timeout_.initial_age_seconds);
        return delay < kMaxTaskDeadlineDelay
                   ? timeout_.start_time + std::chrono::duration_cast<SchedulerDuration>(delay) + kTaskDeadlineMargin
                   : SchedulerTime::max();
    }

    void ReceiveUploads(QueryUploads& uploads) {
        while (!uploads.IsComplete()) {
            proto::ExecuteRequest request;
            WaitForClient([&] { return stream_.Read(&request); });
            registration_.UpdateDescription([&](proto::QueryDescription& description) {
                description.set_bytes_uploaded(description.bytes_uploaded() + request.ByteSizeLong());
            });
            uploads.AppendChunk(std::move(*request.mutable_upload()));
        }
    }

    PlannedQuery PlanQuery(const QueryUploads& uploads, ScanResolver& scans) {
        const auto check_cancellation = [this] {
            if (context_.IsCancelled()) {
                ThrowDisconnected();
            }
            registration_.UpdateDescription([](const proto::QueryDescription&) {});
        };
        const size_t worker_count = environment_.worker_pool.ListRegisteredWorkers()->size();
        PlannedQuery planned;
        RunWithPlanningLimits(check_cancellation, [&] {
            planned = environment_.planner.PlanQuery(start_, uploads, scans, worker_count, observed_row_counts_);
            SelectStageSegments(planned.plan, uploads, scans);
        });
        return planned;
    }

    proto::QuerySummary ExecuteWithViewFallback(PlannedQuery planned, const QueryUploads& uploads, ScanResolver& scans,
                                                SelectedSnapshot& selected) {
        while (true) {
            try {
                return ExecutePlan(std::move(planned), scans, selected);
            } catch (const Error& error) {
                if (error.GetCode() == ErrorCode::kDownloadLimitExceeded && is_withholding_view_result_) {
                    streams_view_result_ = true;  // The client can stop reading before the limit.
                } else if (!scans.DisableViewsAfterDamage(error)) {
                    throw;
                }
            }
            profiler_.StartPhase(Phase::kPlanning);
            planned = PlanQuery(uploads, scans);
        }
    }

    proto::QuerySummary ExecutePlan(PlannedQuery planned, ScanResolver& scans, SelectedSnapshot& selected) {
        while (true) {
            try {
                return RunStages(std::move(planned), scans, selected);
            } catch (const PlanRevision& revision) {
                planned = std::move(*revision.planned);
            }
        }
    }

    proto::QuerySummary RunStages(PlannedQuery planned, ScanResolver& scans, SelectedSnapshot& selected) {
        OpenResult(planned, scans, selected);
        const ExecutableQuery query = BuildExecutableQuery(std::move(planned), selected.pin);
        running_plan_ = &query.plan;
        environment_.cache_warmer.RecordQuery(query, SchedulerClock::now());
        environment_.commit_prefetcher.RecordQuery(query, SchedulerClock::now());

        profiler_.StartExecution(query.plan, CountThreads(*environment_.worker_pool.ListRegisteredWorkers()));
        QueryExecutor executor(query, environment_.worker_pool, environment_.channels, environment_.result_storage,
                               *this);
        return executor.RunQuery();
    }

    void SelectStageSegments(const proto::StagePlan& plan, const QueryUploads& uploads, ScanResolver& scans) {
        stage_segments_.assign(plan.stages_size(), {});
        table_segment_count_ = 0;
        for (const proto::Stage& stage : plan.stages()) {
            if (stage.has_scan()) {
                const ResolvedScan& scan = scans.ResolveScan(stage.scan());
                stage_segments_[stage.stage_id()] = scan.segments;
                PruneByUploadedKeys(stage, uploads, stage_segments_[stage.stage_id()]);
                table_segment_count_ += scan.table_segment_count;
            }
        }
    }

    void AnnouncePin(const proto::Pin& pin) {
        registration_.UpdateDescription([&](proto::QueryDescription& description) {
            description.set_state("running");
            description.set_snapshot_id(pin.snapshot().snapshot_id());
        });
        *response_.mutable_pin() = pin;
        // The client must renew a retained pin while the query runs. Any other pin shares the next message.
        if (start_.snapshot().retain_pin()) {
            SendResponse();
        }
    }

    [[nodiscard]] uint64_t GetMaxDownloadBytes() const {
        const uint64_t max_bytes = environment_.limits.max_download_bytes;
        return start_.max_download_bytes() == 0 ? max_bytes : std::min(max_bytes, start_.max_download_bytes());
    }

    /// A client that has part of a result resumes on the same snapshot, so it needs a pin that outlives this call.
    void RetainPin(SelectedSnapshot& selected) {
        if (!selected.pin.pin_id().empty()) {
            return;
        }
        selected.pin = environment_.database.CreateClientPin(*selected.snapshot, principal_.user);
        has_created_pin_ = true;
        *response_.mutable_pin() = selected.pin;
        try {
            SendResponse();
        } catch (const Error&) {
            environment_.database.ReleaseClientPin(selected.pin, principal_.user);
            throw;
        }
    }

    void OpenResult(const PlannedQuery& planned, ScanResolver& scans, SelectedSnapshot& selected) {
        // The input of a local operator is useless unless it is complete, so none is sent if it exceeds a small limit.
        const bool is_restartable =
            IsResultRestartable(planned.plan) ||
            (!start_.local_consumer().empty() && GetMaxDownloadBytes() <= kMaxWithheldInputBytes);
        // The plan that replaces one with a damaged view does not reproduce the chunks that the client already holds.
        is_withholding_view_result_ = !is_restartable && !streams_view_result_ && CanStreamView(planned.plan);
        ResultStreamOptions options{
            .types = planned.result_types,
            .max_download_bytes = GetMaxDownloadBytes(),
            .local_consumer = start_.local_consumer(),
            .resume_position = result_ ? result_->GetClientPosition() : start_.resume_position(),
            .is_restartable = is_restartable || is_withholding_view_result_,
            .table_size = MeasureReturnedTable(planned, scans)};
        result_ = std::make_unique<ResultStream>(std::move(options), environment_.result_storage,
                                                 [this, &selected](proto::ResultChunk chunk) {
                                                     RetainPin(selected);
                                                     if (NeedsFragments(chunk)) {
                                                         SendFragments(chunk);
                                                     } else {
                                                         *response_.mutable_result() = std::move(chunk);
                                                         SendResponse();
                                                     }
                                                 });
    }

    [[nodiscard]] bool NeedsFragments(const proto::ResultChunk& chunk) const {
        return start_.has_chunk_prefix() && chunk.ByteSizeLong() > GetFragmentBytes(chunk);
    }

    void SendFragments(const proto::ResultChunk& chunk) {
        const std::string serialized_chunk = chunk.SerializeAsString();
        const std::string_view bytes = serialized_chunk;
        const proto::ChunkPrefix& prefix = start_.chunk_prefix();
        const bool has_prefix = chunk.chunk_index() == start_.resume_position().chunk_count() &&
                                prefix.byte_count() < bytes.size() &&
                                ComputeChecksum(bytes.substr(0, prefix.byte_count())) == prefix.checksum();
        const uint64_t fragment_bytes = GetFragmentBytes(chunk);
        for (uint64_t offset = has_prefix ? prefix.byte_count() : 0; offset < bytes.size(); offset += fragment_bytes) {
            proto::ChunkFragment& fragment = *response_.mutable_fragment();
            fragment.set_offset(offset);
            fragment.set_data(bytes.substr(offset, fragment_bytes));
            fragment.set_is_last(offset + fragment_bytes >= bytes.size());
            SendResponse();
        }
    }

    ExecutableQuery BuildExecutableQuery(PlannedQuery planned, const proto::Pin& pin) {
        ExecutableQuery query{.plan = std::move(planned.plan),
                              .upload_address = environment_.config.internal_address(),
                              .row_cost_factor = environment_.limits.row_cost_factor,
                              .max_task_milliseconds = environment_.limits.max_task_milliseconds,
                              .batch_segment_count = environment_.limits.scan_batch_segments,
                              .result_cache = start_.uses_result_cache() ? &environment_.result_cache : nullptr,
                              .result_cache_merger = &environment_.result_cache_merger,
                              .output_mergers = std::move(planned.output_mergers),
                              .task_deadline = GetTaskDeadline()};
        // The suffix separates the units of this call from those of any other call with the same query_id.
        query.request_prototype.set_query_id(std::format("{}.{}", start_.query_id(), GenerateRandomId(8)));
        query.request_prototype.set_exchange_version(kExchangeVersion);
        query.request_prototype.set_user(principal_.user);
        query.request_prototype.set_max_download_bytes(GetMaxDownloadBytes());
        *query.request_prototype.mutable_snapshot() = pin.snapshot();
        *query.request_prototype.mutable_settings() = start_.settings();
        query.request_prototype.set_icu_version(start_.icu_version());
        query.request_prototype.set_profiles_operators(start_.returns_profile());
        for (const proto::Upload& upload : start_.uploads()) {
            query.uploads_by_digest.emplace(upload.digest(), upload);
        }
        query.stage_segments = std::move(stage_segments_);
        return query;
    }

    void SendProgress(const QueryProgress& progress) {
        // The extra task represents the stages that have not started.
        const auto percent = static_cast<uint32_t>(100 * progress.completed_task_count / (progress.task_count + 1));
        if (percent > progress_percent_ && SchedulerClock::now() >= progress_time_ + kProgressInterval) {
            progress_percent_ = percent;
            progress_time_ = SchedulerClock::now();
            response_.set_progress_percent(percent);
            SendResponse();
        }
    }

    void SendSummary(proto::QuerySummary summary, SelectedSnapshot& selected) {
        profiler_.StartPhase(Phase::kDownload);
        if (auto last_chunk = result_->FinishResult(); last_chunk && NeedsFragments(*last_chunk)) {
            RetainPin(selected);
            SendFragments(*last_chunk);
        } else if (last_chunk) {
            *response_.mutable_result() = std::move(*last_chunk);
        }
        summary.mutable_statistics()->set_segments_pruned(table_segment_count_ -
                                                          summary.statistics().segments_scanned());
        *summary.mutable_view_decisions() = view_decisions_;
        if (start_.returns_profile()) {
            *summary.mutable_profile() = profiler_.BuildProfile();
        }
        *response_.mutable_summary() = std::move(summary);
        stream_.WriteLast(response_, {});  // Sent in one write with the call's status.
    }

    void SendResponse() {
        WaitForClient(
            [&] { return environment_.write_timeout.RunWrite(context_, [&] { return stream_.Write(response_); }); });
        registration_.UpdateDescription([&](proto::QueryDescription& description) {
            description.set_bytes_downloaded(description.bytes_downloaded() + response_.ByteSizeLong());
        });
        response_.Clear();
    }

    void WaitForClient(const std::function<bool()>& transfer_message) {
        registration_.UpdateDescription([&](const proto::QueryDescription&) { is_waiting_for_client_ = true; });
        if (!transfer_message()) {
            ThrowDisconnected();
        }
        is_waiting_for_client_ = false;
    }

    // Resetting the stream loses the error message, so it is reserved for a call that cannot observe the cancellation.
    void InterruptStream() {
        if (is_waiting_for_client_) {
            context_.TryCancel();
        }
    }

    [[noreturn]] void ThrowDisconnected() const {
        throw Error(ErrorCode::kCancelled, "the client of query_id={} closed the call", start_.query_id());
    }

    QueryEnvironment& environment_;
    const Principal& principal_;
    grpc::ServerContext& context_;
    ExecuteStream& stream_;
    const proto::StartQuery& start_;
    QueryProfiler profiler_;
    RedactedPlan redacted_plan_;
    views::ViewDecisions view_decisions_;
    std::atomic<bool> is_waiting_for_client_ = false;
    StatementTimeout timeout_ = GetTimeout();
    QueryRegistry::Registration registration_;
    proto::ExecuteResponse response_;  ///< The fields of the next message.
    std::unique_ptr<ResultStream> result_;
    bool has_created_pin_ = false;  ///< In RetainPin.
    bool is_withholding_view_result_ = false;
    bool streams_view_result_ = false;  ///< Set once a withheld result has exceeded the download limit.
    uint32_t progress_percent_ = 0;
    SchedulerTime progress_time_ = SchedulerClock::now();
    std::function<PlannedQuery()> plan_query_;        ///< Valid during RunQuery.
    const proto::StagePlan* running_plan_ = nullptr;  ///< Valid during RunStages.
    ObservedRowCounts observed_row_counts_;
    int revision_count_ = 0;
    std::vector<SegmentCover> stage_segments_;
    uint64_t table_segment_count_ = 0;  ///< Summed over the scans, before pruning.
};

}  // namespace

void ServeExecuteCall(QueryEnvironment& environment, const Principal& principal, grpc::ServerContext& context,
                      ExecuteStream& stream) {
    proto::ExecuteRequest request;
    if (!stream.Read(&request) || !request.has_start()) {
        throw Error(ErrorCode::kInvalidArgument, "the first message of Execute must be `start`");
    }
    const proto::StartQuery& start = request.start();
    CheckClientVersions(start.session());
    CheckQueryId(start.query_id());
    ExecuteCall call(environment, principal, context, stream, start);
    try {
        call.RunQuery();
        call.RecordHistory("");
    } catch (const Error& error) {
        call.RecordHistory(error.GetCodeName());
        spdlog::info("query failed: query_id={} user={} error_code={}", start.query_id(), principal.user,
                     error.GetCodeName());
        throw;
    }
}

}  // namespace splitplan
