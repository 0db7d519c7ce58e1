#include "worker/compaction/compaction_service.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "ingest/temporary_directory.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"
#include "worker/compaction/segment_rewriter.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kCancellationPollInterval(100);
/// Gives a third of a query thread's CPU share. A smaller share would delay queries that wait for the rewrite's memory.
constexpr int kNiceValue = 5;
/// Memory for sorting and encoding, per byte of compressed input.
constexpr uint64_t kMemoryExpansionFactor = 12;
constexpr uint64_t kMinSortMemoryBytes = 512 << 20;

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
        auto result = std::async(std::launch::async, [&] { return RunRewrite(*request, stop_source.get_token()); });
        while (result.wait_for(kCancellationPollInterval) != std::future_status::ready) {
            if (context->IsCancelled()) {
                stop_source.request_stop();
            }
        }
        *response = result.get();
    });
}

proto::RewriteSegmentsResponse CompactionService::RunRewrite(const proto::RewriteSegmentsRequest& request,
                                                             const std::stop_token& stop_token) {
    setpriority(PRIO_PROCESS, gettid(), kNiceValue);  // Applies to this thread and those that it starts.
    const std::scoped_lock lock(rewrite_mutex_);
    uint64_t input_byte_count = 0;
    for (const auto& segment : request.segments()) {
        input_byte_count += segment.byte_count();
    }
    OperatorMemory::Reservation reservation(memory_);
    if (!reservation.UpdateUsage(std::min(input_byte_count * kMemoryExpansionFactor, memory_.GetTaskLimitBytes()))) {
        reservation.WaitForMemory(stop_token);
    }
    const TemporaryDirectory directory(directory_);
    const IngestResources resources{.directory = directory.GetPath(),
                                    .memory_limit_bytes = std::max(memory_.GetTaskLimitBytes(), kMinSortMemoryBytes)};
    return splitplan::RewriteSegments(object_store_, request, resources, stop_token);
}

}  // namespace splitplan
