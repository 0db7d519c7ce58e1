#include "query/query_executor.hpp"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "base/polling.hpp"
#include "scheduler/late_attempts.hpp"
#include "unit/error_matchers.hpp"
#include "unit/query/mock_worker.hpp"

namespace splitplan {
namespace {

constexpr int kWorkerCount = 4;
constexpr uint32_t kRowGroupRowCount = 1'000'000;

class QueryExecutorTest : public testing::Test, public QueryListener {
public:
    void ReportProgress(const QueryProgress& /*progress*/) override {
        if (is_cancelled) {
            throw Error(ErrorCode::kCancelled, "cancelled by the test");
        }
    }
    void CheckResultSize(uint64_t /*byte_count*/) override {}
    void AppendResult(const BatchBuffer& batches) override {
        before_append();
        for (uint64_t index = 0; index < batches.GetBatchCount(); ++index) {
            rows.insert(batches.ReadBatch(index));
        }
    }
    void RestartResult() override {
        EXPECT_TRUE(rows.empty() || IsResultRestartable(query.plan));
        rows.clear();
    }

    void StartWorkers(const MockWorker::TaskHook& before_task = [](auto&, const auto&) {}, int count = kWorkerCount) {
        auto descriptions = std::make_shared<std::vector<NodeDescription>>();
        // A hook can read `workers`. gRPC is not instrumented, so ThreadSanitizer sees no other order between the two.
        const auto are_started = std::make_shared<std::atomic<bool>>(false);
        const auto run_hook = [are_started, before_task](MockWorker& worker, const proto::RunTasksRequest& request) {
            are_started->wait(false);
            before_task(worker, request);
        };
        for (int index = 0; index < count; ++index) {
            workers.push_back(std::make_unique<MockWorker>(channels, run_hook, probe_timeout));
            descriptions->push_back(
                {.name = std::format("worker-{}", index), .address = workers.back()->GetAddress(), .thread_count = 2});
        }
        pool = CreateWorkerPool([descriptions] { return descriptions; }, channels, probe_timeout);
        *are_started = true;
        are_started->notify_all();
    }

    /// Exhausts the hedge budget, so that a stalled thread does not cause additional attempts.
    void DisableStragglerHedges() const { pool->TryReserveHedge(SchedulerClock::now() + std::chrono::days(1)); }

    void ConnectWorkers() {
        for (const auto& worker : workers) {
            channels.GetStreamChannel(worker->GetAddress())->WaitForConnected(gpr_inf_future(GPR_CLOCK_MONOTONIC));
        }
    }

    proto::Stage& AddStage(proto::Stage::Parallelism parallelism) {
        proto::Stage& stage = *query.plan.add_stages();
        stage.set_stage_id(query.stage_segments.size());
        stage.set_parallelism(parallelism);
        stage.set_is_deterministic(true);
        query.stage_segments.emplace_back();
        return stage;
    }

    proto::Stage& AddScan(int segment_count) {
        proto::Stage& stage = AddStage(proto::Stage::SPLITS);
        for (int segment_index = 0; segment_index < segment_count; ++segment_index) {
            const auto owner = std::make_shared<proto::Segment>();
            proto::Segment& segment = *owner;
            segment.set_object_key(std::format("{}/{}", stage.stage_id(), segment_index));
            segment.set_row_count(4ULL * kRowGroupRowCount);
            for (int index = 0; index < 4; ++index) {
                segment.add_row_group_row_counts(kRowGroupRowCount);
                expected_rows.insert(std::format("{}:{}", segment.object_key(), index));
            }
            query.stage_segments.back().AddSegment(segment, owner);
        }
        return stage;
    }

    proto::Stage& AddConsumer(proto::Stage::Parallelism parallelism, const std::vector<proto::Stage*>& producers) {
        proto::Stage& stage = AddStage(parallelism);
        for (proto::Stage* producer : producers) {
            proto::StageInput& input = *stage.add_inputs();
            input.set_producer_stage_id(producer->stage_id());
            if (parallelism == proto::Stage::PARTITIONS) {
                input.set_is_partitioned(true);
                producer->add_partition_column_indexes(0);
            }
        }
        return stage;
    }

