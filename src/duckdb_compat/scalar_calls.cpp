#include "duckdb_compat/scalar_calls.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <format>
#include "duckdb_compat/single_evaluation.hpp"
#include "plan/determinism.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::BoundFunctionExpression;
using duckdb::LogicalTypeId;

bool CanBePercent(duckdb::ClientContext& context, const duckdb::Expression& escape) {
    duckdb::Value constant;
    return !escape.IsFoldable() || !duckdb::ExpressionExecutor::TryEvaluateScalar(context, escape, constant) ||
           constant.ToString() == "%";
}

ExpressionPointer ReplacePercentEscape(duckdb::ClientContext& context, const BoundFunctionExpression& call) {
    auto result = call.Copy();
    auto& pattern = result->Cast<BoundFunctionExpression>().children[1];
    auto& escape = result->Cast<BoundFunctionExpression>().children[2];
    const auto replace_if_percent = [&](ExpressionPointer& argument, ExpressionPointer replacement) {
        if (!escape->IsFoldable()) {
            auto is_percent = MakeComparison(duckdb::ExpressionType::COMPARE_EQUAL, escape->Copy(), MakeConstant("%"));
            replacement = duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(is_percent), std::move(replacement),
                                                                         std::move(argument));
        }
        argument = std::move(replacement);
    };
    replace_if_percent(pattern, BindScalarCall(context, "regexp_replace",
                                               MakeExpressionList(pattern->Copy(), MakeConstant(R"(%(.?)|(\\))"),
                                                                  MakeConstant(R"(\\\1\2)"), MakeConstant("gs"))));
    replace_if_percent(escape, MakeConstant("\\"));
    return result;
}

/// Returns `function_name(time)` as a BIGINT, which is the type of date_part if its part is not constant.
ExpressionPointer MakeWholePart(duckdb::ClientContext& context, const std::string& function_name,
                                const duckdb::Expression& time) {
    const auto cast_to_integer = [&](ExpressionPointer number) {
        return duckdb::BoundCastExpression::AddCastToType(context, std::move(number), LogicalTypeId::BIGINT);
    };
    auto value = BindScalarCall(context, function_name, MakeExpressionList(time.Copy()));
    auto has_fraction = MakeComparison(duckdb::ExpressionType::COMPARE_NOTEQUAL, value->Copy(),
                                       BindScalarCall(context, "trunc", MakeExpressionList(value->Copy())));
    const auto message =
        std::format("date_part returns BIGINT if its part is not constant, but {0} has a fraction; call {0}() instead",
                    function_name);
    auto failure = BindScalarCall(context, "error", MakeExpressionList(MakeConstant(message)));
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(has_fraction), cast_to_integer(std::move(failure)),
                                                          cast_to_integer(std::move(value)));
}

ExpressionPointer AddFractionalParts(duckdb::ClientContext& context, const BoundFunctionExpression& call) {
    auto result = call.Copy();
    for (const auto& [part_name, function_name] :
         {std::pair("epoch", "epoch"), {"julian", "julian"}, {"jd", "julian"}}) {
        auto is_part = MakeComparison(duckdb::ExpressionType::COMPARE_EQUAL,
                                      BindScalarCall(context, "lower", MakeExpressionList(call.children[0]->Copy())),
                                      MakeConstant(part_name));
        result = duckdb::make_uniq<duckdb::BoundCaseExpression>(
            std::move(is_part), MakeWholePart(context, function_name, *call.children[1]), std::move(result));
    }
    return result;
}

void RewriteCall(duckdb::ClientContext& context, ExpressionPointer& expression) {
    auto* call = dynamic_cast<BoundFunctionExpression*>(expression.get());
    if (call == nullptr) {
        return;
    }
    // `rewrite` copies the arguments.
    const auto apply_rewrite = [&](const auto& rewrite) {
        if (!IsVolatile(*call)) {
            return rewrite(context, *call);
        }
        ExpressionList arguments;
        for (auto& child : call->children) {
            child = AddArgument(arguments, std::move(child));
        }
        auto result = EvaluateOnce(context, std::move(arguments), rewrite(context, *call));
        result->SetQueryLocation(call->GetQueryLocation());
        return result;
    };
    const std::string& name = call->function.name;
    if (name.ends_with("like_escape") && call->children.size() == 3 && CanBePercent(context, *call->children[2])) {
        expression = apply_rewrite(ReplacePercentEscape);
    } else if ((name == "date_part" || name == "datepart") && call->children.size() == 2 &&
               call->return_type.id() == LogicalTypeId::BIGINT &&
               call->children[1]->return_type.id() == LogicalTypeId::TIMESTAMP_TZ && !call->children[0]->IsFoldable()) {
        expression = apply_rewrite(AddFractionalParts);
    }
}

}  // namespace

void RewriteScalarCalls(const PassContext& context, OperatorPointer& plan) {
    RewriteSubexpressions(*plan, std::bind_front(RewriteCall, std::ref(context.client)));
}

}  // namespace splitplan
