// Compares each kernel with a scalar definition, for every instruction set that the CPU supports.
#include "scan/kernels.hpp"

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <map>
#include <random>

#include "scan/arithmetic.hpp"
#include "scan/integer_key_set.hpp"
#include "scan/mask_kernels.hpp"

namespace splitplan {
namespace {

using testing::ElementsAreArray;

class KernelsTest : public testing::TestWithParam<int64_t> {
protected:
    void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
    void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

    std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
    VectorArray<uint32_t> rows{};
    VectorArray<uint32_t> output{};
};

TEST_P(KernelsTest, MasksRowsAndFindsTheirExtremes) {
    for (uint32_t iteration = 0; iteration < 256; ++iteration) {
        const uint32_t bit_width = 1 + (iteration % 32);
        const uint32_t count = iteration < 64 ? RowMask::kMaxRowCount : random() % RowMask::kMaxRowCount;
        const auto draw_code = [&] { return static_cast<uint32_t>(random() >> (64 - bit_width)); };
        std::ranges::generate(rows, draw_code);
        IntegerVector integers;
        std::ranges::generate(integers.values, [&] { return static_cast<int64_t>(random() % 9) - 4; });
        const CodeRange range{.minimum = draw_code(), .maximum = draw_code()};
        std::vector<uint32_t> expected_rows;
        std::pair extremes{INT64_MAX, INT64_MIN};
        for (uint32_t index = 0; index < count; ++index) {
            const int64_t value = integers.values[index];
            if (value != 0 && rows[index] - range.minimum <= range.maximum - range.minimum) {
                expected_rows.push_back(index);
                extremes = {std::min(extremes.first, value), std::max(extremes.second, value)};
            }
        }
        RowMask mask = RowMask::SelectFirstRows(count);
        MaskTrueValues(integers, count, mask);
        ASSERT_EQ(MaskCodesInRange({rows.data(), count}, range, mask), expected_rows.size());
        ASSERT_TRUE(expected_rows.empty() || mask.FindFirstRow() == expected_rows[0]);
        const auto [minimum, maximum] = FindMaskedExtremes({integers.values.data(), count}, mask);
        ASSERT_EQ(std::pair(minimum, maximum), extremes);
    }
}

TEST_P(KernelsTest, SumsEachPartOfADividedMask) {
    for (uint32_t iteration = 0; iteration < 256; ++iteration) {
        const uint32_t bit_width = 1 + (iteration % 32);
        const uint32_t count = iteration < 64 ? RowMask::kMaxRowCount : random() % RowMask::kMaxRowCount;
        const uint32_t code_count = 1 + (random() % MaskParts::kMaxCount);
        std::ranges::generate(output, [&] { return (random() % 20) + (256 * (random() % 2)); });
        std::ranges::generate(rows, [&] { return random() >> (64 - bit_width); });
        RowMask mask = RowMask::SelectFirstRows(count);
        RowMask included_rows{};
        std::ranges::for_each(mask.words, [&](uint64_t& word) { word &= random() | random(); });
        std::ranges::generate(included_rows.words, [&] { return random() | random(); });
        ByteCodeArray bytes{};
        NarrowCodes({output.data(), count}, bytes);
        MaskParts all_parts{};
        MaskParts parts{};
        MaskParts::Array<uint32_t> part_codes{};
        DivideMask({bytes.data(), count}, code_count, mask, all_parts, part_codes);
        IntersectParts(all_parts, included_rows, parts);

        struct Totals {
            uint32_t row_count = 0;
            uint32_t included_row_count = 0;
            int64_t code_sum = 0;
            int64_t byte_sum = 0;
        };
        std::map<uint32_t, Totals> expected;
        VectorArray<int64_t> integers{};
        VectorArray<int64_t> doubles;
        doubles.fill(std::bit_cast<int64_t>(std::numeric_limits<double>::quiet_NaN()));
        for (uint32_t index = 0; index < count; ++index) {
            integers[index] = -int64_t{rows[index]};
            bytes[index] = rows[index];
            if (output[index] >= code_count || (mask.words[index / 64] >> (index % 64) & 1) == 0) {
                continue;
            }
            Totals& totals = expected[output[index]];
            ++totals.row_count;
            if ((included_rows.words[index / 64] >> (index % 64) & 1) != 0) {
                ++totals.included_row_count;
                totals.code_sum += rows[index];
                totals.byte_sum += bytes[index];
                doubles[index] = std::bit_cast<int64_t>(static_cast<double>(rows[index]));
            }
        }
        std::array<PartResults, 5> sums{};
        SumMaskedCodes({rows.data(), count}, bit_width, parts, sums[0]);
        SumMaskedCodes({bytes.data(), count}, parts, sums[1]);
        SumMaskedIntegers({integers.data(), count}, parts, sums[2]);
        SumMaskedDoubles({doubles.data(), count}, parts, sums[3]);
        SumScaledDoubles({.codes = {rows.data(), count}, .frame = {.step = 3}, .divisor = 4, .factor = 8}, parts,
                         sums[4]);
        ASSERT_EQ(parts.count, expected.size());
        for (size_t part = 0; part < parts.count; ++part) {
            const Totals& totals = expected.at(part_codes[part]);
            ASSERT_EQ(all_parts.row_counts[part], totals.row_count);
            ASSERT_EQ(parts.row_counts[part], totals.included_row_count);
            ASSERT_EQ(sums[0][part], totals.code_sum);
            ASSERT_EQ(sums[1][part], totals.byte_sum);
            ASSERT_EQ(sums[2][part], -totals.code_sum);
            ASSERT_EQ(std::bit_cast<double>(sums[3][part]), totals.code_sum);
            ASSERT_EQ(std::bit_cast<double>(sums[4][part]), 6 * totals.code_sum);
        }
    }
}

TEST_P(KernelsTest, UnpacksAndMasksByteCodes) {
    for (uint32_t iteration = 0; iteration < 256; ++iteration) {
        const uint32_t bit_width = 1 + (iteration % kMaxByteCodeBitWidth);
        const uint32_t begin = random() % 100;
        const uint32_t count = iteration < 16 ? RowMask::kMaxRowCount : 1 + (random() % RowMask::kMaxRowCount);
        const auto draw_code = [&] { return static_cast<uint32_t>(random() >> (64 - bit_width)); };
        std::vector<uint64_t> codes(begin + count);
        std::ranges::generate(codes, draw_code);
        std::vector<uint8_t> packed_bytes(PackedArray::GetByteCount(codes.size(), bit_width));
        BitPacker(packed_bytes.data(), bit_width).AppendValues(codes);
        ByteCodeArray bytes{};
        UnpackByteCodes({.bytes = packed_bytes.data(), .bit_width = bit_width},
                        std::array{RowRun{.begin = begin, .end = begin + count}}, bytes);
        ASSERT_THAT(std::span(bytes).first(count), ElementsAreArray(std::span(codes).subspan(begin)));

        std::ranges::copy(bytes, rows.begin());
        const CodeRange range{.minimum = draw_code(), .maximum = draw_code()};
        RowMask mask = RowMask::SelectFirstRows(count);
        RowMask expected = mask;
        ASSERT_EQ(MaskCodesInRange({bytes.data(), count}, range, mask),
                  MaskCodesInRange({rows.data(), count}, range, expected));
        ASSERT_EQ(mask.words, expected.words);
    }
}

TEST_P(KernelsTest, RoundsScaledDoublesLikeADivision) {
    for (int64_t divisor = 1; divisor <= 100'000'000'000'000'000; divisor *= 10) {
        for (uint32_t iteration = 0; iteration < 50; ++iteration) {
            const FrameOfReference frame{.base = static_cast<int64_t>(random()) >> (13 + iteration),
                                         .step = 1 + (random() % 1000),
                                         .null_code = UINT32_MAX};
            const double factor = iteration % 2 == 0 ? 1 : static_cast<double>(random() % 2000) / -1000;
            std::ranges::generate(rows, [&] { return (random() % UINT32_MAX) >> (iteration % 32); });
            IntegerVector doubles;
            const ScaledCodes input{
                .codes = {rows.data(), RowMask::kMaxRowCount}, .frame = frame, .divisor = divisor, .factor = factor};
            DecodeScaledDoubles(input, doubles);
            // A fused multiply-add would not round the second product, which shares its SIMD lane with the first.
            MaskParts parts{.count = 1};
            parts.masks[0].words[0] = parts.masks[0].words[1] = 1;
            PartResults sums{};
            SumScaledDoubles(input, parts, sums);
            ASSERT_EQ(std::bit_cast<double>(sums[0]),
                      std::bit_cast<double>(doubles.values[0]) + std::bit_cast<double>(doubles.values[64]));
            for (size_t index = 0; index < RowMask::kMaxRowCount; ++index) {
                const auto value = static_cast<double>(frame.DecodeValue(rows[index]));
                ASSERT_EQ(doubles.values[index], std::bit_cast<int64_t>(value / static_cast<double>(divisor) * factor));
            }
        }
    }
}

TEST_P(KernelsTest, DecodesAndFiltersEveryBitWidth) {
    for (int iteration = 0; iteration < 256; ++iteration) {
        const uint64_t mask = ~uint64_t{0} >> (iteration / 4);
        std::vector<uint64_t> codes(3000);
        std::ranges::generate(codes, [&] { return random() & mask; });
        const uint32_t bit_width = PackedArray::GetBitWidth(mask);
        std::vector<uint8_t> bytes(PackedArray::GetByteCount(codes.size(), bit_width));
        BitPacker packer(bytes.data(), bit_width);
        packer.AppendValues(std::span(codes).first(iteration));
        std::vector<uint8_t> copied_bytes(bytes.size());
        const size_t copied_count = random() % 100;
        BitPacker(copied_bytes.data(), bit_width).AppendValues(std::span(codes).subspan(iteration));
        packer.AppendPackedValues(copied_bytes.data(), copied_count);
        packer.AppendValues(std::span(codes).subspan(iteration + copied_count));
        const PackedArray array{.bytes = bytes.data(), .bit_width = bit_width};

        const RowSelection selection{
            .rows = rows.data(), .count = 1 + (random() % kVectorSize), .is_contiguous = iteration % 2 == 0};
        FillSequence(codes.size() - selection.count, selection.count, rows.data());
        if (!selection.is_contiguous) {
            // Small distances make the rows of a vector share one load.
            const size_t max_distance = iteration % 4 == 1 ? codes.size() : 2 + (64 / bit_width);
            std::ranges::generate(
                rows, [&, row = size_t{0}]() mutable { return (row += random() % max_distance) % codes.size(); });
            std::fill(rows.data() + selection.count, rows.data() + rows.size(), kMaxColumnRowCount);
        }
        IntegerVector integers{.has_null_flags = true};
        DecodeIntegers(array, {.base = -5, .step = 3, .null_code = mask}, selection, integers);
        std::vector<uint32_t> expected_indexes;
        for (size_t index = 0; index < selection.count; ++index) {
            const uint64_t code = codes[rows[index]];
            ASSERT_EQ(integers.IsNull(index), code == mask);
            ASSERT_EQ(integers.values[index], static_cast<int64_t>(code == mask ? 0 : (code * 3) - 5));
            if (code >= mask / 4 && code <= mask / 2) {
                expected_indexes.push_back(index);
            }
        }
        const size_t count = SelectCodesInRange(array, selection, mask / 4, mask / 2, output.data());
        ASSERT_THAT(std::span(output).first(count), ElementsAreArray(expected_indexes)) << "bit_width=" << bit_width;
    }
}

TEST_P(KernelsTest, FindsKeysInABitmap) {
    for (int64_t range = 1; range < 200; ++range) {
        std::vector<int64_t> keys(range);
        std::ranges::generate(keys, [&] { return static_cast<int64_t>(random() % range) + 50; });
        const IntegerKeySet key_set(FindExtremes(keys), keys.size(), [&](const auto& consume) { consume(keys); }, {});
        const auto sorted_keys = key_set.GetSortedKeys();
        FillSequence(0, 301, rows.data());
        const std::vector<int64_t> probes(rows.data(), rows.data() + 301);
        key_set.LookUpKeys(probes, output.data());
        for (const int64_t probe : probes) {
            ASSERT_EQ(key_set.CountKeysThrough(probe),
                      std::ranges::upper_bound(sorted_keys, probe) - sorted_keys.begin());
            const bool is_present = std::ranges::find(keys, probe) != keys.end();
            ASSERT_EQ(output[probe],
                      is_present ? std::ranges::lower_bound(sorted_keys, probe) - sorted_keys.begin() : kNoMatch);
        }
        const size_t count = SelectCodesInBitmap({rows.data(), probes.size()}, /*null_code=*/sorted_keys.front(),
                                                 key_set.GetBitmap(), -sorted_keys.front(), output.data());
        ASSERT_THAT(std::span(output).first(count), ElementsAreArray(sorted_keys.subspan(1)));
    }
}

TEST_P(KernelsTest, FindsTheRunsOfKeysThatHaveRows) {
    constexpr int64_t kBase = -100;
    std::vector<uint64_t> first_rows((3 * kMaxRunLookupCount) + 1);
    std::ranges::generate(first_rows, [&, row = uint64_t{0}]() mutable { return row += random() % 3; });
    const auto get_fields = [](RowRun run) { return std::tuple(run.begin, run.end, run.key_id); };
    for (const uint32_t bit_width : {13, 29}) {
        std::vector<uint8_t> bytes(PackedArray::GetByteCount(first_rows.size(), bit_width));
        BitPacker(bytes.data(), bit_width).AppendValues(first_rows);
        for (const size_t key_count : {size_t{1}, size_t{17}, kMaxRunLookupCount - 1, kMaxRunLookupCount}) {
            std::vector<int64_t> keys;
            std::vector<RowRun> expected_runs;
            for (uint32_t index = 0; index < key_count; ++index) {
                const uint32_t code = (3 * index) + static_cast<uint32_t>(random() % 3);
                keys.push_back(kBase + code);
                rows[index] = random();
                if (first_rows[code] < first_rows[code + 1]) {
                    expected_runs.emplace_back(first_rows[code], first_rows[code + 1], rows[index]);
                }
            }
            VectorArray<RowRun> runs;
            const size_t run_count =
                FindKeyRuns({.bytes = bytes.data(), .bit_width = bit_width}, kBase, keys, rows.data(), runs.data());
            EXPECT_TRUE(
                std::ranges::equal(std::span(runs).first(run_count), expected_runs, {}, get_fields, get_fields));
        }
    }
}

TEST_P(KernelsTest, ExpandsRunsAcrossCalls) {
    std::vector<RowRun> runs;
    std::vector<std::pair<uint32_t, uint32_t>> expected_rows;
    for (uint32_t key_id = 0; key_id < 500; ++key_id) {
        runs.push_back(
            {.begin = key_id * 100, .end = (key_id * 100) + static_cast<uint32_t>(random() % 70), .key_id = key_id});
        for (uint32_t row = runs.back().begin; row < runs.back().end; ++row) {
            expected_rows.emplace_back(row, key_id);
        }
    }
    std::vector<std::pair<uint32_t, uint32_t>> actual_rows;
    for (std::span<RowRun> remaining_runs = runs; !remaining_runs.empty();) {
        const size_t count = ExpandRuns(remaining_runs, kVectorSize - (random() % 3), rows.data(), output.data());
        for (size_t index = 0; index < count; ++index) {
            actual_rows.emplace_back(rows[index], output[index]);
        }
    }
    EXPECT_EQ(actual_rows, expected_rows);
}

TEST_P(KernelsTest, CompactsValuesAtEverySelectivity) {
    for (uint32_t percent = 0; percent <= 100; percent += 5) {
        std::vector<uint32_t> indexes;
        std::vector<uint32_t> expected_values;
        for (uint32_t index = 0; index < kVectorSize; ++index) {
            output[index] = random();
            if (random() % 100 < percent) {
                indexes.push_back(index);
                expected_values.push_back(output[index]);
            }
        }
        CompactValues(indexes, output.data());
        ASSERT_THAT(std::span(output).first(indexes.size()), ElementsAreArray(expected_values));
    }
}

TEST_P(KernelsTest, AssignsBucketsExactlyAtTheirBoundaries) {
    const FrameOfReference frame{.base = -864'000'000'000, .step = 86'400'000'000, .null_code = 26'000};
    IntegerVector integers{.has_null_flags = true};
    for (size_t index = 0; index < kVectorSize; ++index) {
        rows[index] = index % 100 == 0 ? frame.null_code : random() % frame.null_code;
        integers.null_flags[index] = static_cast<uint8_t>(rows[index] == frame.null_code);
        const int64_t value = index % 2 == 0 ? frame.DecodeValue(rows[index]) : frame.DecodeValue(rows[index] + 1) - 1;
        integers.values[index] = integers.IsNull(index) ? 0 : value;
    }
    AssignBuckets(integers, kVectorSize, frame, output.data());
    EXPECT_EQ(output, rows);
}

INSTANTIATE_TEST_SUITE_P(Targets, KernelsTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& parameter) { return hwy::TargetName(parameter.param); });

}  // namespace
}  // namespace splitplan
