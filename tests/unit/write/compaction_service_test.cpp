#include "write/compaction/compaction_service.hpp"

#include <sys/resource.h>

#include <future>
#include <latch>
#include <thread>

#include "base/polling.hpp"
#include "rpc/server.hpp"
#include "rpc/unary_call.hpp"
#include "unit/object_store/memory_object_store.hpp"
#include "unit/reserved_port.hpp"
#include "unit/write/merge_fixture.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

struct BlockingObjectStore final : MemoryObjectStore {
    std::string GetObjectRange(const std::string& key, uint64_t offset, uint64_t byte_count) override {
        reader_nice_value = getpriority(PRIO_PROCESS, gettid());
        can_read.wait();
        return MemoryObjectStore::GetObjectRange(key, offset, byte_count);
    }

    std::atomic<int> reader_nice_value = 0;
    std::latch can_read{1};
};

using CompactionServiceTest = MergeFixture;

TEST_F(CompactionServiceTest, LargeBackgroundMergeYieldsCpuAndMemory) {
    constexpr uint64_t kMemoryBytes = 256 << 20;
    proto::NodeConfig config;
    config.set_data_directory(directory.GetPath());
    config.mutable_security()->set_cluster_secret("secret");
    BlockingObjectStore object_store;
    OperatorMemory memory(kMemoryBytes, 1);
    ChannelPool channels(config.security());
    CompactionService service(config, object_store, memory);
    const ReservedPort port;
    const auto server = StartInternalServer(port.GetAddress(), config.security(), {&service});

    const std::string input_query = "SELECT hash(range) AS n FROM range(500000)";
    DefineTable(input_query);
    AddRun(object_store, input_query);
    request.set_is_background(true);
    request.set_row_group_row_count(1000);
    auto merge = std::async(std::launch::async, [&] {
        return CallUnaryMethod(channels.GetChannel(port.GetAddress()), "worker",
                               &proto::CompactionService::Stub::MergeSegments, request, 10min);
    });
    EXPECT_TRUE(WaitUntil([&] { return object_store.reader_nice_value >= 5; }, 60s));
    const std::jthread query([&](const std::stop_token& stop_token) {
        OperatorMemory::Reservation reservation(memory);
        EXPECT_FALSE(reservation.UpdateUsage(kMemoryBytes));
        reservation.WaitForMemory(stop_token);
    });
    EXPECT_TRUE(WaitUntil([&] { return service.GetPreemptionCount() == 1; }, 60s));
    object_store.can_read.count_down();
    const proto::MergeSegmentsResponse response = merge.get();
    EXPECT_EQ(response.segments(0).row_count(), 1000);
    EXPECT_EQ(response.resume_position().row_index(), 1000);
}

}  // namespace
}  // namespace splitplan
