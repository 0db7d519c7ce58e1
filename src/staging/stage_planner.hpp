// Divides a remote plan into stages joined by exchanges.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "plan/pass_runner.hpp"
#include "proto/manifest.pb.h"
#include "proto/plan.pb.h"
#include "pruning/input_ranges.hpp"

namespace splitplan {

namespace staging {
class StageBuilder;
}

/// The actual row counts of the inputs of joins, by ExpectedRowCount.leaf_indexes.
using ObservedRowCounts = std::map<std::vector<uint64_t>, uint64_t>;

struct StagePlannerOptions {
    std::vector<proto::Upload> uploads;
    /// Optional. See KnownInputs::read_rows.
    decltype(pruning::KnownInputs::read_rows) read_upload;
    /// Returns the row count of the table, or an upper bound on that of the segments that match `scan.ranges`. It is
    /// called for every scan, so it is also where the caller checks grants and schemas; its exceptions propagate.
    std::function<uint64_t(const proto::StageScan& scan)> count_scan_rows;
    /// Optional. Visits those segments.
    std::function<void(const proto::StageScan& scan, const std::function<void(const proto::Segment&)>& visit)>
        visit_segments;
    /// Required with visit_segments. In bounded time, visits subtrees and segments that together contain those.
    std::function<void(const proto::StageScan& scan,
                       const std::function<void(const proto::NodeReference&)>& visit_subtree,
                       const std::function<void(const proto::Segment&)>& visit_segment)>
        visit_subtrees;
    /// Optional. Returns the number of integers between the bounds of a column in those segments.
    std::function<std::optional<uint64_t>(const proto::StageScan& scan, uint32_t column_id)> count_range_values;
    /// Optional. Estimates the distinct values of a column in those segments from their sketches.
    std::function<std::optional<uint64_t>(const proto::StageScan& scan, uint32_t column_id)> estimate_distinct_count;
    /// Optional. Returns a range that contains every non-NULL value of a column in those segments.
    std::function<proto::ColumnRange(const proto::StageScan& scan, uint32_t column_id)> find_column_range;
    /// Optional. Returns the fraction of the rows of those segments that lie in `scan.ranges` if values are uniform.
    std::function<double(const proto::StageScan& scan)> estimate_range_selectivity;
    /// Optional. Returns how many workers a scan calls. A plan whose scans call few needs no relays.
    std::function<uint64_t(const proto::StageScan& scan)> estimate_fan_out;
    /// Optional. Receives, by the stage_id of a scan, a deterministic stage that reduces any set of its task outputs to
    /// one equivalent output. These stages are not part of the plan.
    std::map<uint32_t, proto::Stage>* output_mergers = nullptr;
    /// Optional. Runs further passes once the scans have their ranges, row counts and key filters.
    std::function<void(staging::StageBuilder& builder, OperatorPointer& plan)> rewrite_scans;
    ObservedRowCounts observed_row_counts;
    uint32_t worker_count = 1;
    /// With more workers than this, the plan uses relays and merge stages.
    uint32_t max_fan_out = 48;
    /// A join shuffles both sides if neither is estimated to fit in this size.
    uint64_t max_broadcast_bytes = 256 << 20;
    /// An operator that can be partitioned runs in one task if its input is estimated at no more rows than this.
    uint64_t max_gather_rows = 250'000;
    /// A median of more estimated rows is computed from sorted value counts, which can spill to disk. It also bounds
    /// the distinct values of an in-memory summary.
    uint64_t max_in_memory_median_rows = 8'000'000;
};

/// Divides `plan`, a result of DeserializeClientPlan. Requires an active transaction. Throws INVALID_PLAN.
proto::StagePlan PlanStages(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::LogicalOperator> plan,
                            const StagePlannerOptions& options);

}  // namespace splitplan
