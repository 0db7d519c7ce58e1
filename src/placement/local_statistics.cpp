#include "placement/local_statistics.hpp"

#include <duckdb/optimizer/cte_inlining.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>

#include <map>

#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

bool IsLocalScan(LogicalOperator& node) { return node.type == LOGICAL_GET && FindRemoteTable(node) == nullptr; }

/// Returns the CTEs that DuckDB can inline only by copying them, and that can contain a local scan by then.
std::vector<duckdb::LogicalMaterializedCTE*> ListCopyableCtes(LogicalOperator& plan) {
    std::map<duckdb::idx_t, size_t> reader_counts;
    std::vector<duckdb::LogicalMaterializedCTE*> ctes;
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (node.type == LOGICAL_CTE_REF) {
            ++reader_counts[node.Cast<duckdb::LogicalCTERef>().cte_index];
        } else if (node.type == LOGICAL_MATERIALIZED_CTE) {
            ctes.push_back(&node.Cast<duckdb::LogicalMaterializedCTE>());
        }
    });
    const auto has_local_rows = [](LogicalOperator& node) { return IsLocalScan(node) || node.type == LOGICAL_CTE_REF; };
    std::erase_if(ctes, [&](const auto* cte) {
        return cte->materialize == duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS ||
               reader_counts[cte->table_index] <= 1 || !ContainsOperator(*cte->children[0], has_local_rows);
    });
    return ctes;
}

/// A copy of a scan has its statistics again. So this runs the optimizer's first two steps, of which the second makes
/// the copies, and prevents further ones.
void InlineCtesEarly(duckdb::Optimizer& optimizer, OperatorPointer& plan) {
    if (!optimizer.OptimizerDisabled(duckdb::OptimizerType::EXPRESSION_REWRITER)) {
        optimizer.rewriter.VisitOperator(*plan);
    }
    plan = duckdb::CTEInlining(optimizer).Optimize(std::move(plan));
    for (auto* cte : ListCopyableCtes(*plan)) {
        cte->materialize = duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;
    }
}

}  // namespace

void HideLocalStatistics(duckdb::Optimizer& optimizer, OperatorPointer& plan) {
    if (ContainsOperator(*plan, IsLocalScan) && !ListCopyableCtes(*plan).empty() &&
        !optimizer.OptimizerDisabled(duckdb::OptimizerType::CTE_INLINING)) {
        InlineCtesEarly(optimizer, plan);
    }
    VisitOperators(*plan, [](LogicalOperator& node) {
        if (IsLocalScan(node)) {
            auto& function = node.Cast<duckdb::LogicalGet>().function;
            function.statistics = nullptr;
            function.late_materialization = false;
        }
    });
}

}  // namespace splitplan
