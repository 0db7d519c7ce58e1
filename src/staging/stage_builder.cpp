#include "staging/stage_builder.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/error.hpp"
#include "plan/column_lineage.hpp"
#include "plan/determinism.hpp"
#include "plan/plan_codec.hpp"
#include "pruning/scan_constraints.hpp"
#include "staging/cardinality.hpp"
#include "staging/join_distribution.hpp"
#include "staging/upload_join_keys.hpp"

namespace splitplan::staging {
namespace {

constexpr int kMaxStageCount = 2000;

uint64_t RoundRowCount(double row_count) {
    constexpr double kMaxRowCount = 1e18;
    return static_cast<uint64_t>(std::ceil(std::min(kMaxRowCount, row_count)));
}

bool IsInput(const Branch& branch) { return dynamic_cast<LogicalInput*>(branch.plan.get()) != nullptr; }

/// If the complete `fragment` only selects distinct columns of an input, replaces its plan by that input with the
/// fragment's bindings, and returns true. The input's other columns get bindings in `spare_index`.
bool TryReadInputDirectly(Fragment& fragment, duckdb::idx_t spare_index) {
    auto& branch = fragment.branches[0];
    auto bindings = branch.bindings;
    auto* node = &branch.plan;
    for (; (*node)->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION; node = (*node)->children.data()) {
        for (auto& binding : bindings) {
            const auto source = GetReferencedBinding(*(*node)->expressions[binding.column_index]);
            if (!source) {
                return false;
            }
            binding = *source;
        }
    }
    auto* input = dynamic_cast<LogicalInput*>(node->get());
    if (input == nullptr || duckdb::column_binding_set_t(bindings.begin(), bindings.end()).size() < bindings.size()) {
        return false;
    }
    for (size_t index = 0; index < input->bindings.size(); ++index) {
        const auto column_index = FindBinding(bindings, input->bindings[index]);
        input->bindings[index] =
            column_index ? fragment.columns[*column_index] : duckdb::ColumnBinding(spare_index, index);
    }
    branch = {.plan = std::move(*node), .bindings = fragment.columns};
    return true;
}

bool ReadsInput(duckdb::LogicalOperator& plan, uint32_t input_id) {
    return ContainsOperator(plan, [&](duckdb::LogicalOperator& node) {
        const auto* input = dynamic_cast<LogicalInput*>(&node);
        return input != nullptr && input->input_id == input_id;
    });
}

}  // namespace

StageBuilder::StageBuilder(duckdb::ClientContext& context, const StagePlannerOptions& options,
                           duckdb::LogicalOperator& plan)
    : context_(context), options_(options), table_indexes_(plan) {
    for (const auto& upload : options.uploads) {
        auto& input = inputs_[upload.input_id()];
        input.description.set_input_id(upload.input_id());
        input.description.set_upload_digest(upload.digest());
        input.row_count = upload.row_count();
        input.distinct_counts.assign(upload.distinct_counts().begin(), upload.distinct_counts().end());
    }
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (const auto* leaf = dynamic_cast<LogicalInput*>(&node)) {
            RegisterUpload(*leaf);
        }
    });
}

void StageBuilder::RegisterUpload(const LogicalInput& leaf) {
    const auto input = inputs_.find(leaf.input_id);
    if (input == inputs_.end()) {
        throw Error(ErrorCode::kInvalidPlan, "the plan reads input_id={}, which is not among its uploads",
                    leaf.input_id);
    }
    auto& description = input->second.description;
    const auto types = SerializeTypes(leaf.column_types);
    if (!description.column_types().empty() && description.column_types() != types) {
        throw Error(ErrorCode::kInvalidPlan, "the plan reads input_id={} with two different column lists",
                    leaf.input_id);
    }
    description.set_column_types(types);
}

