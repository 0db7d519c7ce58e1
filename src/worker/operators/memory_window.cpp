#include "worker/operators/memory_window.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/operator/aggregate/physical_window.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <deque>

#include "plan/expression_identity.hpp"
#include "plan/plan_builder.hpp"
#include "worker/operators/window_function.hpp"

namespace splitplan {
namespace {

using duckdb::PhysicalOperator;

struct WindowDefinition {
    ExpressionList columns;                        ///< The input's columns, and then the computed keys and arguments.
    std::vector<std::pair<size_t, SortKey>> keys;  ///< With the index of each key's column.
    std::vector<std::pair<size_t, WindowCall>> calls;  ///< With the index of each argument's column.

    size_t AddColumn(const duckdb::Expression& expression) {
        const size_t index =
            std::ranges::find_if(columns, [&](const auto& column) { return AreIdentical(*column, expression); }) -
            columns.begin();
        if (index == columns.size()) {
            columns.push_back(expression.Copy());
        }
        return index;
    }
};

std::optional<WindowDefinition> MatchWindow(duckdb::ClientContext& context, const duckdb::PhysicalWindow& window) {
    WindowDefinition definition;
    for (const duckdb::LogicalType& type : window.children[0].get().types) {
        definition.columns.push_back(
            duckdb::make_uniq<duckdb::BoundReferenceExpression>(type, definition.columns.size()));
    }
    // The calls have the same partitions, and their orders are prefixes of this one's.
    const auto& longest_call = window.select_list[window.order_idx]->Cast<duckdb::BoundWindowExpression>();
    for (const auto& key : longest_call.partitions) {
        definition.keys.emplace_back(definition.AddColumn(*key), SortKey{.needs_order = false});
    }
    for (const duckdb::BoundOrderByNode& order : longest_call.orders) {
        definition.keys.emplace_back(
            definition.AddColumn(*order.expression),
            SortKey{.is_descending = order.type == duckdb::OrderType::DESCENDING,
                    .has_nulls_first = order.null_order == duckdb::OrderByNullType::NULLS_FIRST});
    }
    for (const auto& expression : window.select_list) {
        const auto& source = expression->Cast<duckdb::BoundWindowExpression>();
        const auto call = MatchWindowCall(context, source);
        if (!call || call->partition_key_count != longest_call.partitions.size() ||
            source.GetSharedOrders(longest_call) != source.orders.size()) {
            return std::nullopt;
        }
        definition.calls.emplace_back(call->argument != nullptr ? definition.AddColumn(*call->argument) : 0, *call);
    }
    const bool is_supported =
        !definition.keys.empty() && definition.keys.size() <= kMaxSortKeyCount && !window.is_order_dependent &&
        std::ranges::none_of(definition.columns, [](const auto& column) { return column->return_type.IsNested(); }) &&
        std::ranges::all_of(definition.keys, [&](const auto& key) {
            return IsSortableType(context, definition.columns[key.first]->return_type);
        });
    return is_supported ? std::optional(std::move(definition)) : std::nullopt;
}

class WindowRows {
public:
    WindowRows(duckdb::ClientContext& context, const WindowDefinition& definition)
        : context_(context), definition_(definition), executor_(context, definition.columns) {
        duckdb::vector<duckdb::LogicalType> types;
        for (const auto& column : definition.columns) {
            columns_.emplace_back(types.emplace_back(column->return_type));
        }
        chunk_.Initialize(context, types);
    }

    void AppendRows(duckdb::DataChunk& input) {
        // Sorting and evaluation take at most about this much for each key and call.
        constexpr uint64_t kWorkBytesPerValue = 20;
        chunk_.Reset();
        executor_.Execute(input, chunk_);
        uint64_t byte_count = 0;
        for (size_t index = 0; index < columns_.size(); ++index) {
            columns_[index].AppendVector(chunk_.data[index], chunk_.size());
            byte_count += columns_[index].GetMemoryBytes();
        }
        const uint64_t row_count = columns_[0].GetRowCount();
        byte_count += row_count * kWorkBytesPerValue * (definition_.keys.size() + definition_.calls.size());
        if (row_count > INT32_MAX || byte_count > duckdb::BufferManager::GetBufferManager(context_).GetMaxMemory()) {
            throw duckdb::OutOfMemoryException("the rows of a window do not fit in memory");
        }
    }

