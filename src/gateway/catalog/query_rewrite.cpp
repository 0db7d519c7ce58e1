#include "gateway/catalog/query_rewrite.hpp"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/parser/parsed_data/create_view_info.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/parser/statement/list.hpp>
#include <duckdb/parser/statement/merge_into_statement.hpp>
#include <duckdb/parser/tableref/list.hpp>
#include <duckdb/parser/tableref/showref.hpp>

#include <map>
#include <set>

#include "gateway/catalog/catalog_definitions.hpp"
#include "gateway/catalog/file_tables.hpp"
#include "gateway/engine/session_database.hpp"
#include "gateway/engine/session_parameters.hpp"
#include "gateway/types/parameter_decoder.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;
using duckdb::FunctionExpression;
using ParsedPointer = duckdb::unique_ptr<duckdb::ParsedExpression>;

constexpr auto kPgCatalog = "pg_catalog";

ParsedPointer MakeCall(const std::string& name, ParsedPointer argument) {
    duckdb::vector<ParsedPointer> arguments;
    arguments.push_back(std::move(argument));
    return duckdb::make_uniq<FunctionExpression>(name, std::move(arguments));
}

ParsedPointer MakeConstant(duckdb::Value value) {
    return duckdb::make_uniq<duckdb::ConstantExpression>(std::move(value));
}

duckdb::vector<duckdb::Value> ParseArrayText(const std::string& text) {
    duckdb::vector<duckdb::Value> values;
    for (const auto& element : SplitArrayText(text)) {
        values.push_back(element ? duckdb::Value(*element) : duckdb::Value());
    }
    return values;
}

/// Returns the call of the function `name` that `expression` is, or nullptr.
FunctionExpression* FindCall(duckdb::ParsedExpression& expression, const char* name) {
    auto* call = dynamic_cast<FunctionExpression*>(&expression);
    return call != nullptr && call->function_name == name ? call : nullptr;
}

/// Returns the name of a call, or of a function such as current_user that SQL writes without parentheses.
std::string GetFunctionName(const duckdb::ParsedExpression& expression) {
    const auto* column = dynamic_cast<const duckdb::ColumnRefExpression*>(&expression);
    if (column != nullptr && !column->IsQualified()) {
        const std::string name = duckdb::StringUtil::Lower(column->GetColumnName());
        return name == "current_schema" || name == "current_catalog" || name == "current_user" || name == "session_user"
                   ? name
                   : "";
    }
    const auto* call = dynamic_cast<const FunctionExpression*>(&expression);
    return call != nullptr && !call->is_operator && call->schema.empty() ? call->function_name : "";
}

bool ContainsStar(const duckdb::ParsedExpression& expression) {
    bool has_star = expression.GetExpressionType() == ExpressionType::STAR;
    duckdb::ParsedExpressionIterator::EnumerateChildren(
        expression, [&](const duckdb::ParsedExpression& child) { has_star = has_star || ContainsStar(child); });
    return has_star;
}

class QueryRewriter {
public:
    QueryRewriter(const RewriteOptions& options, bool has_similar_to)
        : options_(options), has_similar_to_(has_similar_to) {}

    [[nodiscard]] bool HasCatalogRelation() const { return has_catalog_relation_; }

