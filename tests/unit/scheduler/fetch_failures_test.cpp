#include "scheduler/fetch_failures.hpp"

#include <gtest/gtest.h>

#include "rpc/status.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

class FetchFailuresTest : public testing::Test {
public:
    FetchFailuresTest() {
        for (int index = 0; index < 4; ++index) {
            workers.push_back(std::make_shared<WorkerStatus>(NodeDescription{.address = std::format("host:{}", index)},
                                                             std::make_shared<ProbeTimeouts>(1s), now));
        }
    }

    void FailFetch(size_t consumer_index, size_t producer_index, const std::string& message = "keepalive timeout") {
        now += 1s;
        try {
            CheckStatus({grpc::StatusCode::UNAVAILABLE, message}, workers[producer_index]->GetDescription().address);
        } catch (const Error& error) {
            failures.RecordFailure(workers[consumer_index], workers[producer_index], error, now);
        }
    }

    SchedulerTime now = SchedulerClock::now();
    WorkerList workers;
    FetchFailures failures;
};

TEST_F(FetchFailuresTest, ExcludesBothEndsOfTheSecondFailureAndNoFurtherPeer) {
    FailFetch(0, 1);
    FailFetch(0, 1);
    FailFetch(2, 0);
    FailFetch(3, 0);
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), WorkerList({workers[2], workers[3]}));
    EXPECT_EQ(failures.RemoveExcludedWorkers({workers[0], workers[1]}), WorkerList({workers[0]}));
}

TEST_F(FetchFailuresTest, KeepsOneExcludedWorkerOnlyIfEveryOtherWorkerHasMoreTaskErrors) {
    FailFetch(0, 1);
    FailFetch(0, 1);
    failures.RecordTaskError(workers[0]);
    failures.RecordTaskError(workers[2]);
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), WorkerList({workers[2], workers[3]}));
    failures.RecordTaskError(workers[3]);
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), WorkerList({workers[1]}));
    failures.RecordTaskError(workers[1]);
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), WorkerList({workers[2], workers[3]}));
    EXPECT_EQ(failures.RemoveExcludedWorkers({}), WorkerList());
}

TEST_F(FetchFailuresTest, KeepsTheExcludedWorkerThatHasFinishedScans) {
    FailFetch(0, 1);
    FailFetch(0, 1);
    failures.RecordFinishedScan(workers[1]);
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), WorkerList({workers[2], workers[3]}));
    failures.RecordTaskError(workers[2]);
    failures.RecordTaskError(workers[3]);
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), WorkerList({workers[1]}));
}

TEST_F(FetchFailuresTest, IgnoresOneFailureOfEachProducer) {
    FailFetch(0, 1);
    FailFetch(0, 2);
    FailFetch(0, 3);
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), workers);
}

TEST_F(FetchFailuresTest, IgnoresAProducerThatAnswersWithAnError) {
    FailFetch(0, 1, Error(ErrorCode::kUnitLost, "no such unit").what());
    FailFetch(0, 1, Error(ErrorCode::kUnitLost, "no such unit").what());
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), workers);
}

TEST_F(FetchFailuresTest, IgnoresAProducerThatRestartedOrIsUnresponsive) {
    FailFetch(0, 1);
    for (const bool is_ok : {false, true}) {
        now += 1s;
        ASSERT_TRUE(workers[1]->TryStartProbe(true, now));
        workers[1]->FinishProbe(is_ok, is_ok, now);
    }
    FailFetch(0, 1);
    workers[1]->MarkUnresponsive(now);
    FailFetch(0, 1);
    EXPECT_EQ(failures.RemoveExcludedWorkers(workers), workers);
}

}  // namespace
}  // namespace splitplan
