#include "simulator/simulated_query.hpp"

#include <cmath>
#include <ranges>

#include "base/error.hpp"
#include "scheduler/query_cost.hpp"

namespace splitplan {
namespace {

/// Each scan also reads a random share of the table of up to this much, as the benchmark's date literals do.
constexpr double kMaxExtraTableShare = 0.04;

}  // namespace

SimulatedQuery::SimulatedQuery(SimulationContext& context, const SimulatedQueryType& type, const std::string& user,
                               std::function<void(bool is_ok)> on_end)
    : context_(context),
      type_(type),
      on_end_(std::move(on_end)),
      coordinator_(context.cluster.GetCoordinator(context.random())) {
    query_.request_prototype.set_query_id(std::to_string(context.random()));
    query_.request_prototype.set_user(user);
    query_.upload_address = coordinator_.address;
    query_.plan.set_constants_hash(context.random());
    query_.plan.set_uses_relays(context.options.worker_count > context.options.max_fan_out);
    proto::Stage& scan = *query_.plan.add_stages();
    scan.set_parallelism(proto::Stage::SPLITS);
    scan.mutable_scan()->add_column_ids(1);
    scan.mutable_scan()->add_key_filters();
    proto::Stage& gather = *query_.plan.add_stages();
    gather.set_stage_id(1);
    gather.set_parallelism(proto::Stage::SINGLE);
    gather.add_inputs()->set_producer_stage_id(0);
    query_.stage_segments.resize(2);
    if (context.options.uses_cost_history) {
        query_.plan.set_shape_hash(&type - context.options.query_types.data());
    }
    if (const double deviation = context.options.cost_deviation; deviation > 0) {
        row_group_seconds_ *= std::lognormal_distribution(-deviation * deviation / 2, deviation)(context.random);
    }

    const auto& segments = context.cluster.GetSegments();
    const double share = type.table_share + std::uniform_real_distribution(0.0, kMaxExtraTableShare)(context.random);
    for (const proto::Segment& segment : segments | std::views::take(1 + std::lround(share * segments.size()))) {
        query_.stage_segments[0].AddSegment(segment, nullptr);
        row_count_ += segment.row_count();
    }
}

void SimulatedQuery::RequestAdmission() {
    const auto self = shared_from_this();
    const auto start_query = [self, this] { context_.events.ScheduleEventAfter(0, [self] { self->StartQuery(); }); };
    ticket_ = coordinator_.admission.AddQuery(query_.request_prototype.user(), start_query, GetTime());
    // A refused client also waits for this long, so that it does not retry in a tight loop.
    context_.events.ScheduleEvent(GetTime() + AdmissionOptions().queue_timeout,
                                  [weak_self = weak_from_this(), refused_self = ticket_ ? nullptr : self] {
                                      if (const auto query = weak_self.lock(); query && !query->scheduler_) {
                                          query->EndQuery(/*is_ok=*/false);
                                      }
                                  });
}

void SimulatedQuery::StartQuery() {
    if (on_end_) {
        start_time_ = GetTime();
        query_.start_time = start_time_;
        coordinator_.cost_history.EstimateCost(query_);
        context_.cluster.WarmCaches(coordinator_, query_);
        scheduler_.emplace(query_, coordinator_.pool, coordinator_.pool.ListCompatibleWorkers(), *this, start_time_);
        CheckParts();
    }
}

void SimulatedQuery::EndQuery(bool is_ok) {
    while (!parts_.empty()) {
        AbandonAttempt(parts_.begin()->first);
    }
    if (ticket_) {
        coordinator_.admission.RemoveQuery(*std::exchange(ticket_, std::nullopt), GetTime());
    }
    coordinator_.cost_history.RecordQuery(query_, statistics_, is_ok);
    std::exchange(on_end_, nullptr)(is_ok);
}

void SimulatedQuery::AdvanceScheduler(std::optional<TaskOutcome> outcome) {
    if (!on_end_) {
        return;
    }
    try {
        if (outcome) {
            scheduler_->HandleOutcome(std::move(*outcome), GetTime());
        }
        if (const TaskState* task = scheduler_->GetNextResult()) {
            if (const uint64_t row_count = task->output[0].units[0].row_count(); row_count != row_count_) {
                throw std::logic_error(std::format("the result has row_count={}, not {}", row_count, row_count_));
            }
            EndQuery(/*is_ok=*/true);
        } else {
            scheduler_->Advance(GetTime());
        }
    } catch (const Error&) {
        EndQuery(/*is_ok=*/false);
    }
}

/// Reports what the connections and the relays would: failed calls, and workers whose probes are overdue.
void SimulatedQuery::CheckParts() {
    std::vector<TaskOutcome> outcomes;
    std::erase_if(parts_, [&](auto& entry) {
        RunningPart& running = entry.second;
        const SimulatedFault callee_fault = context_.cluster.GetHost(*running.part.relay).fault;
        const SimulatedFault worker_fault = context_.cluster.GetHost(*running.part.worker).fault;
        const bool can_relay_report = callee_fault != SimulatedFault::kPause;
        if (callee_fault == SimulatedFault::kKill || (can_relay_report && worker_fault == SimulatedFault::kKill)) {
            TaskOutcome& outcome = outcomes.emplace_back(CreateOutcome(running));
            outcome.is_call_failure = callee_fault == SimulatedFault::kKill;
            outcome.result.set_error(Error(ErrorCode::kUnavailable, "connection refused").what());
            outcome.result.set_worker_state(proto::TaskResult::UNREACHABLE);
            if (outcome.is_call_failure) {
                outcome.callee->MarkUnresponsive(GetTime());
            }
            return true;
        }
        if (can_relay_report && worker_fault == SimulatedFault::kPause &&
            GetTime() - running.start_time > kLargeClusterProbeTimeout &&
            !std::exchange(running.is_reported_stalled, true)) {
            outcomes.emplace_back(CreateOutcome(running)).result.set_worker_state(proto::TaskResult::STALLED);
        }
        return false;
    });
    for (TaskOutcome& outcome : outcomes) {
        AdvanceScheduler(std::move(outcome));
    }
    AdvanceScheduler(std::nullopt);
    if (on_end_) {
        context_.events.ScheduleEvent(scheduler_->GetNextCheckTime(),
                                      [self = shared_from_this()] { self->CheckParts(); });
    }
}

void SimulatedQuery::StartTasks(const StageState& stage, std::vector<TaskAssignment> assignments) {
    std::map<std::string, std::vector<uint32_t>> attempt_ids_by_callee;
    for (const TaskAssignment& assignment : assignments) {
        CreatePart(stage, assignment);
        attempt_ids_by_callee[assignment.part.relay->GetDescription().name].push_back(assignment.part.attempt_id);
    }
    for (auto& [callee, attempt_ids] : attempt_ids_by_callee) {
        context_.cluster.HandleMessage(coordinator_, [self = shared_from_this(), attempt_ids = std::move(attempt_ids)] {
            for (const uint32_t attempt_id : attempt_ids) {
                if (const auto part = self->parts_.find(attempt_id); part != self->parts_.end()) {
                    self->SubmitCopies(part->second);
                }
            }
        });
    }
}

void SimulatedQuery::CreatePart(const StageState& stage, const TaskAssignment& assignment) {
    const SimulationOptions& options = context_.options;
    RunningPart& running = parts_[assignment.part.attempt_id] = {.stage_id = stage.stage->stage_id(),
                                                                 .task_index = assignment.task->task_index,
                                                                 .part = assignment.part,
                                                                 .start_time = GetTime()};
    SimulatedHost& host = context_.cluster.GetHost(*assignment.part.worker);
    bool has_cache_miss = false;
    for (const RowGroupReference& row_group : assignment.row_groups) {
        running.row_count += row_group.row_count;
        has_cache_miss |= host.cached_row_groups.insert(row_group.placement_hash).second;
    }
    if (assignment.row_groups.empty()) {
        running.row_count = scheduler_->GetGraph().GetStages().front().committed_row_count;
    }
    context_.window.cache_miss_count += has_cache_miss ? 1 : 0;
    const double cpu_seconds = options.task_seconds + (row_group_seconds_ * assignment.row_groups.size());
    const auto get_storage_seconds = [&](const SimulatedHost& reader, double seconds) {
        const bool is_stuck = reader.fault == SimulatedFault::kSlowStorage && !assignment.row_groups.empty();
        return is_stuck ? options.window_seconds : seconds;
    };
    AddCopy(running, host, cpu_seconds, get_storage_seconds(host, has_cache_miss ? options.store_seconds : 0));
    if (options.ties_requests && !assignment.row_groups.empty()) {
        const WorkerList& workers = scheduler_->GetWorkers();
        const WorkerChoices choices = RankWorkers(assignment.row_groups.front(), ListNameHashes(workers));
        SimulatedHost& second_host =
            context_.cluster.GetHost(*workers[choices[workers[choices[0]] == assignment.part.worker ? 1 : 0]]);
        AddCopy(running, second_host, cpu_seconds, get_storage_seconds(second_host, 0));
    }
}

void SimulatedQuery::AddCopy(RunningPart& part, SimulatedHost& host, double cpu_seconds, double blocked_seconds) {
    const auto task = std::make_shared<SimulatedTask>();
    const uint32_t attempt_id = part.part.attempt_id;
    task->user = query_.request_prototype.user();
    task->query_id = query_.request_prototype.query_id();
    task->cpu_seconds = cpu_seconds;
    task->blocked_seconds = blocked_seconds;
    task->on_finish = [weak_self = weak_from_this(), &host, attempt_id, cpu_seconds] {
        if (const auto self = weak_self.lock()) {
            self->ReturnResult(attempt_id, host.worker.CountQueries(), cpu_seconds);
        }
    };
    if (context_.options.ties_requests) {
        // If both copies start before a cancellation arrives, both run.
        task->on_start = [weak_self = weak_from_this(), attempt_id, copy = task.get()] {
            if (const auto self = weak_self.lock(); self && self->parts_.contains(attempt_id)) {
                self->CancelCopies(self->parts_.at(attempt_id), copy);
            }
        };
    }
    part.copies.emplace_back(&host, task);
}

void SimulatedQuery::SubmitCopies(const RunningPart& part) {
    const uint32_t thread_count = context_.options.worker_count * context_.options.thread_count;
    const QueryProfile profile = ReadQueryProfile(BuildQueryPriority(query_, statistics_, thread_count, GetTime()));
    SimulatedCluster& cluster = context_.cluster;
    const bool is_relayed = part.part.relay != part.part.worker;
    double delay_seconds = 0;
    for (const auto& [host, task] : part.copies) {
        const auto send_task = [&cluster, host, task, profile] {
            cluster.SendMessage(*host, [=] { host->worker.SubmitTask(task, profile); });
        };
        if (is_relayed) {
            cluster.GetHost(*part.part.relay).worker.PreemptTasks(context_.options.relay_seconds);
            context_.events.ScheduleEventAfter(delay_seconds, [&cluster, send_task, relay = part.part.relay] {
                cluster.SendMessage(cluster.GetHost(*relay), send_task);
            });
        } else {
            context_.events.ScheduleEventAfter(delay_seconds, send_task);
        }
        delay_seconds = 2 * context_.options.network_seconds;  // Keeps two idle workers from both starting.
    }
}

void SimulatedQuery::CancelCopies(const RunningPart& part, const SimulatedTask* kept_copy) {
    for (const auto& [host, task] : part.copies) {
        if (task.get() != kept_copy) {
            context_.cluster.SendMessage(*host, [host, task, kept_copy] {
                if (kept_copy == nullptr || !task->has_started) {
                    host->worker.CancelTask(*task);
                }
            });
        }
    }
}

void SimulatedQuery::AbandonAttempt(uint32_t attempt_id) {
    if (const auto part = parts_.extract(attempt_id)) {
        CancelCopies(part.mapped(), /*kept_copy=*/nullptr);
    }
}

void SimulatedQuery::StartProbe(const std::shared_ptr<WorkerStatus>& worker) {
    context_.cluster.ProbeWorker(coordinator_, worker);
}

void SimulatedQuery::ReturnResult(uint32_t attempt_id, uint32_t backlog, double cpu_seconds) {
    const auto position = parts_.find(attempt_id);
    if (position == parts_.end()) {
        return;
    }
    const auto handle_result = [self = shared_from_this(), this, attempt_id, backlog, cpu_seconds] {
        const auto part = parts_.extract(attempt_id);
        if (!part) {
            return;
        }
        TaskOutcome outcome = CreateOutcome(part.mapped());
        outcome.callee->RecordResponse(GetTime() - part.mapped().start_time, GetTime());
        outcome.result.set_backlog(backlog);
        outcome.result.add_units()->set_row_count(part.mapped().row_count);
        statistics_.set_cpu_microseconds(statistics_.cpu_microseconds() + std::llround(1e6 * cpu_seconds));
        AdvanceScheduler(std::move(outcome));
    };
    const AttemptPart& part = position->second.part;
    if (part.relay == part.worker) {
        context_.events.ScheduleEventAfter(context_.options.network_seconds, [this, handle_result] {
            context_.cluster.HandleMessage(coordinator_, handle_result);
        });
        return;
    }
    // A relay batches its results, so they add no message of their own.
    context_.cluster.SendMessage(context_.cluster.GetHost(*part.relay), [this, handle_result] {
        const SchedulerTime arrival_time = GetTime() + ConvertSeconds(context_.options.network_seconds);
        context_.events.ScheduleEvent(std::max(arrival_time, coordinator_.idle_time), handle_result);
    });
}

TaskOutcome SimulatedQuery::CreateOutcome(const RunningPart& part) {
    TaskOutcome outcome{.stage_id = part.stage_id, .callee = part.part.relay};
    outcome.result.set_task_index(part.task_index);
    outcome.result.set_attempt_id(part.part.attempt_id);
    return outcome;
}

}  // namespace splitplan
