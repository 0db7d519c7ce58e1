// Recognizes a top-n per group: a filter that keeps only the first ranks of each window partition.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

struct RankLimit {
    duckdb::ColumnBinding rank_column;
    int64_t max_rank = 0;  ///< At least 1.
};

/// Returns a limit if `node` filters a window of row_number and rank calls with the same keys, none volatile. Input
/// rows that at least `max_rank` rows of their partition precede then do not affect the result.
std::optional<RankLimit> FindRankLimit(duckdb::LogicalOperator& node);

/// Makes every task keep those of its `rows` for which the window function `rank` is at most `max_rank`.
Fragment KeepFirstRanks(StageBuilder& builder, Fragment rows, ExpressionPointer rank, int64_t max_rank);

}  // namespace splitplan::staging
