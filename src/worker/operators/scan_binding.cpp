#include "worker/operators/scan_binding.hpp"

#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_sample.hpp>

#include "base/error.hpp"
#include "base/fast_path_metrics.hpp"
#include "worker/input_source.hpp"
#include "worker/operators/aggregate_fusion.hpp"
#include "worker/operators/constraint_fusion.hpp"
#include "worker/operators/dense_aggregate.hpp"
#include "worker/operators/filter_fusion.hpp"
#include "worker/operators/fusion_budget.hpp"
#include "worker/operators/join_fusion.hpp"
#include "worker/operators/top_n_threshold.hpp"
#include "worker/task_profiler.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using PlanPointer = duckdb::unique_ptr<LogicalOperator>;
using Bindings = duckdb::vector<duckdb::ColumnBinding>;

/// Returns the operators from the scan up to `plan`, or none if `plan` has no scan.
std::vector<PlanPointer*> FindScanPath(PlanPointer& plan) {
    if (dynamic_cast<const LogicalRemoteScan*>(plan.get()) != nullptr) {
        return {&plan};
    }
    for (PlanPointer& child : plan->children) {
        if (auto path = FindScanPath(child); !path.empty()) {
            path.push_back(&plan);
            return path;
        }
    }
    return {};
}

std::vector<Slot> GetSlots(const ScanPipeline& pipeline, const Bindings& bindings) {
    std::vector<Slot> slots;
    for (const duckdb::ColumnBinding& binding : bindings) {
        slots.push_back(pipeline.GetSlot(binding));
    }
    return slots;
}

void FuseProjection(ScanPipeline& pipeline, LogicalOperator& projection) {
    std::vector<Slot> slots;
    for (const auto& expression : projection.expressions) {
        slots.push_back(pipeline.AddExpression(*expression));
        if (expression->CanThrow()) {
            pipeline.RequireEvaluation(slots.back());
        }
    }
    const Bindings bindings = projection.GetColumnBindings();
    for (size_t index = 0; index < bindings.size(); ++index) {
        pipeline.BindColumn(bindings[index], slots[index]);
    }
}

/// Returns true if each row of `plan` is one scanned row, and omitting a row cannot hide an error.
bool IsInfallibleSelection(const LogicalOperator& plan) {
    const bool selects =
        plan.type == LogicalOperatorType::LOGICAL_PROJECTION || plan.type == LogicalOperatorType::LOGICAL_FILTER;
    return plan.children.empty() || (selects && std::ranges::none_of(plan.expressions, &duckdb::Expression::CanThrow) &&
                                     IsInfallibleSelection(*plan.children[0]));
}

bool TryFuseSample(ScanPipeline& pipeline, const duckdb::SampleOptions& options, const LogicalOperator& child) {
    if (!pipeline.GetTask().options.use_scan_samples || !options.is_percentage ||
        options.method == duckdb::SampleMethod::RESERVOIR_SAMPLE || !IsInfallibleSelection(child)) {
        return false;
    }
    // The rows that pass a filter can lie in few row groups.
    pipeline.GetCursor().SetSample(RowSample(options, child.children.empty() ? child.estimated_cardinality : 0));
    CountFastPathUse("scan_samples");
    return true;
}

/// Returns true if `pipeline`, which computes `child`, now computes `parent`.
bool TryFuseOperator(ScanPipeline& pipeline, LogicalOperator& parent, const LogicalOperator& child) {
    if (HasVolatileExpression(parent.expressions)) {
        return false;
    }
    switch (parent.type) {
        case LogicalOperatorType::LOGICAL_PROJECTION:
            FuseProjection(pipeline, parent);
            return true;
        case LogicalOperatorType::LOGICAL_FILTER:
            FusePredicates(pipeline, parent.expressions);
            return true;
        case LogicalOperatorType::LOGICAL_COMPARISON_JOIN:
        case LogicalOperatorType::LOGICAL_ASOF_JOIN:
        case LogicalOperatorType::LOGICAL_ANY_JOIN:
            return TryFuseJoin(pipeline, parent, parent.children[0].get() == &child ? 0 : 1);
        case LogicalOperatorType::LOGICAL_SAMPLE:
            return TryFuseSample(pipeline, *parent.Cast<duckdb::LogicalSample>().sample_options, child);
        default:
            return false;
    }
}

/// Reduces the rows that `pipeline` passes to `parent`, which remains in the plan. It can change `bindings`.
void FuseReduction(ScanPipeline& pipeline, LogicalOperator& parent, Bindings& bindings) {
    const bool can_aggregate = pipeline.GetTask().options.use_dense_aggregation;
    if (parent.type == LogicalOperatorType::LOGICAL_TOP_N) {
        FuseTopNThreshold(pipeline, parent.Cast<duckdb::LogicalTopN>());
    } else if (parent.type == LogicalOperatorType::LOGICAL_DISTINCT && can_aggregate) {
        if (!HasVolatileExpression(parent.Cast<duckdb::LogicalDistinct>().distinct_targets)) {
            AddDenseAggregate(pipeline, GetSlots(pipeline, bindings), {});
        }
    } else if (parent.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY && can_aggregate) {
        bindings = TryFuseAggregate(pipeline, parent.Cast<duckdb::LogicalAggregate>()).value_or(bindings);
    }
}