ColumnCounts StageBuilder::GetColumnCounts(LogicalRemoteScan& scan, uint32_t column_id) const {
    const auto [entry, is_new] = scan.column_counts.try_emplace(column_id);
    if (is_new) {
        const proto::StageScan description = pruning::DescribeScan(scan);
        const auto query_count = [&](const auto& count_values, double& result) {
            if (const auto count = count_values ? count_values(description, column_id) : std::nullopt) {
                result = std::max(1.0, static_cast<double>(*count));
            }
        };
        query_count(options_.count_range_values, entry->second.range_size);
        query_count(options_.estimate_distinct_count, entry->second.distinct_count);
    }
    return entry->second;
}

double StageBuilder::EstimateDistinctCount(uint32_t input_id, size_t column_index) const {
    const auto& input = inputs_.at(input_id);
    return std::max(
        1.0, static_cast<double>(column_index < input.distinct_counts.size() ? input.distinct_counts[column_index]
                                                                             : input.row_count));
}

double StageBuilder::EstimateKeySelectivity(LogicalRemoteScan& scan, const proto::KeyFilter* excluded_filter) const {
    double selectivity = 1;
    for (const auto& filter : scan.key_filters) {
        if (&filter == excluded_filter) {
            continue;
        }
        selectivity = std::min(selectivity, EstimateDistinctCount(filter.input_id(), filter.input_column_index()) /
                                                GetColumnCounts(scan, filter.column_id()).distinct_count);
    }
    return selectivity;
}

void StageBuilder::SetLeafRowCounts(duckdb::LogicalOperator& plan) const {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (const auto* input = dynamic_cast<LogicalInput*>(&node)) {
            node.SetEstimatedCardinality(GetInputRowCount(input->input_id));
        } else if (const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node)) {
            node.SetEstimatedCardinality(options_.count_scan_rows(pruning::DescribeScan(*scan)));
        }
    });
}

void StageBuilder::ChooseRelays(duckdb::LogicalOperator& plan) {
    // The tasks of a small plan exchange so little that their direct connections stay few.
    constexpr uint64_t kMaxSmallFanOut = 16;
    if (options_.worker_count <= options_.max_fan_out) {
        return;
    }
    uint64_t fan_out = 0;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node)) {
            fan_out += options_.estimate_fan_out ? options_.estimate_fan_out(pruning::DescribeScan(*scan))
                                                 : options_.worker_count;
        } else if (const auto* input = dynamic_cast<LogicalInput*>(&node)) {
            fan_out += GetInputRowCount(input->input_id) / std::max<uint64_t>(options_.max_gather_rows, 1);
        }
    });
    stage_plan_.set_uses_relays(fan_out > std::min<uint64_t>(kMaxSmallFanOut, options_.max_fan_out));
}

Fragment StageBuilder::AlignColumns(Fragment fragment) {
    if (std::ranges::all_of(fragment.branches,
                            [](auto& branch) { return branch.plan->GetColumnBindings() == branch.bindings; })) {
        return fragment;
    }
    auto references = fragment.MakeReferences();
    const auto columns = fragment.columns;
    return ProjectFragment(context_, AllocateTableIndex(), std::move(fragment), std::move(references), columns);
}

Fragment StageBuilder::MaterializeKeys(Fragment fragment, const KeyList& keys) {
    auto expressions = fragment.MakeReferences();
    auto columns = fragment.columns;
    for (auto* key : keys) {
        if (!GetReferencedBinding(**key)) {
            columns.emplace_back(AllocateTableIndex(), 0);
            expressions.push_back(std::move(*key));
            *key = MakeColumnReference(expressions.back()->return_type, columns.back());
        }
    }
    if (columns == fragment.columns) {
        return fragment;
    }
    return ProjectFragment(context_, AllocateTableIndex(), std::move(fragment), std::move(expressions), columns);
}

