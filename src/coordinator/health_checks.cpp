#include "coordinator/health_checks.hpp"

#include <algorithm>
#include <random>

#include "base/error.hpp"
#include "base/mutex.hpp"
#include "base/parallel_loop.hpp"
#include "base/starvation_monitor.hpp"
#include "object_store/http_client.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

/// Passes if a linearizable read of the catalog succeeds. See journal/failover.md.
class CatalogCheck final : public HealthCheck {
public:
    explicit CatalogCheck(EtcdClient& client)
        : HealthCheck({.name = "catalog",
                       .fault_description = "the catalog answers another coordinator, but not this one",
                       .is_essential = true,
                       .round_interval = 100ms,
                       .peer_timeout = 1s}),
          client_(client) {}

    bool SuspectFault() override { return std::chrono::steady_clock::now() - client_.GetLastSuccessTime() >= 1s; }

    proto::HealthReport ReportHealth() override {
        if (!client_.ProbeMembers(kReadTimeout)) {
            throw Error(ErrorCode::kUnavailable, "the coordinator cannot read the catalog within timeout={}",
                        kReadTimeout);
        }
        return {};
    }

    bool ConfirmFault(const proto::HealthReport& /*peer_report*/, Duration peer_latency) override {
        // An overload of this node or of the catalog also delays the peer's answer, and so extends the timeout.
        const auto timeout = kReadTimeout + (4 * peer_latency);
        const auto success_time = client_.GetLastSuccessTime();
        for (int read_index = 0; read_index < kReadCount; ++read_index) {
            if (!SuspectFault() || client_.ProbeMembers(timeout) || client_.GetLastSuccessTime() != success_time) {
                return false;
            }
        }
        return true;
    }

private:
    static constexpr auto kReadTimeout = 750ms;
    /// A pause of this process can make one read time out.
    static constexpr int kReadCount = 2;

    EtcdClient& client_;
};

/// Passes unless other processes or the hypervisor keep this one from running. Its own load does not count.
class CpuCheck final : public HealthCheck {
public:
    explicit CpuCheck(uint32_t core_count)
        : HealthCheck({.name = "cpu",
                       .fault_description = "this coordinator waits far longer for a core than another",
                       .round_interval = 250ms,
                       .peer_timeout = 1s,
                       // Each return of a coordinator that is still starved delays some queries.
                       .recovery_delay = 3s}),
          monitor_(core_count) {}

    bool SuspectFault() override { return monitor_.IsStarved(); }

    proto::HealthReport ReportHealth() override {
        proto::HealthReport report;
        report.set_scheduling_delay_microseconds(monitor_.GetSchedulingDelay().count());
        report.set_core_share(monitor_.MeasureCoreShare());
        return report;
    }

    /// An idle peer wakes promptly even on a host that is just as contended, so its share must be larger too.
    bool ConfirmFault(const proto::HealthReport& peer_report, Duration /*peer_latency*/) override {
        constexpr double kMinShareRatio = 3;
        return monitor_.IsStarved(std::chrono::microseconds(peer_report.scheduling_delay_microseconds())) &&
               peer_report.core_share() >= kMinShareRatio * monitor_.GetCoreShare();
    }

private:
    StarvationMonitor monitor_;
};

/// Tests whether any host of one role accepts TCP connections. The kernels complete them, so the result does not depend
/// on the load of either process. Thread-safe.
class RoleProbe {
public:
    /// Tries the preferred one of `addresses`, and after a failed call a few others too. Returns true for no addresses.
    bool ProbeAddresses(std::vector<std::string> addresses) {
        std::ranges::shuffle(addresses, std::minstd_rand(std::random_device()()));
        {
            const MutexLock lock(mutex_);
            if (const auto preferred = std::ranges::find(addresses, preferred_address_); preferred != addresses.end()) {
                std::iter_swap(addresses.begin(), preferred);
            }
            addresses.resize(std::min(addresses.size(), is_reachable_ ? 1 : kMaxProbedAddressCount));
        }
        std::atomic<const std::string*> reached_address = nullptr;
        RunParallelLoop(addresses.size(), kMaxProbedAddressCount, [&](size_t index) {
            if (CanConnect(addresses[index], kConnectionTimeout)) {
                reached_address = &addresses[index];
            }
        });
        const MutexLock lock(mutex_);
        is_reachable_ = reached_address != nullptr;
        if (is_reachable_) {
            preferred_address_ = *reached_address;
        }
        return is_reachable_ || addresses.empty();
    }