PlanPointer CreateSource(const std::shared_ptr<ScanPipeline>& pipeline, const Bindings& bindings,
                         uint64_t estimated_row_count) {
    const std::vector<Slot> output_slots = GetSlots(*pipeline, bindings);
    auto leaf = duckdb::make_uniq<LogicalInput>();
    leaf->input_id = kScanInputId;
    leaf->bindings = bindings;
    for (const Slot slot : output_slots) {
        leaf->column_types.push_back(pipeline->GetBatch().GetType(slot));
    }
    leaf->SetEstimatedCardinality(estimated_row_count);
    PlanPointer source = std::move(leaf);
    BindInputs(source, [pipeline, output_slots](uint32_t /*input_id*/, const auto& /*types*/) -> ChunkReader {
        if (pipeline->HasStarted()) {
            throw Error(ErrorCode::kInvalidPlan, "a stage can read its scan only once");
        }
        return std::bind_front(&ScanPipeline::ReadChunk, pipeline, output_slots);
    });
    return source;
}

}  // namespace

ScanOptions GetScanOptions(const PassRunner& runner) {
    return {.use_key_filters = !runner.IsDisabled("key_filters"),
            .use_run_index = !runner.IsDisabled("run_index"),
            .use_zone_maps = !runner.IsDisabled("zone_maps"),
            .use_secondary_indexes = !runner.IsDisabled("secondary_indexes"),
            .use_encoded_filters = !runner.IsDisabled("encoded_filters"),
            .use_lookup_joins = !runner.IsDisabled("lookup_joins"),
            .use_vector_arithmetic = !runner.IsDisabled("vector_arithmetic"),
            .use_dense_aggregation = !runner.IsDisabled("dense_aggregation"),
            .use_run_kernels = !runner.IsDisabled("run_kernels"),
            .use_top_n_threshold = !runner.IsDisabled("top_n_threshold"),
            .use_dimension_arrays = !runner.IsDisabled("dimension_arrays"),
            .use_row_group_constants = !runner.IsDisabled("row_group_constants"),
            .use_scan_samples = !runner.IsDisabled("scan_samples"),
            .use_scatter_kernels = !runner.IsDisabled("scatter_kernels"),
            .use_shared_bitmaps = !runner.IsDisabled("shared_bitmaps"),
            .use_shared_groups = !runner.IsDisabled("shared_groups"),
            .use_summary_arrays = !runner.IsDisabled("summary_arrays")};
}

PlanPointer BindScan(duckdb::ClientContext& context, PlanPointer plan, ScanTask& task) {
    const std::vector<PlanPointer*> path = FindScanPath(plan);
    if (path.empty()) {
        return plan;
    }
    auto& scan = dynamic_cast<LogicalRemoteScan&>(**path[0]);
    DeriveTaskRanges(context, *plan, scan, task);
    const auto pipeline = std::make_shared<ScanPipeline>(context, task, scan);
    TaskProfiler::DescribeFusion(nullptr, [&] {
        FuseKeyFilters(*pipeline);
        return !task.scan.key_filters().empty();
    });
    size_t parent_index = 1;
    FusionBudget budget;
    bool is_within_budget = true;
    const auto fuse_parent = [&] {
        is_within_budget = budget.TryAddOperator(**path[parent_index]);
        return is_within_budget && TryFuseOperator(*pipeline, **path[parent_index], **path[parent_index - 1]);
    };
    while (parent_index < path.size() && TaskProfiler::DescribeFusion(path[parent_index]->get(), fuse_parent)) {
        ++parent_index;
    }
    FuseColumnRanges(*pipeline, scan);
    PlanPointer& fused_plan = *path[parent_index - 1];
    Bindings bindings = fused_plan->GetColumnBindings();
    if (parent_index < path.size() && is_within_budget) {
        TaskProfiler::DescribeFusion(path[parent_index]->get(), [&] {
            FuseReduction(*pipeline, **path[parent_index], bindings);
            if (parent_index + 1 < path.size()) {
                FuseRankThreshold(*pipeline, **path[parent_index + 1]);
            }
            return false;
        });
    }
    // Only leaves carry an estimate. With an estimate of 0, DuckDB would select nested loop joins.
    fused_plan = CreateSource(pipeline, bindings, scan.estimated_cardinality);
    return plan;
}

}  // namespace splitplan
