#include "worker/input_relation_pool.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace splitplan {
namespace {

constexpr uint64_t kRelationBytes = sizeof(EncodedColumn);

class InputRelationPoolTest : public testing::Test {
protected:
    std::shared_ptr<const InputRelation> AcquireRelation(InputRelationPool::Entry& entry, uint64_t estimated_bytes,
                                                         const BuildScheduler& scheduler = {}) {
        const auto decode = [&] {
            scheduler.yield_cpu();
            ++decode_count;
            return std::make_unique<InputRelation>(duckdb::vector<duckdb::LogicalType>{duckdb::LogicalTypeId::INTEGER},
                                                   [](duckdb::DataChunk&) { return false; });
        };
        return entry.AcquireRelation(estimated_bytes, decode, scheduler);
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

TEST_F(InputRelationPoolTest, CancelledDecodingReleasesItsMemory) {
    const BuildScheduler cancelling_scheduler{.yield_cpu = [] { throw std::runtime_error("cancelled"); }};
    EXPECT_THROW(AcquireRelation(first, kCapacityBytes, cancelling_scheduler), std::runtime_error);
    EXPECT_NE(AcquireRelation(second, kCapacityBytes), nullptr);
    EXPECT_NE(AcquireRelation(first, kCapacityBytes), nullptr);
}

}  // namespace
}  // namespace splitplan
