// Loads new segments into the workers' caches, so that the next query does not wait for the object store.
#pragma once

#include <stop_token>

#include "scheduler/executable_query.hpp"
#include "scheduler/worker_pool.hpp"

namespace splitplan {

/// Prefetches only the columns that this coordinator's queries have scanned within kColumnTtl. Thread-safe.
class CommitPrefetcher {
public:
    static constexpr std::chrono::minutes kColumnTtl{10};
    /// A larger commit is a bulk load, which could evict the columns in use.
    static constexpr uint64_t kMaxScanWeight = 2'000'000;
    static constexpr std::chrono::seconds kWarmingTimeout{30};

    explicit CommitPrefetcher(WorkerPool& worker_pool) : worker_pool_(worker_pool) {}

    void RecordQuery(const ExecutableQuery& query, SchedulerTime now);
    /// Does not block. `segments` must be committed, because workers cache columns by object key alone.
    void PrefetchSegments(uint64_t table_id, std::span<const proto::Segment> segments, SchedulerTime now);
    /// Stores the outputs of a compaction in the disk caches of their workers and of one substitute. Their objects must
    /// be complete. Waits for the workers that are responsive, for at most kWarmingTimeout, and ignores their failures.
    void WarmRewrittenSegments(uint64_t table_id, std::span<const proto::Segment> segments,
                               const std::stop_token& stop_token);

private:
    struct TableUsage {
        proto::TableSchema schema;
        std::map<uint32_t, SchedulerTime> scan_times;   ///< By column_id.
        std::optional<ReplicatedScan> replicated_scan;  ///< The latest.
    };
    using WorkerRequests = std::vector<std::pair<std::shared_ptr<WorkerStatus>, proto::WarmCacheRequest>>;

    /// Returns the recent uses of the table, which each have some columns.
    std::vector<TableUsage> ListRecentUsages(uint64_t table_id, SchedulerTime now);
    /// Returns the requests that copy the recent columns of `row_groups` to the workers that scans would choose, and to
    /// `spare_count` further ones, at most two.
    WorkerRequests BuildRequests(uint64_t table_id, std::span<const RowGroupReference> row_groups, size_t spare_count,
                                 SchedulerTime now);

    WorkerPool& worker_pool_;
    std::mutex mutex_;
    /// By table_id and the scans' group_hash, which is 0 without a replica group.
    std::map<std::pair<uint64_t, uint64_t>, TableUsage> tables_;
    ExecutableQuery routing_query_;  ///< Selects relays once any query has used them.
};

}  // namespace splitplan
