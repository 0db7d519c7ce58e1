// Measures a coordinator's CPU time to place and serialize all tasks of a scan, on workers that answer at once.
#include <CLI/CLI.hpp>
#include <iostream>

#include "base/thread.hpp"
#include "query/task_requests.hpp"
#include "storage/segment_store.hpp"

namespace splitplan {
namespace {

constexpr int kRowGroupCount = 7;
constexpr uint32_t kRowGroupRowCount = 1 << 20;

double GetCpuMilliseconds() { return std::chrono::duration<double, std::milli>(GetThreadCpuTime()).count(); }

ExecutableQuery CreateQuery(size_t segment_count) {
    ExecutableQuery query{.stage_segments = std::vector<SegmentCover>(2)};
    query.plan.add_stages()->set_parallelism(proto::Stage::SPLITS);
    query.plan.mutable_stages(0)->mutable_scan()->add_key_filters();
    query.plan.add_stages()->set_stage_id(1);
    query.plan.mutable_stages(1)->add_inputs()->set_producer_stage_id(0);
    for (size_t index = 0; index < segment_count; ++index) {
        const auto segment = std::make_shared<proto::Segment>();
        segment->set_object_key(GenerateSegmentKey(1));
        segment->set_segment_id(index + 1);
        segment->set_row_count(uint64_t{kRowGroupCount} * kRowGroupRowCount);
        segment->mutable_row_group_row_counts()->resize(kRowGroupCount, kRowGroupRowCount);
        segment->mutable_block_checksums()->resize(229, 1);
        segment->mutable_column_ids()->resize(12, 1);
        query.stage_segments[0].AddSegment(*segment, segment);
    }
    return query;
}

class Dispatch final : public SchedulerActions {
public:
    Dispatch(const ExecutableQuery& query, WorkerPool& pool)
        : scheduler_(query, pool, pool.ListCompatibleWorkers(), *this, now_) {}

    void PrintCosts() {
        for (scheduler_.Advance(now_); scheduler_.GetNextResult() == nullptr; scheduler_.Advance(now_)) {
            for (TaskOutcome& outcome : std::exchange(outcomes_, {})) {
                scheduler_.HandleOutcome(std::move(outcome), now_);
            }
        }
        RecordScannedRowGroups(scheduler_.GetGraph().GetStages().front());
        std::cout << std::format("first_tasks_ms={:.0f} all_tasks_ms={:.0f} task_count={} task_mb={:.1f}\n",
                                 first_time_.value_or(0) - start_time_, GetCpuMilliseconds() - start_time_,
                                 scheduler_.GetGraph().GetStages().front().tasks.size(), byte_count_ / 1e6);
    }

    void StartTasks(const StageState& stage, std::vector<TaskAssignment> assignments) override {
        for (const TaskAssignment& assignment : assignments) {
            byte_count_ += BuildTask(scheduler_.GetGraph(), *stage.stage, assignment).SerializeAsString().size();
            outcomes_.push_back({.stage_id = stage.stage->stage_id(), .callee = assignment.part.relay});
            outcomes_.back().result.set_task_index(assignment.task->task_index);
            outcomes_.back().result.set_attempt_id(assignment.part.attempt_id);
        }
        first_time_ = first_time_.value_or(GetCpuMilliseconds());
    }
    void AbandonAttempt(uint32_t /*attempt_id*/) override {}
    void StartProbe(const std::shared_ptr<WorkerStatus>& /*worker*/) override {}

private:
    SchedulerTime now_ = SchedulerClock::now();
    double start_time_ = GetCpuMilliseconds();
    std::optional<double> first_time_;
    uint64_t byte_count_ = 0;
    std::vector<TaskOutcome> outcomes_;
    QueryScheduler scheduler_;
};

}  // namespace
}  // namespace splitplan

int main(int argc, char** argv) try {
    using namespace splitplan;
    CLI::App app;
    const auto* segment_count = app.add_option("--segments")->default_val(250'000);
    const auto* batch_segment_count = app.add_option("--batch-segments")->default_val(4096);
    const auto* worker_count = app.add_option("--workers")->default_val(40);
    const auto* thread_count = app.add_option("--threads")->default_val(64);
    CLI11_PARSE(app, argc, argv);

    auto workers = std::make_shared<std::vector<NodeDescription>>();
    while (workers->size() < worker_count->as<size_t>()) {
        const std::string name = std::format("{:04}", workers->size());
        workers->push_back({.name = name,
                            .address = name,
                            .thread_count = thread_count->as<uint32_t>(),
                            .memory_limit_bytes = thread_count->as<uint64_t>() * (uint64_t{3} << 30)});
    }
    WorkerPool pool({.get_membership = [&] { return workers; }}, SchedulerClock::now());
    ExecutableQuery query = CreateQuery(segment_count->as<size_t>());
    query.batch_segment_count = batch_segment_count->as<uint64_t>();
    for (int repetition = 0; repetition < 4; ++repetition) {
        Dispatch(query, pool).PrintCosts();
    }
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
}