    void RewriteStatement(duckdb::SQLStatement& statement) {
        has_parameters_ = has_parameters_ || !statement.named_param_map.empty();
        if (auto* select = dynamic_cast<duckdb::SelectStatement*>(&statement)) {
            RewriteNode(*select->node);
        } else if (auto* explain = dynamic_cast<duckdb::ExplainStatement*>(&statement)) {
            RewriteStatement(*explain->stmt);
        } else if (auto* insert = dynamic_cast<duckdb::InsertStatement*>(&statement)) {
            RemoveDatabaseName(insert->catalog, insert->schema);
            RewriteCtes(insert->cte_map);
            RewriteIfPresent(insert->select_statement);
        } else if (auto* update = dynamic_cast<duckdb::UpdateStatement*>(&statement)) {
            RewriteCtes(update->cte_map);
            RewriteTable(*update->table);
            RewriteIfPresent(update->from_table);
            RewriteIfPresent(update->set_info->condition);
        } else if (auto* deletion = dynamic_cast<duckdb::DeleteStatement*>(&statement)) {
            RewriteCtes(deletion->cte_map);
            RewriteTable(*deletion->table);
            for (const auto& table : deletion->using_clauses) {
                RewriteIfPresent(table);
            }
            RewriteIfPresent(deletion->condition);
        } else if (auto* merge = dynamic_cast<duckdb::MergeIntoStatement*>(&statement)) {
            RewriteCtes(merge->cte_map);
            RewriteTable(*merge->target);
            RewriteIfPresent(merge->source);
        } else if (auto* drop = dynamic_cast<duckdb::DropStatement*>(&statement)) {
            RemoveDatabaseName(drop->info->catalog, drop->info->schema);
        } else if (auto* alter = dynamic_cast<duckdb::AlterStatement*>(&statement)) {
            RemoveDatabaseName(alter->info->catalog, alter->info->schema);
        } else if (auto* create = dynamic_cast<duckdb::CreateStatement*>(&statement)) {
            RemoveDatabaseName(create->info->catalog, create->info->schema);
            if (auto* table = dynamic_cast<duckdb::CreateTableInfo*>(create->info.get())) {
                RewriteIfPresent(table->query);
            }
        }
    }

private:
    void RewriteIfPresent(const duckdb::unique_ptr<duckdb::SelectStatement>& select) {
        if (select) {
            RewriteNode(*select->node);
        }
    }

    void RewriteIfPresent(ParsedPointer& expression) {
        if (expression) {
            RewriteExpression(expression);
        }
    }

    void RewriteIfPresent(const duckdb::unique_ptr<duckdb::TableRef>& table) {
        if (table) {
            RewriteChildren(*table, duckdb::ParsedExpressionIterator::EnumerateTableRefChildren);
        }
    }

    void RewriteCtes(const duckdb::CommonTableExpressionMap& ctes) {
        for (const auto& [name, cte] : ctes.map) {
            cte_names_.insert(name);
            RewriteIfPresent(cte->query);
        }
    }

    void RewriteNode(duckdb::QueryNode& node) {
        RewriteSelectLists(node);
        RewriteChildren(node, duckdb::ParsedExpressionIterator::EnumerateQueryNodeChildren);
    }

    /// The names of CTEs must be known before the tables, and those of files before the columns that use them.
    template <typename Tree, typename Enumerator>
    void RewriteChildren(Tree& tree, const Enumerator& enumerate_children) {
        const auto skip = [](auto&) {};
        enumerate_children(tree, skip, [&](duckdb::TableRef& table) {
            if (auto* subquery = dynamic_cast<duckdb::SubqueryRef*>(&table)) {
                RewriteSelectLists(*subquery->subquery->node);
            }
        });
        enumerate_children(tree, skip, [&](duckdb::TableRef& table) { RewriteTable(table); });
        enumerate_children(tree, [&](ParsedPointer& expression) { RewriteExpression(expression); }, skip);
    }

    /// Also records the names of the CTEs.
    void RewriteSelectLists(duckdb::QueryNode& node) {
        for (const auto& [name, cte] : node.cte_map.map) {
            cte_names_.insert(name);
            RewriteSelectLists(*cte->query->node);
        }
        if (auto* operation = dynamic_cast<duckdb::SetOperationNode*>(&node)) {
            RewriteSelectLists(*operation->left);
            RewriteSelectLists(*operation->right);
        } else if (auto* recursion = dynamic_cast<duckdb::RecursiveCTENode*>(&node)) {
            RewriteSelectLists(*recursion->left);
            RewriteSelectLists(*recursion->right);
        } else if (auto* cte = dynamic_cast<duckdb::CTENode*>(&node)) {
            RewriteSelectLists(*cte->query);
            RewriteSelectLists(*cte->child);
        } else if (auto* select = dynamic_cast<duckdb::SelectNode*>(&node)) {
            for (ParsedPointer& item : select->select_list) {
                const std::string function_name = GetFunctionName(*item);
                const std::string alias = ChooseAlias(*item, function_name);
                if (options_.reads_catalog && function_name == "generate_series") {
                    item->ClearAlias();
                    item = MakeCall("unnest", std::move(item));
                }
                item->SetAlias(alias);
            }
        }
    }

