#include "worker/compaction/compaction_service.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "base/thread.hpp"
#include "ingest/temporary_directory.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"
#include "worker/compaction/row_deletion.hpp"
#include "worker/compaction/segment_rewriter.hpp"
#include "worker/compaction/view_writer.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kCancellationPollInterval(100);
/// Gives a third of a query thread's CPU share.
constexpr int kNiceValue = 5;
/// Gives 1.5% of it. A thread cannot raise its priority again, so such a rewrite stops if a user waits for its memory.
constexpr int kDeferrableNiceValue = 19;
constexpr std::chrono::seconds kMaxMemoryWait(2);
/// Smaller merges are cheap, and each makes the next queries faster.
constexpr uint64_t kMinDeferrableBytes = 8 << 20;
/// Memory for sorting and encoding, per byte of compressed input.
constexpr uint64_t kMemoryExpansionFactor = 12;
constexpr uint64_t kMinSortMemoryBytes = 512 << 20;

uint64_t CountInputBytes(const proto::RewriteSegmentsRequest& request) {
    uint64_t byte_count = 0;
    for (const auto* segments : {&request.segments(), &request.key_segments()}) {
        for (const auto& segment : *segments) {
            byte_count += segment.byte_count();
        }
    }
    return byte_count;
}

bool IsDeferrable(const proto::RewriteSegmentsRequest& request) {
    return request.is_background() && CountInputBytes(request) >= kMinDeferrableBytes;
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
    return HandleCall([&] {
        AuthenticateNode(*context, config_.security());
        const std::stop_source stop_source;
        std::atomic<bool> holds_memory = false;
        auto result = StartAsyncTask([&] { return RunRewrite(*request, stop_source.get_token(), holds_memory); });
        std::chrono::milliseconds memory_wait{0};
        while (result.wait_for(kCancellationPollInterval) != std::future_status::ready) {
            const bool delays_users =
                holds_memory && IsDeferrable(*request) && (memory_.HasWaitingTasks() || waiting_foreground_count_ > 0);
            memory_wait = delays_users ? memory_wait + kCancellationPollInterval : std::chrono::milliseconds(0);
            if (memory_wait > kMaxMemoryWait) {
                stop_source.request_stop();
                ++preemption_count_;
                throw Error(ErrorCode::kOverloaded, "other work waited {} for the rewrite's memory; repeat it later",
                            kMaxMemoryWait);
            }
            if (context->IsCancelled()) {
                stop_source.request_stop();
            }
        }
        *response = result.get();
    });
}

proto::RewriteSegmentsResponse CompactionService::RunRewrite(const proto::RewriteSegmentsRequest& request,
                                                             const std::stop_token& stop_token,
                                                             std::atomic<bool>& holds_memory) {
    // Applies to this thread and those that it starts.
    setpriority(PRIO_PROCESS, gettid(), IsDeferrable(request) ? kDeferrableNiceValue : kNiceValue);
    const int foreground_count = request.is_background() ? 0 : 1;
    waiting_foreground_count_ += foreground_count;
    const std::scoped_lock lock(rewrite_mutex_);
    waiting_foreground_count_ -= foreground_count;
    const uint64_t input_byte_count = CountInputBytes(request);
    OperatorMemory::Reservation reservation(memory_);
    if (!reservation.UpdateUsage(std::min(input_byte_count * kMemoryExpansionFactor, memory_.GetTaskLimitBytes()))) {
        reservation.WaitForMemory(stop_token);
    }
    holds_memory = true;
    const TemporaryDirectory directory(directory_);
    const IngestResources resources{.directory = directory.GetPath(),
                                    .memory_limit_bytes = std::max(memory_.GetTaskLimitBytes(), kMinSortMemoryBytes)};
    if (IsDeletionRequest(request)) {
        return DeleteRows(object_store_, request, resources, stop_token);
    }
    if (!request.view_query().empty()) {
        return WriteViewSegments(object_store_, request, resources, stop_token);
    }
    return splitplan::RewriteSegments(object_store_, request, resources, stop_token);
}

}  // namespace splitplan
