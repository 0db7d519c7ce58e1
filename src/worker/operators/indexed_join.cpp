#include "worker/operators/indexed_join.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/operator/join/physical_join.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "plan/join_properties.hpp"
#include "scan/vector_memory.hpp"
#include "worker/operators/asof_outer_join.hpp"
#include "worker/operators/join_matcher.hpp"

namespace splitplan {
namespace {

using duckdb::ClientContext;
using duckdb::DataChunk;
using duckdb::ExecutionContext;
using duckdb::Vector;

constexpr uint64_t kIndexBytesPerRow = 80;  // Includes temporary arrays.
/// A part of the build side takes this fraction of the memory limit. Encoding it needs up to three times as much.
constexpr uint64_t kPartMemoryDivisor = 4;

/// The columns of a pair of rows are those of the probe side, followed by those of the build side.
struct JoinDefinition {
    duckdb::JoinType join_type = duckdb::JoinType::INVALID;
    bool is_multipass = false;  ///< If set, `plan` finds only the matches, as an INNER or a SEMI join.
    LookupPlan plan;
    duckdb::column_binding_map_t<uint32_t> pair_column_indexes;
    duckdb::column_binding_map_t<uint32_t> build_column_indexes;
    duckdb::vector<duckdb::LogicalType> pair_types;
    size_t probe_column_count = 0;
    std::vector<uint32_t> output_columns;
    BuildScheduler scheduler;
};

void LookUpVectors(const KeyIndex& index, std::span<Vector> keys, size_t row_count, uint32_t* key_ids) {
    if (!index.HasIntegerKeys()) {
        DataChunk chunk;
        for (Vector& key : keys) {
            chunk.data.emplace_back(key);
        }
        chunk.SetCardinality(row_count);
        index.LookUpVectors(chunk, key_ids);
        return;
    }
    IntegerVector integers;
    const auto read_integers = [&](size_t key_column) -> const IntegerVector& {
        TryWidenVector(keys[key_column], row_count, integers);
        return integers;
    };
    const auto read_key_ids = [&](size_t key_column, uint32_t* digits) {
        LookUpVectors(*index.GetDigitIndex(key_column), keys.subspan(key_column, 1), row_count, digits);
    };
    index.LookUpDigits({.read_integers = read_integers, .read_key_ids = read_key_ids}, row_count, key_ids);
}

/// Evaluates the expressions of one lookup.
struct LookupExecutor {
    LookupExecutor(ClientContext& context, const JoinLookup& lookup, const JoinDefinition& definition)
        : operand_executor(context), residual_executor(context) {
        duckdb::vector<duckdb::LogicalType> types;
        for (const auto* comparisons : {&lookup.keys, &lookup.bounds}) {
            for (const duckdb::JoinCondition& comparison : *comparisons) {
                operand_executor.AddExpression(
                    *expressions.emplace_back(ResolveColumns(*comparison.left, definition.pair_column_indexes)));
                types.push_back(comparison.left->return_type);
            }
        }
        if (!types.empty()) {
            operands.Initialize(context, types);
        }
        if (lookup.residual) {
            residual_executor.AddExpression(
                *expressions.emplace_back(ResolveColumns(*lookup.residual, definition.pair_column_indexes)));
            duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(
                *expressions.back(),
                [&](const duckdb::BoundReferenceExpression& reference) { residual_columns.insert(reference.index); });
        }
    }

    std::vector<ExpressionPointer> expressions;
    duckdb::ExpressionExecutor operand_executor;
    duckdb::ExpressionExecutor residual_executor;
    DataChunk operands;  ///< Of the keys, then of the bounds.
    std::set<size_t> residual_columns;
};

class JoinState final : public duckdb::GlobalSinkState, private ProbeBatch {
public:
    JoinState(ClientContext& context, const JoinDefinition& definition,
              const duckdb::vector<duckdb::LogicalType>& build_types)
        : context_(context),
          definition_(definition),
          buffered_rows_(duckdb::BufferManager::GetBufferManager(context), build_types) {
        for (const JoinLookup& lookup : definition.plan.lookups) {
            executors_.emplace_back(context, lookup, definition);
        }
        pair_chunk_.Initialize(context, definition.pair_types);
        if (definition.is_multipass) {
            const auto first_type = definition.pair_types.begin();
            passes_ = std::make_unique<Passes>(
                context, duckdb::vector<duckdb::LogicalType>(
                             first_type, first_type + static_cast<int64_t>(definition.probe_column_count)));
        }
    }