    /// Returns the address that accepted the last ProbeAddresses, if it accepts another connection.
    [[nodiscard]] std::optional<std::string> ConfirmAddress() const {
        std::optional<std::string> address;
        if (const MutexLock lock(mutex_); is_reachable_) {
            address = preferred_address_;
        }
        return address && CanConnect(*address, kConnectionTimeout) ? address : std::nullopt;
    }

    void SetPreferredAddress(const std::string& address) {
        const MutexLock lock(mutex_);
        if (!is_reachable_) {
            preferred_address_ = address;
        }
    }

private:
    /// Allows for one retransmission of the SYN.
    static constexpr auto kConnectionTimeout = 2s;
    static constexpr size_t kMaxProbedAddressCount = 4;

    mutable Mutex mutex_;
    std::string preferred_address_ ABSL_GUARDED_BY(mutex_);
    bool is_reachable_ ABSL_GUARDED_BY(mutex_) = false;
};

/// Passes if one worker and one endpoint of the object store accept new connections.
class NetworkCheck final : public HealthCheck {
public:
    NetworkCheck(const proto::NodeConfig& config, const NodeDirectory& workers)
        : HealthCheck({.name = "network",
                       .fault_description =
                           "another coordinator reaches the workers and the object store, but this one does not",
                       .round_interval = 2s,
                       .peer_timeout = 5s,
                       // Every round but the first fails on an address that the peer has just reached, so the end of an
                       // outage cannot count.
                       .round_count = 3}),
          config_(config),
          workers_(workers) {}

    bool SuspectFault() override {
        std::vector<std::string> worker_addresses;
        std::ranges::transform(*workers_.ListNodes(), std::back_inserter(worker_addresses), &NodeDescription::address);
        const auto& endpoints = config_.object_store().endpoints();
        return !worker_probe_.ProbeAddresses(std::move(worker_addresses)) ||
               !object_store_probe_.ProbeAddresses({endpoints.begin(), endpoints.end()});
    }

    proto::HealthReport ReportHealth() override {
        const auto worker_address = worker_probe_.ConfirmAddress();
        const auto endpoint = worker_address ? object_store_probe_.ConfirmAddress() : std::nullopt;
        if (!worker_address || !endpoint) {
            throw Error(ErrorCode::kUnavailable, "{} cannot connect to a worker and the object store", config_.name());
        }
        proto::HealthReport report;
        report.set_worker_address(*worker_address);
        report.set_object_store_endpoint(*endpoint);
        return report;
    }

    bool ConfirmFault(const proto::HealthReport& peer_report, Duration /*peer_latency*/) override {
        worker_probe_.SetPreferredAddress(peer_report.worker_address());
        object_store_probe_.SetPreferredAddress(peer_report.object_store_endpoint());
        return true;
    }

private:
    const proto::NodeConfig& config_;
    const NodeDirectory& workers_;
    RoleProbe worker_probe_;
    RoleProbe object_store_probe_;
};

}  // namespace

std::vector<std::unique_ptr<HealthCheck>> CreateHealthChecks(const proto::NodeConfig& config,
                                                             EtcdClient& catalog_client, const NodeDirectory& workers,
                                                             uint32_t core_count) {
    std::vector<std::unique_ptr<HealthCheck>> checks;
    checks.push_back(std::make_unique<CatalogCheck>(catalog_client));
    checks.push_back(std::make_unique<CpuCheck>(core_count));
    checks.push_back(std::make_unique<NetworkCheck>(config, workers));
    return checks;
}

}  // namespace splitplan
