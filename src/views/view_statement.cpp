#include "views/view_statement.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "duckdb_compat/text_parsing.hpp"
#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/sql_quoting.hpp"
#include "plan/subexpressions.hpp"
#include "views/view_definition.hpp"

namespace splitplan::views {
namespace {

using duckdb::ExpressionClass;
using duckdb::ParsedExpression;

void CheckExpression(const ParsedExpression& expression) {
    static const std::map<ExpressionClass, std::string_view> kViolations = {
        {ExpressionClass::SUBQUERY, "is a subquery"},
        {ExpressionClass::STAR, "would change when a column is added; list the columns"},
        {ExpressionClass::PARAMETER, "is a parameter"},
        {ExpressionClass::POSITIONAL_REFERENCE, "is a positional reference; name the column"},
        {ExpressionClass::COLLATE, "has a collation; a view of the plain column answers queries in any collation"}};
    if (const auto entry = kViolations.find(expression.GetExpressionClass()); entry != kViolations.end()) {
        RequireViewProperty(false, expression.ToString(), entry->second);
    }
    if (const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&expression)) {
        RequireViewProperty(!call->function_name.starts_with("current_") && call->function_name != "getvariable",
                            call->function_name, "depends on the session");
    }
    duckdb::ParsedExpressionIterator::EnumerateChildren(expression, CheckExpression);
}

/// DuckDB hashes the body of each lambda function in a select list twice, and that cannot be interrupted.
void CheckLambdaDepth(const ParsedExpression& expression, int depth) {
    constexpr int kMaxLambdaDepth = 12;
    depth += expression.GetExpressionClass() == ExpressionClass::LAMBDA ? 1 : 0;
    RequireViewProperty(depth <= kMaxLambdaDepth, "it",
                        std::format("nests more than {} lambda functions outside WHERE", kMaxLambdaDepth));
    duckdb::ParsedExpressionIterator::EnumerateChildren(
        expression, [&](const ParsedExpression& child) { CheckLambdaDepth(child, depth); });
}

void CheckClauses(duckdb::QueryNode& node) {
    RequireViewProperty(node.type == duckdb::QueryNodeType::SELECT_NODE && node.cte_map.map.empty(), "it",
                        "has a WITH clause or a set operation");
    const auto& select = node.Cast<duckdb::SelectNode>();
    const auto* table = dynamic_cast<const duckdb::BaseTableRef*>(select.from_table.get());
    RequireViewProperty(table != nullptr && !table->at_clause && table->column_name_alias.empty(), "its FROM clause",
                        "is not the name of one table");
    RequireViewProperty(!select.sample && !select.from_table->sample, "it", "samples rows");
    RequireViewProperty(select.modifiers.empty(), "it", "has DISTINCT, ORDER BY or LIMIT; use GROUP BY or QUALIFY");
    RequireViewProperty(!select.having, "HAVING", "depends on rows that are added later");
    RequireViewProperty(select.groups.grouping_sets.size() <= 1, "it",
                        "has several grouping sets; a view of the finest one answers them all");
    duckdb::ParsedExpressionIterator::EnumerateQueryNodeChildren(node,
                                                                 [&](duckdb::unique_ptr<ParsedExpression>& expression) {
                                                                     CheckExpression(*expression);
                                                                     if (expression != select.where_clause) {
                                                                         CheckLambdaDepth(*expression, /*depth=*/0);
                                                                     }
                                                                 });
}

std::optional<int64_t> GetIntegerConstant(const ParsedExpression& expression) {
    const auto* constant = dynamic_cast<const duckdb::ConstantExpression*>(&expression);
    return constant != nullptr && constant->value.type().id() == duckdb::LogicalTypeId::INTEGER
               ? std::optional(constant->value.GetValue<int64_t>())
               : std::nullopt;
}

bool HasTimeZone(const duckdb::Expression& expression) {
    return duckdb::TypeVisitor::Contains(expression.return_type, duckdb::LogicalTypeId::TIMESTAMP_TZ) ||
           duckdb::TypeVisitor::Contains(expression.return_type, duckdb::LogicalTypeId::TIME_TZ);
}

bool CanReadTimeZone(const duckdb::Expression& node) {
    bool has_time_zone = HasTimeZone(node);
    duckdb::ExpressionIterator::EnumerateChildren(
        node, [&](const duckdb::Expression& child) { has_time_zone |= HasTimeZone(child); });
    return has_time_zone && (node.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION ||
                             node.GetExpressionClass() == ExpressionClass::BOUND_CAST);
}

ExpressionPointer CombineConjuncts(ExpressionList terms) {
    const auto is_true = [](const auto& term) { return term->Equals(*MakeConstant(duckdb::Value::BOOLEAN(true))); };
    if (!std::ranges::all_of(terms, is_true)) {
        std::erase_if(terms, is_true);
    }
    if (terms.size() == 1) {
        return std::move(terms[0]);
    }
    auto conjunction = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(duckdb::ExpressionType::CONJUNCTION_AND);
    conjunction->children = std::move(terms);
    return conjunction;
}

/// An allow list of the expressions that no correction of DuckDB has changed since release 0.1.0.
bool IsEvaluatedAsInFirstRelease(const ParsedExpression& expression) {
    using enum duckdb::ExpressionType;
    static const std::set<std::string_view> kFunctions = {
        "count",   "count_star", "sum", "avg",  "mean",  "min",   "max", "median", "date_trunc", "year",
        "quarter", "month",      "day", "hour", "lower", "upper", "+",   "-",      "*"};
    static const std::set<duckdb::ExpressionType> kOperators = {
        COLUMN_REF,      VALUE_CONSTANT,   COMPARE_BETWEEN,      COMPARE_IN,        COMPARE_NOT_IN,
        CONJUNCTION_AND, OPERATOR_IS_NULL, OPERATOR_IS_NOT_NULL, OPERATOR_COALESCE, WINDOW_ROW_NUMBER};
    bool is_unchanged =
        kOperators.contains(expression.type) || expression.GetExpressionClass() == ExpressionClass::COMPARISON;
    if (const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&expression)) {
        // Pruning and DuckDB's rewrites were wrong for a negation, and for some constant operands.
        const auto is_constant = [](const auto& child) { return child->type == VALUE_CONSTANT; };
        is_unchanged =
            kFunctions.contains(call->function_name) &&
            (!call->is_operator || (call->children.size() == 2 && std::ranges::none_of(call->children, is_constant)));
    } else if (const auto* cast = dynamic_cast<const duckdb::CastExpression*>(&expression)) {
        // A DATE has no time zone, and a literal is converted by itself.
        is_unchanged = cast->cast_type.id() == duckdb::LogicalTypeId::DATE ||
                       (cast->child->type == VALUE_CONSTANT &&
                        (IsTimeType(cast->cast_type) || cast->cast_type.id() == duckdb::LogicalTypeId::BOOLEAN));
    }
    duckdb::ParsedExpressionIterator::EnumerateChildren(expression, [&](const ParsedExpression& child) {
        is_unchanged = is_unchanged && IsEvaluatedAsInFirstRelease(child);
    });
    return is_unchanged;
}

}  // namespace

