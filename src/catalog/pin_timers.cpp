#include "catalog/pin_timers.hpp"

#include <algorithm>
#include <format>
#include <ranges>

#include "base/digest.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using etcdserverpb::Compare;
using std::chrono::milliseconds;

/// It is outside `database/`, so the leases of a database that was cleared end too.
constexpr const char* kTimerPrefix = "pin_timers/";
/// Sorts before every other value. No renewal replaces it.
constexpr const char* kExpiredValue = "0";
constexpr size_t kNonceBytes = 8;

std::string MakeTimerKey(LeaseId lease_id) { return std::format("{}{:016x}", kTimerPrefix, lease_id); }

std::string FormatTimerValue(milliseconds remaining_time) {
    return remaining_time > 0ms ? std::format("{} {}", remaining_time.count(), GenerateRandomId(kNonceBytes))
                                : kExpiredValue;
}

}  // namespace

void PutPinTimer(EtcdTransaction& transaction, LeaseId lease_id, std::chrono::seconds ttl) {
    transaction.PutValue(MakeTimerKey(lease_id), FormatTimerValue(ttl), lease_id);
}

bool RenewPin(EtcdClient& client, LeaseId lease_id, std::chrono::seconds ttl) {
    EtcdTransaction transaction;
    PutPinTimer(transaction.RequireValue(MakeTimerKey(lease_id), Compare::GREATER, kExpiredValue), lease_id, ttl);
    // A pin that an earlier release created has no timer.
    return (client.RunTransaction(transaction).succeeded() || !client.GetValue(MakeTimerKey(lease_id))) &&
           client.RenewLease(lease_id);
}

PinCountdown::PinCountdown(EtcdClient& client, std::chrono::seconds ttl)
    : client_(client),
      write_interval_(milliseconds(ttl) / 3),
      poll_interval_(std::clamp<milliseconds>(milliseconds(ttl) / 20, 100ms, 1s)),
      poll_task_("pin countdown", poll_interval_, [this] { PollTimers(); }) {}

void PinCountdown::PollTimers() {
    // A longer gap is an outage or a pause, during which renewals can have failed.
    const auto elapsed_time = std::min<Clock::duration>(Clock::now() - poll_end_time_, 2 * poll_interval_);
    std::map<LeaseId, Timer> timers;
    client_.ScanRange(MakePrefixRange(kTimerPrefix), [&](const etcdserverpb::KeyValue& entry) {
        Timer& timer = timers[entry.lease()] = {.lease_id = entry.lease(), .value = entry.value()};
        if (const auto known = timers_.find(entry.lease());
            known != timers_.end() && known->second.value == timer.value) {
            timer.elapsed_time = known->second.elapsed_time + elapsed_time;
        }
        return true;
    });
    timers_ = std::move(timers);
    for (Timer& timer : std::views::values(timers_)) {
        AdvanceTimer(timer);
    }
    poll_end_time_ = Clock::now();
}

void PinCountdown::AdvanceTimer(Timer& timer) {
    const auto remaining_time =
        std::chrono::ceil<milliseconds>(milliseconds(std::stoll(timer.value)) - timer.elapsed_time);
    if (remaining_time > 0ms && timer.elapsed_time < write_interval_) {
        return;
    }
    const std::string key = MakeTimerKey(timer.lease_id);
    const std::string value = FormatTimerValue(remaining_time);
    EtcdTransaction transaction;
    transaction.RequireValue(key, Compare::EQUAL, timer.value).PutValue(key, value, timer.lease_id);
    if (!client_.RunTransaction(transaction).succeeded()) {
        return;
    }
    timer = {.lease_id = timer.lease_id, .value = value};
    if (value == kExpiredValue) {
        client_.RevokeLease(timer.lease_id);
    }
}

}  // namespace splitplan
