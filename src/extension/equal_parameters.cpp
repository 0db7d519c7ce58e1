#include "extension/equal_parameters.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator_extension.hpp>
#include <duckdb/planner/planner.hpp>

#include "base/error.hpp"
#include "duckdb_compat/variable_binding.hpp"
#include "extension/connection_state.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

bool IsExecuting(duckdb::ClientContext& context) {
    return context.transaction.GetActiveQuery() != duckdb::MAXIMUM_QUERY_ID;
}

/// A literal interval or signed zero is bound as a call or a cast, so such a constant is usually a parameter.
bool HasAmbiguousConstant(duckdb::Expression& call) {
    bool has_constant = false;
    ForEachSubexpression(call, [&](const duckdb::Expression& node) {
        const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&node);
        has_constant = has_constant || (constant != nullptr && CanEqualOtherValue(constant->value));
    });
    return has_constant;
}

/// Returns true if an aggregate with such a constant has several references.
bool CanHaveMergedAggregates(duckdb::LogicalOperator& plan) {
    duckdb::column_binding_map_t<size_t> reference_counts;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node);
        for (size_t index = 0; aggregate != nullptr && index < node.expressions.size(); ++index) {
            if (HasAmbiguousConstant(*node.expressions[index])) {
                reference_counts[{aggregate->aggregate_index, index}] = 0;
            }
        }
    });
    if (reference_counts.empty()) {
        return false;
    }
    bool is_repeated = false;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        VisitExpressions(node, [&](duckdb::Expression& expression) {
            if (const auto column = GetReferencedBinding(expression); column && reference_counts.contains(*column)) {
                is_repeated = ++reference_counts[*column] > 1 || is_repeated;
            }
        });
    });
    return is_repeated;
}

class BinderErrorHandler final : public duckdb::OperatorExtension {
public:
    BinderErrorHandler() {
        Bind = [](duckdb::ClientContext& context, duckdb::Binder& binder, duckdb::OperatorExtensionInfo*,
                  duckdb::SQLStatement&) { return EqualParameters::Get(context)->BindStatement(context, binder); };
    }

    std::string GetName() override { return "splitplan_equal_parameters"; }

    duckdb::unique_ptr<duckdb::LogicalExtensionOperator> Deserialize(duckdb::Deserializer& deserializer) override {
        throw Error(ErrorCode::kInvalidPlan, "the extension {} has no operator", GetName());
    }
};

}  // namespace

duckdb::shared_ptr<EqualParameters> EqualParameters::Get(duckdb::ClientContext& context) {
    return context.registered_state->GetOrCreate<EqualParameters>("splitplan_equal_parameters");
}

void EqualParameters::InspectBoundPlan(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    if (IsExecuting(context) && ConnectionState::Get(context)->CanRebind() && CanHaveMergedAggregates(plan)) {
        throw Error(ErrorCode::kSchemaChanged, "the parameters of an aggregate must be checked");
    }
}

duckdb::RebindQueryInfo EqualParameters::OnPlanningError(duckdb::ClientContext& context,
                                                         duckdb::SQLStatement& statement, duckdb::ErrorData& error) {
    statement_ = IsExecuting(context) && statement.named_param_map.size() > 1 ? statement.Copy() : nullptr;
    planning_error_ = std::current_exception();
    return duckdb::RebindQueryInfo::DO_NOT_REBIND;  // ConnectionState decides.
}

void EqualParameters::QueryEnd() {
    statement_.reset();
    planning_error_ = nullptr;
    is_interrupted_ = false;
}

void EqualParameters::InterruptBinding() {
    // Other states can bind statements of their own while DuckDB handles the error of the first attempt.
    if (statement_ && std::current_exception() != planning_error_) {
        is_interrupted_ = true;
        throw duckdb::BinderException("the statement must be bound with separated parameters");
    }
}

duckdb::BoundStatement EqualParameters::BindStatement(duckdb::ClientContext& context, duckdb::Binder& binder) {
    if (!std::exchange(is_interrupted_, false)) {
        return {};
    }
    duckdb::Planner planner(context);
    planner.parameter_data = binder.parameters->GetParameterData();
    SeparateEqualParameters(&planner.parameter_data);
    planner.CreatePlan(std::move(statement_));
    if (!planner.properties.bound_all_parameters || !planner.value_map.empty()) {
        throw duckdb::InvalidInputException("a parameter of the statement has no value");
    }
    binder.GetStatementProperties() = planner.properties;
    // The optimizer takes its table indexes from `binder`.
    for (const auto last_index = planner.binder->GenerateTableIndex(); binder.GenerateTableIndex() < last_index;) {
    }
    return {.plan = std::move(planner.plan), .types = planner.types, .names = planner.names};
}

void RegisterEqualParameters(duckdb::DatabaseInstance& database) {
    duckdb::DBConfig::GetConfig(database).operator_extensions.push_back(duckdb::make_uniq<BinderErrorHandler>());
}

}  // namespace splitplan
