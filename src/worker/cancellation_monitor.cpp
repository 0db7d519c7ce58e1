#include "worker/cancellation_monitor.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};
/// Each check is a system call, so a busy worker checks a call only at some of the polls.
constexpr size_t kMinCallsPerPoll = 16;
constexpr size_t kMaxPollsPerCheck = 8;

}  // namespace

CancellationMonitor::Registration::Registration(CancellationMonitor& monitor, const grpc::ServerContext& context,
                                                std::function<void()> on_cancelled)
    : monitor_(monitor) {
    const std::scoped_lock lock(monitor_.mutex_);
    position_ =
        monitor_.calls_.insert(monitor_.calls_.end(), {.context = &context, .on_cancelled = std::move(on_cancelled)});
}

CancellationMonitor::Registration::~Registration() {
    const std::scoped_lock lock(monitor_.mutex_);
    monitor_.calls_.erase(position_);
}

CancellationMonitor::CancellationMonitor()
    : polling_task_("cancellation monitor", kPollInterval, [this] { PollCalls(); }) {}

void CancellationMonitor::PollCalls() {
    const std::scoped_lock lock(mutex_);
    for (size_t count = std::min(calls_.size(), kMinCallsPerPoll + (calls_.size() / kMaxPollsPerCheck)); count > 0;
         --count) {
        calls_.splice(calls_.end(), calls_, calls_.begin());
        if (Call& call = calls_.back(); call.on_cancelled && call.context->IsCancelled()) {
            std::exchange(call.on_cancelled, nullptr)();
        }
    }
}

}  // namespace splitplan
