// Rewrites aggregates over base rows into aggregates over rows that each stand for a group of base rows.
#pragma once

#include "plan/plan_builder.hpp"
#include "views/matching/matching_rules.hpp"

namespace splitplan::views {

/// What is known about one group. Arguments are expressions of a ScanUse. A null result means that it is unknown.
struct GroupColumns {
    /// Returns the value of an expression that is the same for all rows of the group.
    std::function<ExpressionPointer(const duckdb::Expression& expression)> read_value;
    /// Returns the result of the aggregate `call` for the group, as GetStateType.
    std::function<ExpressionPointer(const duckdb::BoundAggregateExpression& call)> read_state;
    /// Returns true if `expression` overflows on no row, and its absolute value is below `limit`.
    std::function<bool(const duckdb::Expression& expression, double limit)> is_bounded;
    /// Returns true if a histogram of `expression` for each result group is expected to fit in memory.
    std::function<bool(const duckdb::Expression& expression, double max_distinct_count)> fits_histogram;
    /// An outer join can add a row of NULLs, which stands for one base row of NULLs.
    bool is_padded = false;
};

/// Results are exact, except that a floating-point sum is rounded at other steps. Equal calls are computed once.
class AggregateRollup {
public:
    AggregateRollup(MatchingRules& rules, GroupColumns group, duckdb::idx_t aggregate_index)
        : rules_(rules), context_(rules.GetContext()), group_(std::move(group)), aggregate_index_(aggregate_index) {}

    /// Returns an expression over the columns of `aggregate_index` with the value and type of `call`, or null.
    ExpressionPointer RewriteCall(const duckdb::Expression& call);

    ExpressionList calls;

private:
    using Aggregate = duckdb::BoundAggregateExpression;

    ExpressionPointer BuildResult(const Aggregate& call);
    ExpressionPointer RewriteOverValues(const Aggregate& call);
    ExpressionPointer RewriteMedian(const Aggregate& call);
    ExpressionPointer AddCall(const std::string& name, ExpressionPointer argument,
                              ExpressionPointer condition = nullptr);
    ExpressionPointer AddCount(const duckdb::Expression* argument);
    ExpressionPointer AddSum(const duckdb::Expression& argument);

    // These return a value for one group, or null.
    ExpressionPointer ReadState(const std::string& name, const duckdb::Expression* argument);
    ExpressionPointer ReadRowCount();
    ExpressionPointer ComputeCount(const duckdb::Expression& argument, ExpressionList& conditions);
    ExpressionPointer ComputeSum(const duckdb::Expression& argument);
    ExpressionPointer ComputeSumOfCase(const duckdb::Expression& argument);
    ExpressionPointer ComputeSumOfCoalesce(const duckdb::Expression& argument);
    ExpressionPointer ComputeSumOfProduct(const duckdb::Expression& argument);
    ExpressionPointer MultiplyNumbers(ExpressionPointer left, ExpressionPointer right);
    ExpressionPointer AddCast(ExpressionPointer operand, const duckdb::LogicalType& type);

    MatchingRules& rules_;
    duckdb::ClientContext& context_;
    GroupColumns group_;
    duckdb::idx_t aggregate_index_;
    /// The FILTER clause of the current call selects either whole groups, or the states that have the same clause.
    ExpressionPointer group_filter_;
    const duckdb::Expression* state_filter_ = nullptr;
};

}  // namespace splitplan::views
