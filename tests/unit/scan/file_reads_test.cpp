#include "scan/file_reads.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <format>
#include <random>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "scan/huge_page_allocator.hpp"

namespace splitplan {
namespace {

TEST(FileReadsTest, ReadsExactlyTheRangesThatExist) {
    constexpr size_t kFileCount = 50;
    constexpr size_t kReadCount = 1000;
    constexpr uint64_t kBufferBytes = 3 * kDirectReadAlignment;
    std::mt19937 random(GTEST_FLAG_GET(random_seed));
    const auto directory = std::filesystem::temp_directory_path() / GenerateRandomId();
    CreatePrivateDirectory(directory);
    const File memory_file = File::CreateInMemory("file_reads_test");
    // The first file is missing, and the second has no block device.
    std::vector<std::string> paths{directory / "missing", std::format("/proc/self/fd/{}", memory_file.GetDescriptor())};
    std::vector<std::string> contents(1);
    while (contents.size() < kFileCount) {
        paths.push_back(directory / std::to_string(paths.size()));
        const File file(paths[contents.size()], O_WRONLY | O_CREAT);
        file.WriteAt(0, contents.emplace_back(GenerateRandomId(1 + (random() % 20000))));
    }
    const auto buffer = AllocateSparseBuffer(kReadCount * kBufferBytes);
    for (const ReadMode mode : {ReadMode::kDirect, ReadMode::kBuffered}) {
        std::vector<FileRead> reads;
        for (size_t file_index = 0; reads.size() < kReadCount; file_index += random() % 3 / 2) {
            reads.push_back({.path = &paths[file_index % kFileCount],
                             .offset = (random() % 8 * kDirectReadAlignment) + (random() % 10 / 9),
                             .buffer = {buffer.get() + (reads.size() * kBufferBytes), kBufferBytes},
                             .required_bytes = 1 + (random() % kBufferBytes)});
        }
        ReadFileRanges(reads, mode);
        for (const FileRead& read : reads) {
            const std::string& content = contents[read.path - paths.data()];
            ASSERT_EQ(read.has_succeeded, read.offset + read.required_bytes <= content.size());
            if (read.has_succeeded) {
                ASSERT_EQ(std::string_view(read.buffer.data(), read.required_bytes),
                          content.substr(read.offset, read.required_bytes));
            }
        }
    }
    std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace splitplan
