// What a DELETE, UPDATE or MERGE has matched, and which rows of a later snapshot it has not examined.
#pragma once

#include <map>
#include <optional>

#include "proto/transaction.pb.h"
#include "storage/deletion_vector.hpp"
#include "storage/segment_tree.hpp"

namespace splitplan {

/// The rows that the statements of `edit` before `end_statement_index` delete. `edit` must outlive it.
class RowDeletions {
public:
    RowDeletions(const proto::TableEdit& edit, uint32_t end_statement_index, int64_t lease_id);

    /// Returns `segment` with a deletion vector that also has these rows.
    [[nodiscard]] proto::Segment ApplyToSegment(proto::Segment segment) const;
    /// Returns one match for each committed segment that loses rows.
    [[nodiscard]] std::vector<const proto::SegmentMatch*> ListCommittedSegments() const;

private:
    std::map<std::string_view, std::vector<const proto::SegmentMatch*>> matches_;  ///< By object_key.
    int64_t lease_id_;
};

/// Returns the present version of the committed segment of `match`, unless `table` no longer has it.
std::optional<proto::Segment> FindMatchedSegment(ManifestStore& manifests, const proto::TableState& table,
                                                 const proto::SegmentMatch& match);

/// Returns the segments of `table` that overlap `read_set` and have an id above `last_segment_id`.
std::vector<proto::Segment> FindReadSegments(ManifestStore& manifests, const proto::TableState& table,
                                             const proto::ReadSet& read_set, uint64_t last_segment_id);

/// Completes the `matches` of a write stage that read `segments`. `committed_table` is the state in which those were
/// committed, unless the transaction added them. Throws INVALID_PLAN for a row id that is in none of them.
void ResolveMatches(ManifestStore& manifests, const proto::TableState& committed_table,
                    std::span<const proto::Segment> segments, std::span<proto::SegmentMatch> matches);

/// The difference between what a statement has read and a later state of its table.
struct UnexaminedRows {
    std::vector<proto::SegmentMatch> valid_matches;
    std::vector<proto::SegmentMatch> stale_matches;  ///< Their segments were removed or have lost rows.
    /// Those that are new, and the present versions of those of stale_matches. A segment without a match needs no
    /// examination when it loses rows.
    std::vector<proto::Segment> segments;

    [[nodiscard]] bool IsEmpty() const { return stale_matches.empty() && segments.empty(); }
};

UnexaminedRows FindUnexaminedRows(ManifestStore& manifests, const proto::TableState& table,
                                  const proto::RowChange& change, const proto::ReadSet& read_set);

/// Returns true if both lists describe rows with the same values, wherever those are stored.
bool MatchSameValues(std::span<const proto::SegmentMatch> left, std::span<const proto::SegmentMatch> right);

}  // namespace splitplan
