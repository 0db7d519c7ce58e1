#include "catalog/commit_queue.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using etcdserverpb::KeyValue;

constexpr auto kLeaseTtl = 4s;
constexpr auto kPollIntervalPerPosition = 20ms;

}  // namespace

bool CommitQueue::IsContended() { return catalog_.GetClient().CountKeys(MakePrefixRange(key_prefix_)) > 0; }

void CommitQueue::AcquireLockIfContended() {
    if (!lease_ && IsContended()) {
        AcquireLock();
    }
}

void CommitQueue::AcquireLock(std::chrono::milliseconds stall_timeout) {
    if (!lease_) {
        lease_ = std::make_unique<RenewedLease>(catalog_.GetClient(), kLeaseTtl);
        try {
            catalog_.GetClient().PutValue(key_prefix_ + std::to_string(lease_->GetId()), "", lease_->GetId());
        } catch (const Error& error) {
            // The caller would mistake this for the end of the writer's lease.
            if (error.GetCode() != ErrorCode::kLeaseExpired) {
                throw;
            }
        }
    }
    std::optional<uint64_t> previous_head_id;
    std::chrono::steady_clock::time_point next_check_time;
    while (const int64_t position = ReadPosition()) {
        if (const auto now = std::chrono::steady_clock::now(); now >= next_check_time) {
            const uint64_t head_id = catalog_.ReadHead().head.value_or(proto::CommitRecord()).snapshot().snapshot_id();
            if (std::exchange(previous_head_id, head_id) == head_id) {
                return;
            }
            next_check_time = now + stall_timeout * position;
        }
        check_cancellation_();
        std::this_thread::sleep_for(position * kPollIntervalPerPosition);
    }
}

int64_t CommitQueue::ReadPosition() {
    const auto response =
        catalog_.GetClient().RunTransaction(EtcdTransaction().ReadRange(MakePrefixRange(key_prefix_)));
    const auto& entries = response.responses().at(0).response_range().kvs();
    const auto own_entry = std::ranges::find(entries, lease_->GetId(), &KeyValue::lease);
    return std::ranges::count_if(entries, [&](const KeyValue& entry) {
        return own_entry != entries.end() && entry.mod_revision() < own_entry->mod_revision();
    });
}

}  // namespace splitplan
