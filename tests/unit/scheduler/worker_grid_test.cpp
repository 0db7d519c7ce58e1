#include "scheduler/worker_grid.hpp"

#include <gmock/gmock.h>

#include <format>

#include "scheduler/merge_stages.hpp"

namespace splitplan {
namespace {

using testing::ElementsAre;

/// 32 groups of 29 workers.
class WorkerGridTest : public testing::Test {
public:
    WorkerGridTest() {
        for (int index = 0; index < 32 * 29; ++index) {
            workers.push_back(std::make_shared<WorkerStatus>(NodeDescription{.name = std::format("worker-{}", index)},
                                                             std::make_shared<ProbeTimeouts>(kDefaultProbeTimeout),
                                                             now));
        }
        grid = std::make_shared<WorkerGrid>(workers);
        query.plan.set_uses_relays(true);
    }

    /// Returns the partition counts of both hops of a shuffle of a very large upload.
    std::vector<uint32_t> ChooseCounts(uint64_t estimated_row_count) {
        query.plan.clear_stages();
        query.stage_segments.resize(2);
        query.uploads_by_digest["digest"].set_row_count(3'000'000'000);
        for (const uint32_t stage_id : {0, 1}) {
            proto::Stage& stage = *query.plan.add_stages();
            stage.set_stage_id(stage_id);
            stage.set_is_merge(stage_id == 1);
            stage.add_partition_column_indexes(0);
            stage.set_estimated_row_count(estimated_row_count);
        }
        query.plan.mutable_stages(0)->add_inputs()->set_upload_digest("digest");
        query.plan.mutable_stages(1)->add_inputs()->set_producer_stage_id(0);
        return ChooseHopPartitionCounts(query, grid.get(), workers);
    }

    SchedulerTime now;
    WorkerList workers;
    std::shared_ptr<WorkerGrid> grid;
    ExecutableQuery query;
};

TEST_F(WorkerGridTest, FlatShuffleKeepsItsFetchesLarge) {
    grid.reset();
    workers.resize(70);
    EXPECT_EQ(ChooseCounts(/*estimated_row_count=*/1'000'000)[0], 64);
    EXPECT_EQ(ChooseCounts(/*estimated_row_count=*/66UL * 70 * 50'000)[0], 66);
    EXPECT_EQ(ChooseCounts(/*estimated_row_count=*/270'000'000)[0], workers.size());
    EXPECT_EQ(ChooseCounts(/*estimated_row_count=*/1'000'000'000)[0], 250);  // For memory.
}

TEST_F(WorkerGridTest, QueryKeepsItsRelayUntilThatIsUnresponsive) {
    const QueryRoutes routes(query, grid);
    const auto relay = routes.SelectRelay(workers[0], now);
    relay->RecordFinishedTask(/*backlog=*/1'000'000, /*is_cache_thrashing=*/false, now += std::chrono::seconds(1));
    EXPECT_NE(QueryRoutes(query, grid).SelectRelay(workers[0], now), relay);
    EXPECT_EQ(routes.SelectRelay(workers[0], now), relay);
    relay->MarkUnresponsive(now);
    EXPECT_NE(routes.SelectRelay(workers[0], now), relay);
    EXPECT_EQ(grid->GetGroupIndex(*routes.SelectRelay(workers[0], now)), grid->GetGroupIndex(*relay));
}

TEST_F(WorkerGridTest, PartitionCountsFollowTheEstimatedRows) {
    EXPECT_THAT(ChooseCounts(1'000'000), ElementsAre(8, 64));
    EXPECT_THAT(ChooseCounts(600'000'000), ElementsAre(29, 7 * 29));
    EXPECT_THAT(ChooseCounts(3'000'000'000), ElementsAre(29, 32 * 29));
}

}  // namespace
}  // namespace splitplan
