#include "worker/input_relation_pool.hpp"

#include <gtest/gtest.h>

#include <array>
#include <deque>

namespace splitplan {
namespace {

constexpr uint64_t kRelationBytes = sizeof(EncodedColumn);

class InputRelationPoolTest : public testing::Test {
protected:
    InputRelationPool::Request MakeRequest(InputRelationPool::Entry& entry, uint64_t estimated_bytes) {
        const auto decode = [this](const BuildScheduler& scheduler) {
            scheduler.yield_cpu();
            ++decode_count;
            return std::make_unique<InputRelation>(duckdb::vector<duckdb::LogicalType>{duckdb::LogicalTypeId::INTEGER},
                                                   [](duckdb::DataChunk&) { return false; });
        };
        return {.entry = &entry, .estimated_bytes = estimated_bytes, .decode = decode};
    }

    std::shared_ptr<const InputRelation> AcquireRelation(InputRelationPool::Entry& entry, uint64_t estimated_bytes,
                                                         const BuildScheduler& scheduler = {}) {
        return InputRelationPool::Holder(scheduler).AcquireRelations(
            std::array{MakeRequest(entry, estimated_bytes)})[0];
    }

    static constexpr uint64_t kCapacityBytes = 20 * kRelationBytes;
    InputRelationPool pool{kCapacityBytes};
    InputRelationPool::Entry first{pool};
    InputRelationPool::Entry second{pool};
    int decode_count = 0;
};

TEST_F(InputRelationPoolTest, EvictsOnlyIdleRelations) {
    const auto held_relation = AcquireRelation(first, 1);
    AcquireRelation(second, 1);
    AcquireRelation(second, 1);
    EXPECT_EQ(decode_count, 2);
    std::deque<InputRelationPool::Entry> other_entries;
    for (int index = 0; index < 20; ++index) {
        AcquireRelation(other_entries.emplace_back(pool), 1);
    }
    EXPECT_EQ(AcquireRelation(first, 1), held_relation);
    AcquireRelation(second, 1);
    EXPECT_EQ(decode_count, 23);
}

TEST_F(InputRelationPoolTest, OnlyLargeRelationsWaitForMemory) {
    auto held_relation = AcquireRelation(first, kCapacityBytes);
    const BuildScheduler releasing_scheduler{.run_blocking = [&](const auto& wait) {
        held_relation.reset();
        wait();
    }};
    InputRelationPool::Entry small_entry(pool);
    EXPECT_NE(AcquireRelation(small_entry, 1, releasing_scheduler), nullptr);
    EXPECT_EQ(AcquireRelation(second, kCapacityBytes + 1, releasing_scheduler), nullptr);
    EXPECT_NE(held_relation, nullptr);
    EXPECT_NE(AcquireRelation(second, kCapacityBytes, releasing_scheduler), nullptr);
    EXPECT_EQ(held_relation, nullptr);
}

TEST_F(InputRelationPoolTest, WaitingTaskPromotesHolder) {
    int promotion_count = 0;
    const BuildScheduler holding_scheduler{.promote_task = [&] { ++promotion_count; }};
    InputRelationPool::Holder holder(holding_scheduler);
    auto held_relations = holder.AcquireRelations(std::array{MakeRequest(first, kCapacityBytes)});
    const auto release_after_promotions = [&] { held_relations.resize(promotion_count == 0 ? 1 : 0); };
    const BuildScheduler waiting_scheduler{.yield_cpu = release_after_promotions,
                                           .time_slice = std::chrono::milliseconds(2)};
    InputRelationPool::Holder waiter(waiting_scheduler);
    EXPECT_NE(waiter.AcquireRelations(std::array{MakeRequest(second, kCapacityBytes)})[0], nullptr);
    EXPECT_GT(promotion_count, 0);
}

TEST_F(InputRelationPoolTest, TaskDoesNotWaitForItsOwnMemory) {
    const BuildScheduler failing_scheduler{.run_blocking = [](const auto&) { throw std::runtime_error("blocked"); }};
    const std::array requests = {MakeRequest(first, kCapacityBytes), MakeRequest(second, kCapacityBytes),
                                 MakeRequest(first, kCapacityBytes)};
    const auto relations = InputRelationPool::Holder(failing_scheduler).AcquireRelations(requests);
    EXPECT_NE(relations[0], nullptr);
    EXPECT_EQ(relations[1], nullptr);
    EXPECT_EQ(relations[2], relations[0]);
}

TEST_F(InputRelationPoolTest, TaskThatRunsAgainDoesNotWait) {
    const BuildScheduler failing_scheduler{.run_blocking = [](const auto&) { throw std::runtime_error("blocked"); }};
    InputRelationPool::Holder holder(failing_scheduler);
    const std::array requests = {MakeRequest(first, kCapacityBytes)};
    EXPECT_NE(holder.AcquireRelations(requests)[0], nullptr);
    const auto held_relation = AcquireRelation(second, kCapacityBytes);
    EXPECT_EQ(holder.AcquireRelations(requests)[0], nullptr);
}

TEST_F(InputRelationPoolTest, WaitingTaskHoldsNoMemory) {
    InputRelationPool::Entry held_entry(pool);
    InputRelationPool::Entry other_entry(pool);
    auto held_relation = AcquireRelation(held_entry, kCapacityBytes / 2);
    const BuildScheduler failing_scheduler{.run_blocking = [](const auto&) { throw std::runtime_error("blocked"); }};
    const BuildScheduler releasing_scheduler{.run_blocking = [&](const auto& wait) {
        EXPECT_NE(AcquireRelation(other_entry, kCapacityBytes / 2, failing_scheduler), nullptr);
        held_relation.reset();
        wait();
    }};
    const std::array requests = {MakeRequest(first, kCapacityBytes / 2), MakeRequest(second, kCapacityBytes / 2)};
    const auto relations = InputRelationPool::Holder(releasing_scheduler).AcquireRelations(requests);
    EXPECT_EQ(held_relation, nullptr);
    EXPECT_EQ(std::ranges::count(relations, nullptr), 0);
}

TEST_F(InputRelationPoolTest, CancelledDecodingReleasesItsMemory) {
    const BuildScheduler cancelling_scheduler{.yield_cpu = [] { throw std::runtime_error("cancelled"); }};
    EXPECT_THROW(AcquireRelation(first, kCapacityBytes, cancelling_scheduler), std::runtime_error);
    EXPECT_NE(AcquireRelation(second, kCapacityBytes), nullptr);
    EXPECT_NE(AcquireRelation(first, kCapacityBytes), nullptr);
}

}  // namespace
}  // namespace splitplan
