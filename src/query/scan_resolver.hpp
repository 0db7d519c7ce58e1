// Checks the scans of one query against its user and snapshot, and prunes their segments.
#pragma once

#include <map>

#include "proto/plan.pb.h"
#include "query/scan_cache.hpp"
#include "rpc/authentication.hpp"
#include "storage/database.hpp"
#include "storage/segment_cover.hpp"

namespace splitplan {

struct ResolvedScan {
    std::shared_ptr<const PrunedScan> pruned_scan;
    const SegmentCover& segments = pruned_scan->segments;
    uint64_t table_segment_count = 0;
};

/// Keeps the snapshots of time-travel scans pinned for its lifetime. Not thread-safe.
class ScanResolver {
public:
    /// A scan of more than about `batch_segment_count` segments is resolved only to subtrees.
    ScanResolver(Database& database, const Principal& principal, std::shared_ptr<const Snapshot> snapshot,
                 uint32_t batch_segment_count)
        : database_(database),
          principal_(principal),
          snapshot_(std::move(snapshot)),
          batch_segment_count_(batch_segment_count) {}

    /// Makes later scans share their segments and statistics with those of other queries with the same `owner`.
    void UseCache(ScanCache& cache, std::string owner) {
        cache_ = &cache;
        cache_owner_ = std::move(owner);
    }
    /// Throws PERMISSION_DENIED, SCHEMA_CHANGED or SNAPSHOT_NOT_FOUND. Equal scans are pruned once.
    const ResolvedScan& ResolveScan(const proto::StageScan& scan);
    /// Returns the materialized views of a base table in the snapshot that `scan` reads. Throws as ResolveScan does.
    const google::protobuf::RepeatedPtrField<proto::ViewState>& ListViews(const proto::StageScan& scan);
    /// Returns true if `error` is the loss of a resolved view segment. ListViews then returns no views.
    bool DisableViewsAfterDamage(const Error& error);
    /// Returns the snapshot's own schema of the base table of `scan`. Throws as ResolveScan does.
    proto::TableSchema GetSchema(const proto::StageScan& scan);
    /// Unlike ResolveScan, takes time in proportion to the number of segments.
    SegmentList ListSegments(const proto::StageScan& scan);
    /// Throws SNAPSHOT_EXPIRED if a pin has expired and garbage collection has passed its snapshot.
    void CheckSnapshotsRetained() const;

private:
    const ResolvedScan& FindOrPruneSegments(const proto::StageScan& scan);
    /// Checks the grant and the schema, and returns the snapshot that `scan` reads.
    const Snapshot& AuthorizeScan(const proto::StageScan& scan);
    const Snapshot& GetSnapshot(const proto::StageScan& scan);

    Database& database_;
    const Principal& principal_;
    std::shared_ptr<const Snapshot> snapshot_;
    uint32_t batch_segment_count_;
    ScanCache* cache_ = nullptr;
    std::string cache_owner_;
    std::map<uint64_t, std::shared_ptr<const Snapshot>> past_snapshots_;
    std::map<std::string, ResolvedScan> resolved_scans_;
    std::vector<SegmentCover> view_segment_covers_;
    bool are_views_disabled_ = false;
};

}  // namespace splitplan
