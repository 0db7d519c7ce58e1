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
            const std::string key = std::to_string(number);
            policy_.RecordAccess(key);
            if (!resident_keys_.insert(key).second) {
                ++hit_count;
                continue;
            }
            for (const std::string& evicted_key : policy_.AdmitEntry(key, 1)) {
                EXPECT_EQ(resident_keys_.erase(evicted_key), 1);
            }
        }
        EXPECT_EQ(policy_.GetResidentBytes(), resident_keys_.size());
        EXPECT_LE(resident_keys_.size(), 100);
        return hit_count;
    }

private:
    EvictionPolicy policy_{100};
    std::set<std::string> resident_keys_;
};

TEST_F(EvictionPolicyTest, RetainsFrequentEntriesDuringRepeatedLargeScans) {
    for (int scan_index = 0; scan_index < 20; ++scan_index) {
        AccessKeys(0, 80);
        AccessKeys(0, 80);
        AccessKeys(1000, 2000);
        EXPECT_EQ(AccessKeys(0, 80), 80);
    }
}

TEST_F(EvictionPolicyTest, AdaptsToANewWorkingSet) {
    for (int pass = 0; pass < 1000; ++pass) {
        AccessKeys(0, 100);
    }
    for (int pass = 0; pass < 100; ++pass) {
        AccessKeys(1000, 80);
    }
    EXPECT_EQ(AccessKeys(1000, 80), 80);
}

}  // namespace
}  // namespace splitplan
