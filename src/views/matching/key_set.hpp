// Decides whether an expression has one value in each group of a view.
#pragma once

#include <duckdb/planner/expression/bound_comparison_expression.hpp>

#include "views/matching/matching_rules.hpp"
#include "views/view_definition.hpp"

namespace splitplan::views {

/// Matches `column = constant`, if the constant is then the column's only possible value.
const duckdb::BoundComparisonExpression* MatchFixedColumn(const duckdb::Expression& predicate);

/// Returns the constant to which the filter of `view` fixes `column`, or null.
const duckdb::Expression* FindFixedValue(const ViewDefinition& view, const duckdb::Expression& column);

/// Expressions over a base row that are known. It does not own them.
class KeySet {
public:
    using KeyReader = std::function<ExpressionPointer(const duckdb::Expression& key)>;

    explicit KeySet(MatchingRules& rules) : rules_(&rules) {}

    /// With a `grain`, only the period of the column `key` is known.
    void AddKey(const duckdb::Expression& key, std::optional<TimeGrain> grain = std::nullopt);
    /// Adds the columns for which FindFixedValue has a result.
    void AddFixedColumns(const ViewDefinition& view);

    /// Returns `expression` with the result of `read_key` for each key, or null if it needs other base columns. For a
    /// key with a grain, any time in its period yields the same result. With `is_padded`, so does a row of NULL keys
    /// for a row of NULL columns.
    [[nodiscard]] ExpressionPointer RewriteExpression(const duckdb::Expression& expression, bool is_padded,
                                                      const KeyReader& read_key) const;
    /// Returns the id of a column that makes RewriteExpression fail.
    [[nodiscard]] std::optional<uint32_t> FindMissingColumn(const duckdb::Expression& expression, bool is_padded) const;

private:
    struct Key {
        const duckdb::Expression* expression = nullptr;
        std::optional<TimeGrain> grain;
    };

    /// Returns the key that equals `expression`, or whose period or bucket determines it.
    [[nodiscard]] const Key* FindKey(const duckdb::Expression& expression, bool is_padded) const;

    MatchingRules* rules_;
    std::vector<Key> keys_;
};

}  // namespace splitplan::views
