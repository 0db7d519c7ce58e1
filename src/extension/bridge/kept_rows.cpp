#include "extension/bridge/kept_rows.hpp"

#include <duckdb/execution/physical_plan_generator.hpp>

#include <algorithm>

#include "extension/bridge/bridge_download.hpp"
#include "placement/raw_downloads.hpp"

namespace splitplan {
namespace {

/// Returns the uncompressed size of the `row_count` values of `column` from `first_row`. A NULL has none.
uint64_t MeasureValueBytes(const duckdb::RecursiveUnifiedVectorFormat& column, uint64_t first_row, uint64_t row_count) {
    using duckdb::UnifiedVectorFormat;
    const auto type = column.logical_type.InternalType();
    uint64_t byte_count = 0;
    for (uint64_t row = first_row; row < first_row + row_count; ++row) {
        const auto index = column.unified.sel->get_index(row);
        if (!column.unified.validity.RowIsValid(index)) {
            continue;
        }
        if (type == duckdb::PhysicalType::VARCHAR) {
            byte_count += UnifiedVectorFormat::GetData<duckdb::string_t>(column.unified)[index].GetSize();
        } else if (type == duckdb::PhysicalType::LIST) {
            const auto& entry = UnifiedVectorFormat::GetData<duckdb::list_entry_t>(column.unified)[index];
            byte_count += MeasureValueBytes(column.children[0], entry.offset, entry.length);
        } else if (type == duckdb::PhysicalType::ARRAY) {
            // An estimate: the unified format of a sliced array need not cover all its elements.
            byte_count += duckdb::ArrayType::GetSize(column.logical_type) *
                          duckdb::GetTypeIdSize(column.children[0].logical_type.InternalType());
        } else if (type == duckdb::PhysicalType::STRUCT) {
            for (const auto& field : column.children) {
                byte_count += MeasureValueBytes(field, row, 1);  // A field has its own selection vector.
            }
        } else {
            byte_count += duckdb::GetTypeIdSize(type);
        }
    }
    return byte_count;
}

class PhysicalKeptRowCounter final : public duckdb::PhysicalOperator {
public:
    PhysicalKeptRowCounter(duckdb::PhysicalPlan& plan, PhysicalOperator& child, std::shared_ptr<KeptRows> kept_rows)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality),
          kept_rows_(std::move(kept_rows)) {
        children.push_back(child);
    }

    [[nodiscard]] std::string GetName() const override { return "COUNT_KEPT_ROWS"; }
    [[nodiscard]] bool ParallelOperator() const override { return true; }

    duckdb::OperatorResultType Execute(duckdb::ExecutionContext& /*context*/, duckdb::DataChunk& input,
                                       duckdb::DataChunk& chunk, duckdb::GlobalOperatorState& /*global_state*/,
                                       duckdb::OperatorState& /*state*/) const override {
        for (auto& vector : input.data) {
            duckdb::RecursiveUnifiedVectorFormat column;
            duckdb::Vector::RecursiveToUnifiedFormat(vector, input.size(), column);
            kept_rows_->byte_count += MeasureValueBytes(column, 0, input.size());
        }
        kept_rows_->row_count += input.size();
        chunk.Reference(input);
        return duckdb::OperatorResultType::NEED_MORE_INPUT;
    }

private:
    std::shared_ptr<KeptRows> kept_rows_;
};

class LogicalKeptRowCounter final : public duckdb::LogicalExtensionOperator {
public:
    LogicalKeptRowCounter(OperatorPointer child, std::shared_ptr<KeptRows> kept_rows)
        : kept_rows_(std::move(kept_rows)) {
        types = child->types;
        SetEstimatedCardinality(child->estimated_cardinality);
        AddChild(std::move(child));
    }

    BindingList GetColumnBindings() override { return children[0]->GetColumnBindings(); }
    [[nodiscard]] std::string GetName() const override { return "COUNT_KEPT_ROWS"; }
    [[nodiscard]] bool SupportSerialization() const override { return false; }

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        return planner.Make<PhysicalKeptRowCounter>(planner.CreatePlan(*children[0]), kept_rows_);
    }

protected:
    void ResolveTypes() override { types = children[0]->types; }

private:
    std::shared_ptr<KeptRows> kept_rows_;
};

/// A filter without a real predicate only selects columns.
bool CanDiscardRows(const duckdb::LogicalOperator& node) {
    return node.type == duckdb::LogicalOperatorType::LOGICAL_UNNEST ||
           (node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER &&
            !std::ranges::all_of(node.expressions, [](const auto& predicate) { return predicate->IsFoldable(); }));
}

LogicalBridge* FindPipelineDownload(duckdb::LogicalOperator& node) {
    return IsUnbufferedOperator(node) ? FindPipelineDownload(*node.children[0]) : dynamic_cast<LogicalBridge*>(&node);
}

}  // namespace

void AddKeptRowCounters(OperatorPointer& plan) {
    auto& node = *plan;
    auto* bridge = CanDiscardRows(node) ? FindPipelineDownload(node) : nullptr;
    if (bridge != nullptr && bridge->HasUnlimitedRawRows() && !bridge->kept_rows) {
        bridge->kept_rows = std::make_shared<KeptRows>();
        plan = duckdb::make_uniq<LogicalKeptRowCounter>(std::move(plan), bridge->kept_rows);
    }
    for (auto& child : node.children) {
        AddKeptRowCounters(child);
    }
}

}  // namespace splitplan