    void AppendBuildRows(DataChunk& chunk) {
        buffered_rows_.Append(chunk);
        const uint64_t byte_count =
            buffered_rows_.AllocationSize() + (buffered_rows_.Count() * kIndexBytesPerRow * executors_.size());
        if (!definition_.is_multipass &&
            byte_count > duckdb::BufferManager::GetBufferManager(context_).GetMaxMemory()) {
            throw duckdb::OutOfMemoryException("the indexes of a join do not fit in memory");
        }
    }

    void BuildIndexes() {
        if (passes_) {
            buffered_rows_.InitializeScan(passes_->build_scan);
            return;
        }
        build_rows_ = std::make_unique<InputRelation>(buffered_rows_, definition_.scheduler);
        buffered_rows_.Reset();
        CreateMatcher();
    }

    void AppendProbeRows(DataChunk& chunk) {
        passes_->probe_rows.Append(chunk);
        passes_->is_probe_row_matched.resize(passes_->probe_rows.Count());
    }

    /// Fills `output` with the next rows of a multipass join. Returns false if there are none.
    bool ReadMultipassRows(DataChunk& output) {
        Passes& passes = *passes_;
        while (output.size() == 0) {
            definition_.scheduler.yield_cpu();
            switch (passes.phase) {
                case Phase::kBuild:
                    StartPass();
                    break;
                case Phase::kNextChunk:
                    passes.phase = passes.ReadProbeChunk() ? Phase::kMatches : Phase::kUnmatchedBuildRows;
                    if (passes.phase == Phase::kMatches) {
                        StartChunk(passes.probe_chunk);
                    }
                    break;
                case Phase::kMatches:
                    ReadPassMatches(output);
                    break;
                case Phase::kUnmatchedBuildRows:
                    if (is_matched_.empty() || !ReadUnmatchedRows(passes.next_build_row, output)) {
                        passes.phase = passes.has_build_rows ? Phase::kBuild : Phase::kRemainingProbeRows;
                        passes.RestartProbeScan();
                    }
                    break;
                case Phase::kRemainingProbeRows:
                    if (!passes.ReadProbeChunk()) {
                        return false;
                    }
                    WriteRemainingProbeRows(output);
                    break;
            }
        }
        return true;
    }

    /// `input` must stay unchanged until ReadJoinedRows returns false.
    void StartChunk(DataChunk& input) {
        probe_rows_ = &input;
        for (LookupExecutor& executor : executors_) {
            executor.operands.Reset();
            if (executor.operands.ColumnCount() > 0 && build_rows_->GetRowCount() > 0) {
                executor.operand_executor.Execute(input, executor.operands);
            }
        }
        matcher_->StartBatch(*this, input.size());
    }

    /// Fills `output` with the next rows of the current chunk. Returns false if there are none.
    bool ReadJoinedRows(DataChunk& output) {
        const RowPairs* pairs = matcher_->FindPairs(*this);
        if (pairs == nullptr) {
            return false;
        }
        WriteMatches(*pairs, output);
        return true;
    }

    /// Fills `output` with the next build rows without a match. Returns false if there are none.
    bool ReadUnmatchedRows(uint32_t& next_row, DataChunk& output) {
        RowPairs pairs{};
        for (; next_row < build_rows_->GetRowCount() && pairs.count < kVectorSize; ++next_row) {
            pairs.build_rows[pairs.count] = next_row;
            pairs.count += is_matched_[next_row] ? 0 : 1;
        }
        probe_rows_ = nullptr;
        WriteOutput(pairs, output);
        return pairs.count > 0;
    }

private:
    enum class Phase : uint8_t { kBuild, kNextChunk, kMatches, kUnmatchedBuildRows, kRemainingProbeRows };

