#include "coordinator/query/query_registry.hpp"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

constexpr size_t kWorkerCount = 1000;

std::unique_ptr<QueryRegistry::Registration> RegisterQuery(QueryRegistry& registry, const std::string& user,
                                                           const std::string& query_id) {
    proto::QueryDescription description;
    description.set_user(user);
    description.set_query_id(query_id);
    return std::make_unique<QueryRegistry::Registration>(registry, description, [] {});
}

proto::QueryRegistryRequest MakeRequest(const std::string& user, const std::string& query_id = "") {
    proto::QueryRegistryRequest request;
    request.set_user(user);
    request.set_is_admin(user == "admin");
    request.set_query_id(query_id);
    return request;
}

TEST(QueryRegistryTest, RefusesAQueryAfterTheQueueTimeout) {
    QueryRegistry registry({.max_running_queries = 1, .queue_timeout = std::chrono::milliseconds(1)});
    auto running = RegisterQuery(registry, "ana", "1");
    running->WaitForAdmission(kWorkerCount);
    EXPECT_THAT([&] { RegisterQuery(registry, "ana", "2")->WaitForAdmission(kWorkerCount); },
                ThrowsErrorCode(ErrorCode::kOverloaded));
    running.reset();
    EXPECT_NO_THROW(RegisterQuery(registry, "ana", "3")->WaitForAdmission(kWorkerCount));
}

TEST(QueryRegistryTest, RecentQueryLimitFollowsCoresAndWorkers) {
    EXPECT_EQ(QueryLimits{}.GetMaxRecentQueryCount(48), QueryLimits{}.max_running_queries);
    EXPECT_EQ(QueryLimits{}.GetMaxRecentQueryCount(100), 100);
    EXPECT_EQ(QueryLimits{}.GetMaxRecentQueryCount(5000), 12);
    EXPECT_EQ(QueryLimits{.core_count = 8}.GetMaxRecentQueryCount(1000), 80);
}

std::list<std::unique_ptr<QueryRegistry::Registration>> StartMaxRecentQueries(QueryRegistry& registry) {
    std::list<std::unique_ptr<QueryRegistry::Registration>> queries;
    while (queries.size() < QueryLimits{}.GetMaxRecentQueryCount(kWorkerCount)) {
        registry.RecordEventDelay({});
        queries.emplace_back(RegisterQuery(registry, "ana", "1"))->WaitForAdmission(kWorkerCount);
    }
    return queries;
}

TEST(QueryRegistryTest, LimitsRecentQueriesOnALargeCluster) {
    QueryRegistry registry(
        {.queue_timeout = std::chrono::milliseconds(1), .max_recent_query_age = std::chrono::hours(1)});
    auto queries = StartMaxRecentQueries(registry);
    registry.RecordEventDelay({});
    const auto run_query = [&] { RegisterQuery(registry, "ana", "2")->WaitForAdmission(kWorkerCount); };
    EXPECT_THAT(run_query, ThrowsErrorCode(ErrorCode::kOverloaded));
    queries.pop_back();
    EXPECT_NO_THROW(run_query());
}

TEST(QueryRegistryTest, LongQueriesDoNotBlockAdmissionOnALargeCluster) {
    QueryRegistry registry({.max_recent_query_age = std::chrono::milliseconds(100)});
    const auto queries = StartMaxRecentQueries(registry);
    EXPECT_NO_THROW(RegisterQuery(registry, "ana", "2")->WaitForAdmission(kWorkerCount));
}

class ConcurrencyLimitTest : public testing::Test {
protected:
    /// Starts queries until one is refused, and returns the number that run.
    size_t FillRegistry() {
        while (true) {
            auto query = RegisterQuery(registry, "ana", "1");
            try {
                query->WaitForAdmission(/*worker_count=*/1);
            } catch (const Error& error) {
                EXPECT_EQ(error.GetCode(), ErrorCode::kOverloaded);
                return queries.size();
            }
            queries.push_back(std::move(query));
        }
    }

    QueryRegistry registry{{.queue_timeout = std::chrono::milliseconds(1),
                            .max_recent_query_age = std::chrono::hours(1),
                            .throughput_window = std::chrono::hours(1),
                            .core_count = 2}};
    std::list<std::unique_ptr<QueryRegistry::Registration>> queries;
};