void StageBuilder::ExtractKeyColumns(uint32_t input_id, std::vector<proto::KeyFilter>& filters) {
    auto source = duckdb::make_uniq<LogicalInput>();
    source->input_id = input_id;
    source->is_partitioned = inputs_.at(input_id).description.is_partitioned();
    source->column_types = DeserializeTypes(inputs_.at(input_id).description.column_types());
    source->bindings =
        duckdb::LogicalOperator::GenerateColumnBindings(AllocateTableIndex(), source->column_types.size());
    const auto columns = MakeOutputReferences(*source);

    // One grouping set per column yields each column's distinct values, padded with NULLs, which key filters ignore.
    const auto group_index = AllocateTableIndex();
    auto grouping = duckdb::make_uniq<duckdb::LogicalAggregate>(group_index, AllocateTableIndex(), ExpressionList());
    std::vector<proto::KeyFilter*> redirected_filters;
    double key_count = 0;
    for (auto& filter : filters) {
        if (filter.input_id() == input_id) {
            key_count += EstimateDistinctCount(input_id, filter.input_column_index());
            grouping->grouping_sets.push_back({redirected_filters.size()});
            grouping->groups.push_back(columns[filter.input_column_index()]->Copy());
            filter.set_input_column_index(redirected_filters.size());
            redirected_filters.push_back(&filter);
        }
    }
    grouping->children.push_back(std::move(source));
    const auto keys = ShareRows(MakeFragment(std::move(grouping), key_count));
    inputs_.at(dynamic_cast<LogicalInput&>(*keys).input_id).holds_extracted_upload_keys = IsUpload(input_id);
    for (auto* filter : redirected_filters) {
        filter->set_input_id(dynamic_cast<LogicalInput&>(*keys).input_id);
    }
}

void StageBuilder::RemoveRedundantKeyFilters(duckdb::LogicalOperator& plan, LogicalRemoteScan& scan) const {
    const auto count_keys = [&](const proto::KeyFilter& filter) {
        return EstimateDistinctCount(filter.input_id(), filter.input_column_index());
    };
    std::erase_if(scan.key_filters, [&, filters = scan.key_filters](const proto::KeyFilter& filter) {
        return inputs_.at(filter.input_id()).description.is_partitioned() &&
               std::ranges::any_of(filters, [&](const proto::KeyFilter& other) {
                   return other.column_id() == filter.column_id() && ReadsInput(plan, other.input_id()) &&
                          count_keys(other) <= count_keys(filter);
               });
    });
}

void StageBuilder::ShrinkKeyFilterInputs(duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
        if (scan == nullptr) {
            return;
        }
        RemoveRedundantKeyFilters(plan, *scan);
        std::set<uint32_t> large_input_ids;
        for (const auto& filter : scan->key_filters) {
            const bool has_few_keys = EstimateDistinctCount(filter.input_id(), filter.input_column_index()) <=
                                      std::min(static_cast<double>(options_.max_gather_rows),
                                               GetColumnCounts(*scan, filter.column_id()).distinct_count / 2);
            if (GetInputRowCount(filter.input_id()) > options_.max_gather_rows &&
                (IsUpload(filter.input_id()) || has_few_keys) && !ReadsInput(plan, filter.input_id())) {
                large_input_ids.insert(filter.input_id());
            }
        }
        for (const auto input_id : large_input_ids) {
            ExtractKeyColumns(input_id, scan->key_filters);
        }
    });
}

