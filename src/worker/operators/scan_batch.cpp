#include "worker/operators/scan_batch.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

namespace splitplan {

const duckdb::Expression& SkipWideningCasts(const duckdb::Expression& expression) {
    if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CAST) {
        return expression;
    }
    const duckdb::Expression& operand = *expression.Cast<duckdb::BoundCastExpression>().child;
    const duckdb::LogicalType& source = operand.return_type;
    const duckdb::LogicalType& target = expression.return_type;
    const bool is_widening =
        source.IsIntegral() && target.IsIntegral() && IsIntegerOrdered(target) &&
        duckdb::GetTypeIdSize(source.InternalType()) < duckdb::GetTypeIdSize(target.InternalType()) &&
        (target.IsSigned() || source.IsUnsigned());
    return is_widening ? SkipWideningCasts(operand) : expression;
}

size_t ScanBatch::AddSource(bool has_null_row) {
    sources_.emplace_back().has_null_row = has_null_row;
    return sources_.size() - 1;
}

Slot ScanBatch::AddColumn(const duckdb::LogicalType& type) {
    const Slot slot = columns_.size();
    columns_.push_back({.type = type, .uncast_slot = slot});
    vectors_.data.emplace_back(type, nullptr);
    return slot;
}

Slot ScanBatch::AddStoredColumn(const duckdb::LogicalType& type, size_t source_index, StorageLoader load_storage) {
    const Slot slot = AddColumn(type);
    columns_[slot].load_storage = std::move(load_storage);
    columns_[slot].source_index = source_index;
    return slot;
}

Slot ScanBatch::AddComputedColumn(duckdb::unique_ptr<duckdb::Expression> expression) {
    if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_REF) {
        return expression->Cast<duckdb::BoundReferenceExpression>().index;
    }
    const Slot slot = AddColumn(expression->return_type);
    const duckdb::Expression& operand = SkipWideningCasts(*expression);
    if (operand.GetExpressionClass() == duckdb::ExpressionClass::BOUND_REF) {
        columns_[slot].uncast_slot = GetUncastSlot(operand.Cast<duckdb::BoundReferenceExpression>().index);
    }
    columns_[slot].expression = std::move(expression);
    return slot;
}

const EncodedColumn& ScanBatch::GetStorage(Slot slot) {
    Column& column = columns_[slot];
    if (!column.storage) {
        column.storage = column.load_storage();
    }
    return *column.storage;
}

RowSelection ScanBatch::GetSelection(Slot stored_slot) const {
    const size_t source_index = columns_[stored_slot].source_index;
    return {.rows = sources_[source_index].rows.data(),
            .count = row_count_,
            .is_contiguous = is_contiguous_ && source_index == 0,
            .has_null_row = sources_[source_index].has_null_row};
}

void ScanBatch::SetRowCount(size_t row_count, bool is_contiguous) {
    row_count_ = row_count;
    is_contiguous_ = is_contiguous;
    vectors_.SetCardinality(row_count);
    ++version_;
}

void ScanBatch::KeepRows(std::span<const uint32_t> indexes) {
    if (indexes.size() < row_count_) {
        for (Source& source : sources_) {
            CompactValues(indexes, source.rows.data());
        }
        SetRowCount(indexes.size());
    }
}

duckdb::Vector& ScanBatch::OverwriteVector(Slot slot) {
    Column& column = columns_[slot];
    if (!column.vector_buffer) {
        column.vector_buffer = std::make_unique<duckdb::VectorCache>(duckdb::Allocator::Get(context_), column.type);
    }
    column.vector_version = version_;
    vectors_.data[slot].ResetFromCache(*column.vector_buffer);
    return vectors_.data[slot];
}

duckdb::Vector& ScanBatch::GetVector(Slot slot) {
    Column& column = columns_[slot];
    if (column.vector_version == version_) {
        return vectors_.data[slot];
    }
    duckdb::Vector& vector = OverwriteVector(slot);
    if (column.integers_version == version_ || column.uncast_slot != slot) {
        NarrowVector(GetIntegers(slot), row_count_, vector);
    } else if (column.expression) {
        if (!column.executor) {
            column.executor = std::make_unique<duckdb::ExpressionExecutor>(context_, *column.expression);
        }
        column.executor->ExecuteExpression(GetArguments(*column.expression), vector);
    } else {
        GetStorage(slot).ReadVector(GetSelection(slot), vector);
    }
    return vector;
}

const IntegerVector& ScanBatch::GetIntegers(Slot slot) {
    slot = GetUncastSlot(slot);
    Column& column = columns_[slot];
    if (column.integers_version != version_) {
        if (!column.integers) {
            column.integers = std::make_unique_for_overwrite<IntegerVector>();
        }
        if (column.storage || column.load_storage) {
            GetStorage(slot).ReadIntegers(GetSelection(slot), *column.integers);
        } else {
            WidenVector(GetVector(slot), row_count_, *column.integers);
        }
        column.integers_version = version_;
    }
    return *column.integers;
}

duckdb::DataChunk& ScanBatch::GetArguments(const duckdb::Expression& expression) {
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(
        expression, [&](const duckdb::BoundReferenceExpression& reference) { GetVector(reference.index); });
    return vectors_;
}

}  // namespace splitplan
