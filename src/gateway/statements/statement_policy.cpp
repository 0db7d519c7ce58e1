#include "gateway/statements/statement_policy.hpp"

#include <duckdb/parser/statement/copy_statement.hpp>
#include <duckdb/parser/statement/create_statement.hpp>
#include <duckdb/parser/statement/drop_statement.hpp>
#include <duckdb/parser/statement/explain_statement.hpp>
#include <duckdb/parser/statement/multi_statement.hpp>
#include <duckdb/parser/statement/prepare_statement.hpp>

#include "gateway/protocol/sql_error.hpp"

namespace splitplan {

void RequirePermittedStatement(const duckdb::SQLStatement& statement) {
    using enum duckdb::StatementType;
    const auto refuse_if = [](bool is_refused, std::string_view description) {
        if (is_refused) {
            throw SqlError(sqlstate::kInsufficientPrivilege, "the gateway refuses {}; use `splitplan sql`",
                           description);
        }
    };
    switch (statement.type) {
        case SELECT_STATEMENT:
        case INSERT_STATEMENT:
        case UPDATE_STATEMENT:
        case DELETE_STATEMENT:
        case MERGE_INTO_STATEMENT:
        case ALTER_STATEMENT:
        case EXECUTE_STATEMENT:
        case CALL_STATEMENT:
        case SET_STATEMENT:
        case VACUUM_STATEMENT:
            return;
        case CREATE_STATEMENT:
            return refuse_if(statement.Cast<duckdb::CreateStatement>().info->type == duckdb::CatalogType::SECRET_ENTRY,
                             "CREATE SECRET");
        case DROP_STATEMENT:
            return refuse_if(statement.Cast<duckdb::DropStatement>().info->type == duckdb::CatalogType::SECRET_ENTRY,
                             "DROP SECRET");
        case COPY_STATEMENT:
            return refuse_if(!statement.Cast<duckdb::CopyStatement>().info->is_from, "COPY to a file");
        case EXPLAIN_STATEMENT:
            return RequirePermittedStatement(*statement.Cast<duckdb::ExplainStatement>().stmt);
        case PREPARE_STATEMENT:
            return RequirePermittedStatement(*statement.Cast<duckdb::PrepareStatement>().statement);
        case MULTI_STATEMENT:
            for (const auto& part : statement.Cast<duckdb::MultiStatement>().statements) {
                RequirePermittedStatement(*part);
            }
            return;
        default:
            return refuse_if(true, "a statement of type " + duckdb::StatementTypeToString(statement.type));
    }
}

}  // namespace splitplan
