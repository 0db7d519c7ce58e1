// The two leaf operators of a remote plan. Each exposes the column bindings of the subtree that it replaces, so a plan
// can be cut without rewriting the operators above the cut. A worker replaces them before physical planning.
#pragma once

#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "proto/plan.pb.h"

namespace splitplan {

class LogicalLeaf : public duckdb::LogicalExtensionOperator {
public:
    duckdb::vector<duckdb::ColumnBinding> bindings;
    duckdb::vector<duckdb::LogicalType> column_types;

    duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override { return bindings; }
    [[nodiscard]] duckdb::vector<duckdb::idx_t> GetTableIndex() const override;
    [[nodiscard]] std::string GetExtensionName() const override;
    void Serialize(duckdb::Serializer& serializer) const override;
    /// Throws INTERNAL.
    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override;

protected:
    void ResolveTypes() override { types = column_types; }
};

/// Statistics of one column in the segments that a scan reads. An unknown count is infinite.
struct ColumnCounts {
    double range_size = INFINITY;      ///< The number of integers between its bounds.
    double distinct_count = INFINITY;  ///< From sketches.
};

/// Reads every row of a remote table. Predicates remain in a LogicalFilter above it.
class LogicalRemoteScan final : public LogicalLeaf {
public:
    /// The id of a column whose values are never read, as in count(*). It yields NULL.
    static constexpr uint32_t kPlaceholderColumnId = 0;

    proto::TableSchema table;
    std::optional<uint64_t> at_snapshot_id;
    duckdb::vector<uint32_t> column_ids;  ///< Parallel to `bindings`.
    /// Derived by the stage planner, which copies them to the StageScan. Not serialized.
    std::vector<proto::ColumnRange> ranges;
    std::vector<proto::KeyFilter> key_filters;
    /// Set by view matching. See StageScan.view_id. Not serialized, so a client cannot set it.
    std::optional<uint64_t> view_id;
    /// The stage planner's cache by column id. Not serialized.
    std::map<uint32_t, ColumnCounts> column_counts;

    [[nodiscard]] std::string GetName() const override { return "REMOTE_SCAN"; }
    void Serialize(duckdb::Serializer& serializer) const override;
};

/// Reads an upload or the output of another stage, in order. Several leaves can read one `input_id`.
class LogicalInput final : public LogicalLeaf {
public:
    uint32_t input_id = 0;
    /// Set by the stage planner, which copies it to the StageInput. Not serialized.
    bool is_partitioned = false;

    [[nodiscard]] std::string GetName() const override { return "INPUT"; }
    void Serialize(duckdb::Serializer& serializer) const override;
};

/// Returns a LogicalInput with the bindings, types and estimated cardinality of `subtree`.
duckdb::unique_ptr<LogicalInput> MakeInputForSubtree(duckdb::LogicalOperator& subtree, uint32_t input_id);

std::set<uint32_t> ListInputIds(duckdb::LogicalOperator& plan);

/// Enables `database` to deserialize and copy plans that contain the leaves or decomposed aggregates.
void RegisterPlanLeaves(duckdb::DatabaseInstance& database);

}  // namespace splitplan