    /// The progress of a multipass join.
    struct Passes {
        Passes(ClientContext& context, const duckdb::vector<duckdb::LogicalType>& probe_types)
            : probe_rows(duckdb::BufferManager::GetBufferManager(context), probe_types) {
            probe_chunk.Initialize(context, probe_types);
        }

        void RestartProbeScan() {
            probe_chunk.Reset();
            probe_rows.InitializeScan(probe_scan);
            first_probe_row = 0;
        }

        bool ReadProbeChunk() {
            first_probe_row += probe_chunk.size();
            return probe_rows.Scan(probe_scan, probe_chunk);
        }

        Phase phase = Phase::kBuild;
        duckdb::ColumnDataScanState build_scan;
        bool has_build_rows = true;  ///< False once `build_scan` has ended.
        uint32_t next_build_row = 0;
        duckdb::ColumnDataCollection probe_rows;
        duckdb::ColumnDataScanState probe_scan;
        DataChunk probe_chunk;
        uint64_t first_probe_row = 0;  ///< Of `probe_chunk`.
        std::vector<bool> is_probe_row_matched;
    };

    void CreateMatcher() {
        matcher_ = std::make_unique<JoinMatcher>(
            context_, definition_.plan,
            BuildSide{.input = build_rows_.get(), .column_indexes = definition_.build_column_indexes},
            definition_.scheduler);
        if (duckdb::IsRightOuterJoin(definition_.join_type)) {
            is_matched_.assign(build_rows_->GetRowCount() + 1, false);
        }
    }

    /// Indexes the next part of the build side.
    void StartPass() {
        const uint64_t max_bytes =
            duckdb::BufferManager::GetBufferManager(context_).GetMaxMemory() / kPartMemoryDivisor;
        uint64_t byte_count = 0;
        const auto read_chunk = [&](DataChunk& chunk) {
            if (byte_count >= max_bytes) {
                return false;
            }
            passes_->has_build_rows = buffered_rows_.Scan(passes_->build_scan, chunk);
            byte_count += chunk.size() * kIndexBytesPerRow * executors_.size();
            for (Vector& vector : chunk.data) {
                vector.Flatten(chunk.size());
                byte_count += MeasureVectorBytes(vector, chunk.size());
            }
            return passes_->has_build_rows;
        };
        matcher_.reset();
        build_rows_.reset();
        build_rows_ = std::make_unique<InputRelation>(buffered_rows_.Types(), read_chunk, definition_.scheduler);
        CreateMatcher();
        passes_->next_build_row = 0;
        passes_->RestartProbeScan();
        passes_->phase = Phase::kNextChunk;
    }

    void ReadPassMatches(DataChunk& output) {
        const RowPairs* pairs = matcher_->FindPairs(*this);
        if (pairs == nullptr) {
            passes_->phase = Phase::kNextChunk;
            return;
        }
        for (const uint32_t index : std::span(pairs->probe_indexes).first(pairs->count)) {
            passes_->is_probe_row_matched[passes_->first_probe_row + index] = true;
        }
        if (definition_.plan.join_type == duckdb::JoinType::INNER) {
            WriteMatches(*pairs, output);
        }
    }

    /// Writes the rows of the probe chunk whose result depends on all passes.
    void WriteRemainingProbeRows(DataChunk& output) {
        const duckdb::JoinType type = definition_.join_type;
        const bool keeps_unmatched_rows = type == duckdb::JoinType::ANTI || duckdb::IsLeftOuterJoin(type);
        RowPairs pairs{};
        pairs.build_rows.fill(build_rows_->GetRowCount());
        for (uint32_t index = 0; index < passes_->probe_chunk.size(); ++index) {
            const bool is_matched = passes_->is_probe_row_matched[passes_->first_probe_row + index];
            if (is_matched ? type == duckdb::JoinType::SEMI : keeps_unmatched_rows) {
                pairs.probe_indexes[pairs.count++] = index;
            }
        }
        probe_rows_ = &passes_->probe_chunk;
        WriteOutput(pairs, output);
    }

