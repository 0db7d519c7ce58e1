#include "duckdb_compat/variable_binding.hpp"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <algorithm>
#include <atomic>
#include <unordered_map>

#include "plan/plan_builder.hpp"

namespace splitplan {
namespace {

/// DuckDB's callback, which is the same for all instances.
std::atomic<duckdb::function_bind_expression_t>& GetOriginalCallback() {
    static std::atomic<duckdb::function_bind_expression_t> callback;
    return callback;
}

/// Returns a value with the text of `value` in its content or its type, which a cast to the type of `value` restores.
std::optional<duckdb::Value> FindDistinctForm(const duckdb::Value& value) {
    const std::string text = value.ToString();
    duckdb::Value parsed(text);
    // Text does not name the member of a UNION.
    if (!duckdb::TypeVisitor::Contains(value.type(), duckdb::LogicalTypeId::UNION) &&
        parsed.DefaultTryCastAs(value.type()) && parsed.ToString() == text &&
        duckdb::Value::NotDistinctFrom(parsed, value)) {
        return duckdb::Value(text);
    }
    // DuckDB casts between aliases of nested types only.
    if (!value.type().IsNested()) {
        return std::nullopt;
    }
    duckdb::LogicalType type = value.type().DeepCopy();
    type.SetAlias(text);
    duckdb::Value labelled = value;
    labelled.Reinterpret(type);
    return labelled;
}

ExpressionPointer BindVariable(duckdb::FunctionBindExpressionInput& input) {
    auto constant = GetOriginalCallback().load()(input);
    const duckdb::Value& value = constant->Cast<duckdb::BoundConstantExpression>().value;
    if (!CanEqualOtherValue(value)) {
        return constant;
    }
    auto tag = MakeIsNotNull(MakeConstant(value.ToString()));
    return MakeValueOrNull(std::move(tag), std::move(constant));
}

}  // namespace

bool CanEqualOtherValue(const duckdb::Value& value) {
    const duckdb::LogicalType& type = value.type();
    return !value.IsNull() && (duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::INTERVAL) ||
                               (duckdb::TypeVisitor::Contains(type, std::mem_fn(&duckdb::LogicalType::IsFloating)) &&
                                value.ToString().find("0.0") != std::string::npos));
}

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
            const duckdb::Value& value = parameter->GetValue();
            if (auto distinct_form = CanEqualOtherValue(value) ? FindDistinctForm(value) : std::nullopt) {
                parameter->SetValue(*std::move(distinct_form));  // The binder casts it to return_type.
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