    [[nodiscard]] std::string ChooseAlias(const duckdb::ParsedExpression& item,
                                          const std::string& function_name) const {
        if (item.HasAlias()) {
            return item.GetAlias();
        }
        if (!function_name.empty() && (options_.reads_catalog || IsCatalogMacro(function_name))) {
            return function_name;
        }
        // The rewrite can replace a parameter with its value, but a prepared statement must keep its column names.
        const std::string text = has_parameters_ && !ContainsStar(item) ? item.ToString() : "";
        return item.GetExpressionType() != ExpressionType::COLUMN_REF && text.find('$') != std::string::npos ? text
                                                                                                             : "";
    }

    /// Tools qualify a name with the database of their connection, and its schemas are DuckDB's catalogs.
    void RemoveDatabaseName(std::string& catalog_name, std::string& schema_name) const {
        if (catalog_name == options_.database_name && schema_name != DEFAULT_SCHEMA) {
            catalog_name.clear();
        }
    }

    void RewriteTable(duckdb::TableRef& table) {
        has_table_ = has_table_ || table.type != duckdb::TableReferenceType::EMPTY_FROM;
        if (auto* base = dynamic_cast<duckdb::BaseTableRef*>(&table)) {
            RemoveDatabaseName(base->catalog_name, base->schema_name);
            // A qualified name also saves asking the cluster whether it has such a table.
            const bool can_qualify = base->schema_name.empty() && !cte_names_.contains(base->table_name);
            if (can_qualify && IsCatalogRelation(base->table_name)) {
                base->schema_name = kPgCatalog;
            } else if (can_qualify && IsDataFileName(base->table_name)) {
                base->catalog_name = kFilesCatalog;
                base->schema_name = DEFAULT_SCHEMA;
            } else if (base->schema_name == kFilesCatalog) {
                file_table_names_.insert(base->table_name);
            }
            has_catalog_relation_ = has_catalog_relation_ || base->schema_name == kPgCatalog ||
                                    duckdb::StringUtil::CIEquals(base->schema_name, "information_schema");
        } else if (auto* show = dynamic_cast<duckdb::ShowRef*>(&table); show != nullptr && show->query) {
            RewriteNode(*show->query);
        } else if (auto* function = dynamic_cast<duckdb::TableFunctionRef*>(&table);
                   function != nullptr && options_.reads_catalog) {
            const std::string name = GetFunctionName(*function->function);
            if (function->column_name_alias.empty() && !function->alias.empty() &&
                (name == "unnest" || name == "generate_series")) {
                function->column_name_alias = {function->alias};
            }
        }
    }

