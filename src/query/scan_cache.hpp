// Shares the part of planning whose time grows with a table between queries that scan the same segments.
#pragma once

#include "base/mutex.hpp"
#include "bridge/expiring_cache.hpp"
#include "containment/execution_guard.hpp"
#include "storage/segment_cover.hpp"

namespace splitplan {

/// Values that are each computed from immutable data and a key. Thread-safe.
template <typename Value>
class StatisticCache {
public:
    /// Concurrent callers can each call `compute`.
    Value GetValue(uint32_t key, const auto& compute) const {
        const Value* stored_value = nullptr;
        // The planning limits must neither interrupt a thread that holds the mutex nor count shared memory.
        ExecutionGuard::RunExempt([&] {
            const MutexLock lock(mutex_);
            const auto entry = values_.find(key);
            stored_value = entry == values_.end() ? nullptr : &entry->second;
        });
        if (stored_value != nullptr) {
            return *stored_value;
        }
        Value value = compute();
        ExecutionGuard::RunExempt([&] {
            const MutexLock lock(mutex_);
            values_.emplace(key, value);
        });
        return value;
    }

private:
    mutable Mutex mutex_;
    mutable std::map<uint32_t, Value> values_ ABSL_GUARDED_BY(mutex_);
};

/// The segments of one tree that overlap some ranges. It depends on no snapshot, user or schema. Thread-safe.
struct PrunedScan {
    PrunedScan(ManifestStore& manifests, proto::NodeReference tree_root, std::vector<proto::ColumnRange> ranges,
               size_t max_node_count)
        : root(std::move(tree_root)), segments(manifests, root, std::move(ranges), max_node_count) {}

    /// Omits the tree's nodes, which the manifest cache and other scans share.
    [[nodiscard]] uint64_t GetByteCount() const;

    const proto::NodeReference root;  ///< `segments` can refer to it.
    const SegmentCover segments;
    // By column_id.
    StatisticCache<proto::ColumnRange> column_ranges;
    StatisticCache<std::optional<uint64_t>> integer_ranges;
    StatisticCache<double> range_selectivity;  ///< Has only the key 0.
};

/// An entry is addressed by the digest of an immutable tree, so no commit can outdate it. Thread-safe.
class ScanCache {
public:
    /// Ranges can hold values of uploads, so no entry outlasts its last use by more than `upload_ttl`.
    explicit ScanCache(std::chrono::milliseconds upload_ttl);

    /// Only callers with the same `owner` and `max_node_count` share an entry.
    std::shared_ptr<const PrunedScan> PruneSegments(const std::string& owner, ManifestStore& manifests,
                                                    const proto::NodeReference& root,
                                                    std::vector<proto::ColumnRange> ranges, size_t max_node_count);

private:
    ExpiringCache<std::string, const PrunedScan> scans_;
};

}  // namespace splitplan
