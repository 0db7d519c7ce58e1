#include "base/file.hpp"

#include <gmock/gmock.h>

#include "base/digest.hpp"
#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

TEST(FileTest, AtomicWriteReplacesContentWithPrivateFile) {
    using std::filesystem::perms;
    const auto path = std::filesystem::temp_directory_path() / GenerateRandomId();
    EXPECT_THAT([&] { ReadFile(path); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
    for (const std::string& content : {GenerateRandomId(100'000), std::string("short")}) {
        WriteFileAtomically(path, content);
        EXPECT_EQ(ReadFile(path), content);
    }
    EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
    std::filesystem::remove(path);
}

TEST(FileTest, ReadStopsAtEndOfFile) {
    const File file = File::CreateInMemory("test");
    file.WriteAt(2, "abc");
    std::string buffer(10, '\0');
    buffer.resize(file.ReadAt(3, buffer));
    EXPECT_EQ(buffer, "bc");
}

TEST(FileTest, FullDiskIsRetryable) {
    EXPECT_THAT([] { File("/dev/full", O_WRONLY).WriteAt(0, "a"); }, ThrowsErrorCode(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace splitplan
