// Recognizes the IN lists of view filters in a query, in which DuckDB has turned each into a mark join with an upload.
#pragma once

#include "staging/stage_planner.hpp"
#include "views/matching/view_options.hpp"

namespace splitplan::views {

class UploadedLists {
public:
    /// The arguments must outlive the object.
    UploadedLists(duckdb::ClientContext& context, const StagePlannerOptions& options,
                  const std::vector<AvailableView>& views)
        : context_(context), options_(options), views_(views) {}

    /// Returns `operand IN (...)` with the list of a view that has exactly the values of `input`, or null. If the
    /// planner has no uploads, as for EXPLAIN, any list on `operand` matches.
    ExpressionPointer FindList(const duckdb::Expression& operand, const LogicalInput& input);

    /// Returns true if FindList has returned a list without comparing its values.
    [[nodiscard]] bool HasAssumedValues() const { return has_assumed_values_; }

private:
    duckdb::ClientContext& context_;
    const StagePlannerOptions& options_;
    const std::vector<AvailableView>& views_;
    bool has_assumed_values_ = false;
};

}  // namespace splitplan::views
