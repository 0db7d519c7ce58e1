#include "views/matching/aggregate_rollup.hpp"

#include <duckdb/planner/expression/list.hpp>

#include <cmath>
#include <map>

#include "plan/aggregate_decomposition.hpp"
#include "plan/value_summaries.hpp"
#include "views/matching/scan_use.hpp"

namespace splitplan::views {
namespace {

using duckdb::DecimalType;
using duckdb::Expression;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Value;

bool IsDouble(const LogicalType& type) { return type.id() == LogicalTypeId::DOUBLE; }
bool IsExact(const LogicalType& type) { return type.IsIntegral() || type.id() == LogicalTypeId::DECIMAL; }
int GetScale(const LogicalType& type) { return type.id() == LogicalTypeId::DECIMAL ? DecimalType::GetScale(type) : 0; }

LogicalType GetSumType(const LogicalType& type) {
    return IsDouble(type) ? type : LogicalType::DECIMAL(DecimalType::MaxWidth(), GetScale(type));
}

/// Returns a magnitude below which the sum of 10^14 values fits in GetSumType.
double GetMagnitudeLimit(const LogicalType& type) { return IsDouble(type) ? 1e290 : std::pow(10, 24 - GetScale(type)); }

bool IgnoresDuplicates(const duckdb::BoundAggregateExpression& call) {
    static const std::map<std::string, size_t> kArgumentCounts = {{"min", 1},
                                                                  {"max", 1},
                                                                  {"bool_and", 1},
                                                                  {"bool_or", 1},
                                                                  {"bit_and", 1},
                                                                  {"bit_or", 1},
                                                                  {"any_value", 1},
                                                                  {"first", 1},
                                                                  {"last", 1},
                                                                  {"arbitrary", 1},
                                                                  {"arg_min", 2},
                                                                  {"arg_max", 2},
                                                                  {"argmin", 2},
                                                                  {"argmax", 2},
                                                                  {"min_by", 2},
                                                                  {"max_by", 2},
                                                                  {"arg_min_null", 2},
                                                                  {"arg_max_null", 2},
                                                                  {"approx_count_distinct", 1}};
    const auto entry = kArgumentCounts.find(call.function.name);
    return call.IsDistinct() || (entry != kArgumentCounts.end() && entry->second == call.children.size());
}

/// Returns the operand of a cast that keeps every digit of a number, or converts it to DOUBLE.
const Expression* MatchNumberCast(const Expression& expression) {
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression);
    if (cast == nullptr || !IsExact(cast->child->return_type)) {
        return nullptr;
    }
    const LogicalType& target = expression.return_type;
    return IsDouble(target) || (IsExact(target) && GetScale(target) >= GetScale(cast->child->return_type))
               ? cast->child.get()
               : nullptr;
}

/// Matches a product, or a floating-point quotient.
const duckdb::BoundFunctionExpression* MatchProduct(const Expression& expression) {
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    if (call == nullptr || call->children.size() != 2) {
        return nullptr;
    }
    const bool is_double = IsDouble(expression.return_type);
    const std::string& name = call->function.name;
    return (name == "*" && (is_double || IsExact(expression.return_type))) || (name == "/" && is_double) ? call
                                                                                                         : nullptr;
}

/// `coalesce(operand, replacement)`, where `replacement` is a number that no row count can make overflow.
struct NullReplacement {
    const Expression* operand = nullptr;
    Value replacement;
};

std::optional<NullReplacement> MatchNullReplacement(const Expression& expression) {
    const LogicalType& type = expression.return_type;
    if (expression.type != duckdb::ExpressionType::OPERATOR_COALESCE || !(IsExact(type) || IsDouble(type))) {
        return std::nullopt;
    }
    const ExpressionList& children = expression.Cast<duckdb::BoundOperatorExpression>().children;
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(children.back().get());
    return children.size() == 2 && constant != nullptr && !constant->value.IsNull() &&
                   std::abs(constant->value.GetValue<double>()) < GetMagnitudeLimit(type)
               ? std::optional(NullReplacement{.operand = children[0].get(), .replacement = constant->value})
               : std::nullopt;
}

/// Returns a condition that is true unless `value` is NULL. A worker's kernels compare numbers, but lack IS NOT NULL.
ExpressionPointer MakeHasValue(ExpressionPointer value) {
    return value->return_type.IsNumeric()
               ? MakeComparison(duckdb::ExpressionType::COMPARE_EQUAL, value->Copy(), value->Copy())
               : MakeIsNotNull(std::move(value));
}

ExpressionPointer MakeConjunction(ExpressionPointer left, ExpressionPointer right) {
    if (!left || !right) {
        return left ? std::move(left) : std::move(right);
    }
    return duckdb::make_uniq<duckdb::BoundConjunctionExpression>(duckdb::ExpressionType::CONJUNCTION_AND,
                                                                 std::move(left), std::move(right));
}

}  // namespace

