// Makes C++ functions callable from the SQL of a session. A NULL argument gives NULL. Registration is idempotent.
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/parsed_data/create_scalar_function_info.hpp>

#include "ingest/ingest_session.hpp"

namespace splitplan {

/// `Function` has one or two parameters, which are the physical types of `argument_types`. It returns std::string for
/// VARCHAR.
template <auto Function>
void RegisterSqlFunction(IngestSession& session, const std::string& name,
                         duckdb::vector<duckdb::LogicalType> argument_types, duckdb::LogicalTypeId result_type) {
    const auto execute_function = [](duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
        [&]<typename Result, typename... Parameters>(Result (*)(Parameters...)) {
            const auto call_function = [&](Parameters... values) {
                if constexpr (std::is_same_v<Result, std::string>) {
                    return duckdb::StringVector::AddString(result, Function(values...));
                } else {
                    return Function(values...);
                }
            };
            using Element = std::invoke_result_t<decltype(call_function), Parameters...>;
            if constexpr (sizeof...(Parameters) == 1) {
                duckdb::UnaryExecutor::Execute<Parameters..., Element>(arguments.data[0], result, arguments.size(),
                                                                       call_function);
            } else {
                duckdb::BinaryExecutor::Execute<Parameters..., Element>(arguments.data[0], arguments.data[1], result,
                                                                        arguments.size(), call_function);
            }
        }(Function);
    };
    duckdb::CreateScalarFunctionInfo definition(
        duckdb::ScalarFunction(name, std::move(argument_types), result_type, execute_function));
    definition.on_conflict = duckdb::OnCreateConflict::IGNORE_ON_CONFLICT;
    duckdb::ExtensionLoader(*session.GetDatabase().instance, "splitplan").RegisterFunction(std::move(definition));
}

}  // namespace splitplan
