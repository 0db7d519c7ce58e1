#include "worker/operators/memory_window.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/operator/aggregate/physical_window.hpp>
#include <duckdb/execution/operator/order/physical_order.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <deque>

#include "base/fast_path_metrics.hpp"
#include "plan/expression_identity.hpp"
#include "plan/pass_runner.hpp"
#include "plan/plan_builder.hpp"
#include "worker/operators/window_function.hpp"

namespace splitplan {
namespace {

using duckdb::PhysicalOperator;

struct WindowDefinition {
    ExpressionList columns;                        ///< The input's columns, and then the computed keys and arguments.
    std::vector<std::pair<size_t, SortKey>> keys;  ///< With the index of each key's column.
    std::vector<std::pair<size_t, WindowCall>> calls;  ///< With the index of each argument's column.
    std::vector<size_t> output_columns;                ///< Those that precede the results of `calls`.

    explicit WindowDefinition(const PhysicalOperator& input) {
        for (const duckdb::LogicalType& type : input.types) {
            output_columns.push_back(columns.size());
            columns.push_back(duckdb::make_uniq<duckdb::BoundReferenceExpression>(type, columns.size()));
        }
    }

    void AddOrders(const duckdb::vector<duckdb::BoundOrderByNode>& orders) {
        for (const duckdb::BoundOrderByNode& order : orders) {
            keys.emplace_back(AddColumn(*order.expression),
                              SortKey{.is_descending = order.type == duckdb::OrderType::DESCENDING,
                                      .has_nulls_first = order.null_order == duckdb::OrderByNullType::NULLS_FIRST});
        }
    }

    [[nodiscard]] bool HasSupportedTypes(duckdb::ClientContext& context) const {
        return !keys.empty() && keys.size() <= kMaxSortKeyCount &&
               std::ranges::none_of(columns, [](const auto& column) { return column->return_type.IsNested(); }) &&
               std::ranges::all_of(
                   keys, [&](const auto& key) { return IsSortableType(context, columns[key.first]->return_type); });
    }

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
    WindowDefinition definition(window.children[0]);
    // The calls have the same partitions, and their orders are prefixes of this one's.
    const auto& longest_call = window.select_list[window.order_idx]->Cast<duckdb::BoundWindowExpression>();
    for (const auto& key : longest_call.partitions) {
        definition.keys.emplace_back(definition.AddColumn(*key), SortKey{.needs_order = false});
    }
    definition.AddOrders(longest_call.orders);
    for (const auto& expression : window.select_list) {
        const auto& source = expression->Cast<duckdb::BoundWindowExpression>();
        const auto call = MatchWindowCall(context, source);
        if (!call || call->partition_key_count != longest_call.partitions.size() ||
            source.GetSharedOrders(longest_call) != source.orders.size()) {
            return std::nullopt;
        }
        definition.calls.emplace_back(call->argument != nullptr ? definition.AddColumn(*call->argument) : 0, *call);
    }
    return !window.is_order_dependent && definition.HasSupportedTypes(context) ? std::optional(std::move(definition))
                                                                               : std::nullopt;
}

/// A sort is a window without calls.
std::optional<WindowDefinition> MatchSort(duckdb::ClientContext& context, const duckdb::PhysicalOrder& sort) {
    WindowDefinition definition(sort.children[0]);
    definition.AddOrders(sort.orders);
    definition.output_columns.assign(sort.projections.begin(), sort.projections.end());
    // SortRows ranks the distinct strings first, which is slower than DuckDB's sort if they are many.
    const bool has_string_key = std::ranges::any_of(sort.orders, [](const duckdb::BoundOrderByNode& order) {
        return order.expression->return_type.InternalType() == duckdb::PhysicalType::VARCHAR;
    });
    if (has_string_key || !definition.HasSupportedTypes(context) || PassRunner(context).IsDisabled("memory_sort")) {
        return std::nullopt;
    }
    CountFastPathUse("memory_sort");
    return definition;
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
            throw duckdb::OutOfMemoryException("the rows of a window or sort do not fit in memory");
        }
    }

    void ReadRows(duckdb::DataChunk& output, const BuildScheduler& scheduler) {
        if (!std::exchange(is_sorted_, true)) {
            PrepareFunctions(scheduler);
        }
        scheduler.yield_cpu();
        const size_t count = std::min<size_t>(STANDARD_VECTOR_SIZE, order_.rows.size() - read_count_);
        const size_t input_width = definition_.output_columns.size();
        for (size_t index = 0; index < input_width; ++index) {
            columns_[definition_.output_columns[index]].GatherRows(std::span(order_.rows).subspan(read_count_, count),
                                                                   output.data[index]);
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
    bool is_sorted_ = false;
    size_t read_count_ = 0;
};

class MemoryWindow final : public PhysicalOperator {
public:
    MemoryWindow(duckdb::PhysicalPlan& plan, PhysicalOperator& window, WindowDefinition definition,
                 std::function<void()> yield_cpu)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, window.types, window.estimated_cardinality),
          window_(window),
          definition_(std::move(definition)),
          scheduler_{.yield_cpu = std::move(yield_cpu)} {
        children.push_back(window.children[0]);
    }

    [[nodiscard]] std::string GetName() const override {
        return definition_.calls.empty() ? window_.GetName() : "MEMORY_WINDOW";
    }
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

    PhysicalOperator& window_;  ///< Or a sort.
    WindowDefinition definition_;
    BuildScheduler scheduler_;
};

PhysicalOperator& ReplaceWindowsInSubtree(duckdb::ClientContext& context, duckdb::PhysicalPlan& plan,
                                          PhysicalOperator& root, const std::function<void()>& yield_cpu) {
    for (auto& child : root.children) {
        child = ReplaceWindowsInSubtree(context, plan, child, yield_cpu);
    }
    std::optional<WindowDefinition> definition;
    if (const auto* window = dynamic_cast<duckdb::PhysicalWindow*>(&root)) {
        definition = MatchWindow(context, *window);
    } else if (const auto* sort = dynamic_cast<duckdb::PhysicalOrder*>(&root)) {
        definition = MatchSort(context, *sort);
    }
    return definition ? plan.Make<MemoryWindow>(root, std::move(*definition), yield_cpu) : root;
}

}  // namespace

void ReplaceWindows(duckdb::ClientContext& context, duckdb::PhysicalPlan& plan,
                    const std::function<void()>& yield_cpu) {
    if (!context.config.force_external) {
        plan.SetRoot(ReplaceWindowsInSubtree(context, plan, plan.Root(), yield_cpu));
    }
}

}  // namespace splitplan
