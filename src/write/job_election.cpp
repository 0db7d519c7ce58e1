#include "write/job_election.hpp"

#include "transport/worker_client.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kProbeInterval(3);
constexpr std::chrono::seconds kProbeTimeout(15);

}  // namespace

JobElection::JobElection(Database& database, const NodeDirectory& workers, ChannelPool& channels, std::string job_name)
    : database_(database),
      workers_(workers),
      channels_(channels),
      job_name_(std::move(job_name)),
      election_(CreateElection()),
      probe_task_("probe of the object store", kProbeInterval,
                  [this] {
                      ProbeWorker();
                      database_.PinHead();
                      last_probe_time_ = Clock::now();
                  }),
      resignation_task_("resignation", kProbeInterval, [this] {
          if (!HasRecentProbe() || !HasRecentWorkerProbe()) {
              election_.exchange(CreateElection());  // The destruction of the previous one revokes its lease.
          }
      }) {}

bool JobElection::TryAcquireLeadership() {
    const auto election = election_.load();
    return HasRecentProbe() && (HasRecentWorkerProbe() ? election->TryAcquireLeadership() : !election->HasLeader());
}

void JobElection::ProbeWorker() {
    const auto workers = workers_.ListNodes();
    if (workers->empty()) {
        *worker_response_time_ = Clock::now();
        return;
    }
    if (worker_response_time_->load() < std::exchange(worker_request_time_, Clock::now())) {
        ++worker_index_;
    }
    // An idle connection has no keepalive, so only a response shows that the worker is reachable. A late one counts
    // too.
    WorkerClient(channels_, (*workers)[worker_index_ % workers->size()].address)
        .StartCall(proto::WorkerCall::PROBE, proto::ProbeWorkerRequest(),
                   [response_time = worker_response_time_](const proto::WorkerReply& reply) {
                       if (GetCallStatus(reply).ok()) {
                           *response_time = Clock::now();
                       }
                   });
}

bool JobElection::HasRecentWorkerProbe() const { return Clock::now() - worker_response_time_->load() < kProbeTimeout; }

bool JobElection::HasRecentProbe() const { return Clock::now() - last_probe_time_.load() < kProbeTimeout; }

std::shared_ptr<LeaderElection> JobElection::CreateElection() const {
    return std::make_shared<LeaderElection>(database_.GetCatalog().GetClient(), job_name_);
}

}  // namespace splitplan