ExpressionPointer AggregateRollup::RewriteCall(const Expression& call) {
    const auto& aggregate = call.Cast<Aggregate>();
    group_filter_ = aggregate.filter ? group_.read_value(*aggregate.filter) : nullptr;
    state_filter_ = group_filter_ ? nullptr : aggregate.filter.get();
    return AddCast(BuildResult(aggregate), call.return_type);
}

ExpressionPointer AggregateRollup::BuildResult(const Aggregate& call) {
    const std::string& name = call.function.name;
    if (auto result = IgnoresDuplicates(call) ? RewriteOverValues(call) : nullptr) {
        return result;
    }
    if (call.IsDistinct() || call.order_bys || call.children.size() > 1) {
        return nullptr;
    }
    if (call.children.empty()) {
        return name == "count_star" || name == "count" ? AddCount(nullptr) : nullptr;
    }
    const Expression& argument = *call.children[0];
    if (name == "count") {
        return AddCount(&argument);
    }
    if (name == "min" || name == "max") {
        return AddCall(name, ReadState(name, &argument));
    }
    if (name == "sum" || name == "sum_no_overflow" || name == "count_if" || name == "countif") {
        return AddSum(argument);
    }
    if ((name == "avg" || name == "mean") && IsDouble(call.return_type)) {
        auto sum = AddSum(argument);
        auto count = sum ? AddCount(&argument) : nullptr;
        return count ? MakeAverage(context_, argument.return_type, std::move(sum), std::move(count)) : nullptr;
    }
    return name == "median" ? RewriteMedian(call) : nullptr;
}

ExpressionPointer AggregateRollup::RewriteOverValues(const Aggregate& call) {
    auto rewritten = group_.read_value(call);
    return rewritten ? AddOutputColumn(calls, aggregate_index_, std::move(rewritten)) : nullptr;
}

ExpressionPointer AggregateRollup::RewriteMedian(const Aggregate& call) {
    const SummaryFunctions* functions = FindSummaryFunctions(call);
    auto value = functions != nullptr ? group_.read_value(*call.children[0]) : nullptr;
    auto row_count =
        value && group_.fits_histogram(*call.children[0], functions->max_distinct_count) ? ReadRowCount() : nullptr;
    if (!row_count || state_filter_ != nullptr) {
        return nullptr;
    }
    auto has_value = MakeIsNotNull(value->Copy());
    auto entry =
        BindScalarCall(context_, "list_value",
                       MakeExpressionList(AddCast(std::move(value), LogicalTypeId::BIGINT), std::move(row_count)));
    return BindScalarCall(context_, functions->finalize_name,
                          MakeExpressionList(AddCall(functions->merge_name, std::move(entry), std::move(has_value))));
}

ExpressionPointer AggregateRollup::AddCall(const std::string& name, ExpressionPointer argument,
                                           ExpressionPointer condition) {
    if (!argument) {
        return nullptr;
    }
    auto call = BindAggregateCall(context_, name, MakeExpressionList(std::move(argument)));
    call->filter = MakeConjunction(group_filter_ ? group_filter_->Copy() : nullptr, std::move(condition));
    return AddOutputColumn(calls, aggregate_index_, std::move(call));
}

