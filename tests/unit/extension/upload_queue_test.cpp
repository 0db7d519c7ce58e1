#include "extension/client/upload_queue.hpp"

#include <gtest/gtest.h>
#include <duckdb/common/exception.hpp>

#include <optional>

namespace splitplan {
namespace {

TEST(UploadQueueTest, TicketWaitsForEarlierOnesAndOmitsTheirUploads) {
    using Digests = UploadQueue::Digests;
    const auto is_interrupted = [] { return true; };
    UploadQueue queue;
    std::optional<UploadQueue::Ticket> first(std::in_place, queue, Digests{"a"});
    UploadQueue::Ticket second(queue, Digests({"a", "b", "c"}));
    UploadQueue::Ticket third(queue, {"a"});
    EXPECT_TRUE(first->IsFirst());
    EXPECT_THROW(third.WaitForTurn(is_interrupted), duckdb::InterruptException);
    first->MarkSent();
    first.reset();
    EXPECT_EQ(second.WaitForTurn(is_interrupted), (Digests{"b", "c"}));
    EXPECT_FALSE(third.IsFirst());
    EXPECT_EQ(third.WaitForTurn(is_interrupted), Digests());
}

}  // namespace
}  // namespace splitplan
