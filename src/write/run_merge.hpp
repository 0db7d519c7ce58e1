// The state of one merge of runs, from its division into key ranges to its commit.
#pragma once

#include "write/rewrite_client.hpp"

namespace splitplan {

/// The outputs of finished ranges belong to no snapshot; the writer lease in their keys keeps them from being
/// collected. Not thread-safe, except that different ranges can run concurrently.
class RunMerge {
public:
    RunMerge(const TableLayout& layout, PartitionRuns plan);

    [[nodiscard]] const SegmentGroup& GetInputs() const { return inputs_; }
    /// Returns the indexes of the ranges that have no valid output, or whose output lacks a deletion.
    [[nodiscard]] std::vector<size_t> ListPendingRanges() const;
    /// `request` has the fields that all merges share.
    void RunRange(size_t range_index, const RewriteClient& rewrites, proto::MergeSegmentsRequest request,
                  size_t worker_index);

    /// Replaces the inputs with their state in `layout`. A range that read a removed one must be merged again.
    /// One that read newly deleted rows keeps its output, in which RunRange then deletes them.
    void UpdateInputs(const TableLayout& layout);
    /// Requires that no range is pending. Throws CORRUPT_OBJECT if the outputs have another row count than the inputs.
    void AddToChange(TableChange& change) const;

private:
    struct Range {
        proto::KeyRange bounds;
        SegmentGroup merged_inputs;  ///< With the deletion vectors that they had when `outputs` were written.
        std::optional<SegmentGroup> outputs;
        bool has_stale_deletions = false;
    };

    [[nodiscard]] bool ReadsSegment(const proto::KeyRange& bounds, const proto::Segment& segment) const;
    /// Both take a `request` without segments. The first returns false if the range must be merged again instead.
    bool TryUpdateDeletions(Range& range, const RewriteClient& rewrites, proto::MergeSegmentsRequest request,
                            size_t worker_index) const;
    void MergeRange(Range& range, const RewriteClient& rewrites, proto::MergeSegmentsRequest request,
                    size_t worker_index) const;
    void InvalidateRowGroup(const proto::Segment& segment, int row_group_index, bool is_removed);

    proto::TableSchema table_;
    PartitionRuns plan_;
    SegmentGroup inputs_;
    std::vector<Range> ranges_;
};

}  // namespace splitplan
