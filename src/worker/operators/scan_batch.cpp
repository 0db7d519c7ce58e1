#include "worker/operators/scan_batch.hpp"

#include <absl/container/inlined_vector.h>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include "worker/operators/conditional_operation.hpp"

namespace splitplan {
namespace {

bool IsNullTest(const duckdb::Expression& expression) {
    return expression.type == duckdb::ExpressionType::OPERATOR_IS_NULL ||
           expression.type == duckdb::ExpressionType::OPERATOR_IS_NOT_NULL;
}

/// Returns true if `expression` cannot fail, and refers to no computed column of `batch` other than constants.
bool IsInfallible(const ScanBatch& batch, const duckdb::Expression& expression) {
    if (expression.type == duckdb::ExpressionType::BOUND_REF) {
        const auto* definition = batch.GetExpression(expression.Cast<duckdb::BoundReferenceExpression>().index);
        return definition == nullptr || definition->type == duckdb::ExpressionType::VALUE_CONSTANT;
    }
    constexpr std::array kFunctionNames{"prefix", "suffix", "contains"};
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    bool is_infallible = call != nullptr ? std::ranges::count(kFunctionNames, call->function.name) > 0
                                         : expression.type != duckdb::ExpressionType::OPERATOR_CAST ||
                                               &SkipWideningCasts(expression) != &expression;
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const duckdb::Expression& child) {
        is_infallible = is_infallible && IsInfallible(batch, child);
    });
    return is_infallible;
}

}  // namespace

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
    if (use_vector_arithmetic_) {
        AddOperands(columns_[slot], *expression);
    }
    columns_[slot].expression = std::move(expression);
    return slot;
}

void ScanBatch::AddOperands(Column& column, duckdb::Expression& expression) {
    // Each operand has a buffer, and DuckDB's evaluation of a long CASE skips most of them.
    constexpr size_t kMaxConditionalOperandCount = 15;
    std::vector<duckdb::unique_ptr<duckdb::Expression>*> operands;
    duckdb::ExpressionIterator::EnumerateChildren(
        expression, [&](duckdb::unique_ptr<duckdb::Expression>& child) { operands.push_back(&child); });
    column.operation = MatchOperation(expression);
    for (auto* operand : operands) {
        if (column.operation || IsNullTest(expression)) {
            const Slot slot = column.operand_slots.emplace_back(AddComputedColumn(std::move(*operand)));
            *operand = duckdb::make_uniq<duckdb::BoundReferenceExpression>(GetType(slot), slot);
        } else if (IsConditionalOperation(expression) && operands.size() <= kMaxConditionalOperandCount) {
            column.operand_slots.push_back(AddComputedColumn((*operand)->Copy()));
        }
    }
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
    if (column.get_constant) {
        vector.Reference(column.get_constant());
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

const IntegerVector* ScanBatch::TryGetIntegers(Slot slot, bool is_speculative) {
    slot = GetUncastSlot(slot);
    Column& column = columns_[slot];
    if (column.integers_version != version_) {
        if (!column.integers) {
            column.integers = std::make_unique_for_overwrite<IntegerVector>();
        }
        column.has_integers = TryComputeIntegers(slot, is_speculative, *column.integers);
        column.integers_version = column.has_integers || !is_speculative ? version_ : 0;
    }
    return column.has_integers ? column.integers.get() : nullptr;
}

void ScanBatch::ReadNullFlags(Slot slot, uint8_t* null_flags) {
    if (columns_[slot].load_storage && GetStorage(slot).HasNarrowCodes()) {
        const EncodedColumn& storage = GetStorage(slot);
        const RowSelection selection = GetSelection(slot);
        alignas(64) VectorArray<uint32_t> codes;
        UnpackCodes(storage.GetCodes(selection), selection, codes.data());
        std::transform(codes.data(), codes.data() + row_count_, null_flags,
                       std::bind_front(std::equal_to(), storage.GetFrame().null_code));
        return;
    }
    duckdb::UnifiedVectorFormat values;
    GetVector(slot).ToUnifiedFormat(row_count_, values);
    for (size_t index = 0; index < row_count_; ++index) {
        null_flags[index] = static_cast<uint8_t>(!values.validity.RowIsValid(values.sel->get_index(index)));
    }
}

bool ScanBatch::TryCombineOperands(const Column& column, bool is_speculative, IntegerVector& output) {
    if (IsNullTest(*column.expression)) {
        if (is_speculative && !IsInfallible(*this, *column.expression)) {
            return false;
        }
        ReadNullFlags(column.operand_slots[0], output.null_flags.data());
        const uint8_t true_flag = column.expression->type == duckdb::ExpressionType::OPERATOR_IS_NULL ? 1 : 0;
        std::transform(output.null_flags.data(), output.null_flags.data() + row_count_, output.values.data(),
                       std::bind_front(std::equal_to(), true_flag));
        output.has_null_flags = false;
        return true;
    }
    absl::InlinedVector<const IntegerVector*, 3> operands;
    for (const Slot slot : column.operand_slots) {
        if (operands.emplace_back(TryGetIntegers(slot, is_speculative || !column.operation)) == nullptr) {
            return false;
        }
    }
    if (!column.operation) {
        EvaluateConditional(column.expression->type, operands, row_count_, output);
        return true;
    }
    operands.resize(std::max<size_t>(1, operands.size()), &output);  // A constant ignores its operand.
    return TryEvaluateOperation(*column.operation, *operands.front(), *operands.back(), row_count_, output);
}

bool ScanBatch::TryComputeIntegers(Slot slot, bool is_speculative, IntegerVector& output) {
    const Column& column = columns_[slot];
    if (column.get_constant) {  // An operation cannot fail on a timestamp that has a bucket.
        return (!is_speculative || column.operation) && TryWidenVector(ComputeVector(slot), row_count_, output);
    }
    if (!column.expression && GetStorage(slot).GetEncoding() == ColumnEncoding::kFrameOfReference) {
        column.storage->ReadIntegers(GetSelection(slot), output);
        return true;
    }
    if ((column.operation || !column.operand_slots.empty()) && TryCombineOperands(column, is_speculative, output)) {
        return true;
    }
    return (!is_speculative || !column.expression || IsInfallible(*this, *column.expression)) &&
           TryWidenVector(ComputeVector(slot), row_count_, output);
}

duckdb::DataChunk& ScanBatch::GetArguments(const duckdb::Expression& expression) {
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(
        expression, [&](const duckdb::BoundReferenceExpression& reference) { GetVector(reference.index); });
    return vectors_;
}

}  // namespace splitplan