proto::Stage& StageBuilder::AddStage(duckdb::LogicalOperator& plan, double row_count) {
    ShrinkKeyFilterInputs(plan);
    if (stage_plan_.stages_size() == kMaxStageCount) {
        throw Error(ErrorCode::kLimitExceeded, "the query needs more than {} stages; divide it into several queries",
                    kMaxStageCount);
    }
    auto& stage = *stage_plan_.add_stages();
    stage.set_stage_id(stage_plan_.stages_size() - 1);
    stage.set_plan(SerializePlan(plan));
    stage.set_is_deterministic(IsDeterministic(plan));
    stage.set_estimated_row_count(RoundRowCount(row_count));
    std::map<uint32_t, uint64_t> key_row_limits;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (const auto* input = dynamic_cast<LogicalInput*>(&node)) {
            if (input->is_partitioned) {
                stage.set_parallelism(proto::Stage::PARTITIONS);
            }
        } else if (auto* scan = dynamic_cast<LogicalRemoteScan*>(&node)) {
            stage.set_parallelism(proto::Stage::SPLITS);
            *stage.mutable_scan() = pruning::DescribeScan(*scan);
            for (const auto& filter : scan->key_filters) {
                uint64_t& limit = key_row_limits[filter.input_id()];
                limit = std::max(limit, RoundRowCount(ComputeMaxUsefulKeyCount(*this, *scan, filter)));
            }
            stage.mutable_scan()->set_estimated_key_selectivity(EstimateKeySelectivity(*scan));
        }
    });
    for (const auto input_id : ListInputIds(plan)) {
        *stage.add_inputs() = inputs_.at(input_id).description;
        key_row_limits.erase(input_id);
    }
    for (const auto& [input_id, limit] : key_row_limits) {
        proto::StageInput& input = *stage.add_inputs() = inputs_.at(input_id).description;
        input.set_is_partitioned(false);
        if (input.has_producer_stage_id() && !inputs_.at(input_id).holds_extracted_upload_keys) {
            const double max_broadcast_count = static_cast<double>(options_.max_broadcast_bytes) /
                                               EstimateRowBytes(DeserializeTypes(input.column_types()));
            input.set_max_row_count(
                std::max(options_.max_gather_rows, std::min(limit, RoundRowCount(max_broadcast_count))));
        }
    }
    if (stage.has_scan() && !options_.uploads.empty() && !PassRunner(context_).IsDisabled("partition_uploads")) {
        DeriveUploadJoinKeys(plan, stage);
    }
    return stage;
}

proto::Stage& StageBuilder::CutBranch(const Fragment& fragment, Branch& branch, const BindingList& partition_columns) {
    auto& stage = AddStage(*branch.plan, fragment.row_count / static_cast<double>(fragment.branches.size()));
    for (const auto& column : partition_columns) {
        stage.add_partition_column_indexes(std::ranges::find(fragment.columns, column) - fragment.columns.begin());
    }
    while (inputs_.contains(next_input_id_)) {
        ++next_input_id_;
    }
    auto leaf = MakeInputForSubtree(*branch.plan, next_input_id_);
    leaf->is_partitioned = !partition_columns.empty();
    leaf->SetEstimatedCardinality(stage.estimated_row_count());
    std::ranges::copy(fragment.columns, leaf->bindings.begin());

    auto& input = inputs_[leaf->input_id];
    input.description.set_input_id(leaf->input_id);
    input.description.set_producer_stage_id(stage.stage_id());
    input.description.set_is_partitioned(leaf->is_partitioned);
    input.description.set_column_types(SerializeTypes(leaf->column_types));
    input.row_count = stage.estimated_row_count();
    branch = {.plan = std::move(leaf), .bindings = fragment.columns};
    return stage;
}

void StageBuilder::AddOutputMerger(const proto::Stage& stage, LogicalInput& leaf, const PartialMerger& merger) {
    auto input = MakeInputForSubtree(leaf, leaf.input_id);
    input->is_partitioned = true;
    const auto rows =
        AlignColumns(merger(MakeFragment(std::move(input), static_cast<double>(stage.estimated_row_count()))));
    duckdb::LogicalOperator& plan = *rows.branches[0].plan;
    if (!IsDeterministic(plan)) {
        return;
    }
    proto::Stage& merge = (*options_.output_mergers)[stage.stage_id()];
    merge.set_stage_id(stage.stage_id());
    merge.set_plan(SerializePlan(plan));
    merge.set_parallelism(proto::Stage::PARTITIONS);
    *merge.mutable_partition_column_indexes() = stage.partition_column_indexes();
    *merge.add_inputs() = inputs_.at(leaf.input_id).description;
    merge.mutable_inputs(0)->set_is_partitioned(true);
}

