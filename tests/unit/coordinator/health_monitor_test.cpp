#include "coordinator/health_monitor.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "base/polling.hpp"
#include "rpc/server.hpp"
#include "unit/reserved_port.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

struct CheckSwitch {
    /// Returns once a whole round has run since the call.
    void WaitForRounds() const {
        const int initial_count = round_count;
        EXPECT_TRUE(WaitUntil([&] { return round_count >= initial_count + 5; }, 1min));
    }

    std::atomic<bool> is_failing = false;
    std::atomic<int> round_count = 0;
};

class SwitchedCheck final : public HealthCheck {
public:
    SwitchedCheck(std::string name, bool is_essential, CheckSwitch& state)
        : HealthCheck({.name = std::move(name),
                       .is_essential = is_essential,
                       .round_interval = 2ms,
                       .peer_timeout = 1min,
                       .round_count = 2}),
          state_(state) {}

    bool SuspectFault() override {
        ++state_.round_count;
        return state_.is_failing;
    }
    proto::HealthReport ReportHealth() override {
        if (state_.is_failing) {
            throw Error(ErrorCode::kUnavailable, "injected");
        }
        return {};
    }
    bool ConfirmFault(const proto::HealthReport& /*peer_report*/, Duration /*peer_latency*/) override {
        return state_.is_failing;
    }

private:
    CheckSwitch& state_;
};

struct MonitoredNode {
    MonitoredNode(const ReservedPort& port, const ReservedPort& peer_port)
        : monitor(
              MakeSecurity(), channels,
              [&] { return std::vector<NodeDescription>{{.name = "peer", .address = peer_port.GetAddress()}}; },
              CreateChecks()),
          server(StartInternalServer(port.GetAddress(), MakeSecurity(), {&monitor})) {}

    static proto::SecurityConfig MakeSecurity() {
        proto::SecurityConfig security;
        security.set_cluster_secret("secret");
        return security;
    }

    std::vector<std::unique_ptr<HealthCheck>> CreateChecks() {
        std::vector<std::unique_ptr<HealthCheck>> checks;
        checks.push_back(std::make_unique<SwitchedCheck>("catalog", /*is_essential=*/true, catalog));
        checks.push_back(std::make_unique<SwitchedCheck>("cpu", /*is_essential=*/false, cpu));
        checks.push_back(std::make_unique<SwitchedCheck>("network", /*is_essential=*/false, network));
        return checks;
    }

    [[nodiscard]] std::string GetFaultName() const {
        const HealthCheck::Options* fault = monitor.FindFault();
        return fault == nullptr ? "" : fault->name;
    }

    [[nodiscard]] bool WaitForFault(const std::string& name) const {
        return WaitUntil([&] { return GetFaultName() == name; }, 1min);
    }

    CheckSwitch catalog;
    CheckSwitch cpu;
    CheckSwitch network;
    ChannelPool channels{MakeSecurity()};
    HealthMonitor monitor;
    std::unique_ptr<grpc::Server> server;
};

class HealthMonitorTest : public testing::Test {
protected:
    std::array<ReservedPort, 2> ports_;
    MonitoredNode node_{ports_[0], ports_[1]};
    MonitoredNode peer_{ports_[1], ports_[0]};
};

TEST_F(HealthMonitorTest, HasAFaultOnlyWhileAPeerPassesTheCheck) {
    node_.cpu.is_failing = true;
    EXPECT_TRUE(node_.WaitForFault("cpu"));
    EXPECT_EQ(peer_.GetFaultName(), "");
    peer_.cpu.is_failing = true;
    EXPECT_TRUE(node_.WaitForFault(""));
    peer_.cpu.WaitForRounds();
    EXPECT_EQ(peer_.GetFaultName(), "");
}

TEST_F(HealthMonitorTest, EssentialFaultTakesPrecedenceAndLastsUntilTheCheckPasses) {
    node_.cpu.is_failing = node_.catalog.is_failing = true;
    EXPECT_TRUE(node_.WaitForFault("catalog"));
    peer_.catalog.is_failing = true;
    node_.catalog.WaitForRounds();
    EXPECT_EQ(node_.GetFaultName(), "catalog");
    node_.catalog.is_failing = false;
    EXPECT_TRUE(peer_.WaitForFault("catalog"));
    EXPECT_TRUE(node_.WaitForFault(""));
}

TEST_F(HealthMonitorTest, DivertsNoClientToAPeerThatHasAnotherFault) {
    peer_.network.is_failing = true;
    EXPECT_TRUE(peer_.WaitForFault("network"));
    node_.cpu.is_failing = true;
    node_.cpu.WaitForRounds();
    EXPECT_EQ(node_.GetFaultName(), "");
}

}  // namespace
}  // namespace splitplan
