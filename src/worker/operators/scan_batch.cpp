#include "worker/operators/scan_batch.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

namespace splitplan {

std::vector<Slot> ListReferencedSlots(const duckdb::Expression& expression) {
    std::vector<Slot> slots;
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(
        expression, [&](const duckdb::BoundReferenceExpression& reference) { slots.push_back(reference.index); });
    return slots;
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
    columns_[slot].operation = use_vector_arithmetic_ ? MatchOperation(*expression) : std::nullopt;
    if (columns_[slot].operation) {
        duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](duckdb::unique_ptr<duckdb::Expression>& child) {
            const Slot operand_slot = AddComputedColumn(std::move(child));
            columns_[slot].operand_slots.push_back(operand_slot);
            child = duckdb::make_uniq<duckdb::BoundReferenceExpression>(GetType(operand_slot), operand_slot);
        });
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
    const Column& column = columns_[slot];
    const bool prefers_integers = column.integers_version == version_ || !column.operand_slots.empty();
    const IntegerVector* integers = prefers_integers ? TryGetIntegers(slot) : nullptr;
    if (integers != nullptr && column.vector_version != version_) {
        NarrowVector(*integers, row_count_, OverwriteVector(slot));
    }
    return ComputeVector(slot);
}

duckdb::Vector& ScanBatch::ComputeVector(Slot slot) {
    Column& column = columns_[slot];
    if (column.vector_version == version_) {
        return vectors_.data[slot];
    }
    duckdb::Vector& vector = OverwriteVector(slot);
    if (column.constant) {
        vector.Reference(*column.constant);
    } else if (column.expression) {
        if (column.try_evaluate && column.try_evaluate(vector)) {
            return vector;
        }
        if (!column.executor) {
            column.executor = std::make_unique<duckdb::ExpressionExecutor>(context_, *column.expression);
        }
        column.executor->ExecuteExpression(GetArguments(*column.expression), vector);
    } else {
        GetStorage(slot).ReadVector(GetSelection(slot), vector);
    }
    return vector;
}

const IntegerVector* ScanBatch::TryGetIntegers(Slot slot) {
    slot = GetUncastSlot(slot);
    Column& column = columns_[slot];
    if (column.integers_version != version_) {
        if (!column.integers) {
            column.integers = std::make_unique_for_overwrite<IntegerVector>();
        }
        column.has_integers = TryComputeIntegers(slot, *column.integers);
        column.integers_version = version_;
    }
    return column.has_integers ? column.integers.get() : nullptr;
}

bool ScanBatch::TryComputeIntegers(Slot slot, IntegerVector& output) {
    const Column& column = columns_[slot];
    if (!column.expression && GetStorage(slot).GetEncoding() == ColumnEncoding::kFrameOfReference) {
        column.storage->ReadIntegers(GetSelection(slot), output);
        return true;
    }
    if (column.operation) {
        const bool is_constant = column.operand_slots.empty();
        const IntegerVector* left = is_constant ? &output : TryGetIntegers(column.operand_slots.front());
        const IntegerVector* right = is_constant ? &output : TryGetIntegers(column.operand_slots.back());
        if (left != nullptr && right != nullptr &&
            TryEvaluateOperation(*column.operation, *left, *right, row_count_, output)) {
            return true;
        }
    }
    return TryWidenVector(ComputeVector(slot), row_count_, output);
}

duckdb::DataChunk& ScanBatch::GetArguments(const duckdb::Expression& expression) {
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(
        expression, [&](const duckdb::BoundReferenceExpression& reference) { GetVector(reference.index); });
    return vectors_;
}

}  // namespace splitplan
