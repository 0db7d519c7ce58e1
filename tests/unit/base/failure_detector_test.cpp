#include "base/failure_detector.hpp"

#include <gtest/gtest.h>

#include <array>

#include "base/polling.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kTimeout{30};

class FailureDetectorTest : public testing::Test {
protected:
    bool WaitForProbes(size_t replica_index, int probe_count) {
        return WaitUntil([&] { return probe_counts.at(replica_index) >= probe_count; }, kTimeout);
    }

    std::array<std::atomic<bool>, 3> is_silent{};
    std::array<std::atomic<int>, 3> probe_counts{};
    ReplicaSet replicas{3, [this](size_t index, const std::stop_token& stop_token) {
                            ++probe_counts.at(index);
                            WaitUntil([&] { return !is_silent.at(index) || stop_token.stop_requested(); }, kTimeout);
                            return !is_silent.at(index);
                        }};
};

TEST_F(FailureDetectorTest, StopsCallToSilentReplicaAndSelectsOneThatAnswers) {
    is_silent[0] = is_silent[1] = true;
    const auto call = replicas.MonitorCall(0);
    ASSERT_TRUE(WaitUntil([&] { return call.GetStopToken().stop_requested(); }, kTimeout));
    EXPECT_EQ(replicas.GetCurrentIndex(), 2);
}

TEST_F(FailureDetectorTest, KeepsSlowCallWhileItsReplicaAnswersProbes) {
    const auto call = replicas.MonitorCall(0);
    ASSERT_TRUE(WaitForProbes(0, 5));
    EXPECT_FALSE(call.GetStopToken().stop_requested());
    EXPECT_EQ(replicas.GetCurrentIndex(), 0);
}

TEST_F(FailureDetectorTest, KeepsCallWhileNoReplicaAnswers) {
    is_silent[0] = is_silent[1] = is_silent[2] = true;
    const auto call = replicas.MonitorCall(0);
    ASSERT_TRUE(WaitForProbes(1, 3));
    EXPECT_FALSE(call.GetStopToken().stop_requested());
}

TEST_F(FailureDetectorTest, ListsNoAlternativesBeforeTheRoundDelay) {
    static constexpr std::chrono::milliseconds kRoundDelay{400};
    struct SilentPeer final : Peer {
        bool SendProbe(const std::stop_token& /*stop_token*/) override { return false; }
        FailureDetector::Clock::duration ChooseRoundDelay() override { return kRoundDelay; }
        std::vector<std::shared_ptr<Peer>> ListAlternatives() override {
            EXPECT_GE(FailureDetector::Clock::now() - start_time, kRoundDelay);
            has_listed_alternatives = true;
            return {};
        }

        FailureDetector::Clock::time_point start_time = FailureDetector::Clock::now();
        std::atomic<bool> has_listed_alternatives = false;
    };
    const auto peer = std::make_shared<SilentPeer>();
    FailureDetector detector;
    const FailureDetector::Call call(detector, peer);
    EXPECT_TRUE(WaitUntil([&] { return peer->has_listed_alternatives.load(); }, kTimeout));
}

TEST_F(FailureDetectorTest, KeepsCallWhileItsConnectionTransfersData) {
    struct UploadingPeer final : Peer {
        bool SendProbe(const std::stop_token& /*stop_token*/) override { return alternatives.empty(); }
        std::vector<std::shared_ptr<Peer>> ListAlternatives() override { return alternatives; }
        uint64_t CountTransferredBytes() override { return std::min<uint64_t>(++check_count, 30); }

        std::vector<std::shared_ptr<Peer>> alternatives;
        std::atomic<uint64_t> check_count = 0;
    };
    const auto peer = std::make_shared<UploadingPeer>();
    peer->alternatives = {std::make_shared<UploadingPeer>()};
    FailureDetector detector;
    const FailureDetector::Call call(detector, peer);
    ASSERT_TRUE(WaitUntil([&] { return call.GetStopToken().stop_requested(); }, kTimeout));
    EXPECT_GT(peer->check_count, 30);
}

}  // namespace
}  // namespace splitplan
