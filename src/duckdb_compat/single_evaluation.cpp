#include "duckdb_compat/single_evaluation.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>

namespace splitplan {

ExpressionPointer AddArgument(ExpressionList& arguments, ExpressionPointer argument) {
    arguments.push_back(std::move(argument));
    // Index 0 is the list's element.
    return duckdb::make_uniq<duckdb::BoundReferenceExpression>(arguments.back()->return_type, arguments.size());
}

ExpressionPointer EvaluateOnce(duckdb::ClientContext& context, ExpressionList arguments, ExpressionPointer body) {
    const auto list_type = duckdb::LogicalType::LIST(body->return_type);
    auto function = duckdb::Catalog::GetSystemCatalog(context)
                        .GetEntry<duckdb::ScalarFunctionCatalogEntry>(context, DEFAULT_SCHEMA, "list_transform")
                        .functions.GetFunctionByOffset(0);
    function.return_type = list_type;
    if (body->CanThrow()) {
        function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    }
    arguments.insert(arguments.begin(), MakeConstant(duckdb::Value::LIST({duckdb::Value::BOOLEAN(true)})));
    ExpressionPointer list = duckdb::make_uniq<duckdb::BoundFunctionExpression>(
        list_type, std::move(function), std::move(arguments),
        duckdb::make_uniq<duckdb::ListLambdaBindData>(list_type, std::move(body)));
    return BindScalarCall(context, "list_extract",
                          MakeExpressionList(std::move(list), MakeConstant(duckdb::Value::BIGINT(1))));
}

}  // namespace splitplan
