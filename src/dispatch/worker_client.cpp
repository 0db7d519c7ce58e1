#include "dispatch/worker_client.hpp"

#include <algorithm>
#include <cmath>

#include "base/digest.hpp"

namespace splitplan {
namespace {

constexpr SchedulerClock::duration kMinLatency = std::chrono::milliseconds(5);
/// Also the probe timeout without a connection, which must allow for a TLS handshake with a busy worker.
constexpr SchedulerClock::duration kMaxLatency = std::chrono::seconds(2);
constexpr std::chrono::duration<double> kBacklogSmoothingTime{0.25};
constexpr std::chrono::duration<double> kBacklogDecayTime{2};
constexpr auto kNever = SchedulerClock::time_point::max();
// Long, so that a paused worker becomes responsive as soon as it resumes and answers the pending probe.
constexpr std::chrono::minutes kCallTimeout{5};

using CallbackStub = proto::WorkerService::StubInterface::async_interface;

SchedulerClock::duration GetMinProbeInterval(std::chrono::milliseconds probe_timeout) {
    return std::min(probe_timeout, kLargeClusterProbeTimeout) / 3;
}

}  // namespace

WorkerClient::WorkerClient(NodeDescription description, ChannelPool& channels, std::chrono::milliseconds probe_timeout)
    : description_(std::move(description)),
      name_hash_(ComputeChecksum(description_.name)),
      channel_(channels.GetChannel(description_.address)),
      stub_(proto::WorkerService::NewStub(channel_)),
      probe_timeout_(probe_timeout) {
    description_.thread_count = std::max(description_.thread_count, 1U);
}

template <typename AsyncStub, typename Request, typename Response>
void WorkerClient::StartCall(void (AsyncStub::*method)(grpc::ClientContext*, const Request*, Response*,
                                                       std::function<void(grpc::Status)>),
                             Request request, std::function<void(bool is_ok)> on_done) {
    struct Call {
        grpc::ClientContext context;
        Request request;
        Response response;
    };
    const auto call = std::make_shared<Call>();
    call->request = std::move(request);
    call->context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
    (stub_->async()->*method)(&call->context, &call->request, &call->response,
                              [call, self = shared_from_this(),
                               on_done = std::move(on_done)](const grpc::Status& status) { on_done(status.ok()); });
}

bool WorkerClient::IsConnected() const { return channel_->GetState(false) == GRPC_CHANNEL_READY; }

SchedulerClock::duration WorkerClient::GetUnresponsiveDuration(SchedulerClock::time_point now) const {
    return now - std::min(now, GetResponseDeadline(now));
}

bool WorkerClient::HasOverdueProbe(SchedulerClock::time_point now) const {
    return now >= unresponsive_since_.load() && !has_failed_call_;
}

void WorkerClient::MarkUnresponsive(const std::shared_ptr<WorkerClient>& relay, bool is_stall) {
    scanned_row_groups_.ClearRowGroups();  // The worker may be restarting.
    const std::scoped_lock lock(mutex_);
    unresponsive_since_ = std::min(unresponsive_since_.load(), SchedulerClock::now());
    has_failed_call_ = has_failed_call_ || !is_stall;
    probing_relay_ = relay;
}

void WorkerClient::SetProbeTimeout(std::chrono::milliseconds probe_timeout) { probe_timeout_ = probe_timeout; }

void WorkerClient::RecordResponse(SchedulerClock::duration latency) {
    const std::scoped_lock lock(mutex_);
    const auto previous = typical_latency_.load();
    typical_latency_ = std::clamp(std::clamp(latency, previous * 2 / 3, previous * 3 / 2), kMinLatency, kMaxLatency);
    has_failed_call_ = false;
    if (next_probe_time_.load() == kNever) {
        unresponsive_since_ = SchedulerClock::now() + GetProbeTimeout();
    } else {
        unresponsive_since_ = kNever;
        next_probe_time_ = SchedulerClock::now() + GetProbeInterval();
    }
}

void WorkerClient::RecordFinishedTask(uint32_t backlog, SchedulerClock::time_point now) {
    const std::scoped_lock lock(mutex_);
    const auto interval = now - std::min(now, last_task_time_.exchange(now));
    backlog_ = std::lerp(backlog, backlog_.load(), std::exp(-interval / kBacklogSmoothingTime));
}

double WorkerClient::EstimateBacklog(SchedulerClock::time_point now) const {
    return backlog_ / std::max(1.0, (now - last_task_time_.load()) / kBacklogDecayTime);
}

void WorkerClient::StartProbe(SchedulerClock::time_point now) {
    std::shared_ptr<WorkerClient> relay;
    {
        const std::scoped_lock lock(mutex_);
        if (now < next_probe_time_.load()) {
            return;
        }
        next_probe_time_ = kNever;
        relay = probing_relay_.lock();
        unresponsive_since_ = std::min(unresponsive_since_.load(), SchedulerClock::now() + GetProbeTimeout());
    }
    // A release of no queries needs no CPU slot, so a busy worker answers it at once.
    proto::ReleaseQueriesRequest request;
    WorkerClient* callee = this;
    if (relay && relay.get() != this && relay->IsResponsive(now)) {
        request.set_probed_address(description_.address);
        callee = relay.get();
    }
    callee->StartCall(
        &CallbackStub::ReleaseQueries, std::move(request), [this, self = shared_from_this(), callee, now](bool is_ok) {
            const std::scoped_lock lock(mutex_);
            if (is_ok || !callee->IsConnected()) {
                probing_relay_.reset();
            }
            // A longer delay is a pause, and says nothing about the next probe.
            if (const auto latency = SchedulerClock::now() - now; is_ok && latency < kMaxLatency / 2) {
                max_probe_latency_ = std::max(latency, max_probe_latency_ * 63 / 64);
            }
            if (!is_ok) {
                join_time_ = SchedulerClock::now();
            }
            has_failed_call_ = !is_ok;
            unresponsive_since_ = is_ok ? kNever : std::min(unresponsive_since_.load(), SchedulerClock::now());
            next_probe_time_ =
                SchedulerClock::now() + (is_ok ? GetProbeInterval() : GetMinProbeInterval(probe_timeout_));
        });
}

bool WorkerClient::IsCallStalled(SchedulerClock::time_point start_time, SchedulerClock::time_point now) {
    if (now - start_time >= std::max(2 * typical_latency_.load(), GetMinProbeInterval(probe_timeout_) / 2) ||
        !IsResponsive(now)) {
        StartProbe(now);
    }
    return !IsResponsive(now);
}

void WorkerClient::ReleaseQueries(proto::ReleaseQueriesRequest request) {
    StartCall(&CallbackStub::ReleaseQueries, std::move(request));
}

void WorkerClient::WarmCache(proto::WarmCacheRequest request) {
    StartCall(&CallbackStub::WarmCache, std::move(request));
}

SchedulerClock::time_point WorkerClient::GetResponseDeadline(SchedulerClock::time_point now) const {
    const auto deadline = unresponsive_since_.load();
    const bool is_extended = deadline != kNever && now < extension_end_time_.load() && !has_failed_call_;
    return is_extended ? deadline + kProbeTimeoutExtension : deadline;
}

SchedulerClock::duration WorkerClient::GetProbeInterval() const {
    return std::max(GetMinProbeInterval(probe_timeout_), 2 * typical_latency_.load());
}

SchedulerClock::duration WorkerClient::GetProbeTimeout() const {
    return std::max<SchedulerClock::duration>(
        {probe_timeout_.load(), 3 * max_probe_latency_, IsConnected() ? typical_latency_.load() : kMaxLatency});
}

}  // namespace splitplan
