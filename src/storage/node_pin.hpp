// The one catalog pin that protects all the snapshots in use in a process.
#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "catalog/catalog.hpp"
#include "catalog/renewed_lease.hpp"

namespace splitplan {

inline constexpr const char* kNodeHolderPrefix = "node:";
inline constexpr const char* kUserHolderPrefix = "user:";

/// A pin protects its snapshot and all later ones, so a query on the head needs no catalog write. Invariant: the pin
/// does not advance past a Hold. Each position of the pin has its own lease, so a write with an unknown outcome
/// leaves nothing behind for longer than the pin's TTL. Thread-safe.
class NodePin {
public:
    /// Counts one use of a snapshot. Must not outlive its NodePin.
    class Hold {
    public:
        Hold(NodePin& pin, uint64_t snapshot_id);
        Hold(const Hold&) = delete;
        Hold& operator=(const Hold&) = delete;
        ~Hold();

    private:
        NodePin& pin_;
        std::multiset<uint64_t>::iterator entry_;
    };

    NodePin(Catalog& catalog, std::string holder);

    /// Returns the key of the pin, which the catalog lacks before ReplaceLostPin and after its lease expires.
    PinKey GetKey();
    /// Pins the horizon, unless the pin has moved since GetKey returned `lost_key`.
    void ReplaceLostPin(const PinKey& lost_key);
    /// Extends the protection down to `snapshot_id`, which must have a Hold. Returns false if it is below the horizon.
    bool LowerPin(uint64_t snapshot_id);
    /// Moves the pin up to the oldest snapshot that it protects for a Hold.
    void AdvancePin();

private:
    /// Returns null if `snapshot_id` is below the horizon.
    std::unique_ptr<RenewedLease> CreatePin(uint64_t snapshot_id);
    /// Requires move_mutex_. Returns false if `snapshot_id` is below the horizon.
    bool MovePin(uint64_t snapshot_id);
    /// Requires mutex_.
    [[nodiscard]] uint64_t GetOldestProtectedHold() const;

    Catalog& catalog_;
    std::string holder_;

    std::mutex move_mutex_;  ///< Held across catalog calls; guards lease_. Acquired before mutex_.
    std::unique_ptr<RenewedLease> lease_;

    std::mutex mutex_;
    PinKey key_;
    std::multiset<uint64_t> held_snapshot_ids_;

    PeriodicTask renewal_task_;
};

}  // namespace splitplan
