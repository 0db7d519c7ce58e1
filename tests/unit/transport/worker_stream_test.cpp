#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "base/polling.hpp"
#include "rpc/server.hpp"
#include "transport/message_queue.hpp"
#include "transport/task_calls.hpp"
#include "transport/worker_server.hpp"
#include "unit/reserved_port.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

proto::SecurityConfig MakeStreamSecurity(const std::string& cluster_secret = "secret") {
    proto::SecurityConfig security;
    security.set_cluster_secret(cluster_secret);
    return security;
}

/// Answers each task with an empty result. It holds the calls of the user "holder" instead, and refuses "nobody".
class EchoWorker final : public WorkerServer {
public:
    explicit EchoWorker(const std::string& address, bool is_crash_restart = false)
        : WorkerServer(MakeStreamSecurity(), is_crash_restart),
          server(StartInternalServer(address, MakeStreamSecurity(), {this})) {}

    CallPointer WaitForHeldCall() {
        CallPointer call;
        EXPECT_TRUE(WaitUntil([&] { return (call = held_call_.exchange(nullptr)) != nullptr; }, 1min));
        return call;
    }

    ~EchoWorker() override { server->Shutdown(std::chrono::system_clock::now()); }

    std::unique_ptr<grpc::Server> server;

private:
    void RunTasks(const CallPointer& call, proto::RunTasksRequest request) override {
        if (request.user() == "nobody") {
            throw Error(ErrorCode::kOverloaded, "no capacity");
        }
        if (request.user() == "holder") {
            held_call_ = call;
            return;
        }
        proto::TaskResult result;
        result.set_attempt_id(request.tasks(0).attempt_id());
        call->SendResults({&result, 1}, /*is_last=*/true);
    }
    void RelayTasks(const CallPointer& /*call*/, proto::RunTasksRequest /*request*/) override {}
    void ReleaseQueries(const CallPointer& /*call*/, proto::ReleaseQueriesRequest /*request*/) override {}
    void WarmCache(const CallPointer& /*call*/, proto::WarmCacheRequest /*request*/) override {}
    void AnswerProbe(const CallPointer& /*call*/, const proto::ProbeWorkerRequest& /*request*/) override {}

    std::atomic<CallPointer> held_call_;
};

proto::RunTasksRequest MakeEchoRequest(const std::string& user, uint32_t attempt_id = 0) {
    proto::RunTasksRequest request;
    request.set_user(user);
    request.add_tasks()->set_attempt_id(attempt_id);
    return request;
}

proto::TaskResult WaitForResult(TaskCalls& calls) { return calls.WaitForOutcomes(1min).at(0).result; }

class WorkerStreamTest : public testing::Test {
protected:
    std::shared_ptr<WorkerStatus> CreateCallee(ChannelPool& channels) {
        return std::make_shared<WorkerStatus>(NodeDescription(), std::make_shared<ProbeTimeouts>(1min), SchedulerTime(),
                                              std::make_shared<WorkerClient>(channels, port_.GetAddress()));
    }

    proto::TaskResult RunCall(const std::string& user = "alice") {
        TaskCalls calls;
        calls.StartCall(callee_, MakeEchoRequest(user));
        return WaitForResult(calls);
    }

    ReservedPort port_;
    std::optional<EchoWorker> worker_{std::in_place, port_.GetAddress()};
    ChannelPool channels_{MakeStreamSecurity()};
    std::shared_ptr<WorkerStatus> callee_ = CreateCallee(channels_);
};

TEST_F(WorkerStreamTest, GivesEachOfManyConcurrentCallersItsOwnResults) {
    constexpr uint32_t kCallCount = 500;
    std::vector<std::jthread> threads;
    threads.reserve(8);
    for (uint32_t thread_index = 0; thread_index < 8; ++thread_index) {
        threads.emplace_back([this, thread_index] {
            TaskCalls calls;
            std::multiset<uint32_t> expected_attempt_ids;
            for (uint32_t index = 0; index < kCallCount; ++index) {
                const uint32_t attempt_id = *expected_attempt_ids.insert((thread_index * kCallCount) + index);
                calls.StartCall(callee_, MakeEchoRequest(std::string(index * 10, 'a'), attempt_id));
            }
            std::multiset<uint32_t> attempt_ids;
            while (calls.HasUnfinishedAttempts()) {
                for (const TaskOutcome& outcome : calls.WaitForOutcomes(1min)) {
                    EXPECT_EQ(outcome.result.error(), "");
                    attempt_ids.insert(outcome.result.attempt_id());
                }
            }
            EXPECT_EQ(attempt_ids, expected_attempt_ids);
        });
    }
}

TEST_F(WorkerStreamTest, FailedMalformedAndCancelledCallsDoNotAffectOthers) {
    TaskCalls surviving_calls;
    surviving_calls.StartCall(callee_, MakeEchoRequest("holder"));
    const auto surviving_call = worker_->WaitForHeldCall();

    EXPECT_THAT(RunCall("nobody").error(), StartsWith("OVERLOADED"));
    EXPECT_THAT(RunCall("invalid UTF-8 \xFF").error(), StartsWith("INVALID_ARGUMENT"));
    TaskCalls calls;
    calls.StartCall(callee_, MakeEchoRequest("holder"));
    const auto cancelled_call = worker_->WaitForHeldCall();
    calls.AbandonAttempt(0);
    EXPECT_TRUE(WaitUntil([&] { return cancelled_call->GetStopToken().stop_requested(); }, 1min));

    EXPECT_FALSE(surviving_call->GetStopToken().stop_requested());
    surviving_call->SendResults(std::vector<proto::TaskResult>(1), /*is_last=*/true);
    EXPECT_EQ(WaitForResult(surviving_calls).error(), "");
}

