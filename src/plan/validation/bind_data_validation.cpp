#include "plan/validation/bind_data_validation.hpp"

#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "bridge/column_layout.hpp"
#include "plan/subexpressions.hpp"
#include "plan/validation/expression_validation.hpp"
#include "plan/validation/plan_requirement.hpp"

namespace splitplan {
namespace {

using duckdb::BoundFunctionExpression;
using duckdb::LogicalType;

/// The bind data's class is private to DuckDB, so this reads its serialized fields.
ExpressionPointer ReadListAggregate(duckdb::ClientContext& context, const BoundFunctionExpression& call) {
    duckdb::MemoryStream stream;
    duckdb::BinarySerializer serializer(stream);
    serializer.Begin();
    call.function.serialize(serializer, call.bind_info.get(), call.function);
    serializer.End();
    stream.Rewind();

    duckdb::BinaryDeserializer deserializer(stream);
    deserializer.Set<duckdb::ClientContext&>(context);
    deserializer.Begin();
    struct BindData {
        ExpressionPointer aggregate;

        static duckdb::unique_ptr<BindData> Deserialize(duckdb::Deserializer& fields) {
            fields.ReadProperty<LogicalType>(1, "stype");
            return duckdb::make_uniq<BindData>(fields.ReadProperty<ExpressionPointer>(2, "aggr_expr"));
        }
    };
    const auto data = deserializer.ReadPropertyWithDefault<duckdb::unique_ptr<BindData>>(100, "bind_data");
    return data ? std::move(data->aggregate) : nullptr;
}

void ValidateListAggregate(duckdb::ClientContext& context, const BoundFunctionExpression& call) {
    const LogicalType& list_type = call.children[0]->return_type;
    if (list_type.id() == duckdb::LogicalTypeId::SQLNULL) {
        return;
    }
    const auto aggregate = ReadListAggregate(context, call);
    RequirePlan(aggregate != nullptr, "list_aggregate has no aggregate");
    ValidateCall(*aggregate, duckdb::ExpressionClass::BOUND_AGGREGATE, {});
    const auto& arguments = aggregate->Cast<duckdb::BoundAggregateExpression>().children;
    RequirePlan(arguments.size() == 1, "the aggregate of list_aggregate has a wrong number of arguments");
    RequireSameLayout(list_type, LogicalType::LIST(arguments[0]->return_type));
    RequireSameLayout(call.return_type, aggregate->return_type);
}

void ValidateLambdaResult(const BoundFunctionExpression& call, const LogicalType& body_type) {
    if (call.function.name.ends_with("filter")) {
        RequireSameLayout(call.return_type, call.children[0]->return_type);
    } else {
        RequireSameLayout(call.return_type,
                          call.function.name.ends_with("reduce") ? body_type : LogicalType::LIST(body_type));
    }
}

/// The fields of the result must be `field_types`, followed by the arguments from `first_argument_index` on.
void ValidateFields(const BoundFunctionExpression& call, std::vector<LogicalType> field_types,
                    size_t first_argument_index) {
    for (size_t index = first_argument_index; index < call.children.size(); ++index) {
        field_types.push_back(call.children[index]->return_type);
    }
    duckdb::child_list_t<LogicalType> fields;
    for (const auto& type : field_types) {
        fields.emplace_back("", type);
    }
    RequireSameLayout(call.return_type, LogicalType::STRUCT(std::move(fields)));
}

void ValidateCallData(duckdb::ClientContext& context, const BoundFunctionExpression& call) {
    const std::string& name = call.function.name;
    const auto* lambda = dynamic_cast<const duckdb::ListLambdaBindData*>(call.bind_info.get());
    if (lambda != nullptr && lambda->lambda_expr) {
        ValidateLambdaResult(call, lambda->lambda_expr->return_type);
    } else if (name == "struct_pack" || name == "row") {
        ValidateFields(call, {}, 0);
    } else if (name == "struct_insert") {
        ValidateFields(call, GetChildTypes(call.children[0]->return_type), 1);
    } else if (name == "union_value") {
        ValidateFields(call, {duckdb::LogicalTypeId::UTINYINT}, 0);
    } else if (name.ends_with("aggregate") || name.ends_with("_aggr")) {
        ValidateListAggregate(context, call);
    }
}

}  // namespace

void ValidateBindData(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node, [&](const duckdb::Expression& expression) {
            if (expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
                ValidateCallData(context, expression.Cast<BoundFunctionExpression>());
            }
        });
    });
}

}  // namespace splitplan