proto::Stage& StageBuilder::AddExchange(const Fragment& fragment, Branch& branch, const BindingList& partition_columns,
                                        const PartialMerger& merger) {
    auto& stage = CutBranch(fragment, branch, partition_columns);
    stage.set_is_partial(merger != nullptr);
    auto& leaf = dynamic_cast<LogicalInput&>(*branch.plan);
    if (merger && options_.output_mergers != nullptr && stage.has_scan() && stage.is_deterministic()) {
        AddOutputMerger(stage, leaf, merger);
    }
    if (!stage_plan_.uses_relays() || (stage.parallelism() == proto::Stage::SINGLE && partition_columns.empty())) {
        return stage;
    }
    leaf.is_partitioned = true;
    inputs_.at(leaf.input_id).description.set_is_partitioned(true);
    if (merger) {
        branch = std::move(AlignColumns(merger(MakeFragment(std::move(branch.plan), fragment.row_count))).branches[0]);
    }
    CutBranch(fragment, branch, partition_columns).set_is_merge(true);
    return stage;
}

Fragment StageBuilder::MergeBranches(Fragment fragment) {
    auto& branches = fragment.branches;
    const auto column_count = branches[0].plan->GetColumnBindings().size();
    // A balanced tree stays within DuckDB's limit on the depth of a plan.
    for (size_t stride = 1; stride < branches.size(); stride *= 2) {
        for (size_t index = 0; index + stride < branches.size(); index += 2 * stride) {
            auto& merged = branches[index];
            const auto table_index = AllocateTableIndex();
            merged.plan = duckdb::make_uniq<duckdb::LogicalSetOperation>(
                table_index, column_count, std::move(merged.plan), std::move(branches[index + stride].plan),
                duckdb::LogicalOperatorType::LOGICAL_UNION, true);
            merged.bindings = duckdb::LogicalOperator::GenerateColumnBindings(table_index, fragment.columns.size());
        }
    }
    fragment.branches.resize(1);
    return fragment;
}

Fragment StageBuilder::GatherRows(Fragment fragment, std::optional<uint64_t> row_limit, const PartialMerger& merger) {
    if (fragment.IsComplete()) {
        return fragment;
    }
    fragment = AlignColumns(std::move(fragment));
    fragment.partition_columns.clear();
    for (auto& branch : fragment.branches) {
        if (IsDistributed(*branch.plan)) {
            auto& stage = AddExchange(fragment, branch, {}, merger);
            if (row_limit) {
                stage.set_row_limit(*row_limit);
            }
        }
    }
    return MergeBranches(std::move(fragment));
}

Fragment StageBuilder::BroadcastRows(Fragment fragment) {
    const bool copies_table = fragment.branches.size() == 1 && CopiesTableColumns(*fragment.branches[0].plan);
    const int scan_stage_id = stage_plan_.stages_size();
    fragment = GatherRows(std::move(fragment));
    for (int stage_id = scan_stage_id; copies_table && stage_id < stage_plan_.stages_size(); ++stage_id) {
        stage_plan_.mutable_stages(stage_id)->set_broadcast_table_id(
            stage_plan_.stages(scan_stage_id).scan().table().table_id());
    }
    if (!TryReadInputDirectly(fragment, AllocateTableIndex())) {
        fragment = AlignColumns(std::move(fragment));
        CutBranch(fragment, fragment.branches[0], {});
    }
    return fragment;
}

Fragment StageBuilder::ShuffleRows(Fragment fragment, const KeyList& keys, const PartialMerger& merger) {
    fragment = MaterializeKeys(std::move(fragment), keys);
    BindingList partition_columns;
    for (const auto* key : keys) {
        partition_columns.push_back((*key)->Cast<duckdb::BoundColumnRefExpression>().binding);
    }
    if (fragment.partition_columns == partition_columns) {
        return fragment;
    }
    fragment = AlignColumns(std::move(fragment));
    fragment.partition_columns = partition_columns;
    for (auto& branch : fragment.branches) {
        AddExchange(fragment, branch, partition_columns, merger);
    }
    return MergeBranches(std::move(fragment));
}

Fragment StageBuilder::ShuffleProbeRows(Fragment fragment, const KeyList& keys) {
    const int first_stage_id = stage_plan_.stages_size();
    fragment = ShuffleRows(std::move(fragment), keys);
    for (int stage_id = first_stage_id; stage_id < stage_plan_.stages_size(); ++stage_id) {
        stage_plan_.mutable_stages(stage_id)->set_is_probe_input(true);
    }
    return fragment;
}

