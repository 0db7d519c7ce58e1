#include "transport/block_checksum_cache.hpp"

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

std::vector<uint64_t> CompleteChecksums(BlockChecksumCache& cache, const std::string& object_key,
                                        const std::vector<uint64_t>& checksums) {
    proto::Task task;
    proto::Segment& segment = *task.add_splits()->mutable_segment();
    segment.set_object_key(object_key);
    segment.mutable_block_checksums()->Assign(checksums.begin(), checksums.end());
    cache.CompleteTask(task);
    return {segment.block_checksums().begin(), segment.block_checksums().end()};
}

TEST(BlockChecksumCacheTest, RestoresChecksumsInUseAndEvictsTheOthers) {
    BlockChecksumCache cache;
    CompleteChecksums(cache, "hot", {1, 2});
    CompleteChecksums(cache, "cold", {3});
    for (uint64_t index = 0; index < 40'000; ++index) {
        CompleteChecksums(cache, std::to_string(index), {index});
        ASSERT_THAT(CompleteChecksums(cache, "hot", {}), testing::ElementsAre(1, 2));
    }
    EXPECT_THAT([&] { CompleteChecksums(cache, "cold", {}); }, ThrowsErrorCode(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace splitplan
