#include "coordinator/scheduler/worker_client.hpp"

#include <algorithm>
#include <unordered_map>

#include "base/digest.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{50};
// Long, so that a paused worker becomes responsive as soon as it resumes and answers the pending probe.
constexpr std::chrono::minutes kCallTimeout{5};

using CallbackStub = proto::WorkerService::StubInterface::async_interface;

bool IsSameWorker(const NodeDescription& left, const NodeDescription& right) {
    return left.name == right.name && left.address == right.address && left.thread_count == right.thread_count;
}

}  // namespace

WorkerClient::WorkerClient(NodeDescription description, ChannelPool& channels, std::chrono::milliseconds probe_timeout)
    : description_(std::move(description)),
      probe_timeout_(probe_timeout),
      name_hash_(ComputeChecksum(description_.name)),
      channel_(channels.GetChannel(description_.address)),
      stub_(proto::WorkerService::NewStub(channel_)) {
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
    return now - std::min(now, unresponsive_since_.load());
}

void WorkerClient::MarkUnresponsive() { SetUnresponsiveNoLaterThan(SchedulerClock::now()); }

void WorkerClient::StartProbe(SchedulerClock::time_point now) {
    auto probe_time = next_probe_time_.load();
    if (now < probe_time || !next_probe_time_.compare_exchange_strong(probe_time, SchedulerClock::time_point::max())) {
        return;
    }
    SetUnresponsiveNoLaterThan(now + probe_timeout_);
    // A release of no queries needs no CPU slot, so a busy worker answers it at once.
    StartCall(&CallbackStub::ReleaseQueries, proto::ReleaseQueriesRequest(), [this](bool is_ok) {
        if (is_ok) {
            unresponsive_since_ = SchedulerClock::time_point::max();
        } else {
            MarkUnresponsive();
        }
        next_probe_time_ = SchedulerClock::now() + kProbeInterval;
    });
}

void WorkerClient::ReleaseQuery(const std::string& query_id) {
    proto::ReleaseQueriesRequest request;
    request.add_query_ids(query_id);
    StartCall(&CallbackStub::ReleaseQueries, std::move(request));  // After a failure, the units expire on the worker.
}

void WorkerClient::WarmCache(proto::WarmCacheRequest request) {
    StartCall(&CallbackStub::WarmCache, std::move(request));
}

void WorkerClient::SetUnresponsiveNoLaterThan(SchedulerClock::time_point time) {
    auto current = unresponsive_since_.load();
    while (time < current && !unresponsive_since_.compare_exchange_weak(current, time)) {
    }
}

uint32_t CountThreads(const WorkerList& workers) {
    uint32_t thread_count = 0;
    for (const auto& worker : workers) {
        thread_count += worker->GetDescription().thread_count;
    }
    return thread_count;
}

std::vector<uint64_t> ListNameHashes(const WorkerList& workers) {
    std::vector<uint64_t> hashes(workers.size());
    std::ranges::transform(workers, hashes.begin(), &WorkerClient::GetNameHash);
    return hashes;
}

WorkerPool::WorkerPool(std::function<Membership()> get_membership, ChannelPool& channels,
                       std::chrono::milliseconds probe_timeout)
    : get_membership_(std::move(get_membership)), channels_(channels), probe_timeout_(probe_timeout) {}

WorkerList SelectUsableWorkers(const WorkerList& workers) {
    const auto now = SchedulerClock::now();
    WorkerList responsive_workers;
    for (const auto& worker : workers) {
        if (worker->IsResponsive(now)) {
            responsive_workers.push_back(worker);
        } else {
            worker->StartProbe(now);
        }
    }
    return responsive_workers.empty() ? workers : responsive_workers;
}

std::shared_ptr<const WorkerList> WorkerPool::ListRegisteredWorkers() {
    const std::scoped_lock lock(mutex_);
    Membership membership = get_membership_();
    if (membership == membership_) {
        return workers_;
    }
    std::unordered_map<std::string, std::shared_ptr<WorkerClient>> known_workers;
    for (const auto& worker : *workers_) {
        known_workers[worker->GetDescription().name] = worker;
    }
    WorkerList workers;
    for (const NodeDescription& description : *membership) {
        const auto& known_worker = known_workers[description.name];
        const bool is_unchanged = known_worker && IsSameWorker(known_worker->GetDescription(), description);
        workers.push_back(is_unchanged ? known_worker
                                       : std::make_shared<WorkerClient>(description, channels_, probe_timeout_));
    }
    membership_ = std::move(membership);
    workers_ = std::make_shared<WorkerList>(std::move(workers));
    return workers_;
}

}  // namespace splitplan
