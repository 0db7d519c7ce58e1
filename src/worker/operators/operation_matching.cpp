#include "worker/operators/operation_matching.hpp"

#include <duckdb/common/types/hugeint.hpp>
#include <duckdb/planner/expression/list.hpp>

#include <map>

namespace splitplan {
namespace {

using duckdb::ExpressionClass;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr int kMaxExponent = 18;

int64_t GetPowerOfTen(int exponent) { return static_cast<int64_t>(duckdb::Hugeint::POWERS_OF_TEN[exponent].lower); }

bool IsDouble(const LogicalType& type) { return type.id() == LogicalTypeId::DOUBLE; }

bool IsDecimal(const LogicalType& type) { return type.id() == LogicalTypeId::DECIMAL; }

bool IsExactNumber(const LogicalType& type) {
    return (type.IsIntegral() || IsDecimal(type)) && (IsIntegerOrdered(type) || IsWideInteger(type));
}

bool IsSignedExactNumber(const LogicalType& type) { return IsExactNumber(type) && !type.IsUnsigned(); }

int GetScale(const LogicalType& type) { return IsDecimal(type) ? duckdb::DecimalType::GetScale(type) : 0; }

int64_t GetMaxMagnitude(const LogicalType& type) {
    if (IsWideInteger(type)) {
        return INT64_MAX;
    }
    return IsDecimal(type) ? GetPowerOfTen(duckdb::DecimalType::GetWidth(type)) - 1
                           : duckdb::Value::MaximumValue(type).GetValue<int64_t>();
}

std::optional<Operation> MatchCast(const LogicalType& source, const LogicalType& target) {
    if (source.id() == LogicalTypeId::TIMESTAMP && target.id() == LogicalTypeId::DATE) {
        return Operation{.opcode = Opcode::kFloorDivide, .constant = duckdb::Interval::MICROS_PER_DAY};
    }
    if (source.id() == LogicalTypeId::DATE && target.id() == LogicalTypeId::TIMESTAMP) {
        // The infinite dates exceed the magnitude.
        return Operation{
            .opcode = Opcode::kScale, .constant = duckdb::Interval::MICROS_PER_DAY, .max_magnitude = INT64_MAX / 2};
    }
    if (IsExactNumber(source) && IsDouble(target) && GetScale(source) <= kMaxExponent) {
        return Operation{.opcode = Opcode::kToDouble, .constant = GetPowerOfTen(GetScale(source))};
    }
    const int exponent = GetScale(target) - GetScale(source);
    if ((IsExactNumber(source) || source.id() == LogicalTypeId::BOOLEAN) && IsSignedExactNumber(target) &&
        exponent >= 0 && exponent <= kMaxExponent) {
        return Operation{
            .opcode = Opcode::kScale, .constant = GetPowerOfTen(exponent), .max_magnitude = GetMaxMagnitude(target)};
    }
    return std::nullopt;
}

/// Matches the functions that have no second argument, or need a constant one.
std::optional<Operation> MatchRounding(const duckdb::BoundFunctionExpression& call) {
    const std::string& name = call.function.name;
    if (call.children.empty() || call.children[0]->return_type != call.return_type) {
        return std::nullopt;
    }
    const int64_t constant = call.children.size() == 1 ? 0 : MatchConstantWord(*call.children[1]).value_or(-1);
    if (IsDouble(call.return_type) && (name == "floor" || name == "round") && constant >= 0 &&
        constant <= kMaxExponent) {
        return Operation{.opcode = name == "floor" ? Opcode::kFloorDouble : Opcode::kRoundDouble,
                         .constant = GetPowerOfTen(constant)};
    }
    if (call.return_type.IsIntegral() && IsSignedExactNumber(call.return_type) && (name == "//" || name == "%") &&
        constant > 0) {
        return Operation{.opcode = name == "%" ? Opcode::kRemainder : Opcode::kTruncateDivide, .constant = constant};
    }
    return std::nullopt;
}

std::optional<Operation> MatchFunction(const duckdb::BoundFunctionExpression& call) {
    if (call.function.name == "/" && IsDouble(call.return_type)) {
        return Operation{.opcode = Opcode::kDivideDoubles};
    }
    static const std::map<std::string, std::pair<Opcode, Opcode>> kOpcodes = {
        {"+", {Opcode::kAdd, Opcode::kAddDoubles}},
        {"-", {Opcode::kSubtract, Opcode::kSubtractDoubles}},
        {"*", {Opcode::kMultiply, Opcode::kMultiplyDoubles}}};
    const auto entry = kOpcodes.find(call.function.name);
    if (entry == kOpcodes.end() || call.children.size() != 2) {
        return MatchRounding(call);
    }
    const auto [integer_opcode, double_opcode] = entry->second;
    const LogicalType& left = call.children[0]->return_type;
    const LogicalType& right = call.children[1]->return_type;
    if (IsDouble(left) && IsDouble(right)) {
        return Operation{.opcode = double_opcode};
    }
    if (left.id() == LogicalTypeId::DATE && right.id() == LogicalTypeId::DATE) {
        return Operation{.opcode = integer_opcode};
    }
    // DuckDB's binder has aligned the scales of decimal operands, so its functions also compute on unscaled integers.
    if (IsExactNumber(left) && IsExactNumber(right) && IsSignedExactNumber(call.return_type)) {
        return Operation{.opcode = integer_opcode, .max_magnitude = GetMaxMagnitude(call.return_type)};
    }
    return std::nullopt;
}

std::optional<Operation> MatchComparison(const duckdb::BoundComparisonExpression& comparison) {
    using enum duckdb::ExpressionType;
    static const std::map<duckdb::ExpressionType, int64_t> kTrueOutcomes = {
        {COMPARE_EQUAL, kEqualOutcome},         {COMPARE_NOTEQUAL, kLessOutcome + kGreaterOutcome},
        {COMPARE_LESSTHAN, kLessOutcome},       {COMPARE_LESSTHANOREQUALTO, kLessOutcome + kEqualOutcome},
        {COMPARE_GREATERTHAN, kGreaterOutcome}, {COMPARE_GREATERTHANOREQUALTO, kGreaterOutcome + kEqualOutcome}};
    const auto entry = kTrueOutcomes.find(comparison.GetExpressionType());
    const LogicalType& type = comparison.left->return_type;
    if (entry != kTrueOutcomes.end() && (IsDouble(type) || IsIntegerOrdered(type) || IsWideInteger(type))) {
        return Operation{.opcode = IsDouble(type) ? Opcode::kCompareDoubles : Opcode::kCompare,
                         .constant = entry->second};
    }
    return std::nullopt;
}

}  // namespace

// NOLINTBEGIN(bugprone-return-const-ref-from-parameter): the argument is a node of a plan.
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
// NOLINTEND(bugprone-return-const-ref-from-parameter)

std::optional<int64_t> MatchConstantWord(const duckdb::Expression& expression) {
    if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
        return std::nullopt;
    }
    duckdb::Vector constant(expression.Cast<duckdb::BoundConstantExpression>().value);
    IntegerVector integers;
    return TryWidenVector(constant, 1, integers) && !integers.IsNull(0) ? std::optional(integers.values[0])
                                                                        : std::nullopt;
}

std::optional<Operation> MatchOperation(const duckdb::Expression& expression) {
    if (const auto constant = MatchConstantWord(expression)) {
        return Operation{.opcode = Opcode::kConstant, .constant = *constant};
    }
    switch (expression.GetExpressionClass()) {
        case ExpressionClass::BOUND_CAST:
            return MatchCast(expression.Cast<duckdb::BoundCastExpression>().child->return_type, expression.return_type);
        case ExpressionClass::BOUND_FUNCTION:
            return MatchFunction(expression.Cast<duckdb::BoundFunctionExpression>());
        case ExpressionClass::BOUND_COMPARISON:
            return MatchComparison(expression.Cast<duckdb::BoundComparisonExpression>());
        default:
            return std::nullopt;
    }
}

}  // namespace splitplan
