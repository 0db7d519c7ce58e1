#include "coordinator/write/job_election.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kProbeInterval(3);
constexpr std::chrono::seconds kProbeTimeout(15);

}  // namespace

JobElection::JobElection(Database& database, std::string job_name)
    : database_(database),
      job_name_(std::move(job_name)),
      election_(CreateElection()),
      probe_task_("probe of the object store", kProbeInterval,
                  [this] {
                      database_.PinHead();
                      last_probe_time_ = Clock::now();
                  }),
      resignation_task_("resignation", kProbeInterval, [this] {
          if (!HasRecentProbe()) {
              election_.exchange(CreateElection());  // The destruction of the previous one revokes its lease.
          }
      }) {}

bool JobElection::TryAcquireLeadership() { return HasRecentProbe() && election_.load()->TryAcquireLeadership(); }

bool JobElection::HasRecentProbe() const { return Clock::now() - last_probe_time_.load() < kProbeTimeout; }

std::shared_ptr<LeaderElection> JobElection::CreateElection() const {
    return std::make_shared<LeaderElection>(database_.GetCatalog().GetClient(), job_name_);
}

}  // namespace splitplan
