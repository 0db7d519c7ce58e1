#include "extension/variable_binding.hpp"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <algorithm>
#include <atomic>
#include <unordered_map>

#include "planner/plan_builder.hpp"

namespace splitplan {
namespace {

/// DuckDB's callback, which is the same for all instances.
std::atomic<duckdb::function_bind_expression_t>& GetOriginalCallback() {
    static std::atomic<duckdb::function_bind_expression_t> callback;
    return callback;
}

/// Returns the text of `value` if it can equal a value with another text, and a cast of that text restores it.
std::optional<std::string> FindDistinguishingText(const duckdb::Value& value) {
    const duckdb::LogicalType& type = value.type();
    const bool has_interval = duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::INTERVAL);
    // Text does not name the member of a UNION.
    if (value.IsNull() || duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::UNION) ||
        (!has_interval && !duckdb::TypeVisitor::Contains(type, std::mem_fn(&duckdb::LogicalType::IsFloating)))) {
        return std::nullopt;
    }
    std::string text = value.ToString();
    if (!has_interval && text != "0.0" && text.find("-0.0") == std::string::npos) {
        return std::nullopt;
    }
    // The text of an extreme interval cannot be parsed.
    duckdb::Value parsed(text);
    const bool is_restored =
        parsed.DefaultTryCastAs(type) && parsed.ToString() == text && duckdb::Value::NotDistinctFrom(parsed, value);
    return is_restored ? std::optional(std::move(text)) : std::nullopt;
}

ExpressionPointer BindVariable(duckdb::FunctionBindExpressionInput& input) {
    auto constant = GetOriginalCallback().load()(input);
    const auto text = FindDistinguishingText(constant->Cast<duckdb::BoundConstantExpression>().value);
    return text ? duckdb::BoundCastExpression::AddCastToType(input.context, MakeConstant(*text), constant->return_type)
                : std::move(constant);
}

}  // namespace

bool SeparateEqualParameters(duckdb::optional_ptr<ParameterValues> parameters) {
    if (!parameters) {
        return false;
    }
    std::unordered_map<duckdb::hash_t, std::vector<duckdb::BoundParameterData*>> parameters_by_hash;
    for (auto& [name, parameter] : *parameters) {
        parameters_by_hash[parameter.GetValue().Hash()].push_back(&parameter);
    }
    bool has_changed = false;
    for (const auto& [hash, group] : parameters_by_hash) {
        const auto has_other_text = [&](const duckdb::BoundParameterData* parameter) {
            return parameter->GetValue().ToString() != group[0]->GetValue().ToString();
        };
        if (std::none_of(group.begin() + 1, group.end(), has_other_text)) {
            continue;
        }
        for (duckdb::BoundParameterData* parameter : group) {
            if (const auto text = FindDistinguishingText(parameter->GetValue())) {
                parameter->SetValue(*text);  // The binder casts it to return_type.
                has_changed = true;
            }
        }
    }
    return has_changed;
}

void CorrectVariableBinding(duckdb::ExtensionLoader& loader) {
    for (duckdb::ScalarFunction& function : loader.GetFunction("getvariable").functions.functions) {
        GetOriginalCallback() = std::exchange(function.bind_expression, BindVariable);
    }
}

}  // namespace splitplan
