#include "worker/operators/hash_aggregate.hpp"

#include <duckdb/main/client_context.hpp>

#include <algorithm>

#include "planner/value_summaries.hpp"
#include "worker/operators/partitioned_group_table.hpp"

namespace splitplan {
namespace {

using duckdb::ClientContext;
using duckdb::DataChunk;
using duckdb::ExecutionContext;
using duckdb::PhysicalHashAggregate;
using duckdb::PhysicalOperator;

/// An operator with the input and the output types of `aggregate`.
class AggregateReplacement : public PhysicalOperator {
public:
    AggregateReplacement(duckdb::PhysicalPlan& plan, PhysicalHashAggregate& aggregate)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, aggregate.types,
                           aggregate.estimated_cardinality),
          aggregate_(aggregate) {
        children.push_back(aggregate.children[0]);
    }

    [[nodiscard]] std::string GetName() const override { return "HASH_AGGREGATE"; }
    [[nodiscard]] duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
        return aggregate_.ParamsToString();
    }

protected:
    [[nodiscard]] PhysicalHashAggregate& GetAggregate() const { return aggregate_; }

private:
    PhysicalHashAggregate& aggregate_;
};

/// A replacement that consumes all its input before it emits a group.
class BlockingAggregate : public AggregateReplacement {
public:
    using AggregateReplacement::AggregateReplacement;

    [[nodiscard]] bool IsSink() const override { return true; }
    [[nodiscard]] bool IsSource() const override { return true; }
    [[nodiscard]] duckdb::OrderPreservationType SourceOrder() const override { return GetAggregate().SourceOrder(); }
};

/// The groups that occur before the table is full are computed in it. The rows of all other groups go to DuckDB's
/// operator, which can spill. The result is the concatenation of both.
class HybridAggregate final : public BlockingAggregate {
public:
    using BlockingAggregate::BlockingAggregate;

    duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(ClientContext& context) const override {
        GetAggregate().sink_state.reset();  // A recursive CTE runs the operator repeatedly.
        return duckdb::make_uniq<SinkState>(context, GetAggregate());
    }

    duckdb::unique_ptr<duckdb::LocalSinkState> GetLocalSinkState(ExecutionContext& context) const override {
        return duckdb::make_uniq<OverflowSink>();
    }

    duckdb::SinkResultType Sink(ExecutionContext& context, DataChunk& chunk,
                                duckdb::OperatorSinkInput& input) const override {
        VectorArray<uint32_t> indexes;
        const size_t skipped_count = sink_state->Cast<SinkState>().table.AddRows(chunk, indexes.data());
        if (skipped_count == 0) {
            return duckdb::SinkResultType::NEED_MORE_INPUT;
        }
        PhysicalHashAggregate& aggregate = GetAggregate();
        if (!aggregate.sink_state) {
            aggregate.sink_state = aggregate.GetGlobalSinkState(context.client);
        }
        auto& local_state = input.local_state.Cast<OverflowSink>().local_state;
        if (!local_state) {
            local_state = aggregate.GetLocalSinkState(context);
        }
        DataChunk skipped_rows;
        skipped_rows.InitializeEmpty(chunk.GetTypes());
        skipped_rows.Slice(chunk, duckdb::SelectionVector(indexes.data()), skipped_count);
        duckdb::OperatorSinkInput overflow{.global_state = *aggregate.sink_state,
                                           .local_state = *local_state,
                                           .interrupt_state = input.interrupt_state};
        return aggregate.Sink(context, skipped_rows, overflow);
    }

    duckdb::SinkCombineResultType Combine(ExecutionContext& context,
                                          duckdb::OperatorSinkCombineInput& input) const override {
        const auto& local_state = input.local_state.Cast<OverflowSink>().local_state;
        if (!local_state) {
            return duckdb::SinkCombineResultType::FINISHED;
        }
        duckdb::OperatorSinkCombineInput overflow{.global_state = *GetAggregate().sink_state,
                                                  .local_state = *local_state,
                                                  .interrupt_state = input.interrupt_state};
        return GetAggregate().Combine(context, overflow);
    }

    duckdb::SinkFinalizeType Finalize(duckdb::Pipeline& pipeline, duckdb::Event& event, ClientContext& context,
                                      duckdb::OperatorSinkFinalizeInput& input) const override {
        if (const auto& global_state = GetAggregate().sink_state) {
            GetAggregate().FinalizeInternal(pipeline, event, context, *global_state, /*check_distinct=*/false);
        }
        return duckdb::SinkFinalizeType::READY;
    }

    duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(ClientContext& context) const override {
        return duckdb::make_uniq<OverflowSource>();
    }

    duckdb::SourceResultType GetData(ExecutionContext& context, DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        if (sink_state->Cast<SinkState>().table.ReadGroups(chunk)) {
            return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
        }
        if (!GetAggregate().sink_state) {
            return duckdb::SourceResultType::FINISHED;
        }
        auto& source = input.global_state.Cast<OverflowSource>();
        if (!source.global_state) {
            source.global_state = GetAggregate().GetGlobalSourceState(context.client);
            source.local_state = GetAggregate().GetLocalSourceState(context, *source.global_state);
        }
        duckdb::OperatorSourceInput overflow{.global_state = *source.global_state,
                                             .local_state = *source.local_state,
                                             .interrupt_state = input.interrupt_state};
        return GetAggregate().GetData(context, chunk, overflow);
    }

private:
    struct SinkState final : duckdb::GlobalSinkState {
        SinkState(ClientContext& context, const PhysicalHashAggregate& aggregate) : table(context, aggregate) {}

        GroupTable table;
    };

    // These hold the states of DuckDB's operator, which exist only once it has received a row.
    struct OverflowSink final : duckdb::LocalSinkState {
        duckdb::unique_ptr<duckdb::LocalSinkState> local_state;
    };
    struct OverflowSource final : duckdb::GlobalSourceState {
        duckdb::unique_ptr<duckdb::GlobalSourceState> global_state;
        duckdb::unique_ptr<duckdb::LocalSourceState> local_state;
    };
};

/// Emits all groups whenever the table is full, so a group can occur several times. While few rows find their group in
/// the table, most chunks bypass it, and each of their rows becomes a group.
class PartialAggregate final : public AggregateReplacement {
public:
    PartialAggregate(duckdb::PhysicalPlan& plan, PhysicalHashAggregate& aggregate, bool can_bypass)
        : AggregateReplacement(plan, aggregate), can_bypass_(can_bypass) {}

    [[nodiscard]] bool RequiresFinalExecute() const override { return true; }

    duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(ExecutionContext& context) const override {
        auto state = duckdb::make_uniq<TableState>();
        state->table = std::make_unique<GroupTable>(context.client, GetAggregate());
        if (HasGroupingSets(GetAggregate())) {
            state->table->AddGrandTotals();
        }
        return state;
    }

    duckdb::OperatorResultType Execute(ExecutionContext& context, DataChunk& input, DataChunk& chunk,
                                       duckdb::GlobalOperatorState& /*global_state*/,
                                       duckdb::OperatorState& operator_state) const override {
        // With uniform keys, a bypass starts if there are over 8 times kMinGroupCount of them.
        constexpr size_t kMinGroupCount = 1 << 16;
        constexpr size_t kMaxRowsPerHit = 8;
        constexpr size_t kBypassedChunkCount = 15;

        auto& state = operator_state.Cast<TableState>();
        if (state.table->IsFull()) {
            if (state.table->ReadGroups(chunk)) {
                return duckdb::OperatorResultType::HAVE_MORE_OUTPUT;
            }
            state.table = std::make_unique<GroupTable>(context.client, GetAggregate());
        }
        GroupTable& table = *state.table;
        if (state.bypassed_chunk_count > 0) {
            --state.bypassed_chunk_count;
            table.ConvertRows(input, chunk);
            return duckdb::OperatorResultType::NEED_MORE_INPUT;
        }
        const size_t group_count = table.GetGroupCount();
        ExpandGroupingSets(GetAggregate(), input,
                           [&](const duckdb::GroupingSet& /*set*/, DataChunk& rows) { table.AddAllRows(rows); });
        if (can_bypass_ && group_count >= kMinGroupCount &&
            (group_count + input.size() - table.GetGroupCount()) * kMaxRowsPerHit < input.size()) {
            state.bypassed_chunk_count = kBypassedChunkCount;
        }
        return duckdb::OperatorResultType::NEED_MORE_INPUT;
    }

