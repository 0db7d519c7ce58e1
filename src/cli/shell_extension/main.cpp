// A DuckDB extension with which `splitplan sql -c` skips loading the main extension and connecting to the cluster if
// the statement reads only local files. It links only DuckDB. See journal/shell-startup.md.
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/common/file_system.hpp>
#include <duckdb/function/pragma_function.hpp>
#include <duckdb/function/table/read_csv.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/expression/subquery_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/copy_statement.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

#include <filesystem>

#include "cli/shell_extension/exit_status.hpp"
#include "extension/file_cache/dialect_hint.hpp"

namespace splitplan {
namespace {

using duckdb::ParsedExpressionIterator;

constexpr auto kFileReaderNames =
    std::to_array<std::string_view>({"read_csv", "read_csv_auto", "read_parquet", "read_json", "read_json_auto"});

/// Classifies the table references of one query.
class TableClassifier {
public:
    explicit TableClassifier(duckdb::QueryNode& query) : query_(query) { VisitQuery(query); }

    /// False for a query without tables, because `SELECT 1` is the conventional test of a connection.
    [[nodiscard]] bool ReadsOnlyFiles() const { return has_file_ && !has_other_table_; }

private:
    void VisitQuery(duckdb::QueryNode& query) {
        ParsedExpressionIterator::EnumerateQueryNodeChildren(
            query, [this](auto& expression) { VisitExpression(*expression); },
            [this](const duckdb::TableRef& table) { has_other_table_ |= !IsLocalTable(table); });
    }

    void VisitExpression(const duckdb::ParsedExpression& expression) {
        if (expression.GetExpressionClass() == duckdb::ExpressionClass::SUBQUERY) {
            VisitQuery(*expression.Cast<duckdb::SubqueryExpression>().subquery->node);
        }
        ParsedExpressionIterator::EnumerateChildren(
            expression, [this](const duckdb::ParsedExpression& child) { VisitExpression(child); });
    }

    bool IsLocalTable(const duckdb::TableRef& table) {
        if (table.type == duckdb::TableReferenceType::BASE_TABLE) {
            const auto& base_table = table.Cast<duckdb::BaseTableRef>();
            return base_table.schema_name.empty() &&
                   (query_.cte_map.map.contains(base_table.table_name) || TryRecordFile(base_table.table_name));
        }
        if (table.type == duckdb::TableReferenceType::TABLE_FUNCTION) {
            const auto* call =
                dynamic_cast<const duckdb::FunctionExpression*>(table.Cast<duckdb::TableFunctionRef>().function.get());
            if (call == nullptr || call->children.empty() ||
                std::ranges::count(kFileReaderNames, call->function_name) == 0) {
                return false;
            }
            const auto* path = dynamic_cast<const duckdb::ConstantExpression*>(call->children[0].get());
            return path != nullptr && TryRecordFile(path->value.ToString());
        }
        return table.type != duckdb::TableReferenceType::SHOW_REF;
    }

    /// A pipe does not count, because a second shell could not read it again.
    bool TryRecordFile(const std::string& path) {
        std::error_code ignored_error;
        const bool is_file = duckdb::FileSystem::HasGlob(path) || std::filesystem::is_regular_file(path, ignored_error);
        has_file_ |= is_file;
        return is_file;
    }

    const duckdb::QueryNode& query_;
    bool has_file_ = false;
    bool has_other_table_ = false;
};

/// Returns whether `sql` is one query, or one COPY of a query, whose tables are all local files.
bool IsLocalStatement(const std::string& sql) {
    try {
        duckdb::Parser parser;
        parser.ParseQuery(sql);
        const auto* statement = parser.statements.size() == 1 ? parser.statements[0].get() : nullptr;
        if (const auto* select = dynamic_cast<const duckdb::SelectStatement*>(statement)) {
            return TableClassifier(*select->node).ReadsOnlyFiles();
        }
        const auto* copy = dynamic_cast<const duckdb::CopyStatement*>(statement);
        return copy != nullptr && copy->info->select_statement &&
               TableClassifier(*copy->info->select_statement).ReadsOnlyFiles();
    } catch (const duckdb::Exception&) {
        return false;
    }
}

/// The main extension can have a name that the statement failed to bind, or explain why a CSV file cannot be read.
class PlanningErrorHandler final : public duckdb::ClientContextState {
public:
    bool CanRequestRebind() override { return true; }

    duckdb::RebindQueryInfo OnPlanningError(duckdb::ClientContext& context, duckdb::SQLStatement& statement,
                                            duckdb::ErrorData& error) override {
        if (!context.interrupted) {
            std::_Exit(kWarehouseRequiredStatus);
        }
        return duckdb::RebindQueryInfo::DO_NOT_REBIND;
    }
};

duckdb::unique_ptr<duckdb::FunctionData> BindCsv(duckdb::ClientContext& context, duckdb::TableFunctionBindInput& input,
                                                 duckdb::vector<duckdb::LogicalType>& types,
                                                 duckdb::vector<std::string>& names) {
    input.table_function.bind = duckdb::ReadCSVTableFunction::GetFunction().bind;
    const std::string path = input.inputs[0].ToString();
    return duckdb::FileSystem::HasGlob(path) ? input.table_function.bind(context, input, types, names)
                                             : BindWithDialectHint(context, input, path, types, names);
}

/// Applies to a file name in FROM, which DuckDB replaces with a call of read_csv_auto.
void EnableDialectHints(duckdb::DatabaseInstance& database) {
    duckdb::ExtensionLoader loader(database, "splitplan_shell");
    for (duckdb::TableFunction& function : loader.GetTableFunction("read_csv_auto").functions.functions) {
        function.bind = BindCsv;
    }
}

/// Returns the statements that replace `PRAGMA run_unless_local(attach_sql, user_sql)`.
std::string ExpandPragma(duckdb::ClientContext& context, const duckdb::FunctionParameters& parameters) {
    if (!IsLocalStatement(parameters.values[1].ToString())) {
        return parameters.values[0].ToString();
    }
    context.registered_state->GetOrCreate<PlanningErrorHandler>("splitplan_shell");
    EnableDialectHints(*context.db);
    return "SET autoinstall_known_extensions = false";
}

}  // namespace
}  // namespace splitplan

extern "C" {

DUCKDB_CPP_EXTENSION_ENTRY(splitplan_shell, loader) {
    loader.RegisterFunction(duckdb::PragmaFunction::PragmaCall(
        "run_unless_local", splitplan::ExpandPragma, {duckdb::LogicalTypeId::VARCHAR, duckdb::LogicalTypeId::VARCHAR}));
}
}
