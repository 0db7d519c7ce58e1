// Attaches to a plan's remote scans the column ranges that its filters and joins imply. The plan retains both.
#pragma once

#include "pruning/input_ranges.hpp"

namespace splitplan::pruning {

struct RangeSources {
    KnownInputs inputs;
    /// Optional. Returns the bounds of a column in the segments that match the ranges of `scan`.
    std::function<proto::ColumnRange(const LogicalRemoteScan& scan, uint32_t column_id)> find_column_range;
    /// False if an earlier call has derived the ranges of the predicates that read no input.
    bool includes_constant_predicates = true;
};

/// Requires an active transaction.
void DeriveColumnRanges(duckdb::ClientContext& context, duckdb::LogicalOperator& plan, const RangeSources& sources);

/// States that only the rows of `scan` whose column `column_id` lies in `values` matter.
void RestrictColumn(LogicalRemoteScan& scan, uint32_t column_id, const ValueSet& values);

}  // namespace splitplan::pruning