ExpressionPointer AggregateRollup::AddCount(const Expression* argument) {
    ExpressionList conditions;
    auto count = argument != nullptr ? ComputeCount(*argument, conditions) : ReadRowCount();
    if (!count) {
        return nullptr;
    }
    ExpressionPointer condition;
    for (auto& conjunct : conditions) {
        condition = MakeConjunction(std::move(condition), std::move(conjunct));
    }
    auto total = AddCast(AddCall("sum", std::move(count), std::move(condition)), LogicalTypeId::BIGINT);
    return MakeCoalesce(MakeExpressionList(std::move(total), MakeConstant(Value::BIGINT(0))));
}

ExpressionPointer AggregateRollup::AddSum(const Expression& argument) {
    const LogicalType& type = argument.return_type;
    if (type.id() == LogicalTypeId::BOOLEAN) {
        return AddSum(*AddCast(argument.Copy(), LogicalTypeId::INTEGER));
    }
    auto total = IsExact(type) || IsDouble(type) ? AddCall("sum", ComputeSum(argument)) : nullptr;
    return type.IsIntegral() ? AddCast(std::move(total), LogicalTypeId::HUGEINT) : std::move(total);
}

ExpressionPointer AggregateRollup::ReadState(const std::string& name, const Expression* argument) {
    if (group_.is_padded && (state_filter_ != nullptr || (argument != nullptr && !PropagatesNull(*argument)))) {
        return nullptr;
    }
    const auto call = BindAggregateCall(context_, name,
                                        argument != nullptr ? MakeExpressionList(argument->Copy()) : ExpressionList());
    call->filter = state_filter_ != nullptr ? state_filter_->Copy() : nullptr;
    return group_.read_state(*call);
}

ExpressionPointer AggregateRollup::ReadRowCount() {
    auto count = ReadState("count_star", nullptr);
    return count && group_.is_padded
               ? MakeCoalesce(MakeExpressionList(std::move(count), MakeConstant(Value::BIGINT(1))))
               : std::move(count);
}

/// The count is 0 unless all `conditions` hold.
ExpressionPointer AggregateRollup::ComputeCount(const Expression& argument, ExpressionList& conditions) {
    if (auto value = group_.read_value(argument)) {
        conditions.push_back(MakeHasValue(std::move(value)));
        return ReadRowCount();
    }
    if (auto state = ReadState("count", &argument)) {
        return state;
    }
    if (rules_.IsColumnWithoutNulls(argument)) {
        return ReadState("count_star", nullptr);  // It is NULL for a padded row.
    }
    if (MatchNullReplacement(argument)) {
        return ComputeSumOfCoalesce(argument) ? ReadRowCount() : nullptr;  // The sum proves that no row fails.
    }
    const Expression* operand = MatchNumberCast(argument);
    if (const auto* product = MatchProduct(argument)) {
        for (size_t index = 0; index < 2 && operand == nullptr; ++index) {
            if (auto factor = group_.read_value(*product->children[index])) {
                conditions.push_back(MakeHasValue(std::move(factor)));
                operand = product->children[1 - index].get();
            }
        }
    }
    auto count = operand != nullptr ? ComputeCount(*operand, conditions) : nullptr;
    return count && group_.is_bounded(argument, INFINITY) ? std::move(count) : nullptr;
}

/// The result has the type GetSumType, and is NULL if every value is.
ExpressionPointer AggregateRollup::ComputeSum(const Expression& argument) {
    const LogicalType& type = argument.return_type;
    ExpressionPointer sum;
    if (auto value = group_.read_value(argument)) {
        auto row_count = ReadRowCount();
        if (row_count && state_filter_ != nullptr) {  // The filter can leave no row of the group.
            auto has_rows = MakeComparison(duckdb::ExpressionType::COMPARE_GREATERTHAN, row_count->Copy(),
                                           MakeConstant(Value::BIGINT(0)));
            row_count = MakeValueOrNull(std::move(has_rows), std::move(row_count));
        }
        sum = MultiplyNumbers(std::move(value), std::move(row_count));
        sum = AddCast(std::move(sum), GetSumType(type));  // A product with the constant NULL has no type.
        if (duckdb::GetTypeIdSize(type.InternalType()) <= sizeof(int64_t)) {
            return sum;
        }
    } else if (auto state = ReadState("sum", &argument)) {
        return AddCast(std::move(state), GetSumType(type));
    } else if (argument.type == duckdb::ExpressionType::CASE_EXPR) {
        return ComputeSumOfCase(argument);
    } else if (MatchNullReplacement(argument)) {
        return ComputeSumOfCoalesce(argument);
    } else if (const Expression* operand = MatchNumberCast(argument)) {
        // The values that are added are the rounded ones.
        constexpr double kMaxExactDouble = 0x1p53;
        if (!IsDouble(type) || (GetScale(operand->return_type) == 0 && group_.is_bounded(*operand, kMaxExactDouble))) {
            sum = AddCast(ComputeSum(*operand), GetSumType(type));
        }
    } else if (IsExact(type)) {
        sum = AddCast(ComputeSumOfProduct(argument), GetSumType(type));
    }
    return sum && group_.is_bounded(argument, GetMagnitudeLimit(type)) ? std::move(sum) : nullptr;
}

