// Runs merges of one table on the workers, and swaps their inputs for their outputs in one commit.
#pragma once

#include "base/error.hpp"
#include "proto/write.pb.h"
#include "storage/committer.hpp"
#include "write/run_merge.hpp"

namespace splitplan {

/// Returns once the workers have cached the columns that queries will read from `outputs`.
using WarmOutputs =
    std::function<void(uint64_t table_id, std::span<const proto::Segment> outputs, const std::stop_token& stop_token)>;

/// Not thread-safe.
class MergeBatch {
public:
    struct Failure {
        RunMerge merge;
        Error error;
    };

    /// `merges` are disjoint and were planned on `layout`, whose snapshot the caller keeps pinned.
    MergeBatch(Committer& committer, const RewriteClient& rewrites, const TableLayout& layout,
               std::vector<RunMerge> merges);

    /// Commits the merges that succeed. After a conflict, it updates the ranges whose inputs have changed. Commits
    /// nothing if the table's schema has changed. `request` has the options of the workers' calls.
    proto::CompactResponse CommitMerges(proto::MergeSegmentsRequest request, const WarmOutputs& warm_outputs);
    [[nodiscard]] const std::vector<Failure>& GetFailures() const { return failures_; }
    /// Returns the run_id of each committed output.
    [[nodiscard]] const std::set<uint64_t>& GetOutputRunIds() const { return output_run_ids_; }

private:
    /// Runs the pending ranges, and moves the merges that fail to `failures_`.
    TableChange RunMerges(const proto::MergeSegmentsRequest& request);

    Committer& committer_;
    const RewriteClient& rewrites_;
    const TableLayout& layout_;
    std::vector<RunMerge> merges_;
    std::vector<Failure> failures_;
    std::set<uint64_t> output_run_ids_;
};

}  // namespace splitplan
