#include "worker/operators/hash_aggregate.hpp"

#include <duckdb/main/client_context.hpp>

#include <algorithm>

#include "plan/value_summaries.hpp"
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

/// The groups that occur while the table is open are computed in it. The rows of all other groups are partitioned, so
/// that they can spill. The result is the concatenation of both.
class HybridAggregate final : public BlockingAggregate {
public:
    HybridAggregate(duckdb::PhysicalPlan& plan, PhysicalHashAggregate& aggregate, std::function<void()> yield_cpu)
        : BlockingAggregate(plan, aggregate), yield_cpu_(std::move(yield_cpu)) {}

    duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(ClientContext& context) const override {
        auto state = duckdb::make_uniq<SinkState>();
        state->table = std::make_unique<GroupTable>(context, GetAggregate());
        return state;
    }

    duckdb::SinkResultType Sink(ExecutionContext& context, DataChunk& chunk,
                                duckdb::OperatorSinkInput& input) const override {
        auto& state = sink_state->Cast<SinkState>();
        VectorArray<uint32_t> indexes;
        const size_t skipped_count = state.table->AddRows(chunk, indexes.data());
        if (skipped_count > 0) {
            if (!state.partitions) {
                state.partitions = std::make_unique<PartitionedGroupTable>(context.client, GetAggregate());
            }
            state.partitions->AddRows(chunk, {indexes.data(), skipped_count});
        }
        return duckdb::SinkResultType::NEED_MORE_INPUT;
    }

    duckdb::SourceResultType GetData(ExecutionContext& context, DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        auto& state = sink_state->Cast<SinkState>();
        if (state.table && !state.table->ReadGroups(chunk)) {
            state.table.reset();
        }
        while (chunk.size() == 0) {
            yield_cpu_();
            if (!state.partitions || !state.partitions->ReadGroups(chunk)) {
                return duckdb::SourceResultType::FINISHED;
            }
        }
        return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
    }

private:
    struct SinkState final : duckdb::GlobalSinkState {
        std::unique_ptr<GroupTable> table;
        std::unique_ptr<PartitionedGroupTable> partitions;
    };

    std::function<void()> yield_cpu_;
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
        ExpandGroupingSets(GetAggregate(), input,
                           [&](const duckdb::GroupingSet& /*set*/, DataChunk& rows) { table.AddAllRows(rows); });
        if (can_bypass_ && table.HasLowHitRate() && table.HasKeyRuns()) {
            table.StopAddingGroups();  // An empty table merges the runs as well, and stays in the CPU cache.
        } else if (can_bypass_ && table.HasLowHitRate()) {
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
                state.partitions->AddAllRows(rows);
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
        child = ReplaceInSubtree(context, plan, child,
                                 is_partial && root.type == duckdb::PhysicalOperatorType::PROJECTION, yield_cpu);
    }
    auto* aggregate = dynamic_cast<PhysicalHashAggregate*>(&root);
    if (aggregate == nullptr || !GroupTable::SupportsAggregate(*aggregate)) {
        return root;
    }
    const auto& calls = aggregate->grouped_aggregate_data.bindings;
    const auto summary = std::ranges::find_if(
        calls, [](const auto* call) { return FindSummaryFunctions(call->function.name) != nullptr; });
    const bool has_summaries = summary != calls.end();
    const bool has_sets = HasGroupingSets(*aggregate);
    // The partial results of a DISTINCT aggregate can be merged only if each covers all rows of its values.
    if (aggregate->distinct_filter.empty()) {
        if (has_summaries && !IsPartialSummary(**summary)) {
            return plan.Make<SummaryMerge>(*aggregate, yield_cpu);
        }
        if (is_partial || (has_summaries && !has_sets)) {
            return plan.Make<PartialAggregate>(*aggregate, /*can_bypass=*/!has_summaries && !has_sets);
        }
    }
    // With force_external, the task has already run out of memory once.
    return has_sets || has_summaries || context.config.force_external
               ? root
               : plan.Make<HybridAggregate>(*aggregate, yield_cpu);
}

}  // namespace

void ReplaceHashAggregates(ClientContext& context, duckdb::PhysicalPlan& plan, bool is_partial,
                           const std::function<void()>& yield_cpu) {
    plan.SetRoot(ReplaceInSubtree(context, plan, plan.Root(), is_partial, yield_cpu));
}

}  // namespace splitplan