    void WriteMatches(const RowPairs& pairs, DataChunk& output) {
        for (size_t index = 0; index < pairs.count && !is_matched_.empty(); ++index) {
            is_matched_[pairs.build_rows[index]] = true;
        }
        WriteOutput(pairs, output);
    }

    void LookUpKeys(size_t lookup_index, const KeyIndex& index, uint32_t* key_ids) override {
        const size_t key_count = definition_.plan.lookups[lookup_index].keys.size();
        LookUpVectors(index, {executors_[lookup_index].operands.data.data(), key_count}, probe_rows_->size(), key_ids);
    }

    Vector& EvaluateBound(size_t lookup_index, size_t bound_index) override {
        return executors_[lookup_index].operands.data[definition_.plan.lookups[lookup_index].keys.size() + bound_index];
    }

    size_t SelectPairs(size_t lookup_index, const RowPairs& pairs, uint32_t* indexes) override {
        pair_chunk_.Reset();
        const auto probe_selection = SelectProbeRows(pairs);
        for (const size_t column : executors_[lookup_index].residual_columns) {
            ReadColumn(pairs, probe_selection, column, pair_chunk_.data[column]);
        }
        pair_chunk_.SetCardinality(pairs.count);
        duckdb::SelectionVector selection(indexes);
        const size_t count = executors_[lookup_index].residual_executor.SelectExpression(pair_chunk_, selection);
        std::sort(indexes, indexes + count);  // DuckDB lists the rows of an OR by its operands.
        return count;
    }

    static duckdb::SelectionVector SelectProbeRows(const RowPairs& pairs) {
        duckdb::SelectionVector selection(kVectorSize);
        std::copy_n(pairs.probe_indexes.begin(), pairs.count, selection.data());
        return selection;
    }

    void ReadColumn(const RowPairs& pairs, const duckdb::SelectionVector& probe_selection, size_t column,
                    Vector& output) const {
        if (column >= definition_.probe_column_count) {
            build_rows_->GetColumn(column - definition_.probe_column_count)
                ->ReadVector({.rows = pairs.build_rows.data(), .count = pairs.count, .has_null_row = true}, output);
        } else if (probe_rows_ != nullptr) {
            output.Slice(probe_rows_->data[column], probe_selection, pairs.count);
        } else {
            output.Reference(duckdb::Value(output.GetType()));
        }
    }

    void WriteOutput(const RowPairs& pairs, DataChunk& output) const {
        const auto probe_selection = SelectProbeRows(pairs);
        for (size_t index = 0; index < output.ColumnCount() && pairs.count > 0; ++index) {
            ReadColumn(pairs, probe_selection, definition_.output_columns[index], output.data[index]);
        }
        output.SetCardinality(pairs.count);
    }

    ClientContext& context_;
    const JoinDefinition& definition_;
    duckdb::ColumnDataCollection buffered_rows_;
    std::unique_ptr<Passes> passes_;  ///< Set in a multipass join.
    std::unique_ptr<InputRelation> build_rows_;
    std::unique_ptr<JoinMatcher> matcher_;
    std::deque<LookupExecutor> executors_;
    DataChunk* probe_rows_ = nullptr;  ///< Null for the build rows without a match.
    DataChunk pair_chunk_;
    std::vector<bool> is_matched_;  ///< By build row, including the NULL row. Empty unless the join preserves them.
};

class PhysicalIndexedJoin final : public duckdb::PhysicalJoin {
public:
    PhysicalIndexedJoin(duckdb::PhysicalPlan& plan, duckdb::LogicalOperator& join, JoinDefinition definition)
        : PhysicalJoin(plan, join, duckdb::PhysicalOperatorType::EXTENSION, definition.join_type,
                       join.estimated_cardinality),
          definition_(std::move(definition)) {}

