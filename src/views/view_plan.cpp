#include "views/view_plan.hpp"

#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/binder.hpp>

#include "base/error.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/sql_quoting.hpp"

namespace splitplan::views {

OperatorPointer BindViewPlan(duckdb::ClientContext& context, const proto::TableSchema& table,
                             std::span<const uint32_t> column_ids,
                             const std::function<std::string(const std::string& rows_sql)>& make_sql) {
    auto scan = duckdb::make_uniq<LogicalRemoteScan>();
    scan->table = table;
    scan->column_ids.assign(column_ids.begin(), column_ids.end());
    std::string rows_sql = "SELECT";
    for (const uint32_t column_id : column_ids) {
        const auto column = std::ranges::find(table.columns(), column_id, &proto::ColumnSchema::column_id);
        rows_sql += std::format(" NULL::{} AS {},", column->type(), QuoteSqlIdentifier(column->name()));
    }
    if (column_ids.empty()) {
        scan->column_ids = {LogicalRemoteScan::kPlaceholderColumnId};
        rows_sql += " NULL::BOOLEAN";
    }
    duckdb::Parser parser;
    parser.ParseQuery(make_sql(rows_sql));
    const auto binder = duckdb::Binder::CreateBinder(context);
    OperatorPointer plan = binder->Bind(*parser.statements[0]).plan;
    plan->ResolveOperatorTypes();

    OperatorPointer* rows = &plan;
    while ((*rows)->children.size() == 1 && !(*rows)->children[0]->children.empty()) {
        rows = (*rows)->children.data();
    }
    if ((*rows)->children.size() != 1 || (*rows)->types.size() != scan->column_ids.size()) {
        throw Error(ErrorCode::kInternal, "the plan of a view of table \"{}\" has a second source", table.name());
    }
    scan->bindings = (*rows)->GetColumnBindings();
    scan->column_types = (*rows)->types;
    *rows = std::move(scan);

    // These are the rewrites of ViewStatement::BindRowExpression, on whose results matching relies.
    duckdb::Optimizer optimizer(*binder, context);
    PreparePlan(PlanPhase::kBound, {.client = context, .optimizer = &optimizer}, plan);
    optimizer.rewriter.VisitOperator(*plan);
    PreparePlan(PlanPhase::kOptimized, {.client = context}, plan);
    return plan;
}

}  // namespace splitplan::views
