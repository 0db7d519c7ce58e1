// Turns a client's serialized plan into stages.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include <duckdb/main/database.hpp>

#include "coordinator/upload_magnitudes.hpp"
#include "icu/icu_library.hpp"
#include "plan/plan_redaction.hpp"
#include "query/scan_resolver.hpp"
#include "staging/stage_planner.hpp"
#include "views/matching/view_options.hpp"

namespace splitplan {

struct PlannedQuery {
    proto::StagePlan plan;
    duckdb::vector<duckdb::LogicalType> result_types;
    bool returns_whole_table = false;                 ///< The result has one row for each row of the last stage's scan.
    std::map<uint32_t, proto::Stage> output_mergers;  ///< By stage_id. Empty without the partial-result cache.
    RedactedPlan redacted_plan;
    views::ViewDecisions view_decisions;
    std::vector<proto::PassRecord> pass_trace;
};

/// Plans queries on one DuckDB instance per ICU library, which it replaces if a plan invalidates it. Thread-safe.
class QueryPlanner {
public:
    /// Only the size limits of `options` are used.
    QueryPlanner(StagePlannerOptions options, uint64_t row_cost_factor);

    /// Throws INVALID_PLAN, or the errors of `scans`.
    PlannedQuery PlanQuery(const proto::StartQuery& start, const QueryUploads& uploads, ScanResolver& scans,
                           uint32_t worker_count, const ObservedRowCounts& observed_row_counts = {});
    /// Like PlanQuery, without the uploads. It assumes that their values are too small to make a product overflow.
    views::ViewDecisions ExplainViews(const proto::StartQuery& start, ScanResolver& scans);

private:
    PlannedQuery PlanWithOptions(const proto::StartQuery& start, ScanResolver& scans, StagePlannerOptions options,
                                 views::ViewOptions view_options);
    std::shared_ptr<duckdb::DuckDB> GetValidInstance(IcuLibrary icu_library);

    StagePlannerOptions options_;
    uint64_t row_cost_factor_;
    UploadMagnitudes upload_magnitudes_;
    std::mutex mutex_;
    std::map<IcuLibrary, std::shared_ptr<duckdb::DuckDB>> instances_;
};

}  // namespace splitplan
