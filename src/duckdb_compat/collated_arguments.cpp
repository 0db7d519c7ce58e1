#include "duckdb_compat/collated_arguments.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>

#include <utility>

#include "plan/plan_builder.hpp"

namespace splitplan {
namespace {

struct OriginalBinder final : duckdb::AggregateFunctionInfo {
    duckdb::bind_aggregate_function_t bind = nullptr;
};

duckdb::unique_ptr<duckdb::FunctionData> BindWithCollationTag(duckdb::ClientContext& context,
                                                              duckdb::AggregateFunction& function,
                                                              ExpressionList& arguments) {
    auto& argument = arguments[0];
    if (const auto collation = duckdb::StringType::GetCollation(argument->return_type); !collation.empty()) {
        argument = MakeValueOrNull(MakeIsNotNull(MakeConstant(collation)), std::move(argument));
    }
    function.bind = function.function_info->Cast<OriginalBinder>().bind;
    function.function_info.reset();
    return function.bind != nullptr ? function.bind(context, function, arguments) : nullptr;
}

}  // namespace

void RegisterCollationTags(duckdb::DatabaseInstance& database) {
    const auto transaction = duckdb::CatalogTransaction::GetSystemTransaction(database);
    auto& schema = duckdb::Catalog::GetSystemCatalog(database).GetSchema(transaction, DEFAULT_SCHEMA);
    for (const char* name : {"count", "list", "array_agg", "string_agg", "group_concat", "listagg"}) {
        auto entry = schema.GetEntry(transaction, duckdb::CatalogType::AGGREGATE_FUNCTION_ENTRY, name);
        if (!entry) {
            continue;
        }
        for (auto& overload : entry->Cast<duckdb::AggregateFunctionCatalogEntry>().functions.functions) {
            if (!overload.arguments.empty() && !overload.function_info) {
                auto original = duckdb::make_shared_ptr<OriginalBinder>();
                original->bind = std::exchange(overload.bind, BindWithCollationTag);
                overload.function_info = std::move(original);
            }
        }
    }
}

}  // namespace splitplan
