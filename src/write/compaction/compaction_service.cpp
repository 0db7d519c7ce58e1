#include "write/compaction/compaction_service.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <numeric>

#include "base/thread.hpp"
#include "ingest/temporary_directory.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"
#include "write/compaction/row_deletion.hpp"
#include "write/compaction/segment_merge.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kCancellationPollInterval(100);
/// Gives a third of a query thread's CPU share.
constexpr int kNiceValue = 5;
constexpr std::chrono::seconds kMaxDelay(2);
/// Smaller jobs have a queue of their own. They are cheap, and each merge makes the next queries faster.
constexpr uint64_t kMinQueuedBytes = 8 << 20;
/// Memory for sorting and encoding, per byte of compressed input.
constexpr uint64_t kMemoryExpansionFactor = 12;
constexpr uint64_t kMinSortMemoryBytes = 512 << 20;
constexpr uint64_t kPageBufferBytes = 96 << 20;
constexpr uint64_t kFooterCacheBytes = 16 << 20;

uint64_t CountBytes(const google::protobuf::RepeatedPtrField<proto::Segment>& inputs) {
    return std::transform_reduce(inputs.begin(), inputs.end(), uint64_t{0}, std::plus(),
                                 std::mem_fn(&proto::Segment::byte_count));
}

}  // namespace

CompactionService::CompactionService(const proto::NodeConfig& config, ObjectStore& object_store, OperatorMemory& memory)
    : config_(config),
      object_store_(object_store),
      memory_(memory),
      directory_(std::filesystem::path(config.data_directory()) / "compaction") {
    std::filesystem::remove_all(directory_);
}

grpc::Status CompactionService::RewriteSegments(grpc::ServerContext* context,
                                                const proto::RewriteSegmentsRequest* request,
                                                proto::RewriteSegmentsResponse* response) {
    const auto rewrite = [&](const IngestResources& resources, const JobSignals& signals,
                             const PredicateRunner& run_predicate) {
        *response = RunRewrite(*request, resources, signals.stop_source.get_token(), run_predicate);
    };
    return HandleCall([&] {
        RunJob(*context, request->is_background() ? kBackground : kForeground,
               CountBytes(request->segments()) + CountBytes(request->key_segments()) +
                   CountBytes(request->partial_segments()),
               rewrite);
    });
}

grpc::Status CompactionService::MergeSegments(grpc::ServerContext* context, const proto::MergeSegmentsRequest* request,
                                              proto::MergeSegmentsResponse* response) {
    const auto merge = [&](const IngestResources& resources, const JobSignals& signals,
                           const PredicateRunner& /*run_predicate*/) {
        SegmentReader reader(/*decoder_count=*/1, kPageBufferBytes, kFooterCacheBytes);
        *response =
            splitplan::MergeSegments(object_store_, reader, *request, resources, signals.stop_source.get_token(),
                                     [&] { return signals.should_yield.load(); });
    };
    const Priority small_merge_priority = request->is_background() ? kBackground : kForeground;
    return HandleCall([&] {
        RunJob(*context, request->is_large() ? kLargeMerge : small_merge_priority, CountBytes(request->segments()),
               merge);
    });
}

void CompactionService::RunJob(const grpc::ServerContext& context, Priority priority, uint64_t input_byte_count,
                               const Job& job) {
    AuthenticateNode(context, config_.security());
    CheckCallerVersion(context);
    JobQueue& queue = input_byte_count < kMinQueuedBytes ? small_job_queue_ : job_queue_;
    JobSignals signals;
    std::atomic<bool> holds_memory = false;
    auto result = StartAsyncTask([&] {
        // Applies to this thread and those that it starts.
        setpriority(PRIO_PROCESS, gettid(), kNiceValue);
        std::unique_lock lock(queue.mutex, std::defer_lock);
        std::optional<OperatorMemory::Reservation> reservation;
        const auto enter_queue = [&] {
            const auto arrival_time = SharedOutage::Clock::now();
            ++queue.waiting_counts[priority];
            lock.lock();
            --queue.waiting_counts[priority];
            queue.outage.ThrowFailureSince(arrival_time);
            if (!reservation.emplace(memory_).UpdateUsage(
                    std::min(input_byte_count * kMemoryExpansionFactor, memory_.GetTaskLimitBytes()))) {
                reservation->WaitForMemory(signals.stop_source.get_token());
            }
            holds_memory = true;
        };
        const auto run_predicate = [&](const GuardedEvaluation& evaluate) {
            holds_memory = false;
            reservation.reset();
            lock.unlock();
            RunWithPredicateLimits(memory_, config_.worker().memory_limit_bytes(), signals.stop_source.get_token(),
                                   evaluate);
            enter_queue();
        };
        enter_queue();
        const TemporaryDirectory directory(directory_);
        queue.outage.RunOperation([&] {
            job({.directory = directory.GetPath(),
                 .memory_limit_bytes = std::max(memory_.GetTaskLimitBytes(), kMinSortMemoryBytes)},
                signals, run_predicate);
        });
    });
    std::chrono::milliseconds delay{0};
    while (result.wait_for(kCancellationPollInterval) != std::future_status::ready) {
        const bool has_waiters =
            memory_.HasWaitingTasks() || std::ranges::any_of(std::span(queue.waiting_counts).subspan(priority + 1),
                                                             [](int count) { return count > 0; });
        delay = holds_memory && has_waiters ? delay + kCancellationPollInterval : std::chrono::milliseconds(0);
        if (delay > kMaxDelay && !signals.should_yield.exchange(true)) {
            ++preemption_count_;
        }
        if (context.IsCancelled()) {
            signals.stop_source.request_stop();
        }
    }
    result.get();
}

proto::RewriteSegmentsResponse CompactionService::RunRewrite(const proto::RewriteSegmentsRequest& request,
                                                             const IngestResources& resources,
                                                             const std::stop_token& stop_token,
                                                             const PredicateRunner& run_predicate) {
    if (IsDeletionRequest(request)) {
        return DeleteRows(object_store_, request, resources, stop_token, run_predicate);
    }
    throw Error(ErrorCode::kVersionMismatch, "a coordinator of an earlier release requested a merge; upgrade it");
}

}  // namespace splitplan