ExpressionPointer AggregateRollup::ComputeSumOfCase(const Expression& argument) {
    const auto& source = argument.Cast<duckdb::BoundCaseExpression>();
    auto result = duckdb::make_uniq<duckdb::BoundCaseExpression>(GetSumType(argument.return_type));
    for (const duckdb::BoundCaseCheck& check : source.case_checks) {
        auto& added = result->case_checks.emplace_back();
        added.when_expr = group_.read_value(*check.when_expr);
        added.then_expr = added.when_expr ? ComputeSum(*check.then_expr) : nullptr;
        if (!added.then_expr) {
            return nullptr;
        }
    }
    result->else_expr = ComputeSum(*source.else_expr);
    return result->else_expr ? std::move(result) : nullptr;
}

ExpressionPointer AggregateRollup::ComputeSumOfCoalesce(const Expression& argument) {
    const auto match = MatchNullReplacement(argument);
    // Otherwise a group can have no row.
    auto sum = match && state_filter_ == nullptr && !group_.is_padded ? ComputeSum(*match->operand) : nullptr;
    if (!match || !sum || !rules_.TryUseRule("view_coalesce")) {
        return nullptr;
    }
    const LogicalType type = GetSumType(argument.return_type);
    sum = MakeCoalesce(
        MakeExpressionList(AddCast(std::move(sum), type), MakeConstant(Value::INTEGER(0).DefaultCastAs(type))));
    if (match->replacement.GetValue<double>() == 0) {
        return sum;
    }
    ExpressionList conditions;
    auto value_count = ComputeCount(*match->operand, conditions);
    auto row_count = ReadRowCount();
    if (!value_count || !row_count || !conditions.empty()) {
        return nullptr;
    }
    auto null_count = BindScalarCall(context_, "-", MakeExpressionList(std::move(row_count), std::move(value_count)));
    auto replaced_sum = AddCast(MultiplyNumbers(MakeConstant(match->replacement), std::move(null_count)), type);
    return AddCast(BindScalarCall(context_, "+", MakeExpressionList(std::move(sum), std::move(replaced_sum))), type);
}

ExpressionPointer AggregateRollup::ComputeSumOfProduct(const Expression& argument) {
    const auto* product = MatchProduct(argument);
    for (size_t index = 0; product != nullptr && index < 2; ++index) {
        const Expression& term = *product->children[index];
        auto factor = group_.read_value(*product->children[1 - index]);
        auto sum = factor ? ComputeSum(term) : nullptr;
        if (sum && group_.is_bounded(term, GetMagnitudeLimit(term.return_type))) {
            return MultiplyNumbers(std::move(sum), std::move(factor));
        }
    }
    return nullptr;
}

ExpressionPointer AggregateRollup::MultiplyNumbers(ExpressionPointer left, ExpressionPointer right) {
    if (!right) {
        return nullptr;
    }
    const LogicalType left_type = GetSumType(left->return_type);
    const LogicalType right_type = IsDouble(left_type) ? left_type : GetSumType(right->return_type);
    return BindScalarCall(
        context_, "*", MakeExpressionList(AddCast(std::move(left), left_type), AddCast(std::move(right), right_type)));
}

ExpressionPointer AggregateRollup::AddCast(ExpressionPointer operand, const LogicalType& type) {
    return operand ? duckdb::BoundCastExpression::AddCastToType(context_, std::move(operand), type) : nullptr;
}

}  // namespace splitplan::views
