#include "extension/profile_tree.hpp"

#include <absl/strings/strip.h>

#include <format>
#include <map>
#include <set>

namespace splitplan {
namespace {

/// Returns the name, without its unit, and the value of each field of `message`, which are all microseconds.
std::vector<std::pair<std::string, uint64_t>> ListDurations(const google::protobuf::Message& message) {
    std::vector<std::pair<std::string, uint64_t>> parts;
    const auto& descriptor = *message.GetDescriptor();
    for (int index = 0; index < descriptor.field_count(); ++index) {
        const auto* field = descriptor.field(index);
        parts.emplace_back(absl::StripSuffix(field->name(), "_microseconds"),
                           message.GetReflection()->GetUInt64(message, field));
    }
    return parts;
}

std::string DescribeTail(const proto::StageTail& tail) {
    std::string text = std::format(
        "; worker_count={}; half_finished={}; p90_finished={}; last_finished={}; last_worker={}; last_worker_cpu={}; "
        "median_worker_cpu={}",
        tail.worker_count(), FormatMicroseconds(tail.half_microseconds()), FormatMicroseconds(tail.p90_microseconds()),
        FormatMicroseconds(tail.last_microseconds()), tail.last_worker(),
        FormatMicroseconds(tail.last_worker_cpu_microseconds()),
        FormatMicroseconds(tail.median_worker_cpu_microseconds()));
    for (const auto& [name, microseconds] : ListDurations(tail.last_task())) {
        text += std::format("; last_{}={}", name, FormatMicroseconds(microseconds));
    }
    return text;
}

std::string DescribeStage(const proto::StageProfile& stage) {
    if (stage.task_count() == 0) {
        return "cached or skipped";
    }
    return std::format(
        "{} {}; task_count={}; estimated_rows={}; from {}; to {}; max_task_cpu={}; max_task_io={}{}{}",
        stage.parallelism(), stage.table_name(), stage.task_count(), stage.estimated_row_count(),
        FormatMicroseconds(stage.start_microseconds()), FormatMicroseconds(stage.end_microseconds()),
        FormatMicroseconds(stage.max_task_cpu_microseconds()), FormatMicroseconds(stage.max_task_io_microseconds()),
        stage.has_tail() ? DescribeTail(stage.tail()) : "", stage.is_critical() ? "; on the critical path" : "");
}

class TreeBuilder {
public:
    explicit TreeBuilder(const proto::QueryProfile& profile) : profile_(profile) {}

    void AppendStage(uint32_t stage_id, uint32_t depth) {
        if (std::cmp_greater_equal(stage_id, profile_.stages_size()) || !visited_stage_ids_.insert(stage_id).second) {
            return;
        }
        const proto::StageProfile& stage = profile_.stages(static_cast<int>(stage_id));
        nodes.push_back({.stage_id = stage_id,
                         .depth = depth,
                         .name = std::format("STAGE {}", stage_id),
                         .details = DescribeStage(stage),
                         .row_count = stage.row_count(),
                         .byte_count = stage.byte_count(),
                         .cpu_microseconds = stage.cpu_microseconds()});
        for (const proto::OperatorProfile& profile : stage.operators()) {
            AppendOperator(stage, profile, depth + 1 + profile.depth());
        }
        // A fused operator has no INPUT operator for its build side.
        for (const auto& [input_id, producer_id] :
             std::map(stage.producer_stage_ids().begin(), stage.producer_stage_ids().end())) {
            AppendStage(producer_id, depth + 1);
        }
    }

    std::vector<ProfileNode> nodes;

private:
    void AppendOperator(const proto::StageProfile& stage, const proto::OperatorProfile& profile, uint32_t depth) {
        ProfileNode& node = nodes.emplace_back(ProfileNode{.stage_id = stage.stage_id(),
                                                           .depth = depth,
                                                           .name = profile.name(),
                                                           .details = profile.details(),
                                                           .row_count = profile.row_count(),
                                                           .byte_count = profile.byte_count(),
                                                           .cpu_microseconds = profile.cpu_nanoseconds() / 1000});
        if (!profile.has_input_id()) {
            return;
        }
        const auto producer = stage.producer_stage_ids().find(profile.input_id());
        if (producer == stage.producer_stage_ids().end()) {
            node.details = std::format("upload {}", profile.input_id());
        } else {
            node.details = std::format("stage {}", producer->second);
            AppendStage(producer->second, depth + 1);
        }
    }

    const proto::QueryProfile& profile_;
    std::set<uint32_t> visited_stage_ids_;
};

}  // namespace

std::vector<ProfileNode> BuildProfileTree(const proto::QueryProfile& profile) {
    TreeBuilder builder(profile);
    builder.AppendStage(profile.stages_size() - 1, 0);
    return std::move(builder.nodes);
}

std::vector<std::pair<std::string, uint64_t>> ListCriticalPath(const proto::CriticalPath& path) {
    return ListDurations(path);
}

std::string FormatMicroseconds(uint64_t microseconds) {
    return std::format("{:.2f} ms", static_cast<double>(microseconds) / 1000);
}

}  // namespace splitplan
