#include "plan/validation/compression_functions.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "plan/validation/expression_validation.hpp"

namespace splitplan {
namespace {

/// The least significant byte of a compressed string of two or more bytes is its length.
void CheckStringLengths(duckdb::DataChunk& arguments) {
    const auto width = duckdb::GetTypeIdSize(arguments.data[0].GetType().InternalType());
    duckdb::UnifiedVectorFormat strings;
    arguments.data[0].ToUnifiedFormat(arguments.size(), strings);
    for (size_t row = 0; width > 1 && row < arguments.size(); ++row) {
        const auto index = strings.sel->get_index(row);
        if (strings.validity.RowIsValid(index) && strings.data[index * width] >= width) {
            throw duckdb::InvalidInputException("a compressed string is longer than its %d bytes", width);
        }
    }
}

void RebindCall(duckdb::ClientContext& context, duckdb::BoundFunctionExpression& call) {
    auto& entry = duckdb::Catalog::GetSystemCatalog(context).GetEntry<duckdb::ScalarFunctionCatalogEntry>(
        context, DEFAULT_SCHEMA, call.function.name);
    call.function = entry.functions.GetFunctionByArguments(context, call.function.arguments);
    ValidateArguments(call.function, call.children);
    RequireSameLayout(call.return_type, call.function.return_type);
    if (call.return_type.InternalType() == duckdb::PhysicalType::VARCHAR) {
        call.function.function = [decompress = call.function.function](duckdb::DataChunk& arguments,
                                                                       duckdb::ExpressionState& state,
                                                                       duckdb::Vector& result) {
            CheckStringLengths(arguments);
            decompress(arguments, state, result);
        };
    }
}

}  // namespace

bool IsCompressionFunction(std::string_view name) {
    return name.starts_with("__internal_compress_") || name.starts_with("__internal_decompress_");
}

void RebindCompressionFunctions(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        VisitExpressions(node, [&](duckdb::Expression& expression) {
            auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
            if (call != nullptr && IsCompressionFunction(call->function.name)) {
                RebindCall(context, *call);
            }
        });
    });
}

}  // namespace splitplan