TEST_F(WorkerStreamTest, FailedCallStopsItsRemainingWork) {
    TaskCalls calls;
    calls.StartCall(callee_, MakeEchoRequest("holder"));
    const auto call = worker_->WaitForHeldCall();
    call->RunStep([] { throw Error(ErrorCode::kLimitExceeded, "a result is too large"); });
    EXPECT_THAT(WaitForResult(calls).error(), StartsWith("LIMIT_EXCEEDED"));
    EXPECT_TRUE(call->GetStopToken().stop_requested());
}

TEST_F(WorkerStreamTest, BrokenStreamFailsItsCallsAtBothEndsAndIsReplaced) {
    EXPECT_EQ(RunCall().error(), "");
    TaskCalls calls;
    calls.StartCall(callee_, MakeEchoRequest("holder"));
    auto call = worker_->WaitForHeldCall();
    auto shutdown = std::async(std::launch::async, [&] { worker_.reset(); });
    EXPECT_EQ(WaitForResult(calls).worker_state(), proto::TaskResult::DISCONNECTED);
    EXPECT_TRUE(WaitUntil([&] { return call->GetStopToken().stop_requested(); }, 1min));
    call.reset();
    shutdown.get();
    EXPECT_TRUE(WaitUntil([&] { return RunCall().worker_state() == proto::TaskResult::UNREACHABLE; }, 1min));

    const auto failure_time = SchedulerClock::now();
    worker_.emplace(port_.GetAddress(), /*is_crash_restart=*/true);
    EXPECT_TRUE(WaitUntil([&] { return RunCall().error().empty(); }, 1min));
    EXPECT_FALSE(callee_->HasCleanProcessSince(failure_time));
    worker_.emplace(port_.GetAddress());
    EXPECT_TRUE(WaitUntil([&] { return RunCall().error().empty(); }, 1min));
    EXPECT_TRUE(callee_->HasCleanProcessSince(failure_time));
}

TEST_F(WorkerStreamTest, DrainingWorkerFinishesItsCallsAndRefusesOthersWithoutALoss) {
    TaskCalls calls;
    calls.StartCall(callee_, MakeEchoRequest("holder"));
    auto call = worker_->WaitForHeldCall();
    worker_->DrainStreams();
    EXPECT_EQ(RunCall().worker_state(), proto::TaskResult::UNREACHABLE);
    call->SendResults(std::vector<proto::TaskResult>(1), /*is_last=*/true);
    call.reset();
    EXPECT_EQ(WaitForResult(calls).error(), "");
    EXPECT_EQ(RunCall().worker_state(), proto::TaskResult::UNREACHABLE);
    worker_->server->Shutdown();  // Would wait for an open stream.
}

TEST_F(WorkerStreamTest, DestroyedClientClosesItsStreamAfterTheLastReply) {
    std::atomic<bool> has_succeeded = false;
    WorkerClient(channels_, port_.GetAddress())
        .StartCall(proto::WorkerCall::PROBE, proto::ProbeWorkerRequest(),
                   [&](const proto::WorkerReply& reply) { has_succeeded = GetCallStatus(reply).ok(); });
    EXPECT_TRUE(WaitUntil([&] { return has_succeeded.load(); }, 1min));
    worker_->server->Shutdown();  // Would wait for an open stream.
}

TEST_F(WorkerStreamTest, RefusesACallerWithAnotherClusterSecret) {
    ChannelPool other_channels(MakeStreamSecurity("other"));
    callee_ = CreateCallee(other_channels);
    EXPECT_THAT(RunCall().error(), StartsWith("UNAUTHENTICATED"));
}

TEST(MessageQueueTest, BatchesTheMessagesThatWaitForAWriteWithUrgentOnesFirst) {
    MessageQueue<proto::WorkerCallBatch, proto::WorkerCall> queue;
    const auto add_call = [&](uint64_t call_id, size_t byte_count, bool is_urgent) {
        proto::WorkerCall call;
        call.set_call_id(call_id);
        call.set_request(std::string(byte_count, 'x'));
        queue.AddMessage(std::move(call), is_urgent);
    };
    const auto write_batch = [&] {
        queue.FinishWrite();
        std::vector<uint64_t> call_ids;
        for (const proto::WorkerCall& call : queue.TryStartWrite()->messages()) {
            call_ids.push_back(call.call_id());
        }
        return call_ids;
    };
    add_call(1, 0, false);
    EXPECT_THAT(write_batch(), testing::ElementsAre(1));
    add_call(2, kTargetStreamBatchBytes, false);
    add_call(3, 0, false);
    add_call(4, 0, true);
    EXPECT_EQ(queue.TryStartWrite(), nullptr);
    EXPECT_THAT(write_batch(), testing::ElementsAre(4, 2));
    EXPECT_THAT(write_batch(), testing::ElementsAre(3));
}

}  // namespace
}  // namespace splitplan
