// Ends calls whose client has stopped reading. gRPC's synchronous API has no timeout for a single write.
#pragma once

#include <grpcpp/server_context.h>

#include <list>

#include "base/periodic_task.hpp"

namespace splitplan {

/// Thread-safe.
class WriteTimeout {
public:
    explicit WriteTimeout(std::chrono::seconds timeout);

    /// Returns the result of `write`, which is false if it blocked for the timeout and `context` was cancelled.
    bool RunWrite(grpc::ServerContext& context, const std::function<bool()>& write);

private:
    struct PendingWrite {
        grpc::ServerContext* context = nullptr;
        std::chrono::steady_clock::time_point deadline;
    };

    void CancelLateWrites();

    std::chrono::seconds timeout_;
    std::mutex mutex_;
    std::list<PendingWrite> writes_;
    PeriodicTask cancellation_task_;
};

}  // namespace splitplan
