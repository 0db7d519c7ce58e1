#include "storage/node_pin.hpp"

#include "catalog/pin_timers.hpp"
#include "storage/fault_point.hpp"

namespace splitplan {

NodePin::Hold::Hold(NodePin& pin, uint64_t snapshot_id) : pin_(pin) {
    const std::scoped_lock lock(pin_.mutex_);
    entry_ = pin_.held_snapshot_ids_.insert(snapshot_id);
}

NodePin::Hold::~Hold() {
    const std::scoped_lock lock(pin_.mutex_);
    pin_.held_snapshot_ids_.erase(entry_);
}

NodePin::NodePin(Catalog& catalog, std::string holder)
    : catalog_(catalog),
      holder_(std::move(holder)),
      renewal_task_("pin renewal", std::chrono::milliseconds(catalog.GetLeaseTtl()) / 4, [this] {
          if (const LeaseId lease_id = GetKey().lease_id; lease_id != 0) {
              RenewPin(catalog_.GetClient(), lease_id, catalog_.GetLeaseTtl());
          }
      }) {}

PinKey NodePin::GetKey() {
    const std::scoped_lock lock(mutex_);
    return key_;
}

void NodePin::ReplaceLostPin(const PinKey& lost_key) {
    if (GetKey() != lost_key) {
        return;  // Queries must not wait for a concurrent move to finish.
    }
    const std::scoped_lock move_lock(move_mutex_);
    if (GetKey() == lost_key) {
        MovePin(catalog_.ReadHorizon());
    }
}

bool NodePin::LowerPin(uint64_t snapshot_id) {
    if (GetKey().snapshot_id <= snapshot_id) {
        return true;
    }
    const std::scoped_lock move_lock(move_mutex_);
    return GetKey().snapshot_id <= snapshot_id || MovePin(snapshot_id);
}

void NodePin::AdvancePin() {
    const std::scoped_lock move_lock(move_mutex_);
    std::unique_ptr<RenewedLease> lease;  // Revoked after mutex_ is released.
    std::unique_lock lock(mutex_);
    const uint64_t snapshot_id = GetOldestProtectedHold();
    if (snapshot_id == key_.snapshot_id) {
        return;
    }
    lock.unlock();
    lease = CreatePin(snapshot_id);
    ReachFaultPoint("pin.before_advance");
    lock.lock();
    // A Hold created during the catalog calls relies on the current pin.
    if (lease && GetOldestProtectedHold() >= snapshot_id) {
        key_ = {.snapshot_id = snapshot_id, .lease_id = lease->GetId()};
        lease_.swap(lease);
    }
}

std::unique_ptr<RenewedLease> NodePin::CreatePin(uint64_t snapshot_id) {
    auto lease = std::make_unique<RenewedLease>(catalog_.GetClient(), catalog_.GetPinLeaseTtl());
    if (!catalog_.CreatePin({.snapshot_id = snapshot_id, .lease_id = lease->GetId()}, holder_)) {
        return nullptr;
    }
    return lease;
}

bool NodePin::MovePin(uint64_t snapshot_id) {
    std::unique_ptr<RenewedLease> lease = CreatePin(snapshot_id);
    if (!lease) {
        return false;
    }
    const std::scoped_lock lock(mutex_);
    key_ = {.snapshot_id = snapshot_id, .lease_id = lease->GetId()};
    lease_.swap(lease);
    return true;
}

uint64_t NodePin::GetOldestProtectedHold() const {
    const auto hold = held_snapshot_ids_.lower_bound(key_.snapshot_id);
    return hold == held_snapshot_ids_.end() ? key_.snapshot_id : *hold;
}

}  // namespace splitplan
