#include "unit/staging/staging_fixture.hpp"

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/planner.hpp>

#include <algorithm>
#include <format>

#include "duckdb_compat/plan_preparation.hpp"
#include "plan/lateral_functions.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_codec.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan::test {
namespace {

constexpr size_t kTaskCount = 3;
constexpr uint64_t kMemoryLimitBytes = 1 << 30;

struct TableBinding : duckdb::TableFunctionData {
    std::string name;
    int32_t row_count = 0;
};

/// Like the extension's scan, `opaque_table(name, row_count)` offers the optimizer a row count and no statistics.
duckdb::TableFunction MakeOpaqueTableFunction() {
    duckdb::TableFunction function("opaque_table", {duckdb::LogicalTypeId::VARCHAR, duckdb::LogicalTypeId::INTEGER},
                                   nullptr);
    function.bind = [](duckdb::ClientContext& context, duckdb::TableFunctionBindInput& input,
                       duckdb::vector<duckdb::LogicalType>& types,
                       duckdb::vector<std::string>& names) -> duckdb::unique_ptr<duckdb::FunctionData> {
        auto binding = duckdb::make_uniq<TableBinding>();
        binding->name = input.inputs[0].ToString();
        binding->row_count = input.inputs[1].GetValue<int32_t>();
        const auto table = duckdb::Connection(*context.db).TableInfo(binding->name);
        for (const auto& column : table->columns) {
            names.push_back(column.Name());
            types.push_back(column.Type());
        }
        return binding;
    };
    function.cardinality = [](duckdb::ClientContext&, const duckdb::FunctionData* binding) {
        return duckdb::make_uniq<duckdb::NodeStatistics>(binding->Cast<TableBinding>().row_count);
    };
    function.projection_pushdown = true;
    return function;
}

duckdb::unique_ptr<LogicalLeaf> MakeLeaf(duckdb::LogicalGet& get, StageData& data,
                                         std::vector<proto::Upload>& uploads) {
    const auto& name = get.bind_data->Cast<TableBinding>().name;
    auto input = MakeInputForSubtree(get, uploads.size());
    if (name.starts_with("local_")) {
        auto& upload = uploads.emplace_back();
        upload.set_input_id(input->input_id);
        upload.set_digest(std::to_string(input->input_id));
        upload.set_row_count(data.tables[name].size());
        for (const auto& row : data.tables[name]) {
            auto& uploaded_row = data.uploads[upload.digest()].emplace_back();
            for (const auto& column : get.GetColumnIds()) {
                uploaded_row.push_back(column.IsVirtualColumn() ? duckdb::Value() : row[column.GetPrimaryIndex()]);
            }
        }
        data.uploads.try_emplace(upload.digest());
        return input;
    }
    auto scan = duckdb::make_uniq<LogicalRemoteScan>();
    scan->table.set_name(name);
    for (const auto& type : get.returned_types) {
        auto& column = *scan->table.add_columns();
        column.set_column_id(scan->table.columns_size());
        column.set_type(type.ToString());
    }
    scan->bindings = input->bindings;
    scan->column_types = input->column_types;
    for (const auto& column : get.GetColumnIds()) {
        scan->column_ids.push_back(column.IsVirtualColumn() ? LogicalRemoteScan::kPlaceholderColumnId
                                                            : column.GetPrimaryIndex() + 1);
    }
    return scan;
}

void ReplaceTables(OperatorPointer& plan, StageData& data, std::vector<proto::Upload>& uploads) {
    for (auto& child : plan->children) {
        ReplaceTables(child, data, uploads);
    }
    if (auto* get = dynamic_cast<duckdb::LogicalGet*>(plan.get());
        get != nullptr && get->function.name == "opaque_table") {
        plan = MakeLeaf(*get, data, uploads);
    }
}

/// Rounds floating-point columns whose name starts with "rounded", because they depend on summation order.
std::vector<std::string> FormatRows(const RowList& rows, const duckdb::vector<std::string>& names, bool is_ordered) {
    std::vector<std::string> lines;
    for (const auto& row : rows) {
        auto& line = lines.emplace_back();
        for (size_t index = 0; index < row.size(); ++index) {
            const auto& value = row[index];
            const bool is_rounded = names[index].starts_with("rounded") && !value.IsNull();
            line +=
                std::format("{}::{} ", is_rounded ? std::format("{:.9g}", value.GetValue<double>()) : value.ToString(),
                            value.type().ToString());
        }
    }
    if (!is_ordered) {
        std::ranges::sort(lines);
    }
    return lines;
}

}  // namespace

StagingFixture::StagingFixture()
    : reference(reference_database),
      client_(reference_database),
      cluster_database_(CreatePlanDatabase(kMemoryLimitBytes, "")) {
    FetchRows(*reference.Query("SET threads = 1; SET autoinstall_known_extensions = false"));
    duckdb::ExtensionLoader(*reference_database.instance, "test").RegisterFunction(MakeOpaqueTableFunction());
    CreateTable("facts", 600, 40);
    CreateTable("events", 300, 50);
    CreateTable("dimensions", 30, 45);
    CreateTable("local_keys", 12, 48);
    CreateTable("local_wide", 200, 60);
    CreateTable("local_empty", 0, 1);
    options.worker_count = kTaskCount;
    options.read_upload = [this](const LogicalInput& input, duckdb::DataChunk& chunk) {
        const auto upload = data_.uploads.find(std::to_string(input.input_id));
        if (upload == data_.uploads.end() || upload->second.size() > chunk.GetCapacity()) {
            return false;
        }
        for (const auto& row : upload->second) {
            for (size_t index = 0; index < row.size() && index < chunk.ColumnCount(); ++index) {
                chunk.SetValue(index, chunk.size(), row[index]);
            }
            chunk.SetCardinality(chunk.size() + 1);
        }
        return true;
    };
    options.count_scan_rows = [this](const proto::StageScan& scan) { return data_.tables[scan.table().name()].size(); };
}

