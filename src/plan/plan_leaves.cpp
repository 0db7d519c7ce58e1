#include "plan/plan_leaves.hpp"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/main/config.hpp>

#include <algorithm>
#include <bit>

#include "base/error.hpp"
#include "plan/aggregate_finalizers.hpp"
#include "plan/aggregate_states.hpp"
#include "plan/moments.hpp"
#include "plan/plan_builder.hpp"
#include "plan/quantile_digests.hpp"
#include "plan/value_summaries.hpp"

namespace splitplan {
namespace {

constexpr const char* kExtensionName = "splitplan_leaf";

/// A commit rarely changes the rounded estimate, and so the plan's bytes, which key the partial-result cache.
uint64_t RoundCardinality(uint64_t row_count) {
    constexpr uint64_t kMaxExactRowCount = 8;  // Above DuckDB's nested_loop_join_threshold.
    return row_count <= kMaxExactRowCount ? row_count : std::bit_floor(row_count);
}

void DeserializeScanFields(duckdb::Deserializer& deserializer, LogicalRemoteScan& scan) {
    if (!scan.table.ParseFromString(deserializer.ReadProperty<std::string>(205, "table"))) {
        throw Error(ErrorCode::kInvalidPlan, "the table schema of a remote scan is malformed");
    }
    deserializer.ReadProperty(206, "column_ids", scan.column_ids);
    if (deserializer.ReadProperty<bool>(207, "has_snapshot_id")) {
        scan.at_snapshot_id = deserializer.ReadProperty<uint64_t>(208, "at_snapshot_id");
    }
}

class LeafExtension final : public duckdb::OperatorExtension {
public:
    LeafExtension() {
        // DuckDB calls Bind for every statement that fails to bind. An empty result declines the statement.
        Bind = [](duckdb::ClientContext&, duckdb::Binder&, duckdb::OperatorExtensionInfo*, duckdb::SQLStatement&) {
            return duckdb::BoundStatement();
        };
    }

    std::string GetName() override { return kExtensionName; }

    duckdb::unique_ptr<duckdb::LogicalExtensionOperator> Deserialize(duckdb::Deserializer& deserializer) override {
        auto bindings = deserializer.ReadProperty<duckdb::vector<duckdb::ColumnBinding>>(201, "bindings");
        auto column_types = deserializer.ReadProperty<duckdb::vector<duckdb::LogicalType>>(202, "column_types");
        const auto row_count = deserializer.ReadProperty<uint64_t>(203, "estimated_cardinality");
        duckdb::unique_ptr<LogicalLeaf> leaf;
        if (deserializer.ReadProperty<bool>(204, "is_scan")) {
            auto scan = duckdb::make_uniq<LogicalRemoteScan>();
            DeserializeScanFields(deserializer, *scan);
            leaf = std::move(scan);
        } else {
            auto input = duckdb::make_uniq<LogicalInput>();
            deserializer.ReadProperty(205, "input_id", input->input_id);
            leaf = std::move(input);
        }
        leaf->bindings = std::move(bindings);
        leaf->column_types = std::move(column_types);
        leaf->SetEstimatedCardinality(row_count);
        return leaf;
    }
};

}  // namespace

std::string LogicalLeaf::GetExtensionName() const { return kExtensionName; }

duckdb::vector<duckdb::idx_t> LogicalLeaf::GetTableIndex() const {
    duckdb::vector<duckdb::idx_t> table_indexes;
    for (const auto& binding : bindings) {
        if (std::ranges::find(table_indexes, binding.table_index) == table_indexes.end()) {
            table_indexes.push_back(binding.table_index);
        }
    }
    return table_indexes;
}

void LogicalLeaf::Serialize(duckdb::Serializer& serializer) const {
    LogicalExtensionOperator::Serialize(serializer);
    serializer.WriteProperty(201, "bindings", bindings);
    serializer.WriteProperty(202, "column_types", column_types);
    serializer.WriteProperty<uint64_t>(203, "estimated_cardinality", RoundCardinality(estimated_cardinality));
}

duckdb::PhysicalOperator& LogicalLeaf::CreatePlan(duckdb::ClientContext& context,
                                                  duckdb::PhysicalPlanGenerator& planner) {
    throw Error(ErrorCode::kInternal, "the leaf {} was not replaced before physical planning", GetName());
}

void LogicalRemoteScan::Serialize(duckdb::Serializer& serializer) const {
    LogicalLeaf::Serialize(serializer);
    serializer.WriteProperty(204, "is_scan", true);
    serializer.WriteProperty(205, "table", table.SerializeAsString());
    serializer.WriteProperty(206, "column_ids", column_ids);
    serializer.WriteProperty(207, "has_snapshot_id", at_snapshot_id.has_value());
    if (at_snapshot_id) {
        serializer.WriteProperty(208, "at_snapshot_id", *at_snapshot_id);
    }
}

void LogicalInput::Serialize(duckdb::Serializer& serializer) const {
    LogicalLeaf::Serialize(serializer);
    serializer.WriteProperty(204, "is_scan", false);
    serializer.WriteProperty(205, "input_id", input_id);
}

duckdb::unique_ptr<LogicalInput> MakeInputForSubtree(duckdb::LogicalOperator& subtree, uint32_t input_id) {
    subtree.ResolveOperatorTypes();
    auto input = duckdb::make_uniq<LogicalInput>();
    input->input_id = input_id;
    input->bindings = subtree.GetColumnBindings();
    input->column_types = subtree.types;
    input->types = subtree.types;
    input->SetEstimatedCardinality(subtree.estimated_cardinality);
    return input;
}

std::set<uint32_t> ListInputIds(duckdb::LogicalOperator& plan) {
    std::set<uint32_t> input_ids;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (const auto* input = dynamic_cast<LogicalInput*>(&node)) {
            input_ids.insert(input->input_id);
        }
    });
    return input_ids;
}

void RegisterPlanLeaves(duckdb::DatabaseInstance& database) {
    duckdb::DBConfig::GetConfig(database).operator_extensions.push_back(duckdb::make_uniq<LeafExtension>());
    RegisterAggregateFinalizers(database);
    RegisterMomentFunctions(database);
    RegisterStateFunctions(database);
    RegisterDigestFunctions(database);
    RegisterSummaryFunctions(database);
}

}  // namespace splitplan
