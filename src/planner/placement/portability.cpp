#include "planner/placement/portability.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <unordered_map>

#include "planner/placement/subexpressions.hpp"
#include "planner/plan_codec.hpp"
#include "planner/validation/allow_list.hpp"

namespace splitplan {
namespace {

/// Returns 0 for a macro.
size_t CountOverloads(duckdb::CatalogEntry& entry) {
    switch (entry.type) {
        case duckdb::CatalogType::SCALAR_FUNCTION_ENTRY:
            return entry.Cast<duckdb::ScalarFunctionCatalogEntry>().functions.Size();
        case duckdb::CatalogType::AGGREGATE_FUNCTION_ENTRY:
            return entry.Cast<duckdb::AggregateFunctionCatalogEntry>().functions.Size();
        default:
            return 0;
    }
}

/// Returns the overload count of each function of the instances that run plans in the cluster.
std::unordered_map<std::string, size_t> ListClusterFunctions() {
    constexpr uint64_t kMemoryLimitBytes = 64 << 20;
    const auto database = CreatePlanDatabase(kMemoryLimitBytes, "");
    auto& instance = *database->instance;
    std::unordered_map<std::string, size_t> overload_counts;
    duckdb::Catalog::GetSystemCatalog(instance)
        .GetSchema(duckdb::CatalogTransaction::GetSystemTransaction(instance), DEFAULT_SCHEMA)
        .Scan(duckdb::CatalogType::SCALAR_FUNCTION_ENTRY,
              [&](duckdb::CatalogEntry& entry) { overload_counts[entry.name] = CountOverloads(entry); });
    return overload_counts;
}

bool IsClusterFunction(duckdb::ClientContext& context, const duckdb::BaseScalarFunction& function) {
    if (!IsAllowedFunction(function.name)) {
        return false;
    }
    static const auto kOverloadCounts = ListClusterFunctions();
    const auto overload_count = kOverloadCounts.find(function.name);
    if (overload_count == kOverloadCounts.end()) {
        return false;
    }
    // A user-defined function can overload a built-in name.
    auto& schema = duckdb::Catalog::GetSystemCatalog(context).GetSchema(context, DEFAULT_SCHEMA);
    auto entry = schema.GetEntry(schema.GetCatalogTransaction(context), duckdb::CatalogType::SCALAR_FUNCTION_ENTRY,
                                 function.name);
    return entry && CountOverloads(*entry) <= overload_count->second;
}

const duckdb::BaseScalarFunction* FindCalledFunction(const duckdb::Expression& expression) {
    switch (expression.GetExpressionClass()) {
        case duckdb::ExpressionClass::BOUND_FUNCTION:
            return &expression.Cast<duckdb::BoundFunctionExpression>().function;
        case duckdb::ExpressionClass::BOUND_AGGREGATE:
            return &expression.Cast<duckdb::BoundAggregateExpression>().function;
        case duckdb::ExpressionClass::BOUND_WINDOW:
            return expression.Cast<duckdb::BoundWindowExpression>().aggregate.get();
        default:
            return nullptr;
    }
}

}  // namespace

std::optional<std::string> FindClientOnlyFunction(duckdb::ClientContext& context, duckdb::Expression& expression) {
    std::optional<std::string> name;
    ForEachSubexpression(expression, [&](duckdb::Expression& subexpression) {
        const auto* function = FindCalledFunction(subexpression);
        if (function != nullptr && !IsClusterFunction(context, *function)) {
            name = function->name;
        }
    });
    return name;
}

std::optional<std::string> FindLocalReason(duckdb::ClientContext& context, duckdb::LogicalOperator& node) {
    if (!IsAllowedOperator(node.type)) {
        return node.GetName() + " runs only on the client";
    }
    std::optional<std::string> reason;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(node, [&](duckdb::unique_ptr<duckdb::Expression>* expression) {
        if (const auto name = FindClientOnlyFunction(context, **expression)) {
            reason = node.GetName() + " calls the client-only function " + *name;
        }
    });
    return reason;
}

}  // namespace splitplan