void RequireViewProperty(bool holds, std::string_view subject, std::string_view violation) {
    if (!holds) {
        throw Error(ErrorCode::kUnsupported, "the query cannot be a materialized view: {} {}", subject, violation);
    }
}

bool IsAggregateCall(duckdb::ClientContext& context, const ParsedExpression& expression) {
    const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&expression);
    if (call == nullptr) {
        return false;
    }
    const duckdb::EntryLookupInfo lookup(duckdb::CatalogType::AGGREGATE_FUNCTION_ENTRY, call->function_name);
    const auto entry = duckdb::Catalog::GetSystemCatalog(context).GetEntry(context, DEFAULT_SCHEMA, lookup,
                                                                           duckdb::OnEntryNotFound::RETURN_NULL);
    return entry && entry->type == duckdb::CatalogType::AGGREGATE_FUNCTION_ENTRY;
}

ViewStatement::ViewStatement(const std::string& sql) {
    duckdb::Parser parser;
    try {
        parser.ParseQuery(sql);
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidArgument, "the query of a materialized view does not parse: {}",
                    duckdb::ErrorData(exception).RawMessage());
    }
    RequireViewProperty(
        parser.statements.size() == 1 && parser.statements[0]->type == duckdb::StatementType::SELECT_STATEMENT, "it",
        "is not one SELECT statement");
    node_ = std::move(parser.statements[0]->Cast<duckdb::SelectStatement>().node);
    CheckClauses(*node_);
}

const std::string& ViewStatement::GetTableName() const {
    return GetSelect().from_table->Cast<duckdb::BaseTableRef>().table_name;
}

const std::string& ViewStatement::GetTableAlias() const {
    return GetSelect().from_table->alias.empty() ? GetTableName() : GetSelect().from_table->alias;
}

bool ViewStatement::HasMeaningOfFirstRelease() const {
    bool is_unchanged = !parses_text_;
    duckdb::ParsedExpressionIterator::EnumerateQueryNodeChildren(
        *node_, [&](duckdb::unique_ptr<ParsedExpression>& expression) {
            is_unchanged = is_unchanged && IsEvaluatedAsInFirstRelease(*expression);
        });
    return is_unchanged;
}

bool ViewStatement::IsAggregation(duckdb::ClientContext& context) const {
    const duckdb::SelectNode& select = GetSelect();
    return !select.groups.group_expressions.empty() ||
           select.aggregate_handling == duckdb::AggregateHandling::FORCE_AGGREGATES ||
           std::ranges::any_of(select.select_list, [&](const auto& item) { return IsAggregateCall(context, *item); });
}

