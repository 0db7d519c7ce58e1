#include "write/rewrite_client.hpp"

#include <absl/algorithm/container.h>

#include <atomic>
#include <mutex>
#include <random>
#include <thread>

#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "base/retry_budget.hpp"
#include "proto/compaction.grpc.pb.h"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxAttemptCount = 6;
constexpr std::chrono::milliseconds kBackoffIncrement(100);
/// Two workers can fail in turn by chance, and a call that crashes them must not visit the rest.
constexpr size_t kMaxCrashCount = 3;
/// The time for which a call waits to learn whether its worker is alive. It is made in either case.
constexpr std::chrono::milliseconds kConnectionWait(100);

}  // namespace

void Rewrite::AddToChange(TableChange& change) const {
    absl::c_copy(removed_segments, std::back_inserter(change.removed_segments));
    absl::c_copy(output_segments, std::back_inserter(change.rewritten_segments));
    absl::c_copy(updated_segments, std::back_inserter(change.updated_segments));
}

RewriteClient::RewriteClient(const WorkerAccess& workers, const grpc::ServerContext* parent_call,
                             std::stop_token stop_token)
    : workers_(workers), parent_call_(parent_call), stop_token_(std::move(stop_token)) {}

std::vector<Rewrite> RewriteClient::RewriteGroups(const proto::RewriteSegmentsRequest& request,
                                                  std::span<const SegmentGroup> groups) const {
    std::vector<Rewrite> rewrites(groups.size());
    std::mutex mutex;
    std::exception_ptr first_error;
    DistributeTasks(groups.size(), [&](size_t index, size_t worker_index) {
        std::unique_lock lock(mutex);
        if (first_error) {
            rewrites[index].error = first_error;
            return;
        }
        lock.unlock();
        rewrites[index].input_segments = groups[index];
        RunRewrite(request, worker_index, rewrites[index]);
        lock.lock();
        first_error = first_error ? first_error : rewrites[index].error;
    });
    return rewrites;
}

proto::MergeSegmentsResponse RewriteClient::MergeSegments(const proto::MergeSegmentsRequest& request,
                                                          size_t worker_index) const {
    proto::MergeSegmentsResponse response;
    const auto call = [&](auto& stub, grpc::ClientContext& context) {
        return stub.MergeSegments(&context, request, &response);
    };
    CallWithFailover(call, worker_index, request.is_background());
    return response;
}

void RewriteClient::DistributeTasks(size_t task_count,
                                    const std::function<void(size_t task_index, size_t worker_index)>& run_task) const {
    std::atomic<size_t> next_index = 0;
    const size_t first_worker_index = std::random_device()();
    const size_t thread_count = std::min(task_count, CountWorkers());
    RunParallelLoop(thread_count, thread_count, [&](size_t thread_index) {
        for (size_t index = next_index++; index < task_count; index = next_index++) {
            run_task(index, first_worker_index + thread_index);
        }
    });
}

size_t RewriteClient::CountThreads() const {
    const auto workers = workers_.directory.ListNodes();
    size_t thread_count = 0;
    for (const NodeDescription& worker : *workers) {
        thread_count += worker.thread_count;
    }
    return std::max<size_t>(thread_count, 1);
}

void RewriteClient::CheckNotCancelled() const {
    if (stop_token_.stop_requested() || (parent_call_ != nullptr && parent_call_->IsCancelled())) {
        throw Error(ErrorCode::kCancelled, "the rewrite was cancelled");
    }
}

void RewriteClient::RunRewrite(proto::RewriteSegmentsRequest request, size_t worker_index, Rewrite& rewrite) const {
    try {
        request.mutable_segments()->Assign(rewrite.input_segments.begin(), rewrite.input_segments.end());
        proto::RewriteSegmentsResponse response;
        const auto call = [&](auto& stub, grpc::ClientContext& context) {
            return stub.RewriteSegments(&context, request, &response);
        };
        CallWithFailover(call, worker_index, request.is_background());
        rewrite.output_segments.assign(response.added_segments().begin(), response.added_segments().end());
        for (const auto& segment : rewrite.input_segments) {
            if (absl::c_contains(response.removed_object_keys(), segment.object_key())) {
                rewrite.removed_segments.push_back(segment);
            } else if (response.deletion_vectors().contains(segment.object_key())) {
                rewrite.updated_segments.emplace_back(segment, response.deletion_vectors().at(segment.object_key()));
            }
        }
    } catch (const std::exception&) {
        rewrite = {.error = std::current_exception()};
    }
}

void RewriteClient::CallWithFailover(const WorkerCall& call, size_t worker_index, bool is_background) const {
    RetryBudget budget;
    size_t crash_count = 0;
    std::vector<std::string> unavailable_worker_names;
    for (size_t attempt_index = 0;; ++attempt_index) {
        const auto start_time = std::chrono::steady_clock::now();
        bool has_lost_worker = false;
        try {
            CallWorker(call, worker_index, attempt_index, has_lost_worker, unavailable_worker_names);
            return;
        } catch (const Error& error) {
            if (!error.IsRetryable()) {
                throw;
            }
            crash_count += has_lost_worker ? 1 : 0;
            const bool is_last_attempt =
                attempt_index + 1 == kMaxAttemptCount ||
                (!has_lost_worker && !budget.ChargeFailedAttempt(std::chrono::steady_clock::now() - start_time));
            // A small cluster runs out of workers first, and a background job would return once they have restarted.
            if (crash_count == kMaxCrashCount || (is_last_attempt && is_background && crash_count > 0)) {
                throw Error(ErrorCode::kWorkersCrashed,
                            "{} workers failed while running a rewrite, so it may be the cause; check the worker logs "
                            "before running it again. The last failure: {}",
                            crash_count, error.GetMessage());
            }
            if (is_last_attempt) {
                throw;
            }
        }
        std::this_thread::sleep_for(attempt_index * kBackoffIncrement);
    }
}

void RewriteClient::CallWorker(const WorkerCall& call, size_t worker_index, size_t attempt_index, bool& has_lost_worker,
                               std::vector<std::string>& unavailable_worker_names) const {
    CheckNotCancelled();
    const auto workers = workers_.directory.ListNodes();
    if (workers->empty()) {
        throw Error(ErrorCode::kUnavailable, "no worker is registered to rewrite segments; start a worker");
    }
    const NodeDescription& worker = workers_.rewrite_placement->SelectWorker(
        *workers, worker_index, attempt_index, std::chrono::steady_clock::now(), unavailable_worker_names);
    CheckExchangeVersion(worker.name, worker.exchange_version);
    const auto context = parent_call_ != nullptr ? grpc::ClientContext::FromServerContext(*parent_call_)
                                                 : std::make_unique<grpc::ClientContext>();
    const std::stop_callback cancel_call(stop_token_, [&] { context->TryCancel(); });
    const auto channel = workers_.queries.channels.GetChannel(worker.address);
    const bool was_connected = channel->WaitForConnected(std::chrono::system_clock::now() + kConnectionWait);
    proto::CompactionService::Stub stub(channel);
    const grpc::Status status = call(stub, *context);
    has_lost_worker = was_connected && status.error_code() == grpc::StatusCode::UNAVAILABLE;
    if (const auto error = Error::Parse(status.error_message()); error && error->GetCode() == ErrorCode::kUnavailable) {
        unavailable_worker_names.push_back(worker.name);
    }
    CheckStatus(status, worker.name);
    workers_.rewrite_placement->RecordSuccess(worker.name, unavailable_worker_names, std::chrono::steady_clock::now());
}

}  // namespace splitplan
