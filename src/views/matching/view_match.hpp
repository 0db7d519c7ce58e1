// Decides whether one view answers one use of a scan.
#pragma once

#include <variant>

#include "pruning/value_set.hpp"
#include "views/matching/aggregate_rollup.hpp"
#include "views/matching/scan_use.hpp"

namespace splitplan::views {

/// The rows whose time column lies in `times`.
struct TimeSlice {
    uint32_t column_id = 0;
    pruning::Interval times;
};

/// A use of a scan in terms of a relation, which both a view and base rows can supply.
struct ViewMatch {
    /// The relation's columns: keys and aggregate calls of the view, and columns that its filter fixes.
    ExpressionList columns;
    /// Over the relation: the expressions of all steps, then the use's outputs.
    ExpressionList expressions;
    ExpressionList calls;    ///< Over the relation.
    ExpressionList results;  ///< Over `calls`, for each call of the use.
    /// The use's predicates that the view's rows can violate. Its column i is `predicate_columns[i]`.
    ExpressionList predicates;
    ExpressionList predicate_columns;
    /// If set, the view can supply only these whole periods, and a row without a time does not matter.
    std::optional<TimeSlice> slice;

    /// Returns true if both matches read the same relation in the same way.
    [[nodiscard]] bool IsCompatibleWith(const ViewMatch& other) const;
};

struct MatchContext {
    duckdb::ClientContext& client;
    MatchingRules& rules;
    duckdb::idx_t relation_index = 0;
    duckdb::idx_t aggregate_index = 0;
    decltype(GroupColumns::is_bounded) is_bounded;
    decltype(GroupColumns::fits_histogram) fits_histogram;
};

/// Returns the match, or the reason why there is none.
std::variant<ViewMatch, std::string> MatchView(const MatchContext& context, const ScanUse& use,
                                               const ViewDefinition& view);

}  // namespace splitplan::views
