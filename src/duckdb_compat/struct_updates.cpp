#include "duckdb_compat/struct_updates.hpp"

#include <duckdb/function/scalar/struct_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <algorithm>

#include "plan/determinism.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

duckdb::BoundFunctionExpression* MatchCall(duckdb::Expression& expression, std::string_view function_name) {
    auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
    return call != nullptr && call->function.name == function_name ? call : nullptr;
}

ExpressionPointer ExtractField(duckdb::ClientContext& context, duckdb::Expression& source, size_t field_index) {
    // Without this case, the size of nested updates would be exponential in their depth.
    if (const auto* pack = MatchCall(source, "struct_pack")) {
        return pack->children[field_index]->Copy();
    }
    auto position = MakeConstant(duckdb::Value::BIGINT(static_cast<int64_t>(field_index) + 1));
    return BindScalarCall(context, "struct_extract_at", MakeExpressionList(source.Copy(), std::move(position)));
}

void RewriteStructUpdate(duckdb::ClientContext& context, duckdb::Expression& expression) {
    auto* call = MatchCall(expression, "struct_update");
    if (call == nullptr || IsVolatile(*call->children[0])) {
        return;
    }
    const auto arguments = std::exchange(call->children, {});
    RewriteStructUpdate(context, *arguments[0]);
    for (const auto& [name, type] : duckdb::StructType::GetChildTypes(call->return_type)) {
        const auto update = std::find_if(arguments.begin() + 1, arguments.end(), [&](const auto& argument) {
            return duckdb::StringUtil::CIEquals(argument->alias, name);
        });
        call->children.push_back(update != arguments.end()
                                     ? (*update)->Copy()
                                     : ExtractField(context, *arguments[0], call->children.size()));
        call->children.back()->alias = name;
    }
    // Both functions' bind data is the return type.
    call->function = duckdb::StructPackFun::GetFunction();
}

}  // namespace

void RewriteStructUpdates(const PassContext& context, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node,
                             [&](duckdb::Expression& expression) { RewriteStructUpdate(context.client, expression); });
    });
}

}  // namespace splitplan
