// Chooses the rows of a percentage sample by their positions, so that a scan reads no others.
#pragma once

#include <absl/functional/function_ref.h>
#include <duckdb/parser/parsed_data/sample_options.hpp>

#include "scan/column_request.hpp"
#include "storage/deletion_vector.hpp"

namespace splitplan {

/// Each row is chosen with the sample's probability: by itself in a Bernoulli sample, and together with its vector in a
/// system sample. With a seed, the choice depends only on that seed, the segment and `table_row_count`. Immutable.
class RowSample {
public:
    /// `options` must be a percentage with one of these two methods. A system sample of a `table_row_count` in the
    /// billions first chooses row groups.
    RowSample(const duckdb::SampleOptions& options, uint64_t table_row_count);

    [[nodiscard]] bool HasRows(const RequestedRowGroup& row_group) const;
    /// Returns the ascending ranges of the rows that are not chosen.
    [[nodiscard]] std::vector<DeletedRange> ListSkippedRanges(const RequestedRowGroup& row_group) const;

private:
    /// Calls `visit` with the first row of each chosen block, until that returns false.
    void VisitBlocks(const RequestedRowGroup& row_group, absl::FunctionRef<bool(uint64_t)> visit) const;

    uint64_t seed_;
    uint32_t block_row_count_ = 1;
    double row_group_probability_ = 1;
    double block_probability_;  ///< Within a chosen row group.
};

}  // namespace splitplan
