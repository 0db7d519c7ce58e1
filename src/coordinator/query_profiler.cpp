#include "coordinator/query_profiler.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace splitplan {
namespace {

using OperatorList = google::protobuf::RepeatedPtrField<proto::OperatorProfile>;

constexpr std::chrono::microseconds kMicrosecond{1};

/// Adds `tree` to the tree of `trees` that has the same operators, or else appends it.
void MergeOperators(const OperatorList& tree, OperatorList& trees) {
    const auto is_same_operator = [](const proto::OperatorProfile& left, const proto::OperatorProfile& right) {
        return left.depth() == right.depth() && left.name() == right.name() && left.input_id() == right.input_id();
    };
    auto sum = std::search(trees.begin(), trees.end(), tree.begin(), tree.end(), is_same_operator);
    if (sum == trees.end()) {
        trees.MergeFrom(tree);
        return;
    }
    for (const proto::OperatorProfile& addend : tree) {
        sum->set_row_count(sum->row_count() + addend.row_count());
        sum->set_byte_count(sum->byte_count() + addend.byte_count());
        sum->set_cpu_nanoseconds(sum->cpu_nanoseconds() + addend.cpu_nanoseconds());
        ++sum;
    }
}

/// Returns null if `stage` reads no other stage.
proto::StageProfile* FindLastProducer(proto::QueryProfile& profile, const proto::StageProfile& stage) {
    proto::StageProfile* last_producer = nullptr;
    for (const auto& [input_id, stage_id] : stage.producer_stage_ids()) {
        proto::StageProfile* producer = profile.mutable_stages(static_cast<int>(stage_id));
        if (last_producer == nullptr || producer->end_microseconds() > last_producer->end_microseconds()) {
            last_producer = producer;
        }
    }
    return last_producer;
}

}  // namespace

QueryProfiler::Phase QueryProfiler::StartPhase(Phase phase, Clock::time_point now) {
    phase_durations_.at(static_cast<size_t>(phase_)) += now - std::exchange(phase_start_time_, now);
    return std::exchange(phase_, phase);
}

void QueryProfiler::StartExecution(const proto::StagePlan& plan, uint32_t thread_count, Clock::time_point now) {
    StartPhase(Phase::kExecution, now);
    thread_count_ = std::max(thread_count, 1U);
    profile_.clear_stages();
    tail_recorders_.assign(plan.stages().size(), {});
    for (const proto::Stage& stage : plan.stages()) {
        proto::StageProfile& profile = *profile_.add_stages();
        profile.set_stage_id(stage.stage_id());
        profile.set_parallelism(proto::Stage::Parallelism_Name(stage.parallelism()));
        profile.set_table_name(stage.scan().table().name());
        profile.set_estimated_row_count(stage.estimated_row_count());
        profile.set_start_microseconds((now - start_time_) / kMicrosecond);
        for (const proto::StageInput& input : stage.inputs()) {
            if (input.has_producer_stage_id()) {
                (*profile.mutable_producer_stage_ids())[input.input_id()] = input.producer_stage_id();
            }
        }
    }
}

void QueryProfiler::RecordDispatch(uint32_t stage_id, uint32_t attempt_id, Clock::time_point now) {
    if (stage_id < tail_recorders_.size()) {
        tail_recorders_[stage_id].RecordDispatch(attempt_id, (now - start_time_) / kMicrosecond);
    }
}

void QueryProfiler::RecordTask(const proto::TaskProfile& task, Clock::time_point now) {
    if (std::cmp_greater_equal(task.stage_id(), profile_.stages_size())) {
        return;
    }
    proto::StageProfile& stage = *profile_.mutable_stages(static_cast<int>(task.stage_id()));
    stage.set_task_count(stage.task_count() + 1);
    stage.set_row_count(stage.row_count() + task.row_count());
    stage.set_byte_count(stage.byte_count() + task.byte_count());
    stage.set_cpu_microseconds(stage.cpu_microseconds() + task.cpu_microseconds());
    stage.set_max_task_cpu_microseconds(std::max(stage.max_task_cpu_microseconds(), task.cpu_microseconds()));
    stage.set_max_task_io_microseconds(std::max(stage.max_task_io_microseconds(), task.io_microseconds()));
    stage.set_end_microseconds((now - start_time_) / kMicrosecond);
    // The results of a chain arrive together, but each stage started when its producers had finished.
    for (const auto& [input_id, producer_id] : stage.producer_stage_ids()) {
        if (const auto time =
                tail_recorders_[task.stage_id()].DeferDispatch(task.attempt_id(), tail_recorders_[producer_id])) {
            profile_.mutable_stages(static_cast<int>(producer_id))->set_end_microseconds(*time);
        }
    }
    tail_recorders_[task.stage_id()].RecordTask(task, stage.end_microseconds());
    MergeOperators(task.operators(), *stage.mutable_operators());
}

proto::QueryProfile QueryProfiler::BuildProfile(Clock::time_point now) {
    StartPhase(phase_, now);
    proto::QueryProfile profile = profile_;
    for (proto::StageProfile& stage : *profile.mutable_stages()) {
        if (const proto::StageProfile* producer = FindLastProducer(profile, stage)) {
            stage.set_start_microseconds(producer->end_microseconds());
        }
        stage.set_end_microseconds(std::max(stage.start_microseconds(), stage.end_microseconds()));
        tail_recorders_.at(stage.stage_id()).SetTail(stage);
    }

    uint64_t cpu_time = 0;
    uint64_t io_time = 0;
    for (auto* stage = profile.stages().empty() ? nullptr : &*profile.mutable_stages()->rbegin(); stage != nullptr;
         stage = FindLastProducer(profile, *stage)) {
        stage->set_is_critical(true);
        const uint64_t duration = stage->end_microseconds() - stage->start_microseconds();
        // The least time in which an idle cluster could have run the stage's tasks.
        const uint64_t stage_cpu_time =
            std::min(duration, std::max(stage->max_task_cpu_microseconds(), stage->cpu_microseconds() / thread_count_));
        cpu_time += stage_cpu_time;
        io_time += std::min(duration - stage_cpu_time, stage->max_task_io_microseconds());
    }
    // Tasks also run while the result is being sent.
    const uint64_t execution_time = GetPhaseMicroseconds(Phase::kExecution);
    proto::CriticalPath& path = *profile.mutable_critical_path();
    path.set_upload_microseconds(GetPhaseMicroseconds(Phase::kUpload));
    path.set_admission_microseconds(GetPhaseMicroseconds(Phase::kAdmission));
    path.set_pin_microseconds(GetPhaseMicroseconds(Phase::kPin));
    path.set_planning_microseconds(GetPhaseMicroseconds(Phase::kPlanning));
    path.set_cpu_microseconds(std::min(cpu_time, execution_time));
    path.set_io_microseconds(std::min(io_time, execution_time - path.cpu_microseconds()));
    path.set_queueing_microseconds(execution_time - path.cpu_microseconds() - path.io_microseconds());
    path.set_download_microseconds(GetPhaseMicroseconds(Phase::kDownload));
    return profile;
}

uint64_t QueryProfiler::GetPhaseMicroseconds(Phase phase) const {
    return phase_durations_.at(static_cast<size_t>(phase)) / kMicrosecond;
}

}  // namespace splitplan