Fragment StageBuilder::ShuffleRanges(Fragment fragment) {
    const int first_stage_id = stage_plan_.stages_size();
    auto key = std::move(fragment.MakeReferences().back());
    fragment = ShuffleRows(std::move(fragment), {&key});
    for (int stage_id = first_stage_id; stage_id < stage_plan_.stages_size(); ++stage_id) {
        proto::Stage& stage = *stage_plan_.mutable_stages(stage_id);
        stage.set_is_range_partitioned(!stage.partition_column_indexes().empty());
    }
    fragment.partition_columns.clear();
    return fragment;
}

Fragment StageBuilder::ColocateRows(Fragment fragment, const KeyList& keys, const PartialMerger& merger) {
    if (IsColocated(fragment, keys)) {
        return fragment;
    }
    if (keys.empty() || RoundRowCount(fragment.row_count) <= options_.max_gather_rows) {
        return GatherRows(std::move(fragment), std::nullopt, merger);
    }
    return ShuffleRows(std::move(fragment), keys, merger);
}

OperatorPointer StageBuilder::ShareRows(Fragment fragment, const std::vector<double>& distinct_counts) {
    const bool is_small = fragment.IsComplete() || RoundRowCount(fragment.row_count) <= options_.max_gather_rows;
    const auto partition_columns = is_small ? BindingList() : fragment.columns;
    fragment = AlignColumns(is_small ? GatherRows(std::move(fragment)) : std::move(fragment));
    // Several branches take two iterations, because an input has one producer.
    while (fragment.branches.size() > 1 || !IsInput(fragment.branches[0])) {
        for (auto& branch : fragment.branches) {
            AddExchange(fragment, branch, partition_columns);
        }
        fragment = MergeBranches(std::move(fragment));
    }
    Input& input = inputs_.at(dynamic_cast<LogicalInput&>(*fragment.branches[0].plan).input_id);
    for (size_t index = input.distinct_counts.size(); index < distinct_counts.size(); ++index) {
        input.distinct_counts.push_back(std::min(input.row_count, RoundRowCount(distinct_counts[index])));
    }
    return std::move(fragment.branches[0].plan);
}

void StageBuilder::ExpectRowCount(const Fragment& rows, const std::vector<uint64_t>& leaf_indexes, double minimum,
                                  double maximum) {
    const auto* leaf = dynamic_cast<LogicalInput*>(rows.branches[0].plan.get());
    if (rows.branches.size() > 1 || leaf == nullptr || IsUpload(leaf->input_id)) {
        return;
    }
    auto stage_id = static_cast<int>(inputs_.at(leaf->input_id).description.producer_stage_id());
    stage_id -= stage_plan_.stages(stage_id).is_merge() ? 1 : 0;
    proto::ExpectedRowCount& expected = *stage_plan_.mutable_stages(stage_id)->mutable_expected_row_count();
    expected.mutable_leaf_indexes()->Assign(leaf_indexes.begin(), leaf_indexes.end());
    expected.set_minimum(RoundRowCount(minimum));
    expected.set_maximum(RoundRowCount(maximum));
}

proto::StagePlan StageBuilder::FinishPlan(Fragment result) {
    if (result.branches.size() > 1) {
        result = GatherRows(std::move(result));
    }
    result = AlignColumns(std::move(result));
    AddStage(*result.branches[0].plan, result.row_count);
    return std::move(stage_plan_);
}

bool IsColocated(const Fragment& fragment, const KeyList& keys) {
    const auto is_key = [&](duckdb::ColumnBinding column) {
        return std::ranges::any_of(keys, [&](const auto* key) { return GetReferencedBinding(**key) == column; });
    };
    return fragment.IsComplete() ||
           (!fragment.partition_columns.empty() && std::ranges::all_of(fragment.partition_columns, is_key));
}

}  // namespace splitplan::staging
