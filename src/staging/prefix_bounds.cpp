#include "staging/prefix_bounds.hpp"

#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <algorithm>

#include "base/fast_path_metrics.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {

duckdb::vector<duckdb::JoinCondition> DerivePrefixBounds(duckdb::ClientContext& context, const JoinSides& sides,
                                                         duckdb::Expression& predicate) {
    constexpr auto kFunctionNames = std::to_array<std::string_view>({"~~", "prefix", "starts_with", "^@"});
    auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&predicate);
    if (call == nullptr || std::ranges::count(kFunctionNames, call->function.name) == 0) {
        return {};
    }
    duckdb::Expression& text = *call->children[0];
    duckdb::Expression& pattern = *call->children[1];
    const auto text_side = sides.FindOnlySide(text);
    if (!text_side || sides.FindOnlySide(pattern) != 1 - *text_side || CanFail(text) || CanFail(pattern)) {
        return {};
    }
    CountFastPathUse("bound_prefix_joins");
    auto prefix = pattern.Copy();
    if (call->function.name == "~~") {
        prefix = BindScalarCall(context, "regexp_extract",
                                MakeExpressionList(std::move(prefix), MakeConstant(duckdb::Value("^[^%_]*"))));
    }
    const auto encode = [&](const duckdb::Expression& operand) {
        return BindScalarCall(context, "encode", MakeExpressionList(operand.Copy()));
    };
    // No UTF-8 string contains the byte 0xFF.
    auto end =
        BindScalarCall(context, "||", MakeExpressionList(encode(*prefix), MakeConstant(duckdb::Value::BLOB("\\xFF"))));
    duckdb::vector<duckdb::JoinCondition> bounds;
    const auto add_bound = [&](duckdb::ExpressionType comparison, ExpressionPointer bound) {
        bounds.push_back(text_side == kLeftSide ? MakeJoinCondition(comparison, encode(text), std::move(bound))
                                                : MakeJoinCondition(duckdb::FlipComparisonExpression(comparison),
                                                                    std::move(bound), encode(text)));
    };
    add_bound(duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO, encode(*prefix));
    add_bound(duckdb::ExpressionType::COMPARE_LESSTHAN, std::move(end));
    return bounds;
}

}  // namespace splitplan
