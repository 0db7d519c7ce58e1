// Vectorized arithmetic on IntegerVectors, for batches in which it provably equals DuckDB's.
#pragma once

#include <cmath>

#include "scan/kernels.hpp"

namespace splitplan {

enum class Opcode : uint8_t {
    kConstant,  ///< Yields `constant`.
    kScale,     ///< Multiplies an integer by `constant`.
    kAdd,
    kSubtract,
    kMultiply,
    kFloorDivide,     ///< Divides an integer by `constant`.
    kTruncateDivide,  ///< Like kFloorDivide, but rounds toward zero.
    kRemainder,       ///< Of kTruncateDivide.
    kToDouble,        ///< Divides an integer by `constant`, with a DOUBLE result.
    kAddDoubles,
    kSubtractDoubles,
    kMultiplyDoubles,
    kDivideDoubles,  ///< Requires divisors other than 0.
    kFloorDouble,
    kRoundDouble,  ///< To a multiple of 1 / `constant`.
    kCompare,      ///< `constant` is the sum of the outcomes that yield true.
    kCompareDoubles,
};

/// The outcomes of a comparison.
inline constexpr int64_t kLessOutcome = 1;
inline constexpr int64_t kEqualOutcome = 2;
inline constexpr int64_t kGreaterOutcome = 4;

/// In SQL, NaN equals itself and exceeds every other value.
inline bool IsLessDouble(double first, double second) { return !(first >= second) && !std::isnan(first); }

struct Operation {
    Opcode opcode = Opcode::kConstant;
    int64_t constant = 1;
    int64_t max_magnitude = INT64_MAX;  ///< Of an integer result.
};

/// Up to this magnitude, kFloorDivide and kToDouble are exact.
inline constexpr uint64_t kMaxDividendMagnitude = uint64_t{1} << 52;

/// Like TryEvaluateOperation, but the caller has checked the magnitudes, and NULL flags are neither read nor written.
void EvaluateOperation(const Operation& operation, const IntegerVector& left, const IntegerVector& right,
                       size_t row_count, IntegerVector& output);

/// A unary operation takes its operand as both `left` and `right`. Returns false, and the caller must use DuckDB,
/// unless the operands' magnitudes exclude an overflow and a difference in rounding.
bool TryEvaluateOperation(const Operation& operation, const IntegerVector& left, const IntegerVector& right,
                          size_t row_count, IntegerVector& output);

}  // namespace splitplan