    /// `producer` must be the last stage.
    proto::Stage& AddMergeStage(proto::Stage& producer) {
        query.plan.set_uses_relays(true);
        proto::Stage& stage = AddConsumer(proto::Stage::PARTITIONS, {&producer});
        stage.set_is_merge(true);
        return stage;
    }

    proto::QuerySummary RunQuery() { return QueryExecutor(query, *pool, channels, storage, *this).RunQuery(); }

    void ExpectRecovery() {
        EXPECT_GT(RunQuery().statistics().retry_count(), 0);
        EXPECT_EQ(rows, expected_rows);
    }

    [[nodiscard]] int CountTasks() const {
        int count = 0;
        for (const auto& worker : workers) {
            count += worker->task_count;
        }
        return count;
    }

    /// Long, so that a slow machine does not cause hedging, which changes the task counts.
    std::chrono::milliseconds probe_timeout = std::chrono::minutes(1);
    ExecutableQuery query;
    std::multiset<std::string> rows;
    std::multiset<std::string> expected_rows;
    std::function<void()> before_append = [] {};
    std::atomic<bool> is_cancelled = false;
    std::atomic<int> event_count = 0;
    BatchStorage storage{testing::TempDir(), 1 << 30};
    ChannelPool channels{MockWorker::MakeSecurityConfig()};
    std::vector<std::unique_ptr<MockWorker>> workers;
    std::unique_ptr<WorkerPool> pool;
};

TEST_F(QueryExecutorTest, RefusesAWorkerWithAnotherExchangeVersionUntilItsUpgrade) {
    StartWorkers();
    auto descriptions = std::make_shared<std::vector<NodeDescription>>();
    for (const auto& worker : *pool->ListRegisteredWorkers()) {
        descriptions->push_back(worker->GetDescription());
    }
    descriptions->back().exchange_version = 0;
    pool = CreateWorkerPool([&] { return descriptions; }, channels, probe_timeout);
    AddScan(10);
    EXPECT_THAT([&] { RunQuery(); }, ThrowsErrorCode(ErrorCode::kVersionMismatch));
    EXPECT_EQ(CountTasks(), 0);

    descriptions = std::make_shared<std::vector<NodeDescription>>(*descriptions);
    descriptions->back().exchange_version = kExchangeVersion;
    RunQuery();
    EXPECT_EQ(rows, expected_rows);
}

TEST_F(QueryExecutorTest, CoversEachRowGroupOnceWithOneCallPerWorker) {
    StartWorkers();
    DisableStragglerHedges();
    AddScan(10);
    EXPECT_EQ(RunQuery().row_count(), expected_rows.size() * MockWorker::kRowsPerBatch);
    EXPECT_EQ(rows, expected_rows);
    for (const auto& worker : workers) {
        EXPECT_EQ(worker->call_count, 1);
    }
}

TEST_F(QueryExecutorTest, RunsOneTaskForAScanOfNoSegments) {
    StartWorkers();
    AddConsumer(proto::Stage::PARTITIONS, {&AddScan(0)});
    EXPECT_EQ(RunQuery().statistics().task_count(), 2);
}

TEST_F(QueryExecutorTest, RunsIndependentStagesConcurrently) {
    // The first stage cannot finish until the second has started.
    StartWorkers([&](MockWorker&, const proto::RunTasksRequest& request) {
        if (request.stage().stage_id() == 1) {
            ++event_count;
            event_count.notify_all();
        }
        event_count.wait(0);
    });
    AddConsumer(proto::Stage::PARTITIONS, {&AddScan(3), &AddScan(30)});
    RunQuery();
    EXPECT_EQ(rows, expected_rows);
}

TEST_F(QueryExecutorTest, DoesNotRetryAUserError) {
    StartWorkers([](auto&, const auto&) { throw Error(ErrorCode::kQueryFailed, "overflow"); });
    AddScan(0);
    EXPECT_THAT([&] { RunQuery(); }, ThrowsErrorCode(ErrorCode::kQueryFailed));
    EXPECT_EQ(CountTasks(), 1);
}

TEST_F(QueryExecutorTest, StopsAfterATaskCrashesThreeWorkers) {
    // A probe that fails before the call does would cause a hedge.
    StartWorkers([](MockWorker& worker, const auto&) { worker.fails_task_calls = true; });
    ConnectWorkers();
    AddScan(0);
    EXPECT_THAT([&] { RunQuery(); }, ThrowsErrorCode(ErrorCode::kWorkersCrashed));
    EXPECT_EQ(CountTasks(), 3);
}

TEST_F(QueryExecutorTest, RecoversWhenTheWorkersOfAllAttemptsFailTogether) {
    probe_timeout = kDefaultProbeTimeout;
    StartWorkers([&](MockWorker& worker, const auto&) {
        const int attempt_count = ++event_count;
        worker.is_paused = attempt_count <= 3;
        if (attempt_count == 3) {
            for (const auto& other_worker : workers) {
                other_worker->is_crashed = other_worker->is_paused.load();
                other_worker->is_paused = false;
            }
        }
    });
    ConnectWorkers();
    AddScan(0);
    ExpectRecovery();
}

TEST_F(QueryExecutorTest, AvoidsRegisteredWorkersThatAreDown) {
    StartWorkers();
    workers[1]->StopServer();
    workers[2]->StopServer();
    workers[3]->StopServer();
    AddScan(10);
    ExpectRecovery();
}

TEST_F(QueryExecutorTest, HedgesAScanOnAResponsiveButSlowWorker) {
    StartWorkers([&](const MockWorker& worker, const auto&) {
        if (&worker == workers[0].get()) {
            event_count.wait(0);
        }
    });
    AddScan(10);
    ExpectRecovery();
    ++event_count;
    event_count.notify_all();
}

TEST_F(QueryExecutorTest, HedgesAStragglerOnlyAfterItsDelayAndWithinTheBudget) {
    using namespace std::chrono_literals;
    StartWorkers();
    const auto worker = pool->ListRegisteredWorkers()->front();
    const auto start_time = SchedulerClock::now();
    StageState stage{.tasks = std::vector<TaskState>(2), .running_task_indexes = {0}, .max_task_duration = 100ms};
    TaskState& task = stage.tasks[0];
    task.row_groups.resize(1);
    task.running_attempts.push_back({.start_time = start_time, .parts = {{.worker = worker, .relay = worker}}});
    EXPECT_FALSE(FindHedgeCause(stage, task, *pool, [](const auto&) {}, start_time + 1299ms));
    EXPECT_TRUE(FindHedgeCause(stage, task, *pool, [](const auto&) {}, start_time + 1301ms));
    DisableStragglerHedges();
    EXPECT_FALSE(FindHedgeCause(stage, task, *pool, [](const auto&) {}, start_time + 1301ms));
}

TEST_F(QueryExecutorTest, WithdrawsDeliveredRowsWhenANondeterministicStageRunsAgain) {
    StartWorkers();
    proto::Stage& scan = AddScan(10);
    scan.set_is_deterministic(false);
    AddConsumer(proto::Stage::PARTITIONS, {&scan});
    before_append = [&] {
        if (++event_count == 2) {
            std::ranges::for_each(workers, &MockWorker::DiscardUnits);
        }
    };
    ExpectRecovery();
}

TEST_F(QueryExecutorTest, RecoversWhenMoreWorkersLoseTheirOutputThanATaskHasAttempts) {
    StartWorkers(
        [this](MockWorker& /*worker*/, const proto::RunTasksRequest& request) {
            if (request.tasks(0).splits().empty() && ++event_count == 1) {
                std::ranges::for_each(workers, &MockWorker::DiscardUnits);
            }
        },
        /*count=*/16);
    AddConsumer(proto::Stage::SINGLE, {&AddScan(200)});
    EXPECT_GE(RunQuery().statistics().retry_count(), workers.size());
    EXPECT_EQ(rows, expected_rows);
}

TEST_F(QueryExecutorTest, RowLimitSkipsMostTasks) {
    StartWorkers();
    DisableStragglerHedges();
    proto::Stage& scan = AddScan(500);
    scan.set_row_limit(12 * MockWorker::kRowsPerBatch);
    AddConsumer(proto::Stage::SINGLE, {&scan});
    RunQuery();
    EXPECT_GE(rows.size(), 12);
    EXPECT_TRUE(std::ranges::includes(expected_rows, rows));
    EXPECT_LT(CountTasks(), 20);
}

TEST_F(QueryExecutorTest, RunsAtMostOneWindowAheadOfTheClient) {
    StartWorkers();
    DisableStragglerHedges();
    AddScan(200);
    before_append = [&] { EXPECT_LE(CountTasks(), ++event_count + (4 * 2 * kWorkerCount)); };
    RunQuery();
    EXPECT_GT(event_count, 100);
    EXPECT_EQ(rows, expected_rows);
}

TEST_F(QueryExecutorTest, CancellationReleasesRetainedUnits) {
    StartWorkers([&](MockWorker& worker, const proto::RunTasksRequest& request) {
        if (request.stage().stage_id() == 1) {
            worker.is_paused = true;
            is_cancelled = true;
            throw Error(ErrorCode::kCancelled, "no output");
        }
    });
    DisableStragglerHedges();
    AddConsumer(proto::Stage::SINGLE, {&AddScan(10)});
    EXPECT_THAT([&] { RunQuery(); }, ThrowsErrorCode(ErrorCode::kCancelled));
    for (const auto& worker : workers) {
        for (int poll_count = 0; poll_count < 6000 && worker->CountRetainedUnits() > 0; ++poll_count) {
            std::this_thread::sleep_for(std::chrono::milliseconds(10));
        }
        EXPECT_EQ(worker->CountRetainedUnits(), 0);
    }
}

TEST_F(QueryExecutorTest, RelaysMergeSmallOutputsAndTheMergeStageIsSkipped) {
    StartWorkers(
        [&](auto&, const proto::RunTasksRequest& request) { event_count += request.stage().is_merge() ? 1 : 0; });
    for (const auto& worker : workers) {
        worker->inlines_scan_output = true;
    }
    AddConsumer(proto::Stage::SINGLE, {&AddMergeStage(AddScan(10))});
    const uint64_t scheduled_task_count = RunQuery().statistics().task_count();
    EXPECT_EQ(rows, expected_rows);
    EXPECT_GT(event_count, 0);
    EXPECT_GE(CountTasks(), scheduled_task_count + event_count);
}

TEST_F(QueryExecutorTest, RelayReturnsTheInputsOfAFailedMerge) {
    StartWorkers([&](MockWorker& worker, const proto::RunTasksRequest& request) {
        worker.inlines_scan_output = true;
        if (request.stage().is_merge()) {
            ++event_count;
            throw Error(ErrorCode::kLimitExceeded, "out of memory");
        }
    });
    AddConsumer(proto::Stage::SINGLE, {&AddMergeStage(AddScan(10))});
    RunQuery();
    EXPECT_EQ(rows, expected_rows);
    EXPECT_GT(event_count, 0);
}

TEST_F(QueryExecutorTest, ProbesAWorkerThroughTheRelayThatReportedIt) {
    StartWorkers();
    ChannelPool unused_channels(MockWorker::MakeSecurityConfig());
    const auto other_pool = CreateWorkerPool(
        [&] {
            return std::make_shared<std::vector<NodeDescription>>(
                1, pool->ListRegisteredWorkers()->at(1)->GetDescription());
        },
        unused_channels, probe_timeout);
    const auto worker = other_pool->ListRegisteredWorkers()->front();
    worker->MarkUnresponsive(SchedulerClock::now(), pool->ListRegisteredWorkers()->at(0));
    ProbeWorker(worker);
    EXPECT_TRUE(WaitUntil([&] { return worker->IsResponsive(SchedulerClock::now()); }, std::chrono::minutes(1)));
    EXPECT_FALSE(worker->GetClient().IsConnected());
}

TEST_F(QueryExecutorTest, MergeTasksReadOnlyTheirGroupWhileAWorkerIsUnresponsive) {
    std::map<std::string, uint32_t> group_indexes;
    const auto check_inputs = [&](const MockWorker& worker, const proto::RunTasksRequest& request) {
        for (const proto::TaskInput& input : request.tasks(0).partitioned_inputs()) {
            for (const proto::Unit& unit : input.units()) {
                ++event_count;
                EXPECT_EQ(group_indexes.at(unit.worker_address()), group_indexes.at(worker.GetAddress()));
            }
        }
    };
    StartWorkers(check_inputs);
    DisableStragglerHedges();
    const auto clients = pool->ListRegisteredWorkers();
    for (const auto& client : *clients) {
        group_indexes[client->GetDescription().address] = pool->GetGrid(clients)->GetGroupIndex(*client);
    }
    event_count = 0;  // Publishes group_indexes to the workers' threads.
    workers[0]->is_crashed = true;
    clients->front()->MarkUnresponsive(SchedulerClock::now());
    AddConsumer(proto::Stage::SINGLE, {&AddMergeStage(AddScan(10))});
    RunQuery();
    EXPECT_EQ(rows, expected_rows);
    EXPECT_GT(event_count, 0);
}

class SeededFaultTest : public QueryExecutorTest, public testing::WithParamInterface<int> {
public:
    /// One worker crashes, pauses or loses its units when task number `fault_task_number` starts.
    void ExpectExactResultAfterFault(uint64_t fault_task_number, int worker_count) {
        probe_timeout = kDefaultProbeTimeout;
        const size_t worker_index = generator() % worker_count;
        StartWorkers(
            [=, this](MockWorker& worker, const auto&) {
                worker.inlines_scan_output = query.plan.uses_relays() && GetParam() % 4 > 0;
                if (std::cmp_equal(++event_count, fault_task_number)) {
                    workers[worker_index]->is_crashed = GetParam() % 3 == 0;
                    workers[worker_index]->is_paused = GetParam() % 3 == 1;
                    workers[worker_index]->DiscardUnits();
                }
            },
            worker_count);
        EXPECT_EQ(RunQuery().row_count(), expected_rows.size() * MockWorker::kRowsPerBatch);
        EXPECT_EQ(rows, expected_rows);
    }

