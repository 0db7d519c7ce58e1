#include "worker/worker_service.hpp"

#include <gmock/gmock.h>
#include <grpcpp/grpcpp.h>
#include <duckdb/main/client_context.hpp>

#include <future>
#include <thread>

#include "base/digest.hpp"
#include "bridge/batch_codec.hpp"
#include "bridge/unit_reader.hpp"
#include "catalog/membership.hpp"
#include "ingest/temporary_directory.hpp"
#include "plan/plan_leaves.hpp"
#include "rpc/server.hpp"
#include "rpc/status.hpp"
#include "transport/task_calls.hpp"
#include "unit/error_matchers.hpp"
#include "unit/object_store/memory_object_store.hpp"
#include "unit/reserved_port.hpp"
#include "worker/disk_reservation.hpp"

namespace splitplan {
namespace {

using testing::StartsWith;
using Results = std::vector<proto::TaskResult>;

const duckdb::vector<duckdb::LogicalType> kTypes = {duckdb::LogicalType::UBIGINT};

proto::NodeConfig MakeConfig(const std::string& address, const std::filesystem::path& data_directory) {
    proto::NodeConfig config;
    config.set_data_directory(data_directory.string());
    config.set_internal_address(address);
    config.mutable_security()->set_cluster_secret("secret");
    config.mutable_worker()->set_thread_count(1);
    config.mutable_worker()->set_memory_limit_bytes(512 << 20);
    return config;
}

ptrdiff_t CountProcessThreads() { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); }

struct TestWorker {
    ~TestWorker() { StopServer(); }

    /// Returns only when all tasks have ended.
    void StopServer() {
        worker_service.DrainStreams();
        server->Shutdown();
    }

    Results RunTasks(const proto::RunTasksRequest& request) {
        Results results;
        std::promise<grpc::Status> completion;
        auto status = completion.get_future();
        client->GetClient().StartCall(
            proto::WorkerCall::RUN_TASKS, request,
            [&results, completion = std::make_shared<decltype(completion)>(std::move(completion))](const auto& reply) {
                if (reply.has_response()) {
                    EXPECT_TRUE(results.emplace_back().ParseFromString(reply.response()));
                }
                if (reply.is_last()) {
                    completion->set_value(GetCallStatus(reply));
                }
            });
        CheckStatus(status.get(), "worker");
        return results;
    }

    /// Removed after `resources` has stopped, because a running worker creates its directories again.
    TemporaryDirectory directory{std::filesystem::temp_directory_path()};
    MemoryObjectStore object_store;
    ReservedPort port;
    WorkerResources resources{MakeConfig(port.GetAddress(), directory.GetPath()), object_store};
    WorkerService worker_service{resources};
    WorkerExchangeService exchange_service{resources};
    std::unique_ptr<grpc::Server> server = StartInternalServer(
        resources.config.internal_address(), resources.config.security(), {&worker_service, &exchange_service});
    std::shared_ptr<WorkerStatus> client = std::make_shared<WorkerStatus>(
        NodeDescription(), std::make_shared<ProbeTimeouts>(kDefaultProbeTimeout), SchedulerTime(),
        std::make_shared<WorkerClient>(resources.channels, port.GetAddress()));
};

void ReplaceTableScans(duckdb::unique_ptr<duckdb::LogicalOperator>& plan, uint32_t& input_count) {
    if (plan->GetName().starts_with("SEQ_SCAN")) {
        plan = MakeInputForSubtree(*plan, input_count++);
    }
    for (auto& child : plan->children) {
        ReplaceTableScans(child, input_count);
    }
}

/// Returns a request for one task that runs `sql`, in which the n-th scan of input(key) stands for input_id n.
proto::RunTasksRequest MakeRequest(uint32_t stage_id, const std::string& sql) {
    static const auto kDatabase = CreatePlanDatabase(64 << 20, "");
    duckdb::Connection connection(*kDatabase);
    connection.Query("CREATE TABLE IF NOT EXISTS input(key UBIGINT)");
    auto plan = connection.ExtractPlan(sql);
    uint32_t input_count = 0;
    ReplaceTableScans(plan, input_count);
    proto::RunTasksRequest request;
    request.set_query_id("query");
    request.set_user("alice");
    request.set_exchange_version(kExchangeVersion);
    request.mutable_stage()->set_stage_id(stage_id);
    request.mutable_stage()->set_plan(SerializePlan(*plan));
    request.mutable_stage()->add_inputs()->set_column_types(SerializeTypes(kTypes));
    request.add_tasks();
    return request;
}

class WorkerServiceTest : public testing::Test {
protected:
    /// Returns the units of 2 * key_count incompressible rows, in which each key occurs twice.
    google::protobuf::RepeatedPtrField<proto::Unit> ProduceKeys(int key_count, int partition_count) {
        auto request = MakeRequest(0, std::format("SELECT hash(range % {}) FROM range({})", key_count, 2 * key_count));
        request.mutable_stage()->add_partition_column_indexes(0);
        request.set_output_partition_count(partition_count);
        return producer_.RunTasks(request).at(0).units();
    }