TEST_F(ConcurrencyLimitTest, GrowsByAStepPerCoreAfterEachShortDelay) {
    EXPECT_EQ(FillRegistry(), 8);
    registry.RecordEventDelay(std::chrono::milliseconds(1));
    registry.RecordEventDelay(std::chrono::milliseconds(1));
    EXPECT_EQ(FillRegistry(), 16);
    registry.RecordEventDelay(std::chrono::milliseconds(1));
    EXPECT_EQ(FillRegistry(), 24);
}

TEST_F(ConcurrencyLimitTest, StopsGrowingUntilALongDelayHasDecayed) {
    FillRegistry();
    registry.RecordEventDelay(std::chrono::seconds(1));
    registry.RecordEventDelay({});
    EXPECT_EQ(FillRegistry(), 8);
    for (int index = 0; index < 30; ++index) {
        registry.RecordEventDelay({});
    }
    EXPECT_EQ(FillRegistry(), 16);
}

TEST_F(ConcurrencyLimitTest, FollowsTheThroughputDuringLongDelays) {
    FillRegistry();
    queries.resize(3);
    registry.RecordEventDelay(std::chrono::seconds(1));
    EXPECT_EQ(FillRegistry(), 13);
}

TEST(QueryRegistryTest, QueriesThatEndedBeforeTheThroughputWindowDoNotRaiseTheLimit) {
    QueryRegistry registry({.queue_timeout = std::chrono::milliseconds(1),
                            .max_recent_query_age = std::chrono::hours(1),
                            .throughput_window = {}});
    StartMaxRecentQueries(registry);
    const auto queries = StartMaxRecentQueries(registry);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));  // The window includes end times equal to its start.
    registry.RecordEventDelay(std::chrono::seconds(1));
    EXPECT_THAT([&] { RegisterQuery(registry, "ana", "2")->WaitForAdmission(/*worker_count=*/1); },
                ThrowsErrorCode(ErrorCode::kOverloaded));
}

TEST(QueryRegistryTest, OneUserCannotTakeEverySlot) {
    QueryRegistry registry({.max_running_queries = 4, .queue_timeout = std::chrono::milliseconds(1)});
    std::list<std::unique_ptr<QueryRegistry::Registration>> queries;
    const auto start_query = [&](const char* user) {
        queries.emplace_back(RegisterQuery(registry, user, "1"))->WaitForAdmission(kWorkerCount);
    };
    std::ranges::for_each(std::array{"ana", "ana", "ana"}, start_query);
    EXPECT_THAT([&] { start_query("ana"); }, ThrowsErrorCode(ErrorCode::kOverloaded));
    EXPECT_NO_THROW(start_query("ben"));
}

TEST(QueryRegistryTest, AdmitsTheUserWithTheFewestRunningQueries) {
    QueryRegistry registry({.max_running_queries = 2});
    std::vector<std::unique_ptr<QueryRegistry::Registration>> queries;
    std::vector<std::future<void>> admissions;
    for (const char* user : {"ana", "ana", "ana", "ben"}) {
        queries.push_back(RegisterQuery(registry, user, std::to_string(queries.size())));
        admissions.push_back(
            std::async(std::launch::async, [&query = *queries.back()] { query.WaitForAdmission(kWorkerCount); }));
        while (registry.ListQueries(MakeRequest("admin")).back().state() != "queued") {
            std::this_thread::yield();
        }
    }
    queries[0].reset();
    EXPECT_NO_THROW(admissions[3].get());
    EXPECT_EQ(admissions[2].wait_for(std::chrono::seconds(0)), std::future_status::timeout);
    queries[1].reset();
    EXPECT_NO_THROW(admissions[2].get());
}

TEST(QueryRegistryTest, OnlyTheOwnerOrAnAdminSeesAndCancelsAQuery) {
    QueryRegistry registry({});
    const auto query = RegisterQuery(registry, "ana", "1");
    EXPECT_THAT(registry.ListQueries(MakeRequest("ben")), testing::IsEmpty());
    EXPECT_FALSE(registry.CancelQuery(MakeRequest("ben", "1")));
    EXPECT_THAT(registry.ListQueries(MakeRequest("ana")), testing::SizeIs(1));
    EXPECT_TRUE(registry.CancelQuery(MakeRequest("admin", "1")));
    EXPECT_THAT([&] { query->WaitForAdmission(kWorkerCount); }, ThrowsErrorCode(ErrorCode::kCancelled));
    EXPECT_THAT([&] { RegisterQuery(registry, "ana", "1")->WaitForAdmission(kWorkerCount); },
                ThrowsErrorCode(ErrorCode::kCancelled));
}

}  // namespace
}  // namespace splitplan
