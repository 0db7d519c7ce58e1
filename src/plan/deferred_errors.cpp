#include "plan/deferred_errors.hpp"

#include <absl/strings/str_split.h>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <algorithm>
#include <format>
#include <set>

#include "plan/subexpressions.hpp"
#include "plan/validation/compression_functions.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;

/// Common functions whose failures CanThrow reports, except for a string offset beyond 32 bits. Omitting a function
/// costs only time.
constexpr std::string_view kInfallibleFunctionNames =
    "!~~ !~~* % & * + - / // abs array_extract ceil concat concat_ws constant_or_null contains create_sort_key day "
    "dayname dayofweek dayofyear ends_with floor greatest hash hour instr isodow json_valid least left len length "
    "list_contains list_extract list_value lower ltrim md5 minute month monthname prefix quarter replace reverse right "
    "round row rtrim sha256 starts_with string_split strip_accents strlen strpos struct_extract struct_extract_at "
    "struct_pack substr substring suffix trim upper week year | || ~~ ~~*";

duckdb::ScalarFunction* MatchFallibleFunction(duckdb::Expression& expression) {
    static const std::set<std::string_view> kNames = absl::StrSplit(kInfallibleFunctionNames, ' ');
    auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
    return call == nullptr || kNames.contains(call->function.name) || IsCompressionFunction(call->function.name)
               ? nullptr
               : &call->function;
}

ExpressionPointer MakeIsNull(ExpressionPointer operand) {
    return MakeUnaryOperator(ExpressionType::OPERATOR_IS_NULL, duckdb::LogicalTypeId::BOOLEAN, std::move(operand));
}

}  // namespace

std::optional<std::string> FindFallibleFunction(duckdb::Expression& expression) {
    std::optional<std::string> name;
    if (expression.type != ExpressionType::OPERATOR_TRY) {
        ForEachSubexpression(expression, [&](duckdb::Expression& node) {
            if (const auto* function = MatchFallibleFunction(node)) {
                name = function->name;
            }
        });
    }
    return name;
}

void MarkFallibleFunctions(duckdb::Expression& expression) {
    ForEachSubexpression(expression, [](duckdb::Expression& node) {
        if (auto* function = MatchFallibleFunction(node)) {
            function->errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
        }
    });
}

ExpressionPointer MakeTry(ExpressionPointer operand) {
    const auto type = operand->return_type;
    return MakeUnaryOperator(ExpressionType::OPERATOR_TRY, type, std::move(operand));
}

ExpressionPointer MakeFailureFlag(const duckdb::Expression& expression) {
    return MakeValueOrNull(MakeIsNull(MakeTry(MakeIsNull(expression.Copy()))),
                           MakeConstant(duckdb::Value::BOOLEAN(true)));
}

ExpressionPointer MakeFailureCheck(duckdb::ClientContext& context, ExpressionPointer failure_flag,
                                   const std::string& function_name) {
    // The message is part of the plan, so it cannot quote the value. error(NULL) returns NULL.
    auto message = MakeConstant(std::format(
        "an expression that calls {} failed on a local row; evaluate it on the local input alone to see the "
        "value, or enclose it in TRY(...)",
        function_name));
    auto argument = MakeValueOrNull(MakeIsNotNull(std::move(failure_flag)), std::move(message));
    return MakeIsNull(BindScalarCall(context, "error", MakeExpressionList(std::move(argument))));
}

bool IsConjunction(const duckdb::Expression& expression) {
    return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONJUNCTION;
}

bool IsCondition(const duckdb::Expression& child, const duckdb::Expression& parent, bool is_parent_condition) {
    if (const auto* choice = dynamic_cast<const duckdb::BoundCaseExpression*>(&parent)) {
        return std::ranges::any_of(choice->case_checks,
                                   [&](const auto& check) { return check.when_expr.get() == &child; });
    }
    return is_parent_condition && IsConjunction(parent);
}

ExpressionPointer MakeTrueOrFailedTest(const duckdb::Expression& predicate) {
    using enum duckdb::ExpressionType;
    auto is_true =
        MakeComparison(COMPARE_NOT_DISTINCT_FROM, predicate.Copy(), MakeConstant(duckdb::Value::BOOLEAN(true)));
    return MakeComparison(COMPARE_DISTINCT_FROM, MakeTry(std::move(is_true)),
                          MakeConstant(duckdb::Value::BOOLEAN(false)));
}

}  // namespace splitplan
