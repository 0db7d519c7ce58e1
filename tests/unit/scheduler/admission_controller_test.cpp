#include "scheduler/admission_controller.hpp"

#include <gmock/gmock.h>

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class AdmissionControllerTest : public testing::Test {
protected:
    AdmissionController::Ticket AddQuery(const std::string& user = "ana") {
        return controller_.AddQuery(user, [=, this] { admitted_users_.push_back(user); }, now_).value();
    }

    /// Adds queries until one has to wait, and removes that one. Returns the number that run.
    size_t FillController() {
        while (controller_.CountWaitingQueries() == 0) {
            tickets_.push_back(AddQuery());
        }
        EndNewestQueries(1);
        return controller_.CountRunningQueries();
    }

    void EndNewestQueries(size_t query_count) {
        for (; query_count > 0; --query_count, tickets_.pop_back()) {
            controller_.RemoveQuery(tickets_.back(), now_);
        }
    }

    void RunQueriesInTurn(SchedulerDuration run_time) {
        for (int index = 0; index < 30; ++index) {
            const auto ticket = AddQuery();
            controller_.RemoveQuery(ticket, now_ += run_time);
        }
        controller_.RecordQueueDelay(1s, now_ += 1min);
    }

    AdmissionController controller_{{.core_count = 2}};
    SchedulerTime now_{1h};
    std::vector<AdmissionController::Ticket> tickets_;
    std::vector<std::string> admitted_users_;
};

TEST_F(AdmissionControllerTest, GrowsByAStepPerCoreAfterEachShortDelay) {
    EXPECT_EQ(FillController(), 8);
    controller_.RecordQueueDelay(1ms, now_);
    controller_.RecordQueueDelay(1ms, now_);
    EXPECT_EQ(FillController(), 16);
    controller_.RecordQueueDelay(1ms, now_);
    EXPECT_EQ(FillController(), 24);
}

TEST_F(AdmissionControllerTest, FollowsTheRecentThroughputDuringLongDelays) {
    FillController();
    EndNewestQueries(5);
    controller_.RecordQueueDelay(1s, now_);
    EXPECT_EQ(FillController(), 13);
    controller_.RecordQueueDelay(1s, now_ += 3s);
    AddQuery();
    EXPECT_EQ(controller_.CountWaitingQueries(), 1);
}

TEST_F(AdmissionControllerTest, DoesNotCountQueriesThatRunFarLongerThanUsual) {
    RunQueriesInTurn(100ms);
    EXPECT_EQ(FillController(), 8);
    now_ += 3s;
    EXPECT_EQ(FillController(), 16);
}

TEST_F(AdmissionControllerTest, CountsSlowQueriesIfAllAreSlowButAdmitsBeforeTheQueueTimeout) {
    RunQueriesInTurn(10s);
    EXPECT_EQ(FillController(), 8);
    now_ += 14s;
    EXPECT_EQ(FillController(), 8);
    now_ += 2s;
    EXPECT_EQ(FillController(), 16);
}

TEST_F(AdmissionControllerTest, KeepsSlotsForOtherUsersAndBoundsTheQueue) {
    controller_ = AdmissionController({.max_running_queries = 4, .core_count = 2});
    EXPECT_EQ(FillController(), 3);
    for (int index = 0; index < 5; ++index) {
        AddQuery("ben");
    }
    EXPECT_THAT(admitted_users_, ElementsAre("ana", "ana", "ana", "ben"));
    EXPECT_FALSE(controller_.AddQuery("ben", [] {}, now_));
    AddQuery("cai");
    EXPECT_EQ(admitted_users_.back(), "cai");
    for (int index = 0; index < 4; ++index) {
        AddQuery(std::to_string(index));
    }
    EXPECT_EQ(controller_.CountRunningQueries(), 5);
    EXPECT_FALSE(controller_.AddQuery("dan", [] {}, now_));
}

TEST_F(AdmissionControllerTest, LeavesReservedSlotsAfterSeveralUsersHaveTakenAllThatTheyCan) {
    controller_ = AdmissionController({.core_count = 1000});
    for (const char* user : {"ana", "ben", "cai", "dan", "eva"}) {
        while (controller_.AddQuery(user, [] {}, now_)) {
        }
    }
    AddQuery("fay");
    EXPECT_THAT(admitted_users_, ElementsAre("fay"));
    EXPECT_LE(controller_.CountRunningQueries(), 640);
}

TEST_F(AdmissionControllerTest, AdmitsTheUserWithTheFewestRunningQueries) {
    FillController();
    AddQuery("ana");
    AddQuery("ben");
    admitted_users_.clear();
    EndNewestQueries(2);
    EXPECT_THAT(admitted_users_, ElementsAre("ben", "ana"));
}

}  // namespace
}  // namespace splitplan
