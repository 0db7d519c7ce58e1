#include "worker/compaction/compaction_service.hpp"

#include <sys/resource.h>

#include <future>
#include <latch>
#include <thread>

#include "base/polling.hpp"
#include "ingest/temporary_directory.hpp"
#include "rpc/server.hpp"
#include "rpc/unary_call.hpp"
#include "unit/error_matchers.hpp"
#include "unit/object_store/memory_object_store.hpp"
#include "unit/reserved_port.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

struct BlockingObjectStore final : MemoryObjectStore {
    std::string GetObjectRange(const std::string& key, uint64_t offset, uint64_t byte_count) override {
        reader_nice_value.set_value(getpriority(PRIO_PROCESS, gettid()));
        can_read.wait();
        return MemoryObjectStore::GetObjectRange(key, offset, byte_count);
    }

    std::promise<int> reader_nice_value;
    std::latch can_read{1};
};

TEST(CompactionServiceTest, LargeBackgroundMergeYieldsCpuAndMemory) {
    constexpr uint64_t kMemoryBytes = 256 << 20;
    const TemporaryDirectory directory(testing::TempDir());
    proto::NodeConfig config;
    config.set_data_directory(directory.GetPath());
    config.mutable_security()->set_cluster_secret("secret");
    BlockingObjectStore object_store;
    OperatorMemory memory(kMemoryBytes, 1);
    CompactionService service(config, object_store, memory);
    const ReservedPort port;
    const auto server = StartInternalServer(port.GetAddress(), config.security(), {&service});
    ChannelPool channels(config.security());

    proto::RewriteSegmentsRequest request;
    request.set_is_background(true);
    request.add_segments()->set_byte_count(kMemoryBytes);
    auto rewrite = std::async(std::launch::async, [&] {
        CallUnaryMethod(channels.GetChannel(port.GetAddress()), "worker",
                        &proto::CompactionService::Stub::RewriteSegments, request, 10min);
    });
    EXPECT_EQ(object_store.reader_nice_value.get_future().get(), 19);
    const std::jthread query([&](const std::stop_token& stop_token) {
        OperatorMemory::Reservation reservation(memory);
        EXPECT_FALSE(reservation.UpdateUsage(kMemoryBytes));
        reservation.WaitForMemory(stop_token);
    });
    EXPECT_TRUE(WaitUntil([&] { return service.GetPreemptionCount() == 1; }, 60s));
    object_store.can_read.count_down();
    EXPECT_THAT([&] { rewrite.get(); }, ThrowsErrorCode(ErrorCode::kOverloaded));
}

}  // namespace
}  // namespace splitplan
