#include "scan/eviction_policy.hpp"

#include <gtest/gtest.h>

namespace splitplan {
namespace {

/// Simulates a cache of 100 entries.
class EvictionPolicyTest : public testing::Test {
protected:
    /// Returns the number of hits.
    int AccessKeys(int first_key, int key_count) {
        int hit_count = 0;
        for (int number = first_key; number < first_key + key_count; ++number) {
            const CacheKey key = CacheKey::HashName(std::to_string(number));
            policy_.RecordAccess(key);
            if (!resident_keys_.insert(key).second) {
                ++hit_count;
                continue;
            }
            for (const CacheKey evicted_key : policy_.AdmitEntry(key, 1)) {
                EXPECT_EQ(resident_keys_.erase(evicted_key), 1);
            }
        }
        EXPECT_EQ(policy_.GetResidentBytes(), resident_keys_.size());
        EXPECT_LE(resident_keys_.size(), 100);
        return hit_count;
    }

private:
    EvictionPolicy policy_{100};
    std::set<CacheKey> resident_keys_;
};

TEST_F(EvictionPolicyTest, RetainsFrequentEntriesDuringRepeatedLargeScans) {
    for (int scan_index = 0; scan_index < 20; ++scan_index) {
        AccessKeys(0, 80);
        AccessKeys(0, 80);
        AccessKeys(1000, 2000);
        EXPECT_EQ(AccessKeys(0, 80), 80);
    }
}

TEST_F(EvictionPolicyTest, RepeatedScanOfMoreThanTheCapacityHitsEveryResidentEntry) {
    AccessKeys(0, 120);
    for (int pass = 0; pass < 200; ++pass) {
        ASSERT_EQ(AccessKeys(0, 120), 100);
    }
}

TEST(EvictionOrderTest, SmallEntryDisplacesAMoreFrequentLargeOne) {
    EvictionPolicy policy(4 << 20);
    for (const char* key : {"large", "large", "large", "small"}) {
        policy.RecordAccess(CacheKey::HashName(key));
    }
    EXPECT_TRUE(policy.AdmitEntry(CacheKey::HashName("large"), 4 << 20).empty());
    EXPECT_EQ(policy.AdmitEntry(CacheKey::HashName("small"), 20'000), std::vector{CacheKey::HashName("large")});
}

TEST(EvictionOrderTest, LeastRecentIgnoresAccessCounts) {
    EvictionPolicy policy(2, EvictionOrder::kLeastRecent);
    for (const char* key : {"frequent", "frequent", "frequent", "recent"}) {
        policy.RecordAccess(CacheKey::HashName(key));
        EXPECT_TRUE(policy.AdmitEntry(CacheKey::HashName(key), 1).empty());
    }
    policy.RecordAccess(CacheKey::HashName("new"));
    EXPECT_EQ(policy.AdmitEntry(CacheKey::HashName("new"), 1), std::vector{CacheKey::HashName("frequent")});
}

TEST_F(EvictionPolicyTest, AdaptsToANewWorkingSet) {
    for (int pass = 0; pass < 1000; ++pass) {
        AccessKeys(0, 100);
    }
    for (int pass = 0; pass < 150; ++pass) {
        AccessKeys(1000, 80);
    }
    EXPECT_EQ(AccessKeys(1000, 80), 80);
}

}  // namespace
}  // namespace splitplan