    duckdb::OperatorFinalizeResultType FinalExecute(ExecutionContext& context, DataChunk& chunk,
                                                    duckdb::GlobalOperatorState& /*global_state*/,
                                                    duckdb::OperatorState& state) const override {
        return state.Cast<TableState>().table->ReadGroups(chunk) ? duckdb::OperatorFinalizeResultType::HAVE_MORE_OUTPUT
                                                                 : duckdb::OperatorFinalizeResultType::FINISHED;
    }

private:
    struct TableState final : duckdb::OperatorState {
        std::unique_ptr<GroupTable> table;
        size_t bypassed_chunk_count = 0;  ///< Before the next chunk that tests the table.
    };

    bool can_bypass_;
};

/// Merges value summaries in memory. If they do not fit, it fails so that the task is repeated with force_external,
/// and then partitions its input.
class SummaryMerge final : public BlockingAggregate {
public:
    SummaryMerge(duckdb::PhysicalPlan& plan, PhysicalHashAggregate& aggregate, std::function<void()> yield_cpu)
        : BlockingAggregate(plan, aggregate), yield_cpu_(std::move(yield_cpu)) {}

    duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(ClientContext& context) const override {
        auto state = duckdb::make_uniq<SinkState>();
        state->table = std::make_unique<GroupTable>(context, GetAggregate());
        state->table->AddGrandTotals();
        return state;
    }

    duckdb::SinkResultType Sink(ExecutionContext& context, DataChunk& chunk,
                                duckdb::OperatorSinkInput& input) const override {
        auto& state = sink_state->Cast<SinkState>();
        if (context.client.config.force_external && !state.partitions) {
            state.partitions = std::make_unique<PartitionedGroupTable>(context.client, GetAggregate());
        }
        ExpandGroupingSets(GetAggregate(), chunk, [&](const duckdb::GroupingSet& /*set*/, DataChunk& rows) {
            yield_cpu_();
            if (state.partitions) {
                state.partitions->AddRows(rows);
            } else if (!state.table->TryAddAllRows(rows)) {
                throw duckdb::OutOfMemoryException("the value summaries do not fit in memory");
            }
        });
        return duckdb::SinkResultType::NEED_MORE_INPUT;
    }

    duckdb::SourceResultType GetData(ExecutionContext& context, DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        const auto& state = sink_state->Cast<SinkState>();
        while (chunk.size() == 0) {
            yield_cpu_();
            if (!(state.partitions ? state.partitions->ReadGroups(chunk) : state.table->ReadGroups(chunk))) {
                return duckdb::SourceResultType::FINISHED;
            }
        }
        return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
    }

private:
    struct SinkState final : duckdb::GlobalSinkState {
        std::unique_ptr<GroupTable> table;
        std::unique_ptr<PartitionedGroupTable> partitions;  ///< If set, it replaces `table`.
    };

    std::function<void()> yield_cpu_;
};

PhysicalOperator& ReplaceInSubtree(ClientContext& context, duckdb::PhysicalPlan& plan, PhysicalOperator& root,
                                   bool is_partial, const std::function<void()>& yield_cpu) {
    for (auto& child : root.children) {
        child = ReplaceInSubtree(context, plan, child, is_partial && root.type == duckdb::PhysicalOperatorType::PROJECTION, yield_cpu);
    }
    auto* aggregate = dynamic_cast<PhysicalHashAggregate*>(&root);
    if (aggregate == nullptr || !GroupTable::SupportsAggregate(*aggregate)) {
        return root;
    }
    const auto& calls = aggregate->grouped_aggregate_data.bindings;
    const auto summary = std::ranges::find_if(
        calls, [](const auto* call) { return FindSummaryFunctions(call->function.name) != nullptr; });
    if (summary != calls.end() && !IsPartialSummary(**summary)) {
        return plan.Make<SummaryMerge>(*aggregate, yield_cpu);
    }
    const bool has_sets = HasGroupingSets(*aggregate);
    if (is_partial || (summary != calls.end() && !has_sets)) {
        return plan.Make<PartialAggregate>(*aggregate, /*can_bypass=*/summary == calls.end() && !has_sets);
    }
    // With force_external, the task has already run out of memory once.
    return has_sets || context.config.force_external ? root : plan.Make<HybridAggregate>(*aggregate);
}

}  // namespace

void ReplaceHashAggregates(ClientContext& context, duckdb::PhysicalPlan& plan, bool is_partial, const std::function<void()>& yield_cpu) {
    plan.SetRoot(ReplaceInSubtree(context, plan, plan.Root(), is_partial, yield_cpu));
}

}  // namespace splitplan
