#include "scan/huge_page_allocator.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>

namespace splitplan {
namespace {

using Bytes = std::basic_string<char, std::char_traits<char>, HugePageAllocator<char>>;

TEST(HugePageAllocatorTest, LiveAllocationsDoNotOverlap) {
    std::mt19937_64 random(1);
    std::vector<Bytes> arrays(20);
    for (int iteration = 0; iteration < 200; ++iteration) {
        const size_t index = random() % arrays.size();
        ASSERT_EQ(arrays[index].find_first_not_of(static_cast<char>(index)), Bytes::npos);
        Bytes(random() % (iteration % 50 == 0 ? 20 << 20 : 1 << 20), static_cast<char>(index)).swap(arrays[index]);
    }
}

TEST(HugePageAllocatorTest, RetainsBoundedFreedMemoryUntilItIsReleased) {
    constexpr size_t kByteCount = 256 << 20;
    ReleaseFreeHugePages();  // What earlier tests freed would count toward the retained bytes.
    constexpr size_t kArrayBytes = 16 << 20;
    std::vector<void*> pointers(kByteCount / kArrayBytes);
    for (void*& pointer : pointers) {
        pointer = AllocateOnHugePages(kArrayBytes);
        std::fill_n(static_cast<char*>(pointer), kArrayBytes, 1);
    }
    const auto count_resident_bytes = [&] {
        std::vector<unsigned char> resident_flags(kArrayBytes / 4096);
        size_t byte_count = 0;
        for (void* pointer : pointers) {
            EXPECT_EQ(mincore(pointer, kArrayBytes, resident_flags.data()), 0);
            byte_count += std::ranges::count(resident_flags, 1) * 4096;
        }
        return byte_count;
    };
    for (void* pointer : pointers) {
        FreeOnHugePages(pointer, kArrayBytes);
    }
    EXPECT_GT(count_resident_bytes(), kByteCount / 4);
    EXPECT_LT(count_resident_bytes(), kByteCount / 4 * 3);
    ReleaseFreeHugePages();
    // The kernel can merge the pages at either end with those of a neighboring allocation.
    EXPECT_LE(count_resident_bytes(), kByteCount / 8);
}

}  // namespace
}  // namespace splitplan
