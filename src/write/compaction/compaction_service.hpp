// The worker's implementation of CompactionService.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "base/shared_outage.hpp"
#include "ingest/ingest_session.hpp"
#include "object_store/object_store.hpp"
#include "proto/compaction.grpc.pb.h"
#include "proto/config.pb.h"
#include "worker/operator_memory.hpp"
#include "write/compaction/row_deletion.hpp"

namespace splitplan {

/// Runs one job and one small job at a time, each on a thread of low priority with the memory of one query task.
/// A deletion leaves its queue while it evaluates its predicate. Thread-safe.
class CompactionService final : public proto::CompactionService::Service {
public:
    /// Deletes the temporary files of an earlier process.
    CompactionService(const proto::NodeConfig& config, ObjectStore& object_store, OperatorMemory& memory);

    grpc::Status RewriteSegments(grpc::ServerContext* context, const proto::RewriteSegmentsRequest* request,
                                 proto::RewriteSegmentsResponse* response) override;
    grpc::Status MergeSegments(grpc::ServerContext* context, const proto::MergeSegmentsRequest* request,
                               proto::MergeSegmentsResponse* response) override;

    [[nodiscard]] uint64_t GetPreemptionCount() const { return preemption_count_; }

private:
    /// A merge ends early once a job of higher priority, or a query that needs its memory, has waited for 2 s.
    enum Priority : uint8_t { kLargeMerge, kBackground, kForeground };

    struct JobQueue {
        std::mutex mutex;
        std::array<std::atomic<int>, kForeground + 1> waiting_counts{};  ///< By priority.
        SharedOutage outage;
    };
    struct JobSignals {
        std::stop_source stop_source;
        std::atomic<bool> should_yield = false;
    };
    using Job = std::function<void(const IngestResources&, const JobSignals&, const PredicateRunner&)>;

    void RunJob(const grpc::ServerContext& context, Priority priority, uint64_t input_byte_count, const Job& job);
    proto::RewriteSegmentsResponse RunRewrite(const proto::RewriteSegmentsRequest& request,
                                              const IngestResources& resources, const std::stop_token& stop_token,
                                              const PredicateRunner& run_predicate);

    const proto::NodeConfig& config_;
    ObjectStore& object_store_;
    OperatorMemory& memory_;
    std::filesystem::path directory_;
    JobQueue job_queue_;
    JobQueue small_job_queue_;
    std::atomic<uint64_t> preemption_count_ = 0;
};

}  // namespace splitplan
