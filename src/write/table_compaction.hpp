// Plans the merges of a table and has them run in batches.
#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <mutex>

#include "proto/config.pb.h"
#include "storage/compaction_planner.hpp"
#include "write/crash_backoff.hpp"
#include "write/merge_batch.hpp"

namespace splitplan {

/// Background merges run in two classes at once, so that a large merge does not delay those of new commits.
enum class MergeClass : uint8_t { kSmall, kLarge };

/// Each commit preserves the table's rows, so an interruption loses only work. Concurrent calls merge different runs.
/// Thread-safe.
class TableCompactor {
public:
    TableCompactor(const proto::MaintenanceConfig& config, Committer& committer, WarmOutputs warm_outputs);

    /// Merges the runs that the table has now. A merge that fails does not prevent the others; its error is thrown
    /// after they are committed.
    proto::CompactResponse CompactTable(const RewriteClient& rewrites, const std::string& table_name);
    /// Runs one batch of each table. Returns true if more merges can be due.
    bool RunBackgroundMerges(const RewriteClient& rewrites, MergeClass merge_class);

    std::shared_ptr<const TableLayout> ReadLayout(const PinnedSnapshot& snapshot, const std::string& table_name);
    [[nodiscard]] const CompactionPolicy& GetPolicy() const { return policy_; }

private:
    using Clock = std::chrono::steady_clock;
    using SegmentIds = std::set<uint64_t>;

    struct TableState {
        std::shared_ptr<const TableLayout> layout;
        SegmentIds busy_segment_ids;    ///< The inputs of running merges.
        SegmentIds failed_segment_ids;  ///< Background merges omit them until `retry_time`.
        Clock::time_point retry_time;
        std::map<uint64_t, CrashBackoff> crash_backoffs;  ///< By the segment_id of an input of a crashed merge.
        /// When each recent last_segment_id was first seen, oldest first.
        std::deque<std::pair<Clock::time_point, uint64_t>> recent_segment_ids;
        uint64_t last_overdue_segment_id = 0;  ///< The views have had time to cover the segments up to this one.
        std::map<MergeClass, std::string> compacted_versions;  ///< The tree and schema that last had no merge due.
    };
    struct BatchResult {
        proto::CompactResponse response;
        SegmentIds failed_segment_ids;   ///< The inputs of the merges with an error that is not retryable.
        SegmentIds crashed_segment_ids;  ///< The inputs of those that ended in WORKERS_CRASHED.
        SegmentIds merged_segment_ids;   ///< The inputs of those without an error.
        std::set<uint64_t> output_run_ids;
        std::optional<Error> error;  ///< A retryable one, if there is any.
    };

    /// Returns the segments that background merges must not read now.
    SegmentIds ListExcludedSegments(const proto::TableState& table, const std::vector<SegmentIds>& uncovered_ids);
    void RecordBackgroundResult(uint64_t table_id, BatchResult& batch);
    bool RunBackgroundBatch(const RewriteClient& rewrites, const proto::TableState& listed_table,
                            MergeClass merge_class);
    /// Runs a prefix of `plans`.
    BatchResult RunBatch(const RewriteClient& rewrites, const TableLayout& layout, std::vector<PartitionRuns> plans,
                         bool is_background);
    /// Returns the merges of one batch whose inputs were not busy. Marks those busy and adds them to `claimed_ids`.
    std::vector<RunMerge> ClaimMerges(const TableLayout& layout, std::vector<PartitionRuns> plans,
                                      uint64_t max_byte_count, SegmentIds& claimed_ids);

    Committer& committer_;
    WarmOutputs warm_outputs_;
    CompactionPolicy policy_;
    uint32_t row_group_row_count_;
    std::mutex mutex_;
    std::map<uint64_t, TableState> tables_;  ///< By table_id. Guarded by `mutex_`.
};

}  // namespace splitplan
