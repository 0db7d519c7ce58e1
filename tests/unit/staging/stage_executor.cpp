#include "unit/staging/stage_executor.hpp"

#include <duckdb/parser/statement/logical_plan_statement.hpp>
#include <duckdb/planner/operator/logical_column_data_get.hpp>

#include <algorithm>
#include <set>

#include <absl/strings/match.h>
#include "bridge/column_bounds.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "plan/aggregate_finalizers.hpp"
#include "plan/aggregate_states.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_codec.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/quantile_digests.hpp"
#include "worker/operators/indexed_join.hpp"

namespace splitplan::test {
namespace {

using InputRows = std::map<uint32_t, RowList>;

/// Yields fixed rows under the bindings of a leaf.
class LeafRows final : public duckdb::LogicalColumnDataGet {
public:
    LeafRows(const LogicalLeaf& leaf, const RowList& rows)
        : LogicalColumnDataGet(0, leaf.column_types,
                               duckdb::make_uniq<duckdb::ColumnDataCollection>(duckdb::Allocator::DefaultAllocator(),
                                                                               leaf.column_types)),
          bindings_(leaf.bindings) {
        SetEstimatedCardinality(leaf.estimated_cardinality);
        duckdb::DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), chunk_types);
        for (const auto& row : rows) {
            for (size_t column = 0; column < row.size(); ++column) {
                chunk.SetValue(column, chunk.size(), row[column]);
            }
            chunk.SetCardinality(chunk.size() + 1);
            if (chunk.size() == STANDARD_VECTOR_SIZE || &row == &rows.back()) {
                collection->Append(chunk);
                chunk.Reset();
            }
        }
    }

    BindingList GetColumnBindings() override { return bindings_; }

private:
    BindingList bindings_;
};

bool IsLess(const proto::Bound& left, const proto::Bound& right) {
    return left.value_case() == right.value_case() &&
           (left.has_integer() ? left.integer() < right.integer() : left.text() < right.text());
}

bool LiesInGap(const proto::Bound& point, const proto::ColumnRange& range) {
    for (int index = 0; point.has_integer() && index < range.gaps_size(); index += 2) {
        if (range.gaps(index) <= point.integer() && point.integer() <= range.gaps(index + 1)) {
            return true;
        }
    }
    return false;
}

RowList ScanTable(const proto::StageScan& scan, RowList rows, const InputRows& inputs) {
    for (const auto& range : scan.ranges()) {
        std::erase_if(rows, [&](const Row& row) {
            const auto& value = row[range.column_id() - 1];
            const auto point = MakeColumnRange(range.column_id(), value, value);
            return value.IsNull() || IsLess(point.maximum(), range.minimum()) ||
                   IsLess(range.maximum(), point.minimum()) || LiesInGap(point.minimum(), range);
        });
    }
    for (const auto& filter : scan.key_filters()) {
        if (!inputs.contains(filter.input_id())) {
            continue;
        }
        std::set<duckdb::Value> keys;
        for (const auto& row : inputs.at(filter.input_id())) {
            if (!row[filter.input_column_index()].IsNull()) {
                keys.insert(row[filter.input_column_index()]);
            }
        }
        std::erase_if(rows, [&](const Row& row) {
            auto key = row[filter.column_id() - 1];
            return keys.empty() || key.IsNull() || !key.DefaultTryCastAs(keys.begin()->type()) || !keys.contains(key);
        });
    }
    for (auto& row : rows) {
        Row projected;
        for (const auto column_id : scan.column_ids()) {
            projected.push_back(column_id == LogicalRemoteScan::kPlaceholderColumnId ? duckdb::Value()
                                                                                     : row[column_id - 1]);
        }
        row = std::move(projected);
    }
    return rows;
}

void ReplaceLeaves(OperatorPointer& plan, const RowList& split, const InputRows& inputs) {
    for (auto& child : plan->children) {
        ReplaceLeaves(child, split, inputs);
    }
    if (const auto* leaf = dynamic_cast<LogicalLeaf*>(plan.get())) {
        const auto* input = dynamic_cast<const LogicalInput*>(leaf);
        plan = duckdb::make_uniq<LeafRows>(*leaf, input != nullptr ? inputs.at(input->input_id) : split);
    }
}

class Executor {
public:
    Executor(duckdb::Connection& worker, const StageData& data, size_t task_count)
        : worker_(worker), data_(data), task_count_(task_count) {}

    StageExecution ExecutePlan(const proto::StagePlan& plan) {
        for (const auto& stage : plan.stages()) {
            ExecuteStage(stage);
        }
        execution_.rows = ConcatenatePartitions(outputs_.size() - 1);
        return execution_;
    }

private:
    [[nodiscard]] RowList ConcatenatePartitions(size_t stage_id) const {
        RowList rows;
        for (const auto& partition : outputs_.at(stage_id)) {
            rows.insert(rows.end(), partition.begin(), partition.end());
        }
        return rows;
    }

