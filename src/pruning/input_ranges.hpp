// Derives the value ranges that a predicate implies if some of its operands come from an input that is already known.
#pragma once

#include "plan/plan_leaves.hpp"
#include "pruning/predicate_ranges.hpp"

namespace splitplan::pruning {

/// What a process knows about the inputs of a plan before its scans start. Both functions are optional.
struct KnownInputs {
    /// Fills the initialized chunk with all rows of the input. Returns false if they are unknown or do not fit.
    std::function<bool(const LogicalInput& input, duckdb::DataChunk& rows)> read_rows;
    /// Returns the bounds of a column of an input of any size, if they are available without reading it.
    std::function<std::optional<KnownValues>(const LogicalInput& input, size_t column_index)> find_bounds;
    /// Each row of an input up to this size yields its own ranges. Larger inputs yield one range for all their rows.
    size_t max_separate_row_count = 0;
};

/// Like ExtractRanges, for a predicate over the children of `node`. An operand can have several ranges.
RangeList ExtractRangesWithInputs(duckdb::ClientContext& context, duckdb::LogicalOperator& node,
                                  const duckdb::Expression& predicate, const KnownInputs& inputs);

}  // namespace splitplan::pruning
