// Exact, mergeable summaries of a group's integers: the set of its values for count(DISTINCT), and their histogram for
// quantiles. Tasks exchange one summary per group, as a BIGINT[], instead of the rows. DuckDB cannot spill a summary;
// see worker/operators/hash_aggregate.cpp.
#pragma once

#include <duckdb/main/database.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include <optional>

namespace splitplan {

/// The list of a set is described in set_encoding.hpp. That of a histogram alternates between a value and its count.
enum class SummaryKind : uint8_t { kSet, kHistogram };

/// An aggregate equals `finalize(merge(summarize(argument::BIGINT)))`, for any division of the rows.
struct SummaryFunctions {
    SummaryKind kind;
    /// An aggregate of BIGINT values. For a scan's partial results, it takes a BIGINT[] of values and a summary.
    const char* summarize_name;
    const char* merge_name;     ///< An aggregate of summaries that returns a summary.
    const char* finalize_name;  ///< A scalar function.
    double max_distinct_count;  ///< Of the argument. It bounds the memory of one group.
};

/// Returns nullptr unless `aggregate` can be computed from summaries.
const SummaryFunctions* FindSummaryFunctions(const duckdb::BoundAggregateExpression& aggregate);

/// Returns the fraction of a quantile_cont with one result, which is the second argument of its `finalize_name`.
std::optional<double> FindQuantileFraction(const duckdb::BoundAggregateExpression& aggregate);

/// Returns the functions that include `name`, or nullptr.
const SummaryFunctions* FindSummaryFunctions(std::string_view name);

/// Returns true if `aggregate` calls a `summarize_name`. A later operator then merges its results.
bool IsPartialSummary(const duckdb::BoundAggregateExpression& aggregate);

/// Returns true if GROUP BY compares values of `type` by their bytes. Only with such keys can a worker bound the memory
/// of summaries.
bool HasBitwiseEquality(const duckdb::LogicalType& type);

void RegisterSummaryFunctions(duckdb::DatabaseInstance& database);

}  // namespace splitplan
