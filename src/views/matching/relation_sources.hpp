// Assembles the relation of a ViewMatch from view parts and base segments.
#pragma once

#include "staging/stage_builder.hpp"
#include "views/matching/view_match.hpp"
#include "views/matching/view_options.hpp"

namespace splitplan::views {

struct MatchedView {
    const AvailableView* view = nullptr;
    const ScanUse* use = nullptr;
    ViewMatch match;
};

/// One scan of a union.
struct RelationSource {
    const MatchedView* view = nullptr;  ///< Null for all base segments.
    bool reads_parts = false;           ///< Otherwise it reads the base segments that `view` does not cover.
    std::optional<TimeSlice> slice;
};

/// The sources stand for each relevant base row exactly once.
struct SourceChoice {
    std::vector<RelationSource> sources;  ///< The first reads the parts of the view whose match applies.
    double cost = 0;                      ///< In rows of a base scan.
};

double EstimateScannedRows(const StagePlannerOptions& options, const LogicalRemoteScan& scan);

/// Reads `primary`, and the times that it cannot supply from the cheapest of `views` or from base segments. The cost is
/// infinite if an expression of the view could fail on a base row that the query would not evaluate.
SourceChoice ChooseSources(staging::StageBuilder& builder, const MatchedView& primary,
                           const std::vector<MatchedView>& views);

/// Returns the rows of `choice` that satisfy the use's predicates, as the columns of `relation_index`.
OperatorPointer BuildRelation(staging::StageBuilder& builder, const SourceChoice& choice, duckdb::idx_t relation_index);

}  // namespace splitplan::views