    void ReadRows(duckdb::DataChunk& output, const BuildScheduler& scheduler) {
        if (functions_.empty()) {
            PrepareFunctions(scheduler);
        }
        scheduler.yield_cpu();
        const size_t count = std::min<size_t>(STANDARD_VECTOR_SIZE, order_.rows.size() - read_count_);
        const size_t input_width = output.ColumnCount() - functions_.size();
        for (size_t index = 0; index < input_width; ++index) {
            columns_[index].GatherRows(std::span(order_.rows).subspan(read_count_, count), output.data[index]);
        }
        for (size_t index = 0; index < functions_.size(); ++index) {
            functions_[index].EvaluateRows(count, output.data[input_width + index]);
        }
        output.SetCardinality(count);
        read_count_ += count;
    }

private:
    void PrepareFunctions(const BuildScheduler& scheduler) {
        std::vector<SortKey> keys;
        for (const auto& [column_index, key] : definition_.keys) {
            keys.emplace_back(key).values = &columns_[column_index];
        }
        order_ = SortRows(keys, scheduler);
        for (const auto& [column_index, call] : definition_.calls) {
            functions_.emplace_back(call, order_, call.argument != nullptr ? &columns_[column_index] : nullptr,
                                    scheduler);
        }
    }

    duckdb::ClientContext& context_;
    const WindowDefinition& definition_;
    duckdb::ExpressionExecutor executor_;
    duckdb::DataChunk chunk_;
    std::deque<ColumnBuffer> columns_;
    SortedRows order_;
    std::vector<WindowFunction> functions_;
    size_t read_count_ = 0;
};

class MemoryWindow final : public PhysicalOperator {
public:
    MemoryWindow(duckdb::PhysicalPlan& plan, duckdb::PhysicalWindow& window, WindowDefinition definition,
                 std::function<void()> yield_cpu)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, window.types, window.estimated_cardinality),
          window_(window),
          definition_(std::move(definition)),
          scheduler_{.yield_cpu = std::move(yield_cpu)} {
        children.push_back(window.children[0]);
    }

    [[nodiscard]] std::string GetName() const override { return "MEMORY_WINDOW"; }
    [[nodiscard]] duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
        return window_.ParamsToString();
    }
    [[nodiscard]] bool IsSink() const override { return true; }
    [[nodiscard]] bool IsSource() const override { return true; }
    [[nodiscard]] duckdb::OrderPreservationType SourceOrder() const override { return window_.SourceOrder(); }

    duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override {
        auto state = duckdb::make_uniq<SinkState>();
        state->rows = std::make_unique<WindowRows>(context, definition_);
        return state;
    }

    duckdb::SinkResultType Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                duckdb::OperatorSinkInput& input) const override {
        sink_state->Cast<SinkState>().rows->AppendRows(chunk);
        return duckdb::SinkResultType::NEED_MORE_INPUT;
    }

    duckdb::SourceResultType GetData(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        auto& rows = sink_state->Cast<SinkState>().rows;
        if (rows) {
            rows->ReadRows(chunk, scheduler_);
        }
        if (chunk.size() > 0) {
            return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
        }
        rows.reset();
        return duckdb::SourceResultType::FINISHED;
    }

private:
    struct SinkState final : duckdb::GlobalSinkState {
        std::unique_ptr<WindowRows> rows;
    };

    duckdb::PhysicalWindow& window_;
    WindowDefinition definition_;
    BuildScheduler scheduler_;
};

PhysicalOperator& ReplaceWindowsInSubtree(duckdb::ClientContext& context, duckdb::PhysicalPlan& plan,
                                          PhysicalOperator& root, const std::function<void()>& yield_cpu) {
    for (auto& child : root.children) {
        child = ReplaceWindowsInSubtree(context, plan, child, yield_cpu);
    }
    auto* window = dynamic_cast<duckdb::PhysicalWindow*>(&root);
    auto definition = window != nullptr ? MatchWindow(context, *window) : std::nullopt;
    return definition ? plan.Make<MemoryWindow>(*window, std::move(*definition), yield_cpu) : root;
}

}  // namespace

void ReplaceWindows(duckdb::ClientContext& context, duckdb::PhysicalPlan& plan,
                    const std::function<void()>& yield_cpu) {
    if (!context.config.force_external) {
        plan.SetRoot(ReplaceWindowsInSubtree(context, plan, plan.Root(), yield_cpu));
    }
}

}  // namespace splitplan
