#include "extension/csv_fallback/date_casts.hpp"

#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include "extension/csv_fallback/csv_fallback.hpp"
#include "planner/plan_builder.hpp"

namespace splitplan {
namespace {

using duckdb::ColumnBinding;
using duckdb::LogicalOperator;

std::optional<ColumnBinding> FindColumnBinding(const duckdb::Expression& expression) {
    const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&expression);
    return column == nullptr ? std::nullopt : std::optional(column->binding);
}

/// Follows `binding` through projections and CTEs.
void InspectCastColumn(duckdb::ClientContext& context, LogicalOperator& plan, ColumnBinding binding) {
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (auto* projection = dynamic_cast<duckdb::LogicalProjection*>(&node);
            projection && projection->table_index == binding.table_index) {
            if (const auto source = FindColumnBinding(*projection->expressions[binding.column_index])) {
                InspectCastColumn(context, plan, *source);
            }
        } else if (auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node);
                   reader && reader->table_index == binding.table_index) {
            VisitOperators(plan, [&](LogicalOperator& cte) {
                if (cte.type == duckdb::LogicalOperatorType::LOGICAL_MATERIALIZED_CTE &&
                    cte.Cast<duckdb::LogicalCTE>().table_index == reader->cte_index) {
                    InspectCastColumn(context, plan, cte.children[0]->GetColumnBindings()[binding.column_index]);
                }
            });
        } else if (auto* get = dynamic_cast<duckdb::LogicalGet*>(&node);
                   get && get->table_index == binding.table_index && get->function.name.starts_with("read_csv") &&
                   !get->parameters.empty()) {
            CsvFallback::Get(context).TryEnable(context, get->parameters[0].ToString(), get->named_parameters,
                                                get->GetColumnName(get->GetColumnIds()[binding.column_index]));
        }
    });
}

void InspectDateCasts(duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
    VisitOperators(*plan, [&](LogicalOperator& node) {
        VisitExpressions(node, [&](duckdb::Expression& expression) {
            const auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression);
            if (cast == nullptr || cast->try_cast || !cast->return_type.IsTemporal() ||
                cast->child->return_type.id() != duckdb::LogicalTypeId::VARCHAR) {
                return;
            }
            if (const auto binding = FindColumnBinding(*cast->child)) {
                InspectCastColumn(input.context, *plan, *binding);
            }
        });
    });
}

}  // namespace

void RegisterDateCastInspection(duckdb::DatabaseInstance& database) {
    database.config.optimizer_extensions.emplace_back().pre_optimize_function = InspectDateCasts;
}

}  // namespace splitplan
