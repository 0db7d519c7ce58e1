// The runs of each partition of a table in one snapshot.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <span>
#include <vector>

#include "storage/manifest_store.hpp"

namespace splitplan {

using SegmentGroup = std::vector<proto::Segment>;

/// Returns true if `segment` belongs to a run that is sorted by the current cluster key of `table`.
bool IsSorted(const proto::Segment& segment, const proto::TableSchema& table);

std::set<uint64_t> CollectSegmentIds(const SegmentGroup& segments);

/// A sorted run, or one unsorted segment.
struct RunSummary {
    uint64_t first_segment_id = 0;  ///< Identifies the run within its layout.
    uint64_t first_arrival_id = 0;  ///< See RunMembership.
    uint64_t last_arrival_id = 0;
    uint64_t segment_count = 0;
    uint64_t row_count = 0;  ///< Includes the deleted rows.
    uint64_t deleted_row_count = 0;
    uint64_t byte_count = 0;
    /// The stored size of the rows that a merge buffers at once: one row group, or all of an unsorted segment.
    uint64_t buffered_byte_count = 0;
    bool is_sorted = false;
    bool is_excluded = false;  ///< The compaction planner counts its rows as arrivals, but does not merge it.
};

/// Some or all runs of one partition.
struct PartitionRuns {
    std::string partition_value;
    std::vector<RunSummary> runs;
};

/// Large runs of different commits count as one run if their key ranges are disjoint, because merging them would gain
/// nothing. Immutable, and therefore thread-safe.
class TableLayout {
public:
    /// Reads only the tree nodes that `previous`, an optional layout of the same table, does not have.
    TableLayout(ManifestStore& manifests, proto::TableState table, const TableLayout* previous = nullptr);

    [[nodiscard]] const proto::TableState& GetTable() const { return table_; }
    [[nodiscard]] const std::vector<PartitionRuns>& GetPartitions() const { return partitions_; }
    /// Returns the segments of each of `runs` in turn. The layout's snapshot must be pinned.
    [[nodiscard]] SegmentGroup ListSegments(const std::vector<RunSummary>& runs) const;
    [[nodiscard]] bool ContainsAnySegment(const RunSummary& run, const std::set<uint64_t>& segment_ids) const;

private:
    /// Segments with one run_id and consecutive segment_ids.
    struct RunPart {
        std::string partition_value;
        uint64_t run_id = 0;
        RunSummary summary;
        uint64_t row_group_count = 0;
        /// The key range without the first and the last row group.
        std::string inner_first_key;
        std::string inner_last_key;
        std::vector<const proto::NodeReference*> leaves;
    };
    struct NodeSummary {
        proto::NodeReference reference;
        std::vector<std::shared_ptr<const NodeSummary>> children;
        std::vector<RunPart> parts;  ///< Only in a leaf.
    };
    using NodeSummaries = absl::flat_hash_map<std::string_view, std::shared_ptr<const NodeSummary>>;

    static void AppendPart(RunPart part, std::vector<RunPart>& parts);
    [[nodiscard]] RunPart SummarizeSegment(const proto::Segment& segment, const proto::NodeReference& leaf) const;
    void SummarizeEntries(const proto::TreeNode& node, const NodeSummaries& known_nodes, NodeSummary& summary) const;
    void AddNode(const std::shared_ptr<const NodeSummary>& node, std::vector<RunPart>& parts);
    void AddPartition(std::span<RunPart> parts);

    ManifestStore& manifests_;
    proto::TableState table_;
    NodeSummaries nodes_;  ///< By digest.
    std::vector<PartitionRuns> partitions_;
    absl::flat_hash_map<uint64_t, std::vector<RunPart>> parts_;  ///< By the first_segment_id of their run.
};

}  // namespace splitplan
