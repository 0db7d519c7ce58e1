#include "simulator/simulated_cluster.hpp"

#include <numbers>
#include <numeric>
#include <ranges>

#include "base/digest.hpp"

namespace splitplan {
namespace {

constexpr int kRowGroupsPerSegment = 4;
constexpr uint32_t kRowGroupRowCount = 1'000'000;
constexpr double kSlowHostPeriodSeconds = 10;
constexpr double kSlowHostSlowdown = 3;
constexpr double kStarvationSlowdown = 10;
constexpr double kMeanStealSeconds = 0.05;
constexpr double kMeanStallSeconds = 0.2;
constexpr double kMembershipLeaseSeconds = 5;
constexpr double kDelayMeasurementSeconds = 0.05;

}  // namespace

SimulatedCluster::SimulatedCluster(const SimulationOptions& options, EventQueue& events)
    : options_(options), events_(events) {
    const SchedulerOptions worker_options{.slot_count = options.thread_count,
                                          .max_started_task_count = options.max_started_task_count};
    const auto membership = std::make_shared<std::vector<NodeDescription>>();
    for (size_t index = 0; index < options.worker_count; ++index) {
        const double slowdown = std::lognormal_distribution(0.0, options.slowdown_deviation)(random_);
        hosts_.emplace_back(
            SimulatedWorker(events, worker_options, [=, this] { return slowdown * GetSlowdown(index); }));
        const std::string name = std::to_string(index);
        membership->push_back({.name = name, .address = name, .thread_count = options.thread_count});
        if (static_cast<double>(options.worker_count - index) <= options.stalling_host_share * options.worker_count) {
            // Pauses overlap, so the host runs for a share of exp(-pause / gap).
            StealCpu(hosts_.back(), kMeanStallSeconds / std::numbers::ln2, kMeanStallSeconds);
        } else if (options.steal_share > 0) {
            StealCpu(hosts_.back(), kMeanStealSeconds / options.steal_share, kMeanStealSeconds);
        }
    }
    membership_ = membership;
    const WorkerPool::Options pool_options{.get_membership = [this] { return membership_; },
                                           .max_fan_out = options.max_fan_out};
    while (coordinators_.size() < options.coordinator_count) {
        MeasureQueueDelay(
            coordinators_.emplace_back(std::to_string(coordinators_.size()), pool_options, events.GetTime()));
    }
    segments_.resize(1 + (hosts_.size() * options.thread_count * options.row_groups_per_thread / kRowGroupsPerSegment));
    SegmentList table;
    for (proto::Segment& segment : segments_) {
        segment.set_object_key(std::to_string(random_()));
        segment.set_row_count(uint64_t{kRowGroupsPerSegment} * kRowGroupRowCount);
        segment.mutable_row_group_row_counts()->resize(kRowGroupsPerSegment, kRowGroupRowCount);
        table.AddSegment(segment, nullptr);
    }
    const auto worker_hashes = ListNameHashes(*coordinators_.front().pool.ListRegisteredWorkers());
    for (const RowGroupReference& row_group : ListRowGroups(table)) {
        for (const size_t index :
             RankWorkers(row_group, worker_hashes) | std::views::take(options.cached_choice_count)) {
            hosts_[index].cached_row_groups.insert(row_group.placement_hash);
        }
    }
}

double SimulatedCluster::SumEvictedSeconds() const {
    double seconds = 0;
    for (const SimulatedHost& host : hosts_) {
        seconds += host.worker.GetEvictedSeconds();
    }
    return seconds;
}

double SimulatedCluster::SumBusySeconds() const {
    return std::transform_reduce(hosts_.begin(), hosts_.end(), 0.0, std::plus(),
                                 [](const SimulatedHost& host) { return host.worker.GetBusySeconds(); });
}

void SimulatedCluster::HandleMessage(SimulatedCoordinator& coordinator, std::function<void()> function) {
    coordinator.idle_time =
        std::max(coordinator.idle_time, events_.GetTime()) + ConvertSeconds(options_.message_seconds);
    events_.ScheduleEvent(coordinator.idle_time, std::move(function));
}

void SimulatedCluster::SendMessage(SimulatedHost& host, std::function<void()> function) {
    events_.ScheduleEventAfter(options_.network_seconds, [&host, function = std::move(function)]() mutable {
        if (host.fault != SimulatedFault::kKill) {
            host.worker.RunWhenResumed(std::move(function));
        }
    });
}

void SimulatedCluster::ProbeWorker(SimulatedCoordinator& coordinator, const std::shared_ptr<WorkerStatus>& worker) {
    if (!worker->TryStartProbe(/*is_connected=*/true, events_.GetTime())) {
        return;
    }
    const auto reply = [=, this, &coordinator](bool is_ok) {
        events_.ScheduleEventAfter(options_.network_seconds, [=, this, &coordinator] {
            HandleMessage(coordinator, [=, this] { worker->FinishProbe(is_ok, is_ok, events_.GetTime()); });
        });
    };
    HandleMessage(coordinator, [=, this] {
        if (SimulatedHost& host = GetHost(*worker); host.fault == SimulatedFault::kKill) {
            reply(false);
        } else {
            SendMessage(host, std::bind_front(reply, true));
        }
    });
}

void SimulatedCluster::WarmCaches(SimulatedCoordinator& coordinator, const ExecutableQuery& query) {
    for (const auto& [callee, request] : coordinator.warmer.SampleQuery(query, events_.GetTime())) {
        const std::string& address = request.forward_address();
        SimulatedHost& host = address.empty() ? GetHost(*callee) : hosts_[std::stoul(address)];
        double seconds = 0;
        for (const proto::Split& split : request.splits()) {
            for (uint32_t offset = 0; offset < split.row_group_count(); ++offset) {
                const uint64_t hash = ComputeChecksum(split.segment().object_key(), split.first_row_group() + offset);
                if (!host.cached_row_groups.contains(hash)) {
                    events_.ScheduleEventAfter(seconds += options_.store_seconds,
                                               [hash, &host] { host.cached_row_groups.insert(hash); });
                }
            }
        }
    }
}

void SimulatedCluster::InjectFault() {
    for (SimulatedHost& host : hosts_ | std::views::take(options_.faulty_worker_count)) {
        host.fault = options_.fault;
        if (host.fault == SimulatedFault::kPause || host.fault == SimulatedFault::kKill) {
            host.worker.PauseUntil(SchedulerTime::max());
        }
    }
    if (options_.fault == SimulatedFault::kKill) {
        events_.ScheduleEventAfter(kMembershipLeaseSeconds, [this] {
            membership_ = std::make_shared<std::vector<NodeDescription>>(
                membership_->begin() + options_.faulty_worker_count, membership_->end());
        });
    }
}

double SimulatedCluster::GetSlowdown(size_t host_index) const {
    if (hosts_[host_index].fault == SimulatedFault::kStarvation) {
        return kStarvationSlowdown;
    }
    const auto period_index = static_cast<uint64_t>(events_.GetElapsedSeconds() / kSlowHostPeriodSeconds);
    const uint64_t hash =
        ComputeRendezvousScore(ComputeRendezvousScore(period_index, options_.seed << 32U), host_index);
    return std::ldexp(hash, -64) < options_.slow_host_share ? kSlowHostSlowdown : 1;
}

void SimulatedCluster::StealCpu(SimulatedHost& host, double mean_gap_seconds, double mean_pause_seconds) {
    const double gap_seconds = std::exponential_distribution(1 / mean_gap_seconds)(random_);
    events_.ScheduleEventAfter(gap_seconds, [=, this, &host] {
        const double seconds = std::exponential_distribution(1 / mean_pause_seconds)(random_);
        host.worker.PauseUntil(events_.GetTime() + ConvertSeconds(seconds));
        StealCpu(host, mean_gap_seconds, mean_pause_seconds);
    });
}

void SimulatedCluster::MeasureQueueDelay(SimulatedCoordinator& coordinator) {
    events_.ScheduleEventAfter(kDelayMeasurementSeconds, [this, &coordinator] {
        events_.ScheduleEvent(coordinator.idle_time, [this, &coordinator, due_time = events_.GetTime()] {
            const SchedulerTime now = events_.GetTime();
            coordinator.admission.RecordQueueDelay(coordinator.pool.UpdateQueueDelay(now - due_time, now), now);
            MeasureQueueDelay(coordinator);
        });
    });
}

}  // namespace splitplan
