#include "containment/execution_guard.hpp"

#include <gmock/gmock.h>
#include <malloc.h>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>

#include <fstream>

#include "base/memory_clearing.hpp"
#include "base/thread.hpp"
#include "containment/allocation_hooks.hpp"
#include "containment/shared_heap.hpp"
#include "containment/unwinding.hpp"
#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

/// Runs `sql` on the calling thread, and returns its first value.
std::string RunGuardedQuery(const std::string& sql, ExecutionGuard::LimitCheck check_limits) {
    std::optional<ExecutionGuard> guard;
    duckdb::DBConfig config;
    config.options.maximum_threads = 1;
    duckdb::DuckDB database(nullptr, &config);
    duckdb::Connection connection(database);
    std::string value;
    guard.emplace(std::move(check_limits)).RunGuarded([&] {
        const auto result = connection.Query(sql);
        value = result->HasError() ? result->GetError() : result->GetValue(0, 0).ToString();
    });
    return value;
}

ExecutionGuard::LimitCheck CancelAfter(std::chrono::milliseconds cpu_time) {
    return [deadline = GetThreadCpuTime() + cpu_time](uint64_t /*memory_bytes*/) {
        if (GetThreadCpuTime() > deadline) {
            throw Error(ErrorCode::kCancelled, "the test's deadline has passed");
        }
    };
}

class ExecutionGuardTest : public testing::TestWithParam<const char*> {
protected:
    void SetUp() override {
#ifdef NDEBUG_SANITIZER
        GTEST_SKIP() << "a sanitizer replaces the allocation hooks";
#endif
        allocation_fill_byte = 0;
    }
};

class EndlessQueryTest : public ExecutionGuardTest {};

// Each query would take hours.
TEST_P(EndlessQueryTest, StopsWithinOneCpuSecond) {
    const auto start_cpu_time = GetThreadCpuTime();
    EXPECT_THAT([&] { RunGuardedQuery(GetParam(), CancelAfter(500ms)); }, ThrowsErrorCode(ErrorCode::kCancelled));
    EXPECT_LT(GetThreadCpuTime() - start_cpu_time, 1500ms);
}

INSTANTIATE_TEST_SUITE_P(
    Queries, EndlessQueryTest,
    testing::Values(
        "SELECT levenshtein(repeat('a', 2_000_000 + i), repeat('b', 2_000_000)) FROM range(1) t(i)",
        "SELECT levenshtein(repeat('a', 2_000_000), repeat('b', 2_000_000))",
        "SELECT TRY(levenshtein(repeat('a', 2_000_000 + i), repeat('b', 2_000_000))) FROM range(1) t(i)",
        "SELECT repeat('a', 200 + i) LIKE repeat('%a', 30 + i) || '_b' FROM range(1) t(i)",
        "SELECT instr(repeat('a', 40_000_000 + i), repeat('a', 20_000_000) || 'b') FROM range(1) t(i)",
        "SELECT max(jaro_similarity(repeat('ab', 500_000 + i), repeat('cb', 500_000))) FROM range(20) t(i)",
        "SELECT list_transform(range(3_000_000 + i), x -> list_sum(range(2000 + x % 2)))[1] FROM range(1) t(i)",
        "SELECT count(*) FROM range(100_000) a(i), range(3_000_000) b(j) WHERE i + j < i // 2 - j",
        "SELECT max(s) FROM (SELECT sum(DISTINCT i ORDER BY i) OVER (ORDER BY i ROWS UNBOUNDED PRECEDING EXCLUDE TIES) "
        "AS s FROM range(1_000_000) t(i))"));

class LargeAllocationTest : public ExecutionGuardTest {};

TEST_P(LargeAllocationTest, IsRefused) {
    const auto limit_memory = [](uint64_t memory_bytes) {
        if (memory_bytes > 100 << 20) {
            throw Error(ErrorCode::kLimitExceeded, "memory_bytes={}", memory_bytes);
        }
    };
    EXPECT_THAT([&] { RunGuardedQuery(GetParam(), limit_memory); }, ThrowsErrorCode(ErrorCode::kLimitExceeded));
}

