// Proves that a predicate holds for a set of rows. All expressions refer to columns as a ViewDefinition does.
#pragma once

#include "plan/plan_builder.hpp"
#include "pruning/value_set.hpp"
#include "views/matching/time_grain.hpp"

namespace splitplan::views {

/// States that a predicate is not true if `column` is NULL, and is true for every other value outside `values`.
struct FailingValues {
    const duckdb::Expression* column = nullptr;  ///< Points into the predicate.
    pruning::ValueSet values;
};

std::optional<FailingValues> FindFailingValues(duckdb::ClientContext& context, const duckdb::Expression& predicate);

/// Returns true if `predicate` is true for every row that satisfies all `premises` and lies within all `ranges`.
bool IsImplied(duckdb::ClientContext& context, const duckdb::Expression& predicate, const ExpressionList& premises,
               const std::vector<proto::ColumnRange>& ranges = {});

pruning::ValueSet UniteValues(const pruning::ValueSet& first, const pruning::ValueSet& second);

/// Returns the longest interval of whole periods that contains none of `excluded_times`. It can be empty.
pruning::Interval FindWholePeriods(const pruning::ValueSet& excluded_times, const duckdb::LogicalType& type,
                                   TimeGrain grain);

}  // namespace splitplan::views
