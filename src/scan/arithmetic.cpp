#include "scan/arithmetic.hpp"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <cmath>
#include <functional>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "scan/arithmetic.cpp"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace splitplan::HWY_NAMESPACE {
namespace {

struct Operands {
    const IntegerVector& left;
    const IntegerVector& right;
    size_t row_count;
};

absl::uint128 GetMagnitude(const IntegerVector& operand, size_t row_count) {
    return BoundMagnitudes({operand.values.data(), row_count}) + 1;
}

bool HasZeroDouble(const IntegerVector& operand, size_t row_count) {
    const auto is_zero = [](uint64_t bits) { return bits << 1 == 0; };
    return std::count_if(operand.values.data(), operand.values.data() + row_count, is_zero) >
           std::count(operand.null_flags.data(), operand.null_flags.data() + (operand.has_null_flags ? row_count : 0),
                      1);
}

bool IsExact(const Operation& operation, const Operands& operands) {
    const auto& [left, right, row_count] = operands;
    switch (operation.opcode) {
        case Opcode::kScale:
            return GetMagnitude(left, row_count) * operation.constant <= operation.max_magnitude;
        case Opcode::kAdd:
        case Opcode::kSubtract:
            return GetMagnitude(left, row_count) + GetMagnitude(right, row_count) <= operation.max_magnitude;
        case Opcode::kMultiply:
            return GetMagnitude(left, row_count) * GetMagnitude(right, row_count) <= operation.max_magnitude;
        case Opcode::kDivideDoubles:
            return !HasZeroDouble(right, row_count);
        case Opcode::kFloorDivide:
        case Opcode::kTruncateDivide:
        case Opcode::kRemainder:
        case Opcode::kToDouble:
            return GetMagnitude(left, row_count) <= kMaxDividendMagnitude;
        default:
            return true;
    }
}

/// Reads both operands as `Value`. `function` returns an int64_t or a double.
template <typename Value, typename Function>
HWY_INLINE void TransformValues(Operands operands, int64_t* HWY_RESTRICT output, Function function) {
    for (size_t index = 0; index < operands.row_count; ++index) {
        output[index] = hwy::BitCastScalar<int64_t>(function(hwy::BitCastScalar<Value>(operands.left.values[index]),
                                                             hwy::BitCastScalar<Value>(operands.right.values[index])));
    }
}

HWY_INLINE int64_t TestOutcome(int64_t true_outcomes, bool is_less, bool is_greater) {
    return (true_outcomes >> (1 + static_cast<int64_t>(is_greater) - static_cast<int64_t>(is_less))) & 1;
}

HWY_INLINE double RoundDouble(double value, double factor) {
    constexpr double kLargestBelowHalf = 0x1.fffffffffffffp-2;
    const double product = value * factor;
    const double rounded = std::trunc(product + std::copysign(kLargestBelowHalf, product)) / factor;
    return std::isfinite(rounded) ? rounded : value;
}

void ComputeValues(const Operation& operation, const Operands& operands, int64_t* output) {
    const int64_t constant = operation.constant;
    const auto divisor = static_cast<double>(constant);
    switch (operation.opcode) {
        case Opcode::kConstant:
            std::fill_n(output, operands.row_count, constant);
            break;
        case Opcode::kScale:
            TransformValues<int64_t>(operands, output, [=](int64_t value, int64_t) { return value * constant; });
            break;
        case Opcode::kAdd:
            TransformValues<int64_t>(operands, output, std::plus());
            break;
        case Opcode::kSubtract:
            TransformValues<int64_t>(operands, output, std::minus());
            break;
        case Opcode::kMultiply:
            TransformValues<int64_t>(operands, output, std::multiplies());
            break;
        case Opcode::kFloorDivide:
            TransformValues<int64_t>(operands, output, [=](int64_t value, int64_t) {
                const int64_t sign_mask = value >> 63;
                return static_cast<int64_t>(static_cast<double>(value ^ sign_mask) / divisor) ^ sign_mask;
            });
            break;
        case Opcode::kTruncateDivide:
            TransformValues<int64_t>(operands, output, [=](int64_t value, int64_t) {
                return static_cast<int64_t>(static_cast<double>(value) / divisor);
            });
            break;
        case Opcode::kRemainder:
            TransformValues<int64_t>(operands, output, [=](int64_t value, int64_t) {
                return value - (constant * static_cast<int64_t>(static_cast<double>(value) / divisor));
            });
            break;
        case Opcode::kDivideDoubles:
            TransformValues<double>(operands, output, std::divides());
            break;
        case Opcode::kFloorDouble:
            TransformValues<double>(operands, output, [](double value, double) { return std::floor(value); });
            break;
        case Opcode::kRoundDouble:
            TransformValues<double>(operands, output,
                                    [=](double value, double) { return RoundDouble(value, divisor); });
            break;
        case Opcode::kToDouble:
            TransformValues<int64_t>(operands, output,
                                     [=](int64_t value, int64_t) { return static_cast<double>(value) / divisor; });
            break;
        case Opcode::kAddDoubles:
            TransformValues<double>(operands, output, std::plus());
            break;
        case Opcode::kSubtractDoubles:
            TransformValues<double>(operands, output, std::minus());
            break;
        case Opcode::kMultiplyDoubles:
            TransformValues<double>(operands, output, std::multiplies());
            break;
        case Opcode::kCompare:
            TransformValues<int64_t>(operands, output, [=](int64_t left, int64_t right) {
                return TestOutcome(constant, left < right, right < left);
            });
            break;
        case Opcode::kCompareDoubles:
            TransformValues<double>(operands, output, [=](double left, double right) {
                return TestOutcome(constant, IsLessDouble(left, right), IsLessDouble(right, left));
            });
            break;
    }
}

void PropagateNulls(Operands operands, int64_t* HWY_RESTRICT values, uint8_t* HWY_RESTRICT null_flags) {
    const auto& first_flags = (operands.left.has_null_flags ? operands.left : operands.right).null_flags;
    const auto& second_flags = (operands.right.has_null_flags ? operands.right : operands.left).null_flags;
    for (size_t index = 0; index < operands.row_count; ++index) {
        null_flags[index] = first_flags[index] | second_flags[index];
        values[index] &= int64_t{null_flags[index]} - 1;
    }
}

bool TryEvaluateOperation(const Operation& operation, const IntegerVector& left, const IntegerVector& right,
                          size_t row_count, IntegerVector& output) {
    const Operands operands{.left = left, .right = right, .row_count = row_count};
    if (!IsExact(operation, operands)) {
        return false;
    }
    ComputeValues(operation, operands, output.values.data());
    output.has_null_flags = operation.opcode != Opcode::kConstant && (left.has_null_flags || right.has_null_flags);
    if (output.has_null_flags) {
        PropagateNulls(operands, output.values.data(), output.null_flags.data());
    }
    return true;
}

void EvaluateOperation(const Operation& operation, const IntegerVector& left, const IntegerVector& right,
                       size_t row_count, IntegerVector& output) {
    ComputeValues(operation, {.left = left, .right = right, .row_count = row_count}, output.values.data());
}

}  // namespace
}  // namespace splitplan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace splitplan {

HWY_EXPORT(EvaluateOperation);
void EvaluateOperation(const Operation& operation, const IntegerVector& left, const IntegerVector& right,
                       size_t row_count, IntegerVector& output) {
    HWY_DYNAMIC_DISPATCH(EvaluateOperation)(operation, left, right, row_count, output);
}

HWY_EXPORT(TryEvaluateOperation);
bool TryEvaluateOperation(const Operation& operation, const IntegerVector& left, const IntegerVector& right,
                          size_t row_count, IntegerVector& output) {
    return HWY_DYNAMIC_DISPATCH(TryEvaluateOperation)(operation, left, right, row_count, output);
}

}  // namespace splitplan
#endif