    std::vector<uint64_t> ReadValues(const proto::TaskResult& result) {
        EXPECT_EQ(result.error(), "");
        proto::FetchBatchesRequest request;
        request.set_query_id("query");
        request.set_user("alice");
        *request.mutable_units() = result.units();
        UnitReader reader(producer_.resources.channels, request, {});
        duckdb::DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), kTypes);
        std::vector<uint64_t> values;
        while (const auto batch = reader.ReadBatch()) {
            for (BatchDecoder decoder(kTypes, *batch); decoder.ReadChunk(chunk);) {
                std::copy_n(duckdb::FlatVector::GetData<uint64_t>(chunk.data[0]), chunk.size(),
                            std::back_inserter(values));
            }
        }
        return values;
    }

    TestWorker producer_;
    TestWorker consumer_;
};

TEST_F(WorkerServiceTest, SendsEqualKeysToOnePartition) {
    for (const int key_count : {100, 100'000}) {
        auto request = MakeRequest(1, "SELECT count(DISTINCT key)::UBIGINT FROM input");
        request.clear_tasks();
        for (const proto::Unit& unit : ProduceKeys(key_count, 7)) {
            EXPECT_EQ(unit.worker_address().empty(), key_count == 100);
            EXPECT_GT(unit.row_count(), key_count / 7 / 2);
            *request.add_tasks()->add_partitioned_inputs()->add_units() = unit;
        }
        for (TestWorker* worker : {&producer_, &consumer_}) {
            uint64_t distinct_count = 0;
            for (const auto& result : worker->RunTasks(request)) {
                distinct_count += ReadValues(result).at(0);
            }
            EXPECT_EQ(distinct_count, key_count);
        }
    }
}

TEST_F(WorkerServiceTest, KeepsEveryMatchOfAShuffledJoin) {
    for (const auto& [left_count, right_count] : {std::pair(3000, 10'000), {10'000, 3000}, {100'000, 10}, {0, 10}}) {
        const uint64_t match_count = uint64_t{4} * std::min(left_count, right_count);
        const uint64_t unmatched_count = uint64_t{2} * std::abs(left_count - right_count);
        for (const auto& [type, row_count] :
             {std::pair("INNER", match_count), {"FULL", match_count + unmatched_count}}) {
            auto request =
                MakeRequest(1, std::format("SELECT count(*)::UBIGINT FROM input a {} JOIN input b USING (key)", type));
            for (const int key_count : {left_count, right_count}) {
                proto::TaskInput& input = *request.mutable_tasks(0)->add_partitioned_inputs();
                input.set_input_id(request.tasks(0).partitioned_inputs_size() - 1);
                *input.mutable_units() = ProduceKeys(key_count, 1);
            }
            EXPECT_EQ(ReadValues(consumer_.RunTasks(request).at(0)).at(0), row_count) << type << " " << left_count;
        }
    }
}

TEST_F(WorkerServiceTest, SortsBroadcastThatExceedsEveryMemoryBudget) {
    auto request = MakeRequest(1, "FROM input ORDER BY key");
    *request.add_complete_inputs()->mutable_units() = ProduceKeys(8'000'000, 2);
    EXPECT_GT(producer_.resources.batch_storage.GetSpilledBytes(), 0);
    const auto values = ReadValues(consumer_.RunTasks(request).at(0));
    EXPECT_EQ(values.size(), 16'000'000);
    EXPECT_TRUE(std::ranges::is_sorted(values));
}

TEST_F(WorkerServiceTest, CachesBroadcastForItsUserOnly) {
    auto request = MakeRequest(1, "SELECT count(key)::UBIGINT FROM input");
    *request.add_complete_inputs()->mutable_units() = ProduceKeys(100'000, 2);
    EXPECT_EQ(ReadValues(consumer_.RunTasks(request).at(0)).at(0), 200'000);
    producer_.resources.units.ReleaseQuery("query");
    EXPECT_EQ(ReadValues(consumer_.RunTasks(request).at(0)).at(0), 200'000);
    request.set_user("bob");
    const auto result = consumer_.RunTasks(request).at(0);
    EXPECT_THAT(result.error(), StartsWith("UNIT_LOST"));
    EXPECT_EQ(result.lost_units_size(), 2);
    producer_.StopServer();
    EXPECT_EQ(producer_.resources.batch_storage.GetMemoryBytes(), 0);
}

TEST_F(WorkerServiceTest, FetchesARequestedUploadFromItsOwnSource) {
    proto::TaskInput input;
    input.mutable_upload()->set_digest(ComputeDigest("batch"));
    input.mutable_upload()->set_byte_count(5);
    input.mutable_upload()->set_batch_count(1);
    producer_.resources.inputs.LoadBatches("alice", input, [&] {
        auto batches = std::make_shared<BatchBuffer>(producer_.resources.batch_storage);
        batches->AppendBatch("batch");
        return batches;
    });
    const auto fetch_from_consumer = [&](const std::string& user) {
        proto::FetchBatchesRequest request;
        request.set_user(user);
        *request.mutable_upload() = input.upload();
        request.add_upload_addresses(producer_.port.GetAddress());
        return BatchStreamReader(producer_.resources.channels, consumer_.port.GetAddress(), request, {}).ReadBatch();
    };
    EXPECT_EQ(fetch_from_consumer("alice"), "batch");
    EXPECT_THAT([&] { fetch_from_consumer("bob"); }, ThrowsErrorCode(ErrorCode::kUnavailable));
}

TEST_F(WorkerServiceTest, LargeUploadDoesNotEvictSmallOnes) {
    InputCache cache(/*relation_capacity_bytes=*/1 << 20, kDefaultUploadTtl);
    const auto is_cache_hit = [&](uint64_t byte_count) {
        proto::TaskInput input;
        input.mutable_upload()->set_digest(std::to_string(byte_count));
        input.mutable_upload()->set_byte_count(byte_count);
        bool is_hit = true;
        cache.LoadBatches("alice", input, [&] {
            is_hit = false;
            auto batches = std::make_shared<BatchBuffer>(producer_.resources.batch_storage);
            batches->AppendBatch(std::string(byte_count, 'x'));
            return batches;
        });
        return is_hit;
    };
    EXPECT_FALSE(is_cache_hit(1000));
    EXPECT_FALSE(is_cache_hit(2 << 20));
    while (is_cache_hit(2 << 20)) {
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    EXPECT_TRUE(is_cache_hit(1000));
}

TEST_F(WorkerServiceTest, ReadsUnitsOfAlternatingWorkersInOrder) {
    proto::TaskResult result;
    std::vector<uint64_t> expected_values;
    for (uint32_t index = 0; index < 100; ++index) {
        auto request = MakeRequest(index, std::format("SELECT {}::UBIGINT", index));
        request.set_max_inline_bytes(index % 5 == 0 ? 1000 : 0);
        result.mutable_units()->MergeFrom((index % 3 == 0 ? producer_ : consumer_).RunTasks(request).at(0).units());
        expected_values.push_back(index);
    }
    EXPECT_EQ(ReadValues(result), expected_values);
}

TEST_F(WorkerServiceTest, SharesBroadcastOfATableBetweenUsers) {
    auto scan_request = MakeRequest(0, "SELECT hash(range) FROM range(100000)");
    scan_request.mutable_stage()->set_broadcast_table_id(1);
    auto request = MakeRequest(1, "SELECT count(key)::UBIGINT FROM input");
    *request.add_complete_inputs()->mutable_units() = producer_.RunTasks(scan_request).at(0).units();
    for (const char* user : {"alice", "bob"}) {
        request.set_user(user);
        EXPECT_EQ(ReadValues(consumer_.RunTasks(request).at(0)).at(0), 100'000);
        producer_.resources.units.ReleaseQuery("query");
    }
    request.mutable_complete_inputs(0)->mutable_units(0)->set_broadcast_table_id(2);
    EXPECT_THAT(consumer_.RunTasks(request).at(0).error(), StartsWith("UNIT_LOST"));
}

TEST_F(WorkerServiceTest, RefusesUnitWithWrongChecksumAttemptOrUser) {
    auto valid_request = MakeRequest(1, "SELECT max(key) FROM input");
    *valid_request.mutable_tasks(0)->add_partitioned_inputs()->mutable_units() = ProduceKeys(100'000, 1);
    std::vector requests(3, valid_request);
    requests[0].mutable_tasks(0)->mutable_partitioned_inputs(0)->mutable_units(0)->set_checksum(1);
    requests[1].mutable_tasks(0)->mutable_partitioned_inputs(0)->mutable_units(0)->set_attempt_id(1);
    requests[2].set_user("bob");
    for (const auto& request : requests) {
        const auto result = consumer_.RunTasks(request).at(0);
        EXPECT_THAT(result.error(), StartsWith("UNIT_LOST"));
        EXPECT_EQ(result.lost_units_size(), 1);
    }
    EXPECT_EQ(consumer_.RunTasks(valid_request).at(0).error(), "");
}

TEST_F(WorkerServiceTest, RefusesACoordinatorWithAnotherExchangeVersion) {
    auto request = MakeRequest(0, "SELECT 1::UBIGINT");
    request.clear_exchange_version();
    EXPECT_THAT([&] { consumer_.RunTasks(request); }, ThrowsErrorCode(ErrorCode::kVersionMismatch));
}

TEST_F(WorkerServiceTest, ReportsFailuresAndKeepsServing) {
    auto request = MakeRequest(0, "SELECT error('UNAVAILABLE (retryable): ' || range) FROM range(1)");
    EXPECT_THAT(producer_.RunTasks(request).at(0).error(), StartsWith("QUERY_FAILED"));
    request.mutable_stage()->set_plan("not a plan");
    EXPECT_THAT(producer_.RunTasks(request).at(0).error(), StartsWith("INVALID_PLAN"));
    request.add_complete_inputs()->mutable_upload()->set_batch_count(1);
    request.mutable_complete_inputs(0)->add_upload_addresses(consumer_.resources.config.internal_address());
    EXPECT_THAT(producer_.RunTasks(request).at(0).error(), StartsWith("UNAVAILABLE"));
    EXPECT_EQ(ReadValues(producer_.RunTasks(MakeRequest(0, "SELECT 7::UBIGINT")).at(0)).at(0), 7);
}

TEST_F(WorkerServiceTest, RefusesStateThatCannotSpillAndKeepsServing) {
#ifdef NDEBUG_SANITIZER
    GTEST_SKIP() << "sanitizers replace the operator new that counts a task's memory";
#endif
    for (const char* aggregate : {"list", "median", "mode"}) {
        const auto request = MakeRequest(0, std::format("SELECT {}(range) FROM range(100000000)", aggregate));
        EXPECT_THAT(producer_.RunTasks(request).at(0).error(), StartsWith("LIMIT_EXCEEDED"));
    }
    EXPECT_EQ(ReadValues(producer_.RunTasks(MakeRequest(0, "SELECT 7::UBIGINT")).at(0)).at(0), 7);
}

TEST_F(WorkerServiceTest, StreamsWindowAggregates) {
    // The query succeeds only if the window operator streams, which DuckDB allows only with enable_optimizer on.
    const auto request = MakeRequest(0,
                                     "SELECT (sum(range) OVER (ROWS UNBOUNDED PRECEDING))::UBIGINT FROM "
                                     "range(1000000000000) WHERE range < 1000000 OR error('read too far') LIMIT 4");
    EXPECT_THAT(ReadValues(producer_.RunTasks(request).at(0)), testing::ElementsAre(0, 1, 3, 6));
}

TEST_F(WorkerServiceTest, RunsShortTaskBesideEndlessOneAndCancelsIt) {
    auto endless_request = MakeRequest(0, "SELECT sum(range) FROM range(1000000000000000)");
    endless_request.set_query_id("endless");
    endless_request.add_tasks()->set_task_index(1);
    endless_request.mutable_tasks(1)->set_attempt_id(1);
    {
        TaskCalls calls;
        calls.StartCall(producer_.client, endless_request);
        EXPECT_EQ(ReadValues(producer_.RunTasks(MakeRequest(1, "SELECT 7::UBIGINT")).at(0)).at(0), 7);
        EXPECT_THAT(calls.WaitForOutcomes({}), testing::IsEmpty());
    }
    producer_.StopServer();
}

TEST_F(WorkerServiceTest, TruncatesAnErrorThatQuotesALargeValue) {
    const auto request = MakeRequest(0, "SELECT repeat('é', 1000000 + range)::UBIGINT FROM range(1)");
    const std::string error = producer_.RunTasks(request).at(0).error();
    EXPECT_THAT(error, StartsWith("QUERY_FAILED"));
    EXPECT_EQ(error.size(), 64 << 10);
}

TEST_F(WorkerServiceTest, EndsAnEndlessTaskAtItsDeadline) {
    TaskCalls calls(SchedulerClock::now() + std::chrono::milliseconds(100));
    calls.StartCall(producer_.client, MakeRequest(0, "SELECT sum(range) FROM range(1000000000000000)"));
    const TaskOutcome outcome = calls.WaitForOutcomes(std::chrono::minutes(1)).at(0);
    EXPECT_THAT(outcome.result.error(), StartsWith("UNAVAILABLE"));
    EXPECT_EQ(outcome.result.worker_state(), proto::TaskResult::RESPONSIVE);
    producer_.StopServer();
}

TEST_F(WorkerServiceTest, ReportsTheBacklogOfManyQueuedCallsAndCancelsThem) {
    constexpr uint32_t kCallCount = 250;
    auto endless_request = MakeRequest(0, "SELECT sum(range) FROM range(1000000000000000)");
    endless_request.set_query_id("endless");
    const auto initial_thread_count = CountProcessThreads();
    {
        TaskCalls calls;
        for (uint32_t attempt_id = 0; attempt_id < kCallCount; ++attempt_id) {
            endless_request.mutable_tasks(0)->set_attempt_id(attempt_id);
            calls.StartCall(producer_.client, endless_request);
        }
        while (producer_.RunTasks(MakeRequest(1, "SELECT 7::UBIGINT")).at(0).backlog() < kCallCount) {
        }
        EXPECT_LT(CountProcessThreads(), initial_thread_count + (kCallCount / 4));
    }
    producer_.StopServer();
}

TEST(DiskReservationTest, FullDiskIsRetryableWhileAFarLargerQueryHoldsFiles) {
    const TemporaryDirectory directory(testing::TempDir());
    MemoryObjectStore object_store;
    WorkerResources worker(MakeConfig("127.0.0.1:1", directory.GetPath()), object_store);
    const auto small_query = worker.units.OpenQuery("small");
    auto large_query = worker.units.OpenQuery("large");
    const DiskReservation small_reservation(worker, small_query->GetUsage());
    const auto check_small_query = [&] { small_reservation.CheckFullDisk(); };
    small_query->GetUsage().disk_bytes = 1ULL << 30U;
    large_query->GetUsage().disk_bytes = 2ULL << 30U;
    EXPECT_THAT(check_small_query, ThrowsErrorCode(ErrorCode::kLimitExceeded));

    large_query->GetUsage().disk_bytes = 3ULL << 30U;
    EXPECT_THAT(check_small_query, ThrowsErrorCode(ErrorCode::kOverloaded));
    EXPECT_THAT([&] { DiskReservation(worker, large_query->GetUsage()).CheckFullDisk(); },
                ThrowsErrorCode(ErrorCode::kLimitExceeded));
    worker.units.ReleaseQuery("large");
    EXPECT_THAT(check_small_query, ThrowsErrorCode(ErrorCode::kOverloaded));
    large_query.reset();
    EXPECT_THAT(check_small_query, ThrowsErrorCode(ErrorCode::kLimitExceeded));
}

}  // namespace
}  // namespace splitplan
