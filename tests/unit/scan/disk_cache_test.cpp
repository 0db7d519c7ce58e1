#include "scan/disk_cache.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "unit/byte_mutation.hpp"

namespace splitplan {
namespace {

TEST(DiskCacheTest, MutatedFileIsAMiss) {
    const auto directory = std::filesystem::temp_directory_path() / GenerateRandomId();
    const ColumnImage image(EncodeHex(ComputeDigest("image")));
    DiskCache(directory, 1 << 20).WriteImage(CacheKey::HashName("key"), image, /*head_bytes=*/8);
    const std::filesystem::path path = *std::filesystem::directory_iterator(directory);
    const std::string original = ReadFile(path);
    std::mt19937 random(GTEST_FLAG_GET(random_seed));
    for (int iteration = 0; iteration < 1000; ++iteration) {
        std::string content = iteration == 0 ? original : MutateBytes(original, random);
        content.resize(iteration % 10 == 1 ? random() % content.size() : content.size());
        std::ofstream(path, std::ios::binary) << content;
        const auto file = DiskCache(directory, 1 << 20).OpenImage(CacheKey::HashName("key"));
        EXPECT_EQ(file ? file->ReadImage() : std::nullopt, content == original ? std::optional(image) : std::nullopt);
    }
    std::filesystem::remove_all(directory);
}

TEST(DiskCacheTest, FullCachePrefetchesOnlyInPlaceOfUnusedFiles) {
    const auto directory = std::filesystem::temp_directory_path() / GenerateRandomId();
    DiskCache cache(directory, 1 << 20);
    const auto access_files = [&](int file_count) {
        for (int index = 0; index < 10000; ++index) {
            cache.RecordAccess(CacheKey::HashName(std::to_string(index % file_count)));
        }
    };
    for (int index = 0; index < 8; ++index) {
        cache.WriteImage(CacheKey::HashName(std::to_string(index)), ColumnImage(120000, 'a'), /*head_bytes=*/8);
    }
    access_files(8);
    EXPECT_FALSE(cache.ShouldPrefetchImage(CacheKey::HashName("new")));
    access_files(4);
    EXPECT_TRUE(cache.ShouldPrefetchImage(CacheKey::HashName("new")));
    std::filesystem::remove_all(directory);
}

TEST(DiskCacheTest, ThrashesOnlyDuringSustainedOverflow) {
    const auto directory = std::filesystem::temp_directory_path() / GenerateRandomId();
    const auto start_time = std::chrono::steady_clock::now();
    const ColumnImage image(10 << 20, 'a');
    DiskCache cache(directory, 1 << 20);
    cache.WriteImage(CacheKey::HashName("key"), image, /*head_bytes=*/8);
    EXPECT_FALSE(cache.IsThrashing());
    for (int index = 0; index < 100; ++index) {
        cache.WriteImage(CacheKey::HashName("key"), image, /*head_bytes=*/8);
    }
    EXPECT_TRUE(cache.IsThrashing(start_time));
    EXPECT_FALSE(cache.IsThrashing(std::chrono::steady_clock::now() + std::chrono::minutes(2)));
    std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace splitplan
