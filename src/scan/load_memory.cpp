#include "scan/load_memory.hpp"

namespace splitplan {

std::shared_ptr<void> LoadMemory::ReserveBytes(uint64_t byte_count) {
    if (byte_count < kMinLargeLoadBytes) {
        return nullptr;
    }
    std::unique_lock lock(mutex_);
    const uint64_t request_index = request_count_++;
    state_changed_.wait(lock, [&] {
        return admitted_count_ == request_index &&
               (reserved_bytes_ == 0 || reserved_bytes_ + byte_count <= capacity_bytes_);
    });
    ++admitted_count_;
    reserved_bytes_ += byte_count;
    state_changed_.notify_all();
    return {this, [byte_count](LoadMemory* memory) {
                const std::scoped_lock release_lock(memory->mutex_);
                memory->reserved_bytes_ -= byte_count;
                memory->state_changed_.notify_all();
            }};
}

std::shared_ptr<void> LoadMemory::ReserveAndFetch(uint64_t byte_count, const std::function<void()>& fetch) {
    const auto arrival_time = SharedOutage::Clock::now();
    auto reservation = ReserveBytes(byte_count);
    outage_.ThrowFailureSince(arrival_time);
    outage_.RunOperation(fetch);
    return reservation;
}

}  // namespace splitplan