    void RewriteExpression(ParsedPointer& expression) {
        duckdb::ParsedExpressionIterator::EnumerateChildren(*expression,
                                                            [&](ParsedPointer& child) { RewriteExpression(child); });
        const std::string alias = expression->GetAlias();
        if (auto* subquery = dynamic_cast<duckdb::SubqueryExpression*>(expression.get())) {
            if (auto list = TryExpandArrayText(*subquery)) {
                expression = std::move(list);
            } else {
                RewriteNode(*subquery->subquery->node);
            }
        } else if (auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get());
                   cast != nullptr && cast->cast_type.id() == duckdb::LogicalTypeId::USER) {
            RewriteCatalogCast(expression);
        } else if (cast != nullptr && cast->cast_type.id() == duckdb::LogicalTypeId::LIST && !cast->try_cast) {
            if (const auto text = FindText(*cast->child); text && text->starts_with('{')) {
                cast->child = MakeConstant(duckdb::Value::LIST(duckdb::LogicalType::VARCHAR, ParseArrayText(*text)));
            }
        } else if (auto* comparison = dynamic_cast<duckdb::ComparisonExpression*>(expression.get());
                   comparison != nullptr && options_.reads_catalog) {
            RewriteFunctionColumn(comparison->left, *comparison->right);
            RewriteFunctionColumn(comparison->right, *comparison->left);
        } else if (auto* column = dynamic_cast<duckdb::ColumnRefExpression*>(expression.get())) {
            RewriteColumnName(column->column_names);
            // A user's table can have a column with such a name.
            if (const std::string name = GetFunctionName(*column);
                !name.empty() && (options_.reads_catalog || !has_table_)) {
                expression = duckdb::make_uniq<FunctionExpression>(name, duckdb::vector<ParsedPointer>());
            }
        }
        if (auto* call = dynamic_cast<FunctionExpression*>(expression.get()); call != nullptr && call->schema.empty()) {
            RewriteCall(*call);
        }
        expression->SetAlias(alias);
    }

    /// A column of the type regproc is shown as a function's name, but compared as its OID.
    void RewriteFunctionColumn(ParsedPointer& operand, const duckdb::ParsedExpression& other_operand) const {
        static const std::set<std::string> kColumnNames = {"typinput", "typoutput", "typreceive", "typsend"};
        const auto* column = dynamic_cast<const duckdb::ColumnRefExpression*>(operand.get());
        if (column != nullptr && kColumnNames.contains(column->GetColumnName()) && !FindText(other_operand)) {
            operand = MakeCall("to_regproc", std::move(operand));
        }
    }

    /// The binding of a file has no schema.
    void RewriteColumnName(duckdb::vector<std::string>& names) const {
        if (names.size() > 2 && names[0] == kFilesCatalog && file_table_names_.contains(names[1])) {
            names.erase(names.begin());
        }
    }

    void RewriteCall(FunctionExpression& call) const {
        if (IsCatalogMacro(call.function_name)) {
            call.schema = kPgCatalog;
        } else if (call.function_name == "current_setting" && call.children.size() == 1) {
            if (const auto name = FindText(*call.children[0]);
                name && SessionParameters::IsParameter(*name) && !name->starts_with("splitplan_")) {
                call.function_name = "gateway_parameter";
            }
        } else if (call.function_name == "json_build_object" || call.function_name == "json_build_array") {
            call.function_name =
                duckdb::StringUtil::Replace(call.function_name, "_build", "");  // A macro cannot be variadic.
        } else if (options_.reads_catalog && call.function_name == "regexp_full_match" && !has_similar_to_) {
            call.function_name = "regexp_matches";
        } else if (options_.reads_catalog && call.is_operator && call.children.size() == 2) {
            static const std::map<std::string, std::string> kLikeFunctions = {{"~~", "like_escape"},
                                                                              {"!~~", "not_like_escape"},
                                                                              {"~~*", "ilike_escape"},
                                                                              {"!~~*", "not_ilike_escape"}};
            if (kLikeFunctions.contains(call.function_name)) {
                call.function_name = kLikeFunctions.at(call.function_name);
                call.is_operator = false;
                call.children.push_back(MakeConstant("\\"));
            }
        }
    }

    /// A cast to regclass or a similar type finds the OID of a name, or the name of an OID. The macros of
    /// pg_catalog.sql do that.
    void RewriteCatalogCast(ParsedPointer& expression) const {
        auto& cast = expression->Cast<duckdb::CastExpression>();
        const std::string type_name = duckdb::StringUtil::Lower(duckdb::UserType::GetTypeName(cast.cast_type));
        const bool has_oid = cast.child->GetExpressionType() == ExpressionType::COLUMN_REF;
        if (options_.reads_catalog &&
            (type_name == "name" || type_name == "sql_identifier" || type_name == "character_data")) {
            cast.cast_type = duckdb::LogicalType::VARCHAR;
        } else if (const std::string macro = (has_oid ? "gateway_format_" : "to_") + type_name; IsCatalogMacro(macro)) {
            expression = MakeCall(macro, std::move(cast.child));
        }
    }

    [[nodiscard]] std::optional<std::string> FindText(const duckdb::ParsedExpression& expression) const {
        duckdb::Value value;
        if (const auto* constant = dynamic_cast<const duckdb::ConstantExpression*>(&expression)) {
            value = constant->value;
        } else if (const auto* parameter = dynamic_cast<const duckdb::ParameterExpression*>(&expression)) {
            const size_t index = std::strtoul(parameter->identifier.c_str(), nullptr, 10) - 1;
            value = index < options_.values.size() ? options_.values[index] : value;
        }
        return !value.IsNull() && value.type() == duckdb::LogicalType::VARCHAR ? std::optional(value.ToString())
                                                                               : std::nullopt;
    }

    /// Turns `x = ANY('{1,2}')` into `x IN ('1', '2')`, in which DuckDB converts the elements to the type of x.
    ParsedPointer TryExpandArrayText(duckdb::SubqueryExpression& subquery) const {
        auto* select = dynamic_cast<duckdb::SelectNode*>(subquery.subquery->node.get());
        if (subquery.subquery_type != duckdb::SubqueryType::ANY ||
            subquery.comparison_type != ExpressionType::COMPARE_EQUAL || select == nullptr ||
            select->from_table->type != duckdb::TableReferenceType::EMPTY_FROM || select->where_clause ||
            !select->modifiers.empty()) {
            return nullptr;
        }
        const auto* call = FindCall(*select->select_list[0], "unnest");
        if (call == nullptr || call->children.size() != 1) {
            return nullptr;
        }
        if (options_.values.empty() && call->children[0]->GetExpressionType() == ExpressionType::VALUE_PARAMETER) {
            // The statement is only described. Unlike unnest, this function lets DuckDB infer the parameter's type.
            auto membership = MakeCall("list_contains", call->children[0]->Copy());
            membership->Cast<FunctionExpression>().children.push_back(std::move(subquery.child));
            return membership;
        }
        const auto text = FindText(*call->children[0]);
        if (!text) {
            return nullptr;
        }
        auto list =
            duckdb::make_uniq<duckdb::OperatorExpression>(ExpressionType::COMPARE_IN, std::move(subquery.child));
        for (const duckdb::Value& element : ParseArrayText(*text)) {
            list->children.push_back(MakeConstant(element));
        }
        return list->children.size() == 1 ? MakeConstant(duckdb::Value::BOOLEAN(false)) : std::move(list);
    }

    const RewriteOptions& options_;
    bool has_similar_to_;  ///< DuckDB parses it as it does the operator ~.
    bool has_parameters_ = false;
    bool has_table_ = false;
    bool has_catalog_relation_ = false;
    duckdb::case_insensitive_set_t cte_names_;  ///< Of all scopes.
    duckdb::case_insensitive_set_t file_table_names_;
};

}  // namespace

bool ReadsCatalog(const duckdb::SQLStatement& statement) {
    const RewriteOptions options;
    QueryRewriter rewriter(options, /*has_similar_to=*/false);
    rewriter.RewriteStatement(*statement.Copy());
    return rewriter.HasCatalogRelation();
}

void RewriteQuery(duckdb::SQLStatement& statement, const RewriteOptions& options) {
    const bool has_similar_to =
        options.reads_catalog && duckdb::StringUtil::Lower(statement.query).find("similar to") != std::string::npos;
    QueryRewriter(options, has_similar_to).RewriteStatement(statement);
}

}  // namespace splitplan
