// The worker's implementation of CompactionService.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "object_store/object_store.hpp"
#include "proto/compaction.grpc.pb.h"
#include "worker/operator_memory.hpp"

namespace splitplan {

/// Runs one rewrite at a time, on one thread of low priority, with the memory of one query task. Thread-safe.
class CompactionService final : public proto::CompactionService::Service {
public:
    /// Deletes the temporary files of an earlier process.
    CompactionService(const proto::NodeConfig& config, ObjectStore& object_store, OperatorMemory& memory);

    grpc::Status RewriteSegments(grpc::ServerContext* context, const proto::RewriteSegmentsRequest* request,
                                 proto::RewriteSegmentsResponse* response) override;

    [[nodiscard]] uint64_t GetPreemptionCount() const { return preemption_count_; }

private:
    proto::RewriteSegmentsResponse RunRewrite(const proto::RewriteSegmentsRequest& request,
                                              const std::stop_token& stop_token, std::atomic<bool>& holds_memory);

    const proto::NodeConfig& config_;
    ObjectStore& object_store_;
    OperatorMemory& memory_;
    std::filesystem::path directory_;
    std::mutex rewrite_mutex_;
    std::atomic<int> waiting_foreground_count_ = 0;
    std::atomic<uint64_t> preemption_count_ = 0;
};

}  // namespace splitplan
