#include "coordinator/query_registry.hpp"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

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
    running->WaitForAdmission();
    EXPECT_THAT([&] { RegisterQuery(registry, "ana", "2")->WaitForAdmission(); },
                ThrowsErrorCode(ErrorCode::kOverloaded));
    running.reset();
    EXPECT_NO_THROW(RegisterQuery(registry, "ana", "3")->WaitForAdmission());
}

TEST(QueryRegistryTest, WakesTheQueryThatIsAdmitted) {
    QueryRegistry registry({.max_running_queries = 2});
    std::vector<std::unique_ptr<QueryRegistry::Registration>> queries;
    std::vector<std::future<void>> admissions;
    for (const char* user : {"ana", "ana", "ana", "ben"}) {
        queries.push_back(RegisterQuery(registry, user, std::to_string(queries.size())));
        admissions.push_back(std::async(std::launch::async, [&query = *queries.back()] { query.WaitForAdmission(); }));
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
    EXPECT_THAT([&] { query->WaitForAdmission(); }, ThrowsErrorCode(ErrorCode::kCancelled));
    EXPECT_THAT([&] { RegisterQuery(registry, "ana", "1")->WaitForAdmission(); },
                ThrowsErrorCode(ErrorCode::kCancelled));
}

}  // namespace
}  // namespace splitplan
