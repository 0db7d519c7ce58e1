#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/file.hpp"

namespace splitplan {
namespace {

TEST(DirectoryTest, FailureHasTheCodeOfItsSystemError) {
    EXPECT_THAT([] { CreatePrivateDirectory("/dev/null/directory"); },
                testing::Throws<Error>(testing::Property(&Error::GetCode, ErrorCode::kInvalidArgument)));
}

}  // namespace
}  // namespace splitplan
