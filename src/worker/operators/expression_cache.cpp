#include "worker/operators/expression_cache.hpp"

#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>

#include "worker/operators/column_buffer.hpp"
#include "worker/operators/group_coder.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxCachedCellCount = 1 << 17;
constexpr uint64_t kMaxValueBytes = 4 << 20;
/// Clearing this many cells costs less than evaluating one row.
constexpr uint64_t kCellsPerRow = 32;

/// Returns true for operators, comparisons and casts of numbers, and for NULL tests.
bool IsCheap(const duckdb::Expression& expression) {
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    const bool is_null_test = expression.type == duckdb::ExpressionType::OPERATOR_IS_NULL ||
                              expression.type == duckdb::ExpressionType::OPERATOR_IS_NOT_NULL;
    bool is_cheap = (call == nullptr || call->function.name.size() == 1) &&
                    expression.type != duckdb::ExpressionType::CASE_EXPR &&
                    (expression.return_type.IsNumeric() || expression.return_type == duckdb::LogicalTypeId::BOOLEAN);
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const duckdb::Expression& child) {
        is_cheap = is_cheap && ((is_null_test && child.type == duckdb::ExpressionType::BOUND_REF) || IsCheap(child));
    });
    return is_cheap;
}

class ExpressionCache {
public:
    ExpressionCache(ScanPipeline& pipeline, Slot slot)
        : context_(pipeline.GetContext()),
          batch_(pipeline.GetBatch()),
          expression_(*batch_.GetExpression(slot)),
          coder_(pipeline, {slot}) {}

    void StartRowGroup() {
        cell_count_.reset();
        cell_entries_.clear();
        values_.reset();
        row_count_ = 0;
    }

    bool TryEvaluate(duckdb::Vector& output) {
        if (!cell_count_) {
            cell_count_ = coder_.BindRowGroup(kMaxCachedCellCount);
        }
        const size_t row_count = batch_.GetRowCount();
        row_count_ += row_count;
        if (*cell_count_ == 0 || *cell_count_ > row_count_ * kCellsPerRow ||
            (values_ && values_->GetMemoryBytes() > kMaxValueBytes)) {
            return false;
        }
        if (!values_) {
            values_ = std::make_unique<ColumnBuffer>(expression_.return_type);
            cell_entries_.assign(*cell_count_, kNoMatch);
        }
        alignas(64) VectorArray<uint32_t> entries{};
        coder_.ComputeCells(entries.data());
        VectorArray<uint32_t> new_rows;
        const auto first_entry = static_cast<uint32_t>(values_->GetRowCount());
        uint32_t new_count = 0;
        for (size_t index = 0; index < row_count; ++index) {
            uint32_t& entry = cell_entries_[entries[index]];
            if (entry == kNoMatch) {
                entry = first_entry + new_count;
                new_rows[new_count++] = index;
            }
            entries[index] = entry;
        }
        if (new_count > 0) {
            EvaluateRows(duckdb::SelectionVector(new_rows.data()), new_count);
        }
        values_->GatherRows({entries.data(), row_count}, output);
        return true;
    }

private:
    void EvaluateRows(const duckdb::SelectionVector& rows, size_t row_count) {
        if (!executor_) {
            executor_ = std::make_unique<duckdb::ExpressionExecutor>(context_, expression_);
            results_.Initialize(context_, {expression_.return_type});
        }
        duckdb::DataChunk& columns = batch_.GetArguments(expression_);
        duckdb::DataChunk arguments;
        arguments.InitializeEmpty(columns.GetTypes());
        duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(
            expression_, [&](const duckdb::BoundReferenceExpression& reference) {
                arguments.data[reference.index].Slice(columns.data[reference.index], rows, row_count);
            });
        arguments.SetCardinality(row_count);
        results_.Reset();
        executor_->Execute(arguments, results_);
        values_->AppendVector(results_.data[0], row_count);
    }

    duckdb::ClientContext& context_;
    ScanBatch& batch_;
    const duckdb::Expression& expression_;
    GroupCoder coder_;
    std::unique_ptr<duckdb::ExpressionExecutor> executor_;
    duckdb::DataChunk results_;
    // The state of the current row group.
    std::optional<uint64_t> cell_count_;
    uint64_t row_count_ = 0;
    std::vector<uint32_t> cell_entries_;  ///< Rows of `values_`, or kNoMatch.
    std::unique_ptr<ColumnBuffer> values_;
};

}  // namespace

std::function<void()> AddExpressionCache(ScanPipeline& pipeline, Slot slot) {
    ScanBatch& batch = pipeline.GetBatch();
    const duckdb::Expression* expression = batch.GetExpression(slot);
    if (expression == nullptr || expression->IsScalar() || expression->return_type.IsNested() || IsCheap(*expression)) {
        return {};
    }
    const auto cache = std::make_shared<ExpressionCache>(pipeline, slot);
    batch.SetEvaluator(slot, std::bind_front(&ExpressionCache::TryEvaluate, cache));
    return std::bind_front(&ExpressionCache::StartRowGroup, cache);
}

}  // namespace splitplan