void StagingFixture::CreateTable(const std::string& name, int row_count, int key_count) {
    FetchRows(
        *reference.Query(std::format("CREATE OR REPLACE MACRO draw(i, salt, n) AS CASE WHEN (i + salt) % 11 > 0 THEN "
                                     "(md5_number_lower(concat('{}', i, ':', salt)) % n)::INTEGER END",
                                     name)));
    FetchRows(*reference.Query(std::format(R"(
        CREATE TABLE {} AS
        SELECT i AS id, draw(i, 1, {}) AS k, draw(i, 2, 4)::SMALLINT AS g, draw(i, 3, 100) - 20 AS v,
               (draw(i, 4, 100000) / 100)::DECIMAL(9, 2) AS amount, draw(i, 5, 4000) / 8 AS ratio,
               ['ant', 'Ant', 'bee', 'a label of over twelve bytes', ''][draw(i, 6, 5) + 1] AS label,
               TIMESTAMP '2026-01-01' + to_hours(6 * draw(i, 7, 160)) AS moment,
               DATE '2026-01-01' + draw(i, 8, 40) AS day
        FROM range({}) numbers(i))",
                                           name, key_count, row_count)));
    data_.tables[name] = FetchRows(*reference.Query("FROM " + name));
    FetchRows(
        *client_.Query(std::format("CREATE TEMPORARY VIEW {0} AS FROM opaque_table('{0}', {1})", name, row_count)));
}

std::string StagingFixture::PlanQuery(const std::string& sql) {
    options.uploads.clear();
    data_.uploads.clear();
    auto statements = client_.ExtractStatements(sql);
    std::string plan_bytes;
    client_.context->RunFunctionInTransaction([&] {
        duckdb::Planner planner(*client_.context);
        planner.CreatePlan(std::move(statements[0]));
        auto plan = std::move(planner.plan);
        if (is_optimizer_enabled) {
            plan = duckdb::Optimizer(*planner.binder, *client_.context).Optimize(std::move(plan));
        }
        PreparePlan(PlanPhase::kOptimized, {.client = *client_.context}, plan);
        RewriteLateralFunctions(*client_.context, plan);
        ReplaceTables(plan, data_, options.uploads);
        plan_bytes = SerializePlan(*plan);
    });
    return plan_bytes;
}

proto::StagePlan StagingFixture::DividePlan(const std::string& plan_bytes) {
    if (duckdb::ValidChecker::IsInvalidated(*cluster_database_->instance)) {
        cluster_database_ = CreatePlanDatabase(kMemoryLimitBytes, "");
    }
    duckdb::Connection coordinator(*cluster_database_);
    ApplyPlanSettings(*coordinator.context, CapturePlanSettings(*client_.context));
    coordinator.BeginTransaction();
    return PlanStages(*coordinator.context, DeserializeClientPlan(*coordinator.context, plan_bytes), options);
}

StageExecution StagingFixture::ExecutePlan(const proto::StagePlan& plan) {
    duckdb::Connection worker(*cluster_database_);
    ApplyPlanSettings(*worker.context, CapturePlanSettings(*client_.context));
    return ExecuteStages(worker, plan, data_, kTaskCount);
}

StageExecution StagingFixture::ExpectCorrectResult(const std::string& sql, const std::string& reference_sql) {
    SCOPED_TRACE(std::format("max_broadcast_bytes={} max_gather_rows={}: {}", options.max_broadcast_bytes,
                             options.max_gather_rows, sql));
    StageExecution execution;
    try {
        execution = ExecutePlan(DividePlan(PlanQuery(sql)));
        const bool is_ordered = sql.ends_with("ORDER BY ALL");
        const auto expected = reference.Query(reference_sql.empty() ? sql : reference_sql);
        auto expected_lines = FormatRows(FetchRows(*expected), expected->names, is_ordered);
        const auto actual_lines = FormatRows(execution.rows, expected->names, is_ordered);
        if (actual_lines != expected_lines && reference_sql.empty()) {
            // The optimized reference can hit the right semi join defect that MirrorRightSemiJoins avoids.
            duckdb::Connection unoptimized(reference_database);
            unoptimized.context->config.enable_optimizer = false;
            expected_lines = FormatRows(FetchRows(*unoptimized.Query(sql)), expected->names, is_ordered);
        }
        EXPECT_EQ(actual_lines, expected_lines);
    } catch (const std::exception& exception) {
        ADD_FAILURE() << exception.what();
    }
    return execution;
}

void StagingFixture::ForceShuffles() {
    options.max_broadcast_bytes = 0;
    options.max_gather_rows = 0;
    options.max_in_memory_median_rows = 0;
}

void StagingFixture::ExpectCorrectResults(const std::vector<std::string>& queries) {
    const auto default_options = options;
    for (const auto& sql : queries) {
        ExpectCorrectResult(sql);
        ForceShuffles();
        ExpectCorrectResult(sql);
        options.max_broadcast_bytes = default_options.max_broadcast_bytes;
        options.max_fan_out = 1;
        ExpectCorrectResult(sql);
        options = default_options;
    }
}

}  // namespace splitplan::test
