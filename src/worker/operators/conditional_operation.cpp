#include "worker/operators/conditional_operation.hpp"

#include <algorithm>

namespace splitplan {
namespace {

using enum duckdb::ExpressionType;

const uint8_t* GetNullFlags(const IntegerVector& vector) {
    static constexpr VectorArray<uint8_t> kNoNulls{};
    return vector.has_null_flags ? vector.null_flags.data() : kNoNulls.data();
}

/// Copies the rows of `source` for which `is_selected(value, null_flag)` of `condition` returns 1 instead of 0.
template <typename Function>
void CopySelectedRows(const IntegerVector& condition, const IntegerVector& source, size_t row_count,
                      IntegerVector& output, Function is_selected) {
    const uint8_t* condition_flags = GetNullFlags(condition);
    const uint8_t* source_flags = GetNullFlags(source);
#pragma GCC ivdep
    for (size_t index = 0; index < row_count; ++index) {
        const int64_t mask = -is_selected(condition.values[index], int64_t{condition_flags[index]});
        output.values[index] ^= (output.values[index] ^ source.values[index]) & mask;
    }
#pragma GCC ivdep
    for (size_t index = 0; index < (output.has_null_flags ? row_count : 0); ++index) {
        const int64_t mask = -is_selected(condition.values[index], int64_t{condition_flags[index]});
        output.null_flags[index] ^= (output.null_flags[index] ^ source_flags[index]) & mask;
    }
}

}  // namespace

bool IsConditionalOperation(const duckdb::Expression& expression) {
    return (expression.type == CASE_EXPR || expression.type == OPERATOR_COALESCE ||
            expression.type == CONJUNCTION_AND || expression.type == CONJUNCTION_OR) &&
           (IsWordType(expression.return_type) || IsWideInteger(expression.return_type));
}

void EvaluateConditional(duckdb::ExpressionType type, std::span<const IntegerVector* const> operands, size_t row_count,
                         IntegerVector& output) {
    // Each operand overwrites the rows in which it takes precedence over the later ones.
    std::copy_n(operands.back()->values.data(), row_count, output.values.data());
    std::copy_n(GetNullFlags(*operands.back()), row_count, output.null_flags.data());
    output.has_null_flags = operands.back()->has_null_flags;
    for (size_t count = operands.size() - 1; count > 0;) {
        const IntegerVector& source = *operands[--count];
        output.has_null_flags |= source.has_null_flags && type != OPERATOR_COALESCE;
        if (type == CASE_EXPR) {
            CopySelectedRows(*operands[--count], source, row_count, output,
                             [](int64_t value, int64_t) { return value; });
        } else if (const int64_t inversion = type == OPERATOR_COALESCE ? 1 : 0;
                   inversion != 0 || source.has_null_flags) {
            CopySelectedRows(source, source, row_count, output,
                             [=](int64_t, int64_t flag) { return flag ^ inversion; });
        }
    }
    // FALSE in AND, and TRUE in OR, take precedence over NULL.
    for (size_t index = 0; (type == CONJUNCTION_AND || type == CONJUNCTION_OR) && index < operands.size(); ++index) {
        CopySelectedRows(*operands[index], *operands[index], row_count, output,
                         [inversion = type == CONJUNCTION_AND ? 1 : 0](int64_t value, int64_t flag) {
                             return (value ^ inversion) & ~flag;
                         });
    }
}

}  // namespace splitplan
