#include "plan/client_definitions.hpp"

#include <absl/base/no_destructor.h>
#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/function/cast/cast_function_set.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <ranges>

#include "plan/plan_codec.hpp"

namespace splitplan {
namespace {

using duckdb::CastFunctionSet;
using duckdb::LogicalType;
using CastBinders = duckdb::vector<duckdb::BindCastFunction>;

/// Returns DuckDB's default binder, followed by the registered ones in ascending precedence.
CastBinders& GetCastBinders(CastFunctionSet& casts);

/// DuckDB has no accessor for the registered casts. An explicit instantiation can name a private member.
template <CastBinders CastFunctionSet::* kMember>
struct CastBinderAccessor {
    friend CastBinders& GetCastBinders(CastFunctionSet& casts) { return casts.*kMember; }
};
template struct CastBinderAccessor<&CastFunctionSet::bind_functions>;

/// Returns a context of an instance like those that run plans in the cluster. Threads share it, so it is read-only.
duckdb::ClientContext& GetClusterContext() {
    constexpr uint64_t kMemoryLimitBytes = 64 << 20;
    static const absl::NoDestructor<duckdb::Connection> kConnection(*CreatePlanDatabase(kMemoryLimitBytes, ""));
    return *kConnection->context;
}

duckdb::optional_ptr<duckdb::CatalogEntry> FindFunction(duckdb::CatalogTransaction transaction,
                                                        const std::string& name) {
    return duckdb::Catalog::GetSystemCatalog(*transaction.db)
        .GetSchema(transaction, DEFAULT_SCHEMA)
        .GetEntry(transaction, duckdb::CatalogType::SCALAR_FUNCTION_ENTRY, name);
}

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

/// Returns nullopt if `context` uses DuckDB's default cast, and otherwise the class name of the registered cast's data.
/// Function addresses cannot be compared, because the client can be another copy of DuckDB.
std::optional<std::string> IdentifyRegisteredCast(duckdb::ClientContext& context, const LogicalType& source,
                                                  const LogicalType& target) {
    auto& casts = CastFunctionSet::Get(context);
    for (auto& binder : GetCastBinders(casts) | std::views::drop(1) | std::views::reverse) {
        duckdb::BindCastInput input(casts, binder.info.get(), &context);
        if (const auto cast = binder.function(input, source, target); cast.function != nullptr) {
            const auto* data = cast.cast_data.get();
            return data != nullptr ? typeid(*data).name() : "";
        }
    }
    return std::nullopt;
}

struct CastComparison final : duckdb::BindCastInfo {
    bool has_difference = false;
};

/// A binder that declines every default cast, so that DuckDB's default binder calls it again for the casts of child
/// types.
duckdb::BoundCastInfo CompareCast(duckdb::BindCastInput& input, const LogicalType& source, const LogicalType& target) {
    const auto client_cast = IdentifyRegisteredCast(*input.context, source, target);
    if (client_cast && client_cast != IdentifyRegisteredCast(GetClusterContext(), source, target)) {
        input.info->Cast<CastComparison>().has_difference = true;
    }
    // The default binder throws for some nested types between which a registered cast converts.
    return client_cast ? duckdb::DefaultCasts::NopCast : nullptr;
}

}  // namespace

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

duckdb::optional_ptr<duckdb::CatalogEntry> FindSystemFunction(duckdb::ClientContext& context, const std::string& name) {
    return FindFunction(duckdb::CatalogTransaction::GetSystemCatalogTransaction(context), name);
}

bool IsBuiltInFunction(duckdb::ClientContext& context, const std::string& name) {
    const auto system_transaction = duckdb::CatalogTransaction::GetSystemTransaction(*GetClusterContext().db);
    auto cluster_entry = FindFunction(system_transaction, name);
    auto client_entry = FindSystemFunction(context, name);
    // A connection adds or replaces an overload in a transaction of its own, and an extension in the system's.
    return cluster_entry && client_entry && client_entry->timestamp <= system_transaction.transaction_id &&
           CountOverloads(*client_entry) <= CountOverloads(*cluster_entry);
}

duckdb::BindCastFunction& GetDefaultCastBinder(CastFunctionSet& casts) { return GetCastBinders(casts).front(); }

bool IsBuiltInCast(duckdb::ClientContext& context, const LogicalType& source, const LogicalType& target) {
    CastFunctionSet casts;
    auto& binder = GetCastBinders(casts).emplace_back(CompareCast, duckdb::make_uniq<CastComparison>());
    duckdb::GetCastFunctionInput input(context);
    casts.GetCastFunction(source, target, input);
    return !binder.info->Cast<CastComparison>().has_difference;
}

}  // namespace splitplan
