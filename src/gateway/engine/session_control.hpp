// Lets other threads interrupt a connection's statement and help to run it.
#pragma once

#include <duckdb/main/client_context.hpp>

#include <chrono>
#include <optional>

#include "base/mutex.hpp"
#include "gateway/protocol/sql_error.hpp"

namespace splitplan {

/// The connection's thread is busy while it handles a message. Thread-safe.
class SessionControl {
public:
    using Clock = std::chrono::steady_clock;

    /// Must be called with nullptr before `context` is destroyed.
    void SetContext(duckdb::ClientContext* context);

    /// A positive `timeout` cancels the work after that time.
    void BeginWork(std::chrono::milliseconds timeout = {});
    void EndWork();

    /// Does nothing unless the connection is busy.
    void CancelWork();
    /// Also cancels all later work.
    void Terminate();
    /// While `is_deferred` is set, only Terminate interrupts DuckDB. Other cancellations apply to the work that
    /// follows.
    void DeferInterrupts(bool is_deferred);
    /// Returns query_canceled if the current work has been cancelled.
    [[nodiscard]] std::optional<SqlError> GetCancellationError() const;
    /// Throws that error.
    void CheckCancellation() const;

    /// Must be called periodically. It enforces the timeout, and repeats an interrupt, which DuckDB forgets when it
    /// starts a statement. Returns the instance if the connection has been busy since the previous call.
    duckdb::shared_ptr<duckdb::DatabaseInstance> Supervise();

private:
    enum class State : uint8_t { kIdle, kBusy, kCancelled, kTimedOut };

    void InterruptWork(State reason) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

    mutable Mutex mutex_;
    duckdb::ClientContext* context_ ABSL_GUARDED_BY(mutex_) = nullptr;
    State state_ ABSL_GUARDED_BY(mutex_) = State::kIdle;
    Clock::time_point deadline_ ABSL_GUARDED_BY(mutex_);
    bool is_supervised_ ABSL_GUARDED_BY(mutex_) = false;
    bool defers_interrupts_ ABSL_GUARDED_BY(mutex_) = false;
    bool is_terminated_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace splitplan
