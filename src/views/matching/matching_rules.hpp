// The rules of view matching that can be turned off, and the facts about a session and a table on which they depend.
#pragma once

#include <map>
#include <set>

#include "plan/pass_runner.hpp"
#include "plan/plan_leaves.hpp"
#include "staging/stage_planner.hpp"
#include "views/matching/time_grain.hpp"

namespace splitplan::views {

/// Serves one scan. The arguments must outlive it. Not thread-safe.
class MatchingRules {
public:
    MatchingRules(duckdb::ClientContext& context, const StagePlannerOptions& options, const LogicalRemoteScan& scan);

    /// Returns false if the rule `name`, a literal, is disabled. Call it once the rule's precondition holds.
    bool TryUseRule(std::string_view name);
    /// Counts a use of each rule that TryUseRule has accepted.
    void CountRuleUses() const;

    /// Returns true if, in this session, `function` has one value in each period of `grain`.
    bool IsConstantInPeriods(const PeriodFunction& function, TimeGrain grain);
    /// Returns true if the statistics prove that `expression` is a column without a NULL in the scan's segments.
    bool IsColumnWithoutNulls(const duckdb::Expression& expression);
    [[nodiscard]] duckdb::ClientContext& GetContext() const { return context_; }

private:
    /// Returns the longest period of UTC that lies within one local hour for every time of the column.
    std::optional<TimeGrain> FindZoneGrain(uint32_t column_id);

    duckdb::ClientContext& context_;
    const StagePlannerOptions& options_;
    const LogicalRemoteScan& scan_;
    PassRunner runner_;
    std::set<std::string_view> used_rules_;
    std::map<uint32_t, std::optional<TimeGrain>> zone_grains_;  ///< By column_id, as is the next.
    std::map<uint32_t, bool> has_no_nulls_;
};

}  // namespace splitplan::views
