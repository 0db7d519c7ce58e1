#include "worker/task_profiler.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <duckdb/common/render_tree.hpp>
#include <duckdb/main/query_profiler.hpp>
#include <duckdb/planner/logical_operator.hpp>
#include <utf8proc_wrapper.hpp>

#include <algorithm>
#include <ranges>

#include "worker/stage_context.hpp"

namespace splitplan {
namespace {

using duckdb::MetricsType;
using std::chrono::microseconds;
using std::chrono::nanoseconds;
using std::chrono::steady_clock;

/// Reading the CPU clock is a system call, so a shorter interval is assumed to contain no wait.
constexpr microseconds kMinWaitDuration{50};
constexpr size_t kMaxDetailsLength = 200;

thread_local TaskProfiler* operator_profiler = nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

std::string FormatDetails(const duckdb::InsertionOrderPreservingMap<std::string>& parameters) {
    std::vector<std::string> items;
    for (const auto& [key, value] : parameters) {
        if (!value.empty() && key != duckdb::RenderTreeNode::ESTIMATED_CARDINALITY) {
            items.push_back(absl::StrReplaceAll(value, {{"\n", ", "}}));
        }
    }
    std::string details = absl::StrJoin(items, "; ").substr(0, kMaxDetailsLength);
    duckdb::Utf8Proc::MakeValid(details.data(), details.size());
    return details;
}

}  // namespace

TaskProfiler::Scope::Scope(proto::OperatorProfile* profile)
    : profiler_(profile != nullptr ? operator_profiler : nullptr) {
    if (profiler_ != nullptr) {
        outer_profile_ = profiler_->SwitchOperator(profile);
    }
}

TaskProfiler::Scope::~Scope() {
    if (profiler_ != nullptr) {
        profiler_->SwitchOperator(outer_profile_);
    }
}

TaskProfiler::TaskProfiler(const StageContext& stage, uint32_t attempt_id)
    : profiles_operators_(stage.request.profiles_operators()),
      receive_time_(stage.receive_time),
      io_duration_(stage.input_wait),
      cpu_timer_(stage.request) {
    profile_.set_stage_id(stage.request.stage().stage_id());
    profile_.set_attempt_id(attempt_id);
    profile_.set_worker(stage.worker.config.name());
    profile_.set_queueing_microseconds((steady_clock::now() - receive_time_ - stage.input_wait) / microseconds(1));
    operator_profiler = profiles_operators_ ? this : nullptr;
}

TaskProfiler::~TaskProfiler() { operator_profiler = nullptr; }

TaskProfiler* TaskProfiler::FindOperatorProfiler() { return operator_profiler; }

proto::OperatorProfile* TaskProfiler::FindOutputProfile() {
    return operator_profiler != nullptr ? &operator_profiler->output_ : nullptr;
}

TaskProfiler::BlockingRunner TaskProfiler::MeasureIo(BlockingRunner run_blocking) {
    return [this, run_blocking = std::move(run_blocking)](const std::function<void()>& operation) {
        run_blocking([&] {
            const absl::Cleanup add_duration = [this, start_time = steady_clock::now()] {
                io_duration_ += steady_clock::now() - start_time;
            };
            operation();
        });
    };
}

void TaskProfiler::StartPlan(duckdb::ClientContext& context) {
    if (!profiles_operators_) {
        return;
    }
    context_ = &context;
    context.config.enable_profiler = true;
    context.config.emit_profiler_output = false;
    context.config.profiling_coverage = duckdb::ProfilingCoverage::ALL;
    output_.Clear();
    sources_.clear();
    fused_operators_.clear();
}

void TaskProfiler::FinishPlan() {
    if (context_ == nullptr) {
        return;
    }
    auto& duckdb_profiler = duckdb::QueryProfiler::Get(*context_);
    output_.set_name("OUTPUT");
    AppendOperator(output_, 0);
    std::vector<int> timed_indexes;
    if (const auto collector = duckdb_profiler.GetRoot()) {
        AppendSubtree(*collector->children[0], timed_indexes);
    }
    duckdb_profiler.Reset();  // The next task on this connection can be another user's.
    context_->config.enable_profiler = false;

    // DuckDB measures wall time, which exceeds the CPU time if the thread was preempted.
    double total_time = 0;
    for (const proto::OperatorProfile& profile : profile_.operators()) {
        total_time += static_cast<double>(profile.cpu_nanoseconds());
    }
    double wall_time = 1;
    for (const int index : timed_indexes) {
        wall_time += static_cast<double>(profile_.operators(index).cpu_nanoseconds());
    }
    const double excess_time = total_time - static_cast<double>(cpu_timer_.GetCpuTime().count());
    const double factor = std::clamp(1 - (excess_time / wall_time), 0.0, 1.0);
    for (const int index : timed_indexes) {
        proto::OperatorProfile& profile = *profile_.mutable_operators(index);
        profile.set_cpu_nanoseconds(static_cast<uint64_t>(factor * static_cast<double>(profile.cpu_nanoseconds())));
    }
}

void TaskProfiler::FinishTask(proto::TaskResult& result) {
    for (const proto::Unit& unit : result.units()) {
        profile_.set_row_count(profile_.row_count() + unit.row_count());
        profile_.set_byte_count(profile_.byte_count() + unit.byte_count());
    }
    if (!profile_.operators().empty()) {
        profile_.mutable_operators(0)->set_row_count(profile_.row_count());
        profile_.mutable_operators(0)->set_byte_count(profile_.byte_count());
    }
    profile_.set_elapsed_microseconds((steady_clock::now() - receive_time_) / microseconds(1));
    profile_.set_io_microseconds(io_duration_ / microseconds(1));
    profile_.set_cpu_microseconds(cpu_timer_.GetCpuTime() / microseconds(1));
    result.mutable_statistics()->set_cpu_microseconds(profile_.cpu_microseconds());
    *result.add_profiles() = std::move(profile_);
}

size_t TaskProfiler::AddSource(std::optional<uint32_t> input_id) {
    proto::OperatorProfile& source = sources_.emplace_back();
    source.set_name(input_id ? "INPUT" : "MATERIALIZE");
    if (input_id) {
        source.set_input_id(*input_id);
    }
    return sources_.size() - 1;
}

bool TaskProfiler::DescribeFusion(const duckdb::LogicalOperator* logical, const std::function<bool()>& fuse) {
    if (operator_profiler == nullptr) {
        return fuse();
    }
    const std::string name = logical != nullptr ? logical->GetName() : "KEY_FILTER";
    const std::string details = logical != nullptr ? FormatDetails(logical->ParamsToString()) : "";
    auto& operators = operator_profiler->fused_operators_;
    const size_t old_count = operators.size();
    const bool is_fused = fuse();
    for (proto::OperatorProfile& profile : std::views::drop(operators, static_cast<ptrdiff_t>(old_count))) {
        profile.set_name("FUSED_" + name);
        profile.set_details(details);
    }
    if (is_fused && operators.size() == old_count && name != "PROJECTION") {
        absl::StrAppend(operators.back().mutable_details(), "; ", name, " ", details);
    }
    return is_fused;
}

proto::OperatorProfile* TaskProfiler::SwitchOperator(proto::OperatorProfile* profile) {
    const auto now = steady_clock::now();
    nanoseconds duration = now - std::exchange(switch_time_, now);
    if (duration < kMinWaitDuration) {
        switch_cpu_time_ += duration;
    } else {
        const nanoseconds cpu_time = cpu_timer_.GetCpuTime();
        duration = std::max(cpu_time - std::exchange(switch_cpu_time_, cpu_time), nanoseconds(0));
    }
    if (active_profile_ != nullptr) {
        active_profile_->set_cpu_nanoseconds(active_profile_->cpu_nanoseconds() + duration.count());
    }
    return std::exchange(active_profile_, profile);
}

void TaskProfiler::AppendOperator(proto::OperatorProfile profile, uint32_t depth) {
    profile.set_depth(depth);
    *profile_.add_operators() = std::move(profile);
}

void TaskProfiler::AppendSubtree(const duckdb::ProfilingNode& node, std::vector<int>& timed_indexes) {
    const duckdb::ProfilingInfo& info = node.GetProfilingInfo();
    const auto source_index = info.extra_info.find(kSourceIndexKey);
    const bool is_source = source_index != info.extra_info.end();
    proto::OperatorProfile profile;
    if (is_source) {
        profile = GetSource(std::stoul(source_index->second));
    } else {
        profile.set_name(info.GetMetricValue<std::string>(MetricsType::OPERATOR_NAME));
        profile.set_details(FormatDetails(info.extra_info));
        profile.set_cpu_nanoseconds(
            static_cast<uint64_t>(info.GetMetricValue<double>(MetricsType::OPERATOR_TIMING) * 1e9));
        timed_indexes.push_back(profile_.operators_size());
    }
    profile.set_row_count(info.GetMetricValue<uint64_t>(MetricsType::OPERATOR_CARDINALITY));
    profile.set_byte_count(info.GetMetricValue<uint64_t>(MetricsType::RESULT_SET_SIZE));
    uint32_t depth = node.depth;
    AppendOperator(profile, depth);
    if (is_source && !profile.has_input_id()) {
        for (const proto::OperatorProfile& fused : std::views::reverse(fused_operators_)) {
            AppendOperator(fused, ++depth);
        }
    }
    for (const auto& child : node.children) {
        AppendSubtree(*child, timed_indexes);
    }
}

}  // namespace splitplan