    [[nodiscard]] std::string GetName() const override { return "INDEXED_JOIN"; }
    [[nodiscard]] bool IsSink() const override { return true; }
    [[nodiscard]] bool IsSource() const override {
        return definition_.is_multipass || duckdb::IsRightOuterJoin(join_type);
    }

    duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(ClientContext& context) const override {
        return duckdb::make_uniq<JoinState>(context, definition_, children[kRightSide].get().types);
    }

    duckdb::SinkResultType Sink(ExecutionContext& context, DataChunk& chunk,
                                duckdb::OperatorSinkInput& input) const override {
        GetState().AppendBuildRows(chunk);
        return duckdb::SinkResultType::NEED_MORE_INPUT;
    }

    duckdb::SinkFinalizeType Finalize(duckdb::Pipeline& pipeline, duckdb::Event& event, ClientContext& context,
                                      duckdb::OperatorSinkFinalizeInput& input) const override {
        GetState().BuildIndexes();
        return duckdb::SinkFinalizeType::READY;
    }

    duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(ExecutionContext& context) const override {
        return duckdb::make_uniq<ProbeState>();
    }

    duckdb::OperatorResultType ExecuteInternal(ExecutionContext& context, DataChunk& input, DataChunk& chunk,
                                               duckdb::GlobalOperatorState& /*global_state*/,
                                               duckdb::OperatorState& state) const override {
        if (definition_.is_multipass) {
            GetState().AppendProbeRows(input);
            return duckdb::OperatorResultType::NEED_MORE_INPUT;
        }
        bool& has_more_output = state.Cast<ProbeState>().has_more_output;
        if (!has_more_output) {
            GetState().StartChunk(input);
        }
        has_more_output = GetState().ReadJoinedRows(chunk);
        return has_more_output ? duckdb::OperatorResultType::HAVE_MORE_OUTPUT
                               : duckdb::OperatorResultType::NEED_MORE_INPUT;
    }

    duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(ClientContext& context) const override {
        return duckdb::make_uniq<UnmatchedRowsState>();
    }

    duckdb::SourceResultType GetData(ExecutionContext& context, DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        uint32_t& next_row = input.global_state.Cast<UnmatchedRowsState>().next_row;
        const bool has_rows = definition_.is_multipass ? GetState().ReadMultipassRows(chunk)
                                                       : GetState().ReadUnmatchedRows(next_row, chunk);
        return has_rows ? duckdb::SourceResultType::HAVE_MORE_OUTPUT : duckdb::SourceResultType::FINISHED;
    }

private:
    struct ProbeState final : duckdb::CachingOperatorState {
        bool has_more_output = false;
    };
    struct UnmatchedRowsState final : duckdb::GlobalSourceState {
        uint32_t next_row = 0;
    };

    [[nodiscard]] JoinState& GetState() const { return sink_state->Cast<JoinState>(); }

    JoinDefinition definition_;
};

class LogicalIndexedJoin final : public duckdb::LogicalExtensionOperator {
public:
    LogicalIndexedJoin(duckdb::LogicalOperator& join, LookupPlan plan, const BuildScheduler& scheduler,
                       bool is_multipass)
        : bindings_(join.GetColumnBindings()),
          definition_{.join_type = plan.join_type,
                      .is_multipass = is_multipass,
                      .plan = std::move(plan),
                      .scheduler = scheduler} {
        if (is_multipass) {
            using enum duckdb::JoinType;
            definition_.plan.join_type = definition_.join_type == SEMI || definition_.join_type == ANTI ? SEMI : INNER;
        }
        children = std::move(join.children);
        SetEstimatedCardinality(join.estimated_cardinality);
        for (const size_t side : {kLeftSide, kRightSide}) {
            children[side]->ResolveOperatorTypes();
            definition_.probe_column_count = definition_.pair_types.size();
            const auto columns = children[side]->GetColumnBindings();
            for (uint32_t index = 0; index < columns.size(); ++index) {
                definition_.pair_column_indexes.emplace(columns[index], definition_.pair_types.size());
                definition_.pair_types.push_back(children[side]->types[index]);
                if (side == kRightSide) {
                    definition_.build_column_indexes.emplace(columns[index], index);
                }
            }
        }
        for (const duckdb::ColumnBinding& binding : bindings_) {
            definition_.output_columns.push_back(definition_.pair_column_indexes.at(binding));
        }
    }