std::pair<const duckdb::WindowExpression*, uint64_t> ViewStatement::GetRowLimit() const {
    using enum duckdb::ExpressionType;
    const ParsedExpression& condition = *GetSelect().qualify;
    const duckdb::WindowExpression* window = nullptr;
    int64_t row_limit = 0;
    if (condition.type == COMPARE_LESSTHANOREQUALTO || condition.type == COMPARE_LESSTHAN ||
        condition.type == COMPARE_EQUAL) {
        const auto& comparison = condition.Cast<duckdb::ComparisonExpression>();
        window = dynamic_cast<const duckdb::WindowExpression*>(comparison.left.get());
        row_limit = GetIntegerConstant(*comparison.right).value_or(0) - (condition.type == COMPARE_LESSTHAN ? 1 : 0);
    }
    RequireViewProperty(window != nullptr && window->type == WINDOW_ROW_NUMBER && !window->orders.empty() &&
                            window->arg_orders.empty() && row_limit > 0,
                        "its QUALIFY clause", "is not row_number() OVER ([PARTITION BY ...] ORDER BY ...) <= N");
    return {window, row_limit};
}

duckdb::unique_ptr<ParsedExpression> ViewStatement::ResolveOutputReference(const proto::TableSchema& table,
                                                                           const ParsedExpression& key) const {
    const auto& items = GetSelect().select_list;
    if (const auto position = GetIntegerConstant(key); position && *position >= 1 && *position <= std::ssize(items)) {
        return items[*position - 1]->Copy();
    }
    const auto* column = dynamic_cast<const duckdb::ColumnRefExpression*>(&key);
    const auto has_name = [&](const std::string& name) {
        return column != nullptr && !column->IsQualified() &&
               duckdb::StringUtil::CIEquals(name, column->GetColumnName());
    };
    const auto item = std::ranges::find_if(items, has_name, &ParsedExpression::alias);
    return item != items.end() && std::ranges::none_of(table.columns(), has_name, &proto::ColumnSchema::name)
               ? (*item)->Copy()
               : key.Copy();
}

ExpressionPointer ViewStatement::BindRowExpression(duckdb::ClientContext& context, const proto::TableSchema& table,
                                                   const std::string& sql, bool is_condition) {
    std::string columns_sql;
    for (const proto::ColumnSchema& column : table.columns()) {
        columns_sql += std::format("NULL::{} AS {}, ", column.type(), QuoteSqlIdentifier(column.name()));
    }
    const std::string source_sql = std::format("FROM (SELECT {}) AS {}", columns_sql.empty() ? "NULL" : columns_sql,
                                               QuoteSqlIdentifier(GetTableAlias()));
    // Parts are built from the same text, so they agree with the result even if the text was not printed faithfully.
    duckdb::Parser parser;
    parser.ParseQuery(is_condition ? std::format("SELECT NULL {} WHERE {}", source_sql, sql)
                                   : std::format("SELECT {} {}", sql, source_sql));
    const auto binder = duckdb::Binder::CreateBinder(context);
    auto plan = binder->Bind(*parser.statements[0]).plan;
    if (is_condition) {
        // The filter gets the rewrites of a query's filter. Binding a select item instead would also take time that is
        // exponential in the depth of its lambda functions.
        plan = std::move(plan->children[0]);
    }
    RequireViewProperty(parser.statements.size() == 1 && (is_condition || plan->expressions.size() == 1) &&
                            !ContainsOperator(*plan,
                                              [](duckdb::LogicalOperator& node) {
                                                  return node.type != duckdb::LogicalOperatorType::LOGICAL_PROJECTION &&
                                                         node.type != duckdb::LogicalOperatorType::LOGICAL_FILTER &&
                                                         node.type != duckdb::LogicalOperatorType::LOGICAL_DUMMY_SCAN;
                                              }),
                        sql, "is not a function of one row; select each aggregate call by itself");
    uses_time_zone_ = false;
    ForEachSubexpression(*plan, [&](duckdb::Expression& node) {
        RequireViewProperty(node.IsConsistent() && !ReadsCurrentTime(node), sql, "changes between evaluations");
        uses_time_zone_ |= CanReadTimeZone(node);
        parses_text_ |= CanMisparseText(node);
    });
    for (const ExpressionPointer& expression : plan->expressions) {
        for (const duckdb::ColumnBinding& column : ListReferences(*expression)) {
            named_column_ids_.insert(table.columns(static_cast<int>(column.column_index)).column_id());
        }
    }
    duckdb::Optimizer optimizer(*binder, context);
    PreparePlan(PlanPhase::kBound, {.client = context, .optimizer = &optimizer}, plan);
    optimizer.rewriter.VisitOperator(*plan);
    PreparePlan(PlanPhase::kOptimized, {.client = context}, plan);
    return ReplaceReferences(
        *CombineConjuncts(std::move(plan->expressions)), [&](const duckdb::BoundColumnRefExpression& column) {
            const proto::ColumnSchema& schema = table.columns(static_cast<int>(column.binding.column_index));
            return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
                schema.name(), column.return_type, duckdb::ColumnBinding(kBaseTableIndex, schema.column_id()));
        });
}

}  // namespace splitplan::views
