#include "plan/set_encoding.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <duckdb/common/exception.hpp>

#include <random>
#include <set>

namespace splitplan {
namespace {

std::set<int64_t> ListBitmapValues(SetBitmap bitmap) {
    std::set<int64_t> values;
    bitmap.VisitValues([&](int64_t value) { values.insert(value); });
    return values;
}

TEST(SetEncodingTest, RoundTripsBitmapsOfEveryDensityOnEveryTarget) {
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
        hwy::SetSupportedTargetsForTest(target);
        std::mt19937_64 random(target);
        for (size_t iteration = 0; iteration < 200; ++iteration) {
            std::vector<uint64_t> words(1 + (random() % 70));
            for (size_t count = (64 * words.size()) >> (iteration % 12); count > 0; --count) {
                words[random() % words.size()] |= uint64_t{1} << (random() % 64);
            }
            const SetBitmap bitmap{.first_word = -3, .words = words};
            const std::set<int64_t> expected = ListBitmapValues(bitmap);
            const SetBitmapEncoder encoder(bitmap);
            std::vector<int64_t> list(encoder.GetLength(), -1);
            ASSERT_EQ(encoder.WriteList(list.data()), list.data() + list.size());
            ASSERT_LE(list.size(), expected.size());

            const DecodedSet set = DecodeSet(list);
            ASSERT_EQ(set.bitmap.CountValues() + set.values.size(), expected.size());
            std::vector<uint64_t> decoded_words(set.bitmap.word_count);
            set.bitmap.MergeWords(decoded_words);
            std::set<int64_t> values = ListBitmapValues({.first_word = set.bitmap.first_word, .words = decoded_words});
            values.insert(set.values.begin(), set.values.end());
            ASSERT_EQ(values, expected);
        }
    }
    hwy::SetSupportedTargetsForTest(0);
}

TEST(SetEncodingTest, RefusesABitmapThatExceedsItsList) {
    EXPECT_THROW(DecodeSet(std::vector<int64_t>{5, 5, 9, 0}), duckdb::InvalidInputException);
    EXPECT_THROW(DecodeSet(std::vector<int64_t>{5, 5, 2, 0x1FF, 1}), duckdb::InvalidInputException);
}

}  // namespace
}  // namespace splitplan
