#include "coordinator/execute_call.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "base/digest.hpp"
#include "base/fast_path_metrics.hpp"
#include "coordinator/query_profiler.hpp"
#include "coordinator/result_stream.hpp"
#include "coordinator/running_task_usage.hpp"
#include "coordinator/snapshot_selection.hpp"
#include "query/key_pruning.hpp"
#include "query/planning_limits.hpp"
#include "query/run_query.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/fault_point.hpp"
#include "views/index/key_index_lookup.hpp"
#include "write/sql/sql_writer.hpp"

namespace splitplan {
namespace {

using Phase = QueryProfiler::Phase;

constexpr std::chrono::milliseconds kProgressInterval{500};
/// When even the shortest queries take long, a query waits for a small part of that time to share its catalog read.
constexpr int kRunTimePerPinInterval = 8;
constexpr std::chrono::nanoseconds kMaxPinInterval = std::chrono::milliseconds(50);
constexpr std::chrono::milliseconds kTaskDeadlineMargin{500};
/// A longer timeout could overflow the clock, and gives the tasks no deadline.
constexpr std::chrono::years kMaxTaskDeadlineDelay{1};
constexpr uint64_t kMaxWithheldInputBytes = 1 << 20;

/// A broken connection repeats one fragment. The download bound allows more of that as the result grows.
uint64_t GetFragmentBytes(const proto::ResultChunk& chunk) {
    constexpr uint64_t kMinFragmentBytes = 4 << 10;
    return kMinFragmentBytes * (chunk.chunk_index() + 1);
}

TableSize MeasureReturnedTable(const StagedQuery& staged, ScanResolver& scans) {
    const proto::Stage& stage = *staged.query.plan.stages().rbegin();
    TableSize size;
    if (staged.returns_whole_table && stage.has_scan()) {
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

/// Ends a run on a guessed head. It is no Error, so that no handler can restart the query on that head.
struct RejectedHead : std::exception {
    explicit RejectedHead(std::exception_ptr error) : read_error(std::move(error)) {}

    std::exception_ptr read_error;  ///< Null if the read returned another head.
};

class ExecuteCall final : public QuerySink {
public:
    ExecuteCall(QueryEnvironment& environment, const Principal& principal, grpc::ServerContext& context,
                ExecuteStream& stream, const proto::StartQuery& start)
        : environment_(environment),
          principal_(principal),
          context_(context),
          stream_(stream),
          start_(start),
          registration_(environment.registry, DescribeQuery(), [this] { InterruptStream(); }, timeout_) {}

    void ServeQuery() {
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
        const absl::Cleanup release_snapshots = [this] {
            scans_.reset();
            selected_ = {};
        };
        if (start_.has_write()) {
            ServeWrite(uploads);
            return;
        }
        if (!TryGuessHead()) {
            selected_ = ReadSnapshot();
        }
        try {
            RunOnSnapshot(uploads);
        } catch (const RejectedHead& rejection) {
            if (rejection.read_error) {
                std::rethrow_exception(rejection.read_error);
            }
            CountFastPathUse("overlap_head_read_restart");
            result_.reset();
            RunOnSnapshot(uploads);
        }
    }

    void ServeWrite(const QueryUploads& uploads) {
        selected_ = ReadSnapshot();
        AnnouncePin();
        profiler_.StartPhase(Phase::kExecution);
        *response_.mutable_summary() = environment_.sql_writer->RunQueryStatement(
            {.principal = principal_, .context = context_, .snapshot = selected_.snapshot},
            {.start = start_,
             .plan_stages = std::bind_front(&ExecuteCall::PlanStages, this, std::cref(uploads)),
             .report_progress = std::bind_front(&ExecuteCall::ReportProgress, this)});
        stream_.WriteLast(response_, {});
    }

    void RunOnSnapshot(const QueryUploads& uploads) {
        profiler_.StartPhase(Phase::kPlanning);
        scans_.emplace(environment_.database, principal_, selected_.snapshot, environment_.limits.scan_batch_segments);
        if (!IsPassDisabled(start_.settings(), "scan_cache")) {
            // The planner derives ranges from the values of an upload that fits in one chunk.
            const bool has_private_ranges = std::ranges::any_of(start_.uploads(), [](const proto::Upload& upload) {
                return upload.row_count() <= STANDARD_VECTOR_SIZE;
            });
            scans_->UseCache(environment_.scan_cache, has_private_ranges ? principal_.user : "");
        }
        try {
            const QueryPlan plan{.plan_stages = std::bind_front(&ExecuteCall::PlanStages, this, std::cref(uploads),
                                                                std::cref(start_), std::ref(*scans_)),
                                 .can_restart = std::bind_front(&ExecuteCall::CanRestartAfterError, this)};
            SendSummary(RunQuery(environment_.resources, plan, *this));
        } catch (const Error& error) {
            if (!registration_.IsCancelled()) {
                ConfirmHead();  // The error can be that of an older schema.
            }
            if (has_created_pin_ && registration_.IsCancelled()) {
                // A client that has stopped reading would go on renewing the pin.
                environment_.database.ReleaseClientPin(selected_.pin, principal_.user);
            }
            if (error.GetCode() == ErrorCode::kObjectNotFound) {
                scans_->CheckSnapshotsRetained();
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
        record.set_cpu_microseconds(record.cpu_microseconds() + cancelled_cpu_microseconds_);
        record.set_error_code(error_code);
        environment_.history.AddRecord(std::move(record), std::move(redacted_plan_), principal_,
                                       has_recorded_start_ ? RecordKind::kEnd : RecordKind::kWholeQuery);
    }

    void RecordStartOfLongQuery() {
        constexpr std::chrono::seconds kMinLongQueryAge{5};
        if (SchedulerClock::now() >= timeout_.start_time + kMinLongQueryAge &&
            !std::exchange(has_recorded_start_, true)) {
            environment_.history.AddRecord(CreateQueryRecord(registration_.GetDescription(), {}, {}), redacted_plan_,
                                           principal_, RecordKind::kStart);
        }
    }

    void ReportProgress(const QueryProgress& progress) override try {
        if (context_.IsCancelled()) {
            ThrowDisconnected();
        }
        registration_.UpdateDescription([&](proto::QueryDescription& description) {
            description.set_task_count(progress.task_count);
            description.set_completed_task_count(progress.completed_task_count);
            description.set_cpu_microseconds(progress.cpu_microseconds);
        });
        RecordStartOfLongQuery();
        SendProgress(progress);
    } catch (const Error&) {
        MeasureCancelledTasks(progress);
        throw;
    }

    void RecordDispatch(uint32_t stage_id, uint32_t attempt_id) override {
        profiler_.RecordDispatch(stage_id, attempt_id);
    }

    void RecordTask(const proto::TaskProfile& profile) override { profiler_.RecordTask(profile); }

    void OpenResult(const StagedQuery& staged) override {
        if (!result_ && !is_head_unconfirmed_) {
            AnnouncePin();
        }
        OpenResultStream(staged);
        environment_.cache_warmer.RecordQuery(staged.query, SchedulerClock::now());
        environment_.commit_prefetcher.RecordQuery(staged.query, SchedulerClock::now());
        profiler_.StartExecution(staged.query.plan, CountThreads(*environment_.worker_pool.ListRegisteredWorkers()));
    }

    void ReportStartedTasks(const std::function<void()>& cancel_tasks) override {
        if (!is_head_unconfirmed_) {
            return;
        }
        // The read can wait for a stalled catalog, and observes no cancellation.
        const std::stop_callback on_cancelled(cancellation_.get_token(), cancel_tasks);
        const CancellationMonitor::Registration monitoring(environment_.cancellation_monitor, context_,
                                                           [this] { cancellation_.request_stop(); });
        ConfirmHead();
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

    /// A cancelled task returns no result. A call to every worker would cost more than a younger query has.
    void MeasureCancelledTasks(const QueryProgress& progress) {
        constexpr std::chrono::seconds kMinMeasuredAge{1};
        if (SchedulerClock::now() < timeout_.start_time + kMinMeasuredAge) {
            return;
        }
        proto::ListQueriesResponse list;
        proto::QueryDescription& description = *list.add_queries() = DescribeQuery();
        description.set_task_count(progress.task_count);
        description.set_completed_task_count(progress.completed_task_count);
        AddRunningTaskCpuTime(environment_.worker_pool, environment_.channels, list);
        cancelled_cpu_microseconds_ = description.cpu_microseconds();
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

    StagedQuery PlanStages(const QueryUploads& uploads, const proto::StartQuery& start, ScanResolver& scans,
                           const ObservedRowCounts& observed_row_counts) {
        const auto check_cancellation = [this] {
            if (context_.IsCancelled()) {
                ThrowDisconnected();
            }
            registration_.UpdateDescription([](const proto::QueryDescription&) {});
        };
        const size_t worker_count = environment_.worker_pool.ListRegisteredWorkers()->size();
        PlannedQuery planned;
        ExecutableQuery query = DescribeExecution(start);
        RunWithPlanningLimits(check_cancellation, [&] {
            planned = environment_.planner.PlanQuery(start, uploads, scans, worker_count, observed_row_counts);
            query.stage_segments = SelectStageSegments(planned.plan, uploads, scans);
        });
        query.plan = std::move(planned.plan);
        try {
            if (!start.skips_views()) {
                views::PruneByKeyIndexes({.resources = environment_.resources,
                                          .scans = scans,
                                          .uploads = uploads,
                                          .check_cancellation = check_cancellation,
                                          .decisions = planned.view_decisions,
                                          .shapes = planned.redacted_plan.scan_shapes},
                                         query);
            }
        } catch (const Error& error) {
            if (!scans.DisableViewsAfterDamage(error)) {
                throw;
            }
            return PlanStages(uploads, start, scans, observed_row_counts);
        }
        if (!result_) {
            redacted_plan_ = std::move(planned.redacted_plan);
            view_decisions_ = std::move(planned.view_decisions);
            pass_trace_ = std::move(planned.pass_trace);
        }
        query.uploads = &uploads;
        query.output_mergers = std::move(planned.output_mergers);
        return {.query = std::move(query),
                .result_types = std::move(planned.result_types),
                .returns_whole_table = planned.returns_whole_table};
    }

    bool CanRestartAfterError(const Error& error) {
        if (is_head_unconfirmed_ && registration_.IsCancelled()) {
            return false;
        }
        ConfirmHead();
        if (error.GetCode() == ErrorCode::kDownloadLimitExceeded && is_withholding_view_result_) {
            streams_view_result_ = true;  // The client can stop reading before the limit.
        } else if (!scans_->DisableViewsAfterDamage(error)) {
            return false;
        }
        profiler_.StartPhase(Phase::kPlanning);
        return true;
    }

    std::vector<SegmentCover> SelectStageSegments(const proto::StagePlan& plan, const QueryUploads& uploads,
                                                  ScanResolver& scans) {
        std::vector<SegmentCover> stage_segments(plan.stages_size());
        table_segment_count_ = 0;
        for (const proto::Stage& stage : plan.stages()) {
            if (stage.has_scan()) {
                const ResolvedScan& scan = scans.ResolveScan(stage.scan());
                stage_segments[stage.stage_id()] = scan.segments;
                PruneByUploadedKeys(stage, uploads, stage_segments[stage.stage_id()]);
                table_segment_count_ += scan.table_segment_count;
            }
        }
        return stage_segments;
    }

    /// Selects the recent head if the query needs no particular snapshot and has a worker to start on. Until
    /// ConfirmHead, nothing reaches the client.
    bool TryGuessHead() {
        if (start_.snapshot().has_pin() || start_.snapshot().retain_pin() ||
            IsPassDisabled(start_.settings(), "overlap_head_read") ||
            environment_.worker_pool.ListRegisteredWorkers()->empty()) {
            return false;
        }
        auto head = environment_.recent_head.FindHead(SchedulerClock::now());
        if (!head || head->GetReference().snapshot_id() < start_.session().highest_snapshot_id()) {
            return false;
        }
        *selected_.pin.mutable_snapshot() = head->GetReference();
        selected_.snapshot = std::move(head);
        is_head_unconfirmed_ = true;
        return true;
    }

    SelectedSnapshot ReadSnapshot() {
        const auto batching_interval =
            std::min(environment_.registry.GetShortestRunTime() / kRunTimePerPinInterval, kMaxPinInterval);
        SelectedSnapshot selected = SelectSnapshot(environment_.database, start_.snapshot(), start_.session(),
                                                   principal_.user, batching_interval);
        if (!start_.snapshot().has_pin()) {
            environment_.recent_head.RecordHead(selected.snapshot, SchedulerClock::now());
        }
        return selected;
    }

    /// Makes the read that TryGuessHead skipped, so the query has the snapshot that it would have without a guess.
    /// Throws RejectedHead unless that is the guessed one.
    void ConfirmHead() {
        if (!std::exchange(is_head_unconfirmed_, false)) {
            return;
        }
        ReachFaultPoint("query.before_head_confirmation");
        const std::string guessed_reference = selected_.pin.snapshot().SerializeAsString();
        try {
            selected_ = ReadSnapshot();
        } catch (const Error&) {
            throw RejectedHead(std::current_exception());
        }
        if (selected_.pin.snapshot().SerializeAsString() != guessed_reference) {
            throw RejectedHead(nullptr);
        }
        CountFastPathUse("overlap_head_read");
        if (result_) {
            AnnouncePin();
        }
    }

    void AnnouncePin() {
        const proto::Pin& pin = selected_.pin;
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
    void RetainPin() {
        if (!selected_.pin.pin_id().empty()) {
            return;
        }
        selected_.pin = environment_.database.CreateClientPin(*selected_.snapshot, principal_.user);
        has_created_pin_ = true;
        *response_.mutable_pin() = selected_.pin;
        try {
            SendResponse();
        } catch (const Error&) {
            environment_.database.ReleaseClientPin(selected_.pin, principal_.user);
            throw;
        }
    }

    void OpenResultStream(const StagedQuery& staged) {
        // The input of a local operator is useless unless it is complete, so none is sent if it exceeds a small limit.
        const bool is_restartable =
            IsResultRestartable(staged.query.plan) ||
            (!start_.local_consumer().empty() && GetMaxDownloadBytes() <= kMaxWithheldInputBytes);
        // The plan that replaces one with a damaged view does not reproduce the chunks that the client already holds.
        is_withholding_view_result_ = !is_restartable && !streams_view_result_ && CanStreamView(staged.query.plan);
        ResultStreamOptions options{
            .types = staged.result_types,
            .max_download_bytes = GetMaxDownloadBytes(),
            .local_consumer = start_.local_consumer(),
            .resume_position = result_ ? result_->GetClientPosition() : start_.resume_position(),
            .is_restartable = is_restartable || is_withholding_view_result_,
            .table_size = MeasureReturnedTable(staged, *scans_)};
        result_ = std::make_unique<ResultStream>(std::move(options), environment_.result_storage,
                                                 [this](proto::ResultChunk chunk) {
                                                     RetainPin();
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

    [[nodiscard]] ExecutableQuery DescribeExecution(const proto::StartQuery& start) const {
        ExecutableQuery query{.upload_address = environment_.config.internal_address(),
                              .result_cache = start.uses_result_cache() ? &environment_.result_cache : nullptr,
                              .result_cache_merger = &environment_.result_cache_merger,
                              .task_deadline = GetTaskDeadline()};
        query.request_prototype.set_query_id(start_.query_id());
        query.request_prototype.set_user(principal_.user);
        query.request_prototype.set_max_download_bytes(GetMaxDownloadBytes());
        *query.request_prototype.mutable_snapshot() = selected_.pin.snapshot();
        *query.request_prototype.mutable_settings() = start.settings();
        query.request_prototype.set_icu_version(start_.icu_version());
        query.request_prototype.set_profiles_operators(start_.returns_profile());
        for (const proto::Upload& upload : start_.uploads()) {
            query.uploads_by_digest.emplace(upload.digest(), upload);
        }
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

    void SendSummary(proto::QuerySummary summary) {
        profiler_.StartPhase(Phase::kDownload);
        if (auto last_chunk = result_->FinishResult(); last_chunk && NeedsFragments(*last_chunk)) {
            RetainPin();
            SendFragments(*last_chunk);
        } else if (last_chunk) {
            *response_.mutable_result() = std::move(*last_chunk);
        }
        summary.mutable_statistics()->set_segments_pruned(table_segment_count_ -
                                                          summary.statistics().segments_scanned());
        *summary.mutable_view_decisions() = view_decisions_;
        summary.mutable_passes()->Assign(pass_trace_.begin(), pass_trace_.end());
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
        cancellation_.request_stop();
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
    std::stop_source cancellation_;
    StatementTimeout timeout_ = GetTimeout();
    QueryRegistry::Registration registration_;
    proto::ExecuteResponse response_;  ///< The fields of the next message.
    std::unique_ptr<ResultStream> result_;
    bool has_recorded_start_ = false;
    bool is_head_unconfirmed_ = false;
    bool has_created_pin_ = false;  ///< In RetainPin.
    bool is_withholding_view_result_ = false;
    bool streams_view_result_ = false;  ///< Set once a withheld result has exceeded the download limit.
    uint64_t cancelled_cpu_microseconds_ = 0;
    uint32_t progress_percent_ = 0;
    SchedulerTime progress_time_ = SchedulerClock::now();
    SelectedSnapshot selected_;
    std::optional<ScanResolver> scans_;
    std::vector<proto::PassRecord> pass_trace_;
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
        call.ServeQuery();
        call.RecordHistory("");
    } catch (const Error& error) {
        call.RecordHistory(error.GetCodeName());
        spdlog::info("query failed: query_id={} user={} error_code={}", start.query_id(), principal.user,
                     error.GetCodeName());
        throw;
    }
}

}  // namespace splitplan