    BindingList GetColumnBindings() override { return bindings_; }

    duckdb::PhysicalOperator& CreatePlan(ClientContext& context, duckdb::PhysicalPlanGenerator& planner) override {
        auto& left = planner.CreatePlan(*children[kLeftSide]);
        auto& right = planner.CreatePlan(*children[kRightSide]);
        auto& join = planner.Make<PhysicalIndexedJoin>(*this, std::move(definition_));
        join.children.push_back(left);
        join.children.push_back(right);
        return join;
    }

protected:
    void ResolveTypes() override {
        for (const uint32_t column : definition_.output_columns) {
            types.push_back(definition_.pair_types[column]);
        }
    }

private:
    BindingList bindings_;
    JoinDefinition definition_;
};

bool BenefitsFromIndexes(const duckdb::LogicalOperator& join) {
    const auto* comparison_join = dynamic_cast<const duckdb::LogicalComparisonJoin*>(&join);
    if (comparison_join == nullptr || std::ranges::any_of(comparison_join->conditions, IsInequality)) {
        return true;
    }
    // The index of integers is usually a bitmap, which is built and probed several times faster than a hash table.
    const auto& conditions = comparison_join->conditions;
    return (comparison_join->join_type == duckdb::JoinType::SEMI ||
            comparison_join->join_type == duckdb::JoinType::ANTI) &&
           join.type == duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN && conditions.size() == 1 &&
           conditions[0].comparison == duckdb::ExpressionType::COMPARE_EQUAL &&
           IsIntegerOrdered(conditions[0].right->return_type);
}

void ReplaceJoin(ClientContext& context, OperatorPointer& plan, const BuildScheduler& scheduler,
                 bool replaces_hash_joins) {
    const bool is_required = HasResidualPredicate(*plan);
    const bool is_multipass =
        context.config.force_external &&
        (plan->type == duckdb::LogicalOperatorType::LOGICAL_ANY_JOIN ||
         ((is_required || replaces_hash_joins) && plan->type == duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN));
    if (!is_required && !is_multipass && (context.config.force_external || !BenefitsFromIndexes(*plan))) {
        return;
    }
    if (auto lookups = PlanLookups(context, *plan, kLeftSide)) {
        plan = duckdb::make_uniq<LogicalIndexedJoin>(*plan, std::move(*lookups), scheduler, is_multipass);
    } else if (is_required) {
        throw Error(ErrorCode::kInvalidPlan, "no operator can evaluate the predicate of a join of type={}",
                    duckdb::JoinTypeToString(GetJoinType(*plan)));
    }
}

void ReplaceSubtreeJoins(ClientContext& context, TableIndexAllocator& indexes, OperatorPointer& plan,
                         const BuildScheduler& scheduler, bool replaces_hash_joins) {
    for (auto& child : plan->children) {
        const BindingList bindings = child->GetColumnBindings();
        ReplaceSubtreeJoins(context, indexes, child, scheduler, replaces_hash_joins);
        ReplaceBindings(*plan, bindings, child->GetColumnBindings());
    }
    ReplaceJoin(context, plan, scheduler, replaces_hash_joins);
    RewriteAsofOuterJoin(indexes, plan);
}

}  // namespace

void ReplaceJoins(ClientContext& context, OperatorPointer& plan, const BuildScheduler& scheduler,
                  bool replaces_hash_joins) {
    TableIndexAllocator indexes(*plan);
    ReplaceSubtreeJoins(context, indexes, plan, scheduler, replaces_hash_joins);
}

}  // namespace splitplan