INSTANTIATE_TEST_SUITE_P(
    Queries, LargeAllocationTest,
    testing::Values("SELECT max(strlen(repeat('ab', 1_000_000 + i))) FROM range(2048) t(i)",
                    "SELECT len(range(2_000_000_000 + i)) FROM range(1) t(i)",
                    "SELECT strlen(TRY_CAST(list_resize([repeat('a', 1_000_000)], 5000 + i, repeat('b', 1_000_000)) "
                    "AS VARCHAR)) FROM range(1) t(i)",
                    "SELECT damerau_levenshtein(repeat('a', 30_000 + i), repeat('b', 30_000)) FROM range(1) t(i)",
                    "SELECT max(list_aggregate(l, 'median')) FROM (SELECT range(4000 + i % 2) "
                    "AS l FROM range(2048) t(i))",
                    "SELECT median(i) FROM range(600_000_000) t(i)"));

TEST_F(ExecutionGuardTest, ChecksASlowCallWithoutChangingItsResult) {
    uint32_t check_count = 0;
    EXPECT_EQ(RunGuardedQuery("SELECT levenshtein(repeat('ab', 8000 + i), repeat('ac', 8000)) FROM range(1) t(i)",
                              [&](uint64_t /*memory_bytes*/) { ++check_count; }),
              "8000");
    EXPECT_GT(check_count, 2);
}

TEST_F(ExecutionGuardTest, FreesTheMemoryOfAnAbandonedCall) {
    const int64_t initial_bytes = GetThreadHeapBytes();
    // The call holds two arrays of 32 MB.
    EXPECT_THAT(
        [] {
            RunGuardedQuery("SELECT levenshtein(repeat('a', 4_000_000 + i), repeat('b', 4_000_000)) FROM range(1) t(i)",
                            CancelAfter(500ms));
        },
        ThrowsErrorCode(ErrorCode::kCancelled));
    EXPECT_LT(GetThreadHeapBytes(), initial_bytes + (8 << 20));
}

TEST_F(ExecutionGuardTest, FreesTheMemoryOfACallWithNestedExpressions) {
    const auto get_resident_bytes = [] {
        ReleaseFreeHeapPages();
        malloc_trim(0);
        int64_t page_count = 0;
        std::ifstream("/proc/self/statm") >> page_count >> page_count;
        return page_count * getpagesize();
    };
    const auto cancel_sort = [](std::chrono::milliseconds cpu_time) {
        EXPECT_THAT(
            [&] {
                RunGuardedQuery(
                    "SELECT max(list_sort(list_transform(range(1000 + i % 2), x -> hash(x + i)))[1]) "
                    "FROM range(1_000_000_000) t(i)",
                    CancelAfter(cpu_time));
            },
            ThrowsErrorCode(ErrorCode::kCancelled));
    };
    cancel_sort(500ms);
    const int64_t initial_bytes = get_resident_bytes();
    for (auto cpu_time = 50ms; cpu_time < 400ms; cpu_time += 30ms) {
        cancel_sort(cpu_time);
    }
    EXPECT_LT(get_resident_bytes(), initial_bytes + (32 << 20));
}

TEST(UnwindingTest, DetectsNoexceptCallers) {
    const void* handler_address = __builtin_frame_address(0);
    const std::function<bool()> can_unwind = [&] { return CanUnwindTo(handler_address); };
    struct Probe {
        const std::function<bool()>& can_unwind;
        bool& result;
        ~Probe() {
            const std::string local_with_cleanup(100, 'a');
            result = can_unwind() && !local_with_cleanup.empty();
        }
    };
    bool result = true;
    {
        const Probe probe{.can_unwind = can_unwind, .result = result};
        EXPECT_TRUE(can_unwind());
    }
    EXPECT_FALSE(result);
}

}  // namespace
}  // namespace splitplan
