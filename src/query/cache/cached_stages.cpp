#include "query/cache/cached_stages.hpp"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>

#include "base/digest.hpp"
#include "query/cache/result_cache_merger.hpp"
#include "storage/deletion_vector.hpp"

namespace splitplan {
namespace {

struct RowGroupIdHash {
    size_t operator()(const RowGroupId& id) const { return id.content_hash; }
};
using RowGroupMap = absl::flat_hash_map<RowGroupId, RowGroupReference, RowGroupIdHash>;

RowGroupId GetRowGroupId(const RowGroupReference& row_group) {
    return {.segment_id = row_group.segment->segment_id(),
            .content_hash = ComputeChecksum(GetContentId(*row_group.segment), row_group.row_group_index),
            .row_group_index = row_group.row_group_index};
}

std::string ComputeMessageDigest(const google::protobuf::MessageLite& message) {
    std::string bytes;
    {
        google::protobuf::io::StringOutputStream stream(&bytes);
        google::protobuf::io::CodedOutputStream output(&stream);
        output.SetSerializationDeterministic(true);  // Sorts map entries.
        std::ignore = message.SerializeToCodedStream(&output);
    }
    return ComputeDigest(bytes);
}

/// Moves the row groups of `cached_task` out of `uncovered_row_groups`, which must hold all of them.
TaskState RestoreTask(const CachedTask& cached_task, RowGroupMap& uncovered_row_groups) {
    TaskState task;
    for (const RowGroupId& id : cached_task.row_group_ids) {
        task.row_groups.push_back(uncovered_row_groups.extract(id).mapped());
    }
    for (const auto& units : cached_task.part_units) {
        task.output.push_back({.is_finished = true, .units = units});
    }
    return task;
}

/// Moves the row groups of each merged task to the task that holds its output.
void CombineMergedTasks(std::vector<TaskState>& tasks) {
    for (TaskState& task : tasks) {
        if (const uint32_t index = task.merged_task_index.value_or(task.task_index); index != task.task_index) {
            std::ranges::copy(task.row_groups, std::back_inserter(tasks[index].row_groups));
            task.output.clear();
        }
    }
}

/// Moves the outputs of all slices of the same row groups to one task, or discards them if one is missing.
void CombineSlices(std::vector<TaskState>& tasks) {
    std::map<std::vector<std::pair<const proto::Segment*, uint32_t>>, std::vector<TaskState*>> slices_by_row_groups;
    for (TaskState& task : tasks) {
        if (task.slice_count > 1 && !task.output.empty()) {
            decltype(slices_by_row_groups)::key_type key;
            for (const RowGroupReference& row_group : task.row_groups) {
                key.emplace_back(row_group.segment, row_group.row_group_index);
            }
            slices_by_row_groups[key].push_back(&task);
        }
    }
    for (const auto& [key, slices] : slices_by_row_groups) {
        std::vector<AttemptPart> parts;
        for (TaskState* slice : slices) {
            std::ranges::move(std::exchange(slice->output, {}), std::back_inserter(parts));
        }
        if (slices.size() == slices[0]->slice_count) {
            slices[0]->output = std::move(parts);
        }
    }
}

CachedTask ExtractTask(TaskState& task) {
    CachedTask cached_task{.row_group_ids = std::vector<RowGroupId>(task.row_groups.size())};
    std::ranges::transform(task.row_groups, cached_task.row_group_ids.begin(), GetRowGroupId);
    for (AttemptPart& part : task.output) {
        cached_task.part_units.push_back(std::move(part.units));
    }
    return cached_task;
}

}  // namespace

std::vector<TaskState> CachedStages::TakeCachedTasks(const StageState& stage,
                                                     std::vector<RowGroupReference>& row_groups) {
    const uint32_t stage_id = stage.stage->stage_id();
    // Another coordinator must be able to reproduce the task boundaries of the last stage, to resume its result.
    if (query_.result_cache == nullptr || row_groups.empty() ||
        std::cmp_equal(stage_id + 1, query_.plan.stages_size())) {
        return {};
    }
    std::string key = ComputeFingerprint(*stage.stage);
    if (key.empty()) {
        return {};
    }
    key += std::to_string(stage.output_partition_count);

    std::vector<TaskState> tasks;
    if (const auto cached_tasks = query_.result_cache->FindTasks(key)) {
        RowGroupMap uncovered_row_groups(row_groups.size());
        for (const RowGroupReference& row_group : row_groups) {
            uncovered_row_groups.emplace(GetRowGroupId(row_group), row_group);
        }
        const auto is_uncovered = [&](const RowGroupId& id) { return uncovered_row_groups.contains(id); };
        for (const CachedTask& cached_task : *cached_tasks) {
            if (std::ranges::all_of(cached_task.row_group_ids, is_uncovered)) {
                tasks.push_back(RestoreTask(cached_task, uncovered_row_groups));
            }
        }
        const size_t hit_count = std::erase_if(
            row_groups, [&](const RowGroupReference& row_group) { return !is_uncovered(GetRowGroupId(row_group)); });
        statistics_.set_result_cache_hit_count(statistics_.result_cache_hit_count() + hit_count);
    }
    statistics_.set_result_cache_miss_count(statistics_.result_cache_miss_count() + row_groups.size());
    if (!row_groups.empty()) {
        missed_keys_[stage_id] = std::move(key);
    }
    return tasks;
}

void CachedStages::StoreOutputs(TaskGraph& graph) const {
    for (const auto& [stage_id, key] : missed_keys_) {
        std::vector<CachedTask> cached_tasks;
        CombineMergedTasks(graph.GetStages()[stage_id].tasks);
        CombineSlices(graph.GetStages()[stage_id].tasks);
        for (TaskState& task : graph.GetStages()[stage_id].tasks) {
            if (!task.output.empty() && std::ranges::none_of(task.output, &AttemptPart::has_retained_units)) {
                cached_tasks.push_back(ExtractTask(task));
            }
        }
        // The task of an empty batch of segments has no row group.
        std::erase_if(cached_tasks, [](const CachedTask& task) { return task.row_group_ids.empty(); });
        query_.result_cache->StoreTasks(key, std::move(cached_tasks));
        if (const auto merger = query_.output_mergers.find(stage_id); merger != query_.output_mergers.end()) {
            proto::RunTasksRequest request = query_.request_prototype;
            *request.mutable_stage() = merger->second;
            request.set_output_partition_count(graph.GetStages()[stage_id].output_partition_count);
            query_.result_cache_merger->RequestMerge(key, std::move(request));
        }
    }
}

std::string CachedStages::ComputeFingerprint(const proto::Stage& stage) {
    if (!IsRepeatable(stage)) {
        return {};
    }
    proto::RunTasksRequest request;
    request.set_user(query_.request_prototype.user());
    *request.mutable_settings() = query_.request_prototype.settings();
    request.set_icu_version(query_.request_prototype.icu_version());
    // The stage holds the plan, the table's schema and the digests of the uploads.
    *request.mutable_stage() = stage;
    request.mutable_stage()->clear_estimated_row_count();
    request.mutable_stage()->mutable_scan()->clear_estimated_key_selectivity();
    for (proto::StageInput& input : *request.mutable_stage()->mutable_inputs()) {
        input.clear_max_row_count();  // A consumer gives the same result whether or not a key filter was applied.
    }
    DigestBuilder builder;
    builder.AddBytes(ComputeMessageDigest(request));
    for (const proto::StageInput& input : stage.inputs()) {
        if (input.has_producer_stage_id()) {
            const std::string& producer_fingerprint = GetOutputFingerprint(input.producer_stage_id());
            if (producer_fingerprint.empty()) {
                return {};
            }
            builder.AddBytes(producer_fingerprint);
        }
    }
    return builder.FinishDigest();
}

const std::string& CachedStages::GetOutputFingerprint(uint32_t stage_id) {
    const auto [position, is_new] = output_fingerprints_.try_emplace(stage_id);
    if (!is_new) {
        return position->second;
    }
    const std::string fingerprint = ComputeFingerprint(query_.plan.stages(static_cast<int>(stage_id)));
    if (!fingerprint.empty()) {
        DigestBuilder builder;
        builder.AddBytes(fingerprint);
        for (const proto::Segment& segment : query_.stage_segments[stage_id].ReadAllSegments()) {
            builder.AddBytes(GetContentId(segment));
            builder.AddBytes("\n");
        }
        position->second = builder.FinishDigest();
    }
    return position->second;
}

}  // namespace splitplan
