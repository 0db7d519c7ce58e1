// The worker's implementation of CompactionService.
#pragma once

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

private:
    proto::RewriteSegmentsResponse RunRewrite(const proto::RewriteSegmentsRequest& request,
                                              const std::stop_token& stop_token);

    const proto::NodeConfig& config_;
    ObjectStore& object_store_;
    OperatorMemory& memory_;
    std::filesystem::path directory_;
    std::mutex rewrite_mutex_;
};

}  // namespace splitplan
