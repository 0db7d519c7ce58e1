#include "unit/worker/scan_harness.hpp"

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/statement/logical_plan_statement.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_join.hpp>
#include <duckdb/planner/planner.hpp>

#include "duckdb_compat/plan_preparation.hpp"
#include "worker/input_source.hpp"
#include "worker/operators/scan_binding.hpp"

namespace splitplan::test {
namespace {

using PlanPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;

constexpr uint64_t kMemoryLimitBytes = uint64_t{16} << 30;

void VisitOperators(PlanPointer& plan, const std::function<void(PlanPointer&)>& visit) {
    for (auto& child : plan->children) {
        VisitOperators(child, visit);
    }
    visit(plan);
}

std::shared_ptr<const InputRelation> MaterializeInput(duckdb::DatabaseInstance& database, PlanPointer plan) {
    duckdb::Connection connection(database);
    RunSql(connection, "PRAGMA disable_optimizer");
    const auto result = connection.Query(duckdb::make_uniq<duckdb::LogicalPlanStatement>(std::move(plan)));
    return std::make_shared<InputRelation>(result->Collection());
}

/// Places a filter above `plan` that passes every row and counts it.
void CountOutputRows(PlanPointer& plan, uint64_t& row_count) {
    duckdb::ScalarFunction function(
        "count_rows", {}, duckdb::LogicalType::BOOLEAN,
        [&row_count](duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
            row_count += arguments.size();
            result.Reference(duckdb::Value::BOOLEAN(true));
        });
    function.stability = duckdb::FunctionStability::VOLATILE;
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(duckdb::make_uniq<duckdb::BoundFunctionExpression>(
        function.return_type, function, duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>(), nullptr));
    filter->children.push_back(std::move(plan));
    plan = std::move(filter);
}

}  // namespace

ScanHarness::ScanHarness(duckdb::DuckDB& database, std::string table, uint64_t segment_row_count,
                         uint32_t row_group_size, uint64_t task_memory_bytes, const std::string& partition_sql)
    : connection_(database),
      table_(std::move(table)),
      cache_(std::make_unique<ColumnCache>(segments_, ColumnCacheOptions{.memory_capacity_bytes = kMemoryLimitBytes})),
      executor_(task_memory_bytes, "") {
    const auto row_ranges = RunSql(connection_, std::format(R"(
        SELECT first_row, least(first_row + {0}, end_row) FROM (
            SELECT unnest(range(min(rowid), max(rowid) + 1, {0})) AS first_row, max(rowid) + 1 AS end_row
            FROM (SELECT rowid, {1} AS partition FROM {2}) GROUP BY partition) ORDER BY ALL)",
                                                            segment_row_count, partition_sql, table_));
    for (const auto& range : *row_ranges) {
        const auto query = std::format("FROM {} WHERE rowid >= {} AND rowid < {}", table_, range.GetValue<uint64_t>(0),
                                       range.GetValue<uint64_t>(1));
        proto::Split& split = *splits_.Add();
        *split.mutable_segment() = segments_.WriteSegment(connection_, query, row_group_size);
        split.set_row_group_count(split.segment().row_group_row_counts_size());
    }
}

void ScanHarness::RestartCache(uint64_t memory_capacity_bytes) {
    cache_.reset();
    cache_ = std::make_unique<ColumnCache>(segments_, ColumnCacheOptions{.directory = GetCacheDirectory(),
                                                                         .memory_capacity_bytes = memory_capacity_bytes,
                                                                         .disk_capacity_bytes = UINT64_MAX});
}

bool ScanHarness::IsScannedTable(const duckdb::LogicalOperator& plan) const {
    const auto* get = dynamic_cast<const duckdb::LogicalGet*>(&plan);
    return get != nullptr && get->GetTable() && get->GetTable()->name == table_;
}

void ScanHarness::ReplaceLeaves(PlanPointer& plan, ScanPlan& scan_plan) {
    bool reads_scanned_table = false;
    VisitOperators(plan, [&](PlanPointer& node) {
        reads_scanned_table |= IsScannedTable(*node) || node->type == duckdb::LogicalOperatorType::LOGICAL_DELIM_GET;
    });
    const uint32_t input_id = scan_plan.inputs.size();
    auto input = MakeInputForSubtree(*plan, input_id);
    if (!reads_scanned_table) {
        scan_plan.inputs[input_id] = MaterializeInput(*connection_.context->db, std::exchange(plan, std::move(input)));
    } else if (IsScannedTable(*plan)) {
        auto scan = duckdb::make_uniq<LogicalRemoteScan>();
        scan->bindings = input->bindings;
        scan->column_types = input->column_types;
        for (const auto& column : plan->Cast<duckdb::LogicalGet>().GetColumnIds()) {
            scan->column_ids.push_back(column.IsVirtualColumn() ? 0 : column.GetPrimaryIndex() + 1);
        }
        plan = std::move(scan);
    }
    for (auto& child : plan->children) {
        ReplaceLeaves(child, scan_plan);
    }
}

ScanPlan ScanHarness::PlanQuery(const std::string& sql) {
    auto statements = connection_.ExtractStatements(sql);
    ScanPlan scan_plan;
    connection_.context->RunFunctionInTransaction([&] {
        duckdb::Planner planner(*connection_.context);
        planner.CreatePlan(std::move(statements[0]));
        VisitOperators(planner.plan, [&](PlanPointer& node) {
            if (node->type == duckdb::LogicalOperatorType::LOGICAL_GET) {  // Limited to what a remote table offers.
                duckdb::TableFunction& function = node->Cast<duckdb::LogicalGet>().function;
                function.statistics = nullptr;
                function.get_partition_stats = nullptr;
                function.filter_pushdown = function.filter_prune = function.late_materialization = false;
            }
        });
        auto plan = duckdb::Optimizer(*planner.binder, *connection_.context).Optimize(std::move(planner.plan));
        ReplaceLeaves(plan, scan_plan);
        scan_plan.bytes = SerializePlan(*plan);
    });
    return scan_plan;
}

ScanExecution ScanHarness::ExecutePlan(const ScanPlan& plan, const ScanOptions& options,
                                       const std::function<void(duckdb::DataChunk&)>& consume_chunk) {
    ScanExecution execution;
    ScanTask task{.column_cache = *cache_,
                  .scan = plan.scan,
                  .splits = splits_,
                  .inputs = plan.inputs,
                  .yield_cpu = [] {},
                  .run_blocking = [](const std::function<void()>& operation) { operation(); },
                  .statistics = execution.statistics,
                  .options = options};
    const auto create_plan = [&](duckdb::ClientContext& context) {
        auto bound_plan = BindScan(context, DeserializeExecutablePlan(context, plan.bytes), task);
        VisitOperators(bound_plan, [&](PlanPointer& node) {
            if (dynamic_cast<duckdb::LogicalJoin*>(node.get()) != nullptr) {
                ++execution.unfused_join_count;
            } else if (dynamic_cast<LogicalLeaf*>(node.get()) != nullptr &&
                       dynamic_cast<LogicalInput*>(node.get()) == nullptr) {
                CountOutputRows(node, execution.scan_output_row_count);
            }
        });
        BindInputs(bound_plan,
                   [&](uint32_t input_id, const auto&) { return MakeRelationReader(plan.inputs.at(input_id)); });
        return bound_plan;
    };
    executor_.ExecutePlan({}, {.create_plan = create_plan, .consume_chunk = consume_chunk, .yield_cpu = task.yield_cpu},
                          plan.spill_mode);
    return execution;
}

}  // namespace splitplan::test
