#include "query/planning_limits.hpp"

#include <gmock/gmock.h>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

TEST(PlanningLimitsTest, RefusesALargeConstant) {
    duckdb::DBConfig config;
    config.options.maximum_threads = 1;
    duckdb::DuckDB database(nullptr, &config);
    const auto fold_constant = [&] {
        duckdb::Connection(database).Prepare("SELECT strlen(repeat('ab', 1_000_000_000))");
    };
    EXPECT_THAT([&] { RunWithPlanningLimits([] {}, fold_constant); }, ThrowsErrorCode(ErrorCode::kLimitExceeded));
}

}  // namespace
}  // namespace splitplan
