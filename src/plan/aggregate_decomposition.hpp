// Splits aggregates into partial aggregates over disjoint subsets of a group's rows, aggregates that merge the partial
// results, and scalar expressions that yield the original values. Both placement and staging use it.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Returns true if AggregateDecomposer accepts the aggregate `expression` for any division of the rows.
bool IsDecomposable(const duckdb::Expression& expression);

/// Like IsDecomposable, for a division in which no value of a DISTINCT aggregate's argument occurs in two subsets.
bool IsDecomposableOverDisjointValues(const duckdb::Expression& expression);

/// Returns the aggregate function that merges partial results of the aggregate `expression` into another partial result
/// without any further column, or an empty string.
std::string GetMergeFunctionName(const duckdb::Expression& expression);

/// Returns the value of `avg` from the sum and the count of its argument, rounded as DuckDB rounds it.
ExpressionPointer MakeAverage(duckdb::ClientContext& context, const duckdb::LogicalType& argument_type,
                              ExpressionPointer sum, ExpressionPointer count);

/// Accumulates the expressions of a partial and a merging aggregate operator. Equal aggregates are computed once.
/// Results are bit-exact, except for the summation order of floating-point arguments. A partial row that a join repeats
/// counts once per repetition, and an all-NULL partial row counts as an empty subset.
class AggregateDecomposer {
public:
    /// The indexes are the `aggregate_index` of the two operators. Requires an active transaction.
    AggregateDecomposer(duckdb::ClientContext& context, duckdb::idx_t partial_index, duckdb::idx_t merge_index)
        : context_(context), partial_index_(partial_index), merge_index_(merge_index) {}

    /// Returns an expression over the columns of `merge_index` with the value and type of the aggregate `expression`.
    ExpressionPointer DecomposeAggregate(const duckdb::Expression& expression);
    /// Like DecomposeAggregate, for an aggregate that FindSummaryFunctions accepts.
    ExpressionPointer SummarizeAggregate(const duckdb::Expression& expression);
    /// Likewise for an aggregate that satisfies HasPortableState.
    ExpressionPointer MergeAggregateStates(const duckdb::Expression& expression);
    /// Likewise for an aggregate that satisfies IsComputableFromDigests.
    ExpressionPointer MergeDigests(const duckdb::Expression& expression);

    ExpressionList partial_aggregates;  ///< Over the original aggregates' input.
    ExpressionList merge_aggregates;    ///< Over the columns of `partial_index`.

private:
    using Aggregate = duckdb::BoundAggregateExpression;

    /// Adds the partial `name(arguments)` with the filter and DISTINCT flag of `source`, restricted to `condition`.
    ExpressionPointer AddPartial(const Aggregate& source, const std::string& name, ExpressionList arguments,
                                 ExpressionPointer condition = nullptr);
    ExpressionPointer AddPartial(const Aggregate& source, const std::string& name);
    ExpressionPointer AddMerge(const std::string& name, ExpressionList arguments, ExpressionPointer filter = nullptr);
    ExpressionPointer SumPartials(const Aggregate& source, const std::string& partial_name);
    ExpressionPointer DecomposeCount(const Aggregate& source);
    ExpressionPointer DecomposeAverage(const Aggregate& source);
    ExpressionPointer DecomposeFirst(const Aggregate& source);
    ExpressionPointer DecomposeArgumentOfExtremum(const Aggregate& source, const std::string& extremum_name);
    ExpressionPointer DecomposeList(const Aggregate& source);
    ExpressionPointer MergeMoments(const Aggregate& source);
    ExpressionPointer DecomposeVariance(const Aggregate& source);
    ExpressionPointer BuildResult(const Aggregate& source);

    duckdb::ClientContext& context_;
    duckdb::idx_t partial_index_;
    duckdb::idx_t merge_index_;
};

}  // namespace splitplan