    void AddLastStage(proto::Stage& producer) {
        AddConsumer(generator() % 2 == 0 ? proto::Stage::SINGLE : proto::Stage::PARTITIONS, {&producer});
        for (proto::Stage& stage : *query.plan.mutable_stages()) {
            stage.set_is_deterministic(generator() % 2 == 0);
        }
    }

    std::mt19937 generator{static_cast<uint32_t>(GetParam())};
};

TEST_P(SeededFaultTest, DeliversEachRowExactlyOnce) {
    AddLastStage(AddConsumer(proto::Stage::PARTITIONS, {&AddScan(6), &AddScan(12)}));
    ExpectExactResultAfterFault(15 + (generator() % 25), kWorkerCount);
}

TEST_P(SeededFaultTest, DeliversEachRowExactlyOnceThroughRelays) {
    std::vector<proto::Stage*> producers{&AddMergeStage(AddScan(6))};
    if (generator() % 3 == 0) {
        producers.push_back(&AddMergeStage(AddScan(12)));
    }
    AddLastStage(AddMergeStage(AddConsumer(proto::Stage::PARTITIONS, producers)));
    ExpectExactResultAfterFault(1 + (generator() % (20 * producers.size())), /*worker_count=*/6);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededFaultTest, testing::Range(0, 36));

}  // namespace
}  // namespace splitplan