    InputRows ReadInputs(const proto::Stage& stage, size_t task_index) {
        InputRows inputs;
        for (const auto& input : stage.inputs()) {
            if (input.has_max_row_count() &&
                ConcatenatePartitions(input.producer_stage_id()).size() > input.max_row_count()) {
                continue;
            }
            auto& rows = inputs[input.input_id()];
            if (input.has_upload_digest()) {
                rows = data_.uploads.at(input.upload_digest());
            } else if (!input.is_partitioned()) {
                rows = ConcatenatePartitions(input.producer_stage_id());
                execution_.max_gathered_row_count = std::max(execution_.max_gathered_row_count, rows.size());
            } else if (stage.is_merge()) {
                rows = ConcatenatePartitions(input.producer_stage_id());
                size_t row_index = 0;
                std::erase_if(rows, [&](const auto&) { return row_index++ % task_count_ != task_index; });
            } else if (stage.parallelism() == proto::Stage::PARTITIONS && !stage.has_scan()) {
                rows = outputs_.at(input.producer_stage_id()).at(task_index);
            } else {
                throw std::logic_error("a stage that is not partitioned has a partitioned input");
            }
        }
        return inputs;
    }

    std::vector<RowList> MakeSplits(const proto::Stage& stage) {
        std::vector<RowList> splits(task_count_);
        if (stage.has_scan()) {
            const auto& name = stage.scan().table().name();
            for (auto& row : ScanTable(stage.scan(), data_.tables.at(name), ReadInputs(stage, 0))) {
                splits[execution_.scanned_row_counts[name]++ % task_count_].push_back(std::move(row));
            }
        }
        return splits;
    }

    RowList ExecuteTask(const proto::Stage& stage, const RowList& split, const InputRows& inputs) {
        OperatorPointer plan;
        worker_.context->RunFunctionInTransaction([&] {
            // Validation also checks the planner's output, but rejects the functions that only the planner may call.
            constexpr std::array kPlannerFunctionNames{kCollectStateName, kMergeStatesName,    kCollectDigestName,
                                                       kMergeDigestsName, kFinalizeDigestName, kInterpolateName};
            if (std::ranges::any_of(kPlannerFunctionNames,
                                    [&](const char* name) { return absl::StrContains(stage.plan(), name); })) {
                plan = DeserializeExecutablePlan(*worker_.context, stage.plan());
            } else {
                plan = DeserializeClientPlan(*worker_.context, stage.plan());
                PreparePlan(PlanPhase::kExecutable, {.client = *worker_.context}, plan);
            }
            ReplaceLeaves(plan, split, inputs);
            ReplaceJoins(*worker_.context, plan, {});
        });
        plan->ResolveOperatorTypes();
        return FetchRows(*worker_.Query(duckdb::make_uniq<duckdb::LogicalPlanStatement>(std::move(plan))));
    }

    void ExecuteStage(const proto::Stage& stage) {
        const auto splits = MakeSplits(stage);
        std::vector<RowList> partitions(stage.partition_column_indexes().empty() ? 1 : task_count_);
        const size_t task_count = stage.parallelism() == proto::Stage::SINGLE ? 1 : task_count_;
        for (size_t task_index = 0; task_index < task_count; ++task_index) {
            for (auto& row : ExecuteTask(stage, splits[task_index], ReadInputs(stage, task_index))) {
                duckdb::hash_t hash = 0;
                for (const auto column_index : stage.partition_column_indexes()) {
                    hash = (hash * 31) + row[column_index].Hash();
                }
                if (stage.is_range_partitioned()) {
                    hash = (row[stage.partition_column_indexes(0)].GetValue<uint64_t>() * partitions.size()) >> 32;
                }
                partitions[hash % partitions.size()].push_back(std::move(row));
            }
        }
        if (stage.has_row_limit()) {
            partitions[0].resize(std::min<size_t>(partitions[0].size(), stage.row_limit()));
        }
        outputs_.push_back(std::move(partitions));
    }

    duckdb::Connection& worker_;
    const StageData& data_;
    size_t task_count_;
    std::vector<std::vector<RowList>> outputs_;
    StageExecution execution_;
};

}  // namespace

StageExecution ExecuteStages(duckdb::Connection& worker, const proto::StagePlan& plan, const StageData& data,
                             size_t task_count) {
    return Executor(worker, data, task_count).ExecutePlan(plan);
}

RowList FetchRows(duckdb::QueryResult& result) {
    if (result.HasError()) {
        result.ThrowError();
    }
    RowList rows;
    while (const auto chunk = result.Fetch()) {
        for (size_t row_index = 0; row_index < chunk->size(); ++row_index) {
            auto& row = rows.emplace_back();
            for (const auto& column : chunk->data) {
                row.push_back(column.GetValue(row_index));
            }
        }
    }
    return rows;
}

}  // namespace splitplan::test
