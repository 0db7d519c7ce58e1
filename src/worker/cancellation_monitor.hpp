// Detects cancelled calls. gRPC's synchronous API does not notify a handler.
#pragma once

#include <grpcpp/server_context.h>

#include <list>

#include "base/periodic_task.hpp"

namespace splitplan {

/// Polls the registered calls from one thread, so that waiting handlers use no CPU. Thread-safe.
class CancellationMonitor {
    struct Call {
        const grpc::ServerContext* context = nullptr;
        std::function<void()> on_cancelled;
    };

public:
    /// `on_cancelled` runs at most once, on the monitor's thread, and not after the destructor returns.
    class Registration {
    public:
        Registration(CancellationMonitor& monitor, const grpc::ServerContext& context,
                     std::function<void()> on_cancelled);
        Registration(const Registration&) = delete;
        Registration& operator=(const Registration&) = delete;
        ~Registration();

    private:
        CancellationMonitor& monitor_;
        std::list<Call>::iterator position_;
    };

    CancellationMonitor();

private:
    void PollCalls();

    std::mutex mutex_;
    std::list<Call> calls_;  ///< Least recently polled first.
    PeriodicTask polling_task_;
};

}  // namespace splitplan
