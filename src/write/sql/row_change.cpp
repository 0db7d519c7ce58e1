#include "write/sql/row_change.hpp"

#include <numeric>
#include <set>

#include "base/error.hpp"

namespace splitplan {

RowDeletions::RowDeletions(const proto::TableEdit& edit, uint32_t end_statement_index, int64_t lease_id)
    : lease_id_(lease_id) {
    for (const proto::RowChange& change : edit.row_changes()) {
        for (const proto::SegmentMatch& match : change.matches()) {
            if (change.statement_index() < end_statement_index && match.changed_row_count() > 0) {
                matches_[match.object_key()].push_back(&match);
            }
        }
    }
}

proto::Segment RowDeletions::ApplyToSegment(proto::Segment segment) const {
    if (const auto entry = matches_.find(segment.object_key()); entry != matches_.end()) {
        std::vector<DeletedRange> ranges;
        for (const proto::SegmentMatch* match : entry->second) {
            std::ranges::copy(DecodeRowBitmap(match->deleted_rows()), std::back_inserter(ranges));
        }
        proto::DeletionVector vector = ExtendDeletionVector(segment, std::move(ranges), lease_id_);
        *segment.mutable_deletion_vector() = std::move(vector);
    }
    return segment;
}

std::vector<const proto::SegmentMatch*> RowDeletions::ListCommittedSegments() const {
    std::vector<const proto::SegmentMatch*> result;
    for (const auto& [object_key, matches] : matches_) {
        if (matches.front()->segment_id() != 0) {
            result.push_back(matches.front());
        }
    }
    return result;
}

std::optional<proto::Segment> FindMatchedSegment(ManifestStore& manifests, const proto::TableState& table,
                                                 const proto::SegmentMatch& match) {
    SegmentIdRanges ids;
    proto::SegmentIdRange& id = *ids.Add();
    id.set_partition_value(match.partition_value());
    id.set_first_segment_id(match.segment_id());
    id.set_last_segment_id(match.segment_id());
    std::vector<proto::Segment> segments = FindSegmentsById(manifests, table.root(), ids);
    return segments.empty() ? std::nullopt : std::optional(std::move(segments.front()));
}

std::vector<proto::Segment> FindReadSegments(ManifestStore& manifests, const proto::TableState& table,
                                             const proto::ReadSet& read_set, uint64_t last_segment_id) {
    std::vector<proto::Segment> segments;
    std::set<uint64_t> segment_ids;
    if (table.last_segment_id() <= last_segment_id) {
        return segments;
    }
    for (const proto::ScanRanges& scan : read_set.scans()) {
        const std::vector ranges(scan.ranges().begin(), scan.ranges().end());
        for (const proto::Segment& segment : SearchTree(manifests, table.root(), ranges)) {
            if (segment.segment_id() > last_segment_id && segment_ids.insert(segment.segment_id()).second) {
                segments.push_back(segment);
            }
        }
    }
    return segments;
}

void ResolveMatches(ManifestStore& manifests, const proto::TableState& committed_table,
                    std::span<const proto::Segment> segments, std::span<proto::SegmentMatch> matches) {
    std::map<uint64_t, const proto::Segment*> segments_by_id;
    for (const proto::Segment& segment : segments) {
        segments_by_id[segment.segment_id()] = &segment;
    }
    for (proto::SegmentMatch& match : matches) {
        const proto::Segment* segment = segments_by_id[match.segment_id()];
        const auto& run_lengths = match.deleted_rows().run_lengths();
        if (segment == nullptr ||
            std::accumulate(run_lengths.begin(), run_lengths.end(), uint64_t{0}) > segment->row_count()) {
            throw Error(ErrorCode::kInvalidPlan, "the plan yields a row id that segment_id={} does not have",
                        match.segment_id());
        }
        match.set_object_key(segment->object_key());
        match.set_partition_value(segment->partition_value());
        if (const auto committed = FindMatchedSegment(manifests, committed_table, match)) {
            match.set_earlier_deleted_row_count(committed->deletion_vector().row_count());
        } else {
            match.clear_segment_id();
        }
    }
}

UnexaminedRows FindUnexaminedRows(ManifestStore& manifests, const proto::TableState& table,
                                  const proto::RowChange& change, const proto::ReadSet& read_set) {
    UnexaminedRows rows{.segments = FindReadSegments(manifests, table, read_set, change.last_segment_id())};
    for (const proto::SegmentMatch& match : change.matches()) {
        auto segment = match.segment_id() == 0 ? std::nullopt : FindMatchedSegment(manifests, table, match);
        // The deletion vector of a segment_id only grows.
        if (match.segment_id() == 0 ||
            (segment && segment->deletion_vector().row_count() == match.earlier_deleted_row_count())) {
            rows.valid_matches.push_back(match);
            continue;
        }
        rows.stale_matches.push_back(match);
        if (segment) {
            rows.segments.push_back(std::move(*segment));
        }
    }
    return rows;
}

bool MatchSameValues(std::span<const proto::SegmentMatch> left, std::span<const proto::SegmentMatch> right) {
    const auto sum_matches = [](std::span<const proto::SegmentMatch> matches) {
        std::array<uint64_t, 3> sums{};
        for (const proto::SegmentMatch& match : matches) {
            sums = {sums[0] + match.row_count(), sums[1] + match.changed_row_count(), sums[2] + match.checksum()};
        }
        return sums;
    };
    return sum_matches(left) == sum_matches(right);
}

}  // namespace splitplan
