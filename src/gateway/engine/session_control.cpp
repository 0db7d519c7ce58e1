#include "gateway/engine/session_control.hpp"

namespace splitplan {

void SessionControl::SetContext(duckdb::ClientContext* context) {
    const MutexLock lock(mutex_);
    context_ = context;
}

void SessionControl::BeginWork(std::chrono::milliseconds timeout) {
    const MutexLock lock(mutex_);
    state_ = is_terminated_ ? State::kCancelled : State::kBusy;
    deadline_ = timeout.count() > 0 ? Clock::now() + timeout : Clock::time_point::max();
    is_supervised_ = false;
}

void SessionControl::EndWork() {
    const MutexLock lock(mutex_);
    // An interrupt that came too late must not fail an open cursor.
    if (std::exchange(state_, State::kIdle) > State::kBusy && context_ != nullptr) {
        context_->interrupted = false;
    }
}

void SessionControl::CancelWork() {
    const MutexLock lock(mutex_);
    InterruptWork(State::kCancelled);
}

void SessionControl::Terminate() {
    const MutexLock lock(mutex_);
    is_terminated_ = true;
    InterruptWork(State::kCancelled);
}

void SessionControl::DeferInterrupts(bool is_deferred) {
    const MutexLock lock(mutex_);
    defers_interrupts_ = is_deferred;
    if (is_deferred && state_ > State::kBusy && !is_terminated_ && context_ != nullptr) {
        context_->interrupted = false;
    }
}

std::optional<SqlError> SessionControl::GetCancellationError() const {
    const MutexLock lock(mutex_);
    if (state_ <= State::kBusy) {
        return std::nullopt;
    }
    return SqlError(sqlstate::kQueryCanceled, "canceling statement due to {}",
                    state_ == State::kTimedOut ? "statement timeout" : "user request");
}

void SessionControl::CheckCancellation() const {
    if (const auto error = GetCancellationError()) {
        throw SqlError(*error);
    }
}

duckdb::shared_ptr<duckdb::DatabaseInstance> SessionControl::Supervise() {
    const MutexLock lock(mutex_);
    if (state_ > State::kBusy || Clock::now() > deadline_) {
        InterruptWork(state_ > State::kBusy ? state_ : State::kTimedOut);
    }
    return std::exchange(is_supervised_, true) && state_ == State::kBusy && context_ != nullptr ? context_->db
                                                                                                : nullptr;
}

void SessionControl::InterruptWork(State reason) {
    if (state_ != State::kIdle) {
        state_ = reason;
        if (context_ != nullptr && (is_terminated_ || !defers_interrupts_)) {
            context_->Interrupt();
        }
    }
}

}  // namespace splitplan
