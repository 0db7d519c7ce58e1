#include "coordinator/write_timeout.hpp"

#include <absl/cleanup/cleanup.h>

namespace splitplan {

WriteTimeout::WriteTimeout(std::chrono::seconds timeout)
    : timeout_(timeout), cancellation_task_("write timeout", std::chrono::seconds(1), [this] { CancelLateWrites(); }) {}

bool WriteTimeout::RunWrite(grpc::ServerContext& context, const std::function<bool()>& write) {
    std::unique_lock lock(mutex_);
    const auto position =
        writes_.insert(writes_.end(), {.context = &context, .deadline = std::chrono::steady_clock::now() + timeout_});
    lock.unlock();
    const absl::Cleanup end_write = [&] {
        lock.lock();
        writes_.erase(position);
    };
    return write();
}

void WriteTimeout::CancelLateWrites() {
    const std::scoped_lock lock(mutex_);
    for (const PendingWrite& write : writes_) {
        if (write.deadline <= std::chrono::steady_clock::now()) {
            write.context->TryCancel();
        }
    }
}

}  // namespace splitplan
