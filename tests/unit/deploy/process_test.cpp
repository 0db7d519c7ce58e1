#include "deploy/process.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

TEST(RunProcessTest, ReturnsTheOutput) { EXPECT_EQ(RunProcess({.arguments = {"/bin/cat"}}, "text", 10min), "text"); }

TEST(RunProcessTest, KillsAProcessAfterTheTimeout) {
    EXPECT_THAT([] { RunProcess({.arguments = {"/bin/sleep", "infinity"}}, "", 10ms); },
                testing::Throws<Error>(testing::Property(&Error::GetCode, ErrorCode::kUnavailable)));
}

}  // namespace
}  // namespace splitplan
