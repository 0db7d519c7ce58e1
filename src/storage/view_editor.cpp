#include "storage/view_editor.hpp"

#include <algorithm>

#include "storage/deletion_vector.hpp"

namespace splitplan {
namespace {

/// The columns whose ranges in a part's entry bound the ids of its segments.
constexpr uint32_t kBaseIdColumnId = 1;
constexpr uint32_t kViewIdColumnId = 2;

proto::ColumnRange MakeIdBounds(uint32_t column_id, uint64_t first_id, uint64_t last_id) {
    proto::ColumnRange range;
    range.set_column_id(column_id);
    range.mutable_minimum()->set_integer(static_cast<int64_t>(first_id));
    range.mutable_maximum()->set_integer(static_cast<int64_t>(last_id));
    return range;
}

proto::ColumnRange MakeIdBounds(uint32_t column_id, const std::map<uint64_t, std::string>& segments) {
    return segments.empty() ? MakeIdBounds(column_id, 0, 0)
                            : MakeIdBounds(column_id, segments.begin()->first, segments.rbegin()->first);
}

std::map<uint64_t, std::string> DecodeIdRanges(const SegmentIdRanges& ranges) {
    std::map<uint64_t, std::string> segments;
    for (const auto& range : ranges) {
        for (uint64_t id = range.first_segment_id(); id <= range.last_segment_id(); ++id) {
            segments.emplace(id, range.partition_value());
        }
    }
    return segments;
}

SegmentIdRanges EncodeIdRanges(const std::map<uint64_t, std::string>& segments) {
    SegmentIdRanges ranges;
    proto::SegmentIdRange* range = nullptr;
    for (const auto& [id, partition_value] : segments) {
        if (range == nullptr || range->last_segment_id() + 1 != id || range->partition_value() != partition_value) {
            range = ranges.Add();
            range->set_partition_value(partition_value);
            range->set_first_segment_id(id);
        }
        range->set_last_segment_id(id);
    }
    return ranges;
}

}  // namespace

void ViewEditor::TreeChanges::AddSegment(const proto::Segment& segment) {
    if (removals.erase(segment.segment_id()) == 0) {
        additions.emplace(segment.segment_id(), segment);
    }
}

void ViewEditor::TreeChanges::RemoveSegment(const proto::Segment& segment) {
    if (additions.erase(segment.segment_id()) == 0) {
        removals.emplace(segment.segment_id(), segment);
    }
}

std::vector<TreeEdit> ViewEditor::TreeChanges::ListEdits() const {
    std::vector<TreeEdit> edits = updates;
    for (const auto& [id, segment] : additions) {
        edits.push_back({.segment = &segment});
    }
    for (const auto& [id, segment] : removals) {
        edits.push_back({.segment = &segment, .is_removal = true});
    }
    return edits;
}

void ViewEditor::AddBaseSegment(const proto::Segment& segment) {
    new_base_segments_.emplace(segment.segment_id(), segment);
    uncovered_changes_.AddSegment(segment);
}

void ViewEditor::RemoveBaseSegment(const proto::Segment& segment) {
    const auto part = OpenPart(&Part::base_segments, segment.segment_id());
    if (part != open_parts_.end() && IsCorrected(segment) && part->base_segments.size() > 1) {
        part->base_segments.erase(segment.segment_id());
        part->base_row_count -= CountLiveRows(segment);
        return;
    }
    DiscardPart(part);
    uncovered_changes_.RemoveSegment(segment);
}

void ViewEditor::DeleteBaseRows(const proto::Segment& segment, const proto::DeletionVector& deletion_vector) {
    const auto part = OpenPart(&Part::base_segments, segment.segment_id());
    if (part != open_parts_.end() && IsCorrected(segment)) {
        part->base_row_count -= deletion_vector.row_count() - segment.deletion_vector().row_count();
        return;
    }
    DiscardPart(part);
    if (const auto added = uncovered_changes_.additions.find(segment.segment_id());
        added != uncovered_changes_.additions.end()) {
        *added->second.mutable_deletion_vector() = deletion_vector;
    } else {
        uncovered_changes_.updates.push_back({.segment = &segment, .deletion_vector = &deletion_vector});
    }
}

void ViewEditor::ReplaceBaseSegments(std::span<const proto::Segment* const> inputs,
                                     std::span<const proto::Segment* const> outputs) {
    const auto is_covered = [&](const proto::Segment* segment) { return IsCovered(*segment); };
    if (outputs.empty() || !std::ranges::all_of(inputs, is_covered) || std::ranges::any_of(outputs, is_covered)) {
        for (const proto::Segment* input : inputs) {
            RemoveBaseSegment(*input);
        }
        return;
    }
    const auto part = open_parts_.emplace(open_parts_.begin());
    for (const proto::Segment* input : inputs) {
        UniteParts(part, OpenPart(&Part::base_segments, input->segment_id()));
        part->base_segments.erase(input->segment_id());
        part->base_row_count -= CountLiveRows(*input);
    }
    for (const proto::Segment* output : outputs) {
        CoverBaseSegment(*part, *output);
    }
}

bool ViewEditor::TryAddPart(std::span<const proto::Segment> base_segments,
                            std::span<const proto::Segment> view_segments) {
    if (!std::ranges::all_of(base_segments, [&](const proto::Segment& segment) {
            return ContainsSegment(view_.uncovered_root(), uncovered_changes_, segment);
        })) {
        return false;
    }
    Part& part = open_parts_.emplace_back();
    for (const proto::Segment& segment : base_segments) {
        CoverBaseSegment(part, segment);
    }
    AddViewSegments(part, view_segments);
    return true;
}

bool ViewEditor::TryMergeSegments(std::span<const proto::Segment> inputs, std::span<const proto::Segment> outputs) {
    if (!std::ranges::all_of(inputs, [&](const proto::Segment& segment) {
            return ContainsSegment(view_.segment_root(), segment_changes_, segment);
        })) {
        return false;
    }
    const auto part = open_parts_.emplace(open_parts_.begin());
    for (const proto::Segment& input : inputs) {
        UniteParts(part, OpenPart(&Part::view_segments, input.segment_id()));
        part->view_segments.erase(input.segment_id());
        segment_changes_.RemoveSegment(input);
    }
    AddViewSegments(*part, outputs);
    return true;
}

bool ViewEditor::TryCorrectPart(std::span<const proto::Segment> base_segments, std::span<const proto::Segment> inputs,
                                std::span<const proto::Segment> outputs) {
    const auto part = OpenPart(&Part::base_segments, base_segments.front().segment_id());
    const auto has_base_segment = [&](const proto::Segment& segment) {
        return part->base_segments.contains(segment.segment_id());
    };
    const auto has_view_segment = [&](const proto::Segment& segment) {
        return part->view_segments.contains(segment.segment_id()) &&
               ContainsSegment(view_.segment_root(), segment_changes_, segment);
    };
    if (part == open_parts_.end() || !std::ranges::all_of(base_segments, has_base_segment) ||
        !std::ranges::all_of(inputs, has_view_segment)) {
        return false;
    }
    for (const proto::Segment& segment : base_segments) {
        corrected_segment_ids_.insert(segment.segment_id());
    }
    if (!std::ranges::equal(inputs, outputs, {}, &proto::Segment::object_key, &proto::Segment::object_key)) {
        for (const proto::Segment& input : inputs) {
            part->view_segments.erase(input.segment_id());
            segment_changes_.RemoveSegment(input);
        }
        AddViewSegments(*part, outputs);
    }
    return true;
}

void ViewEditor::DiscardSegment(const proto::Segment& view_segment) {
    if (ContainsSegment(view_.segment_root(), segment_changes_, view_segment)) {
        DiscardPart(OpenPart(&Part::view_segments, view_segment.segment_id()));
    }
}

void ViewEditor::StoreTrees(ManifestBuilder& builder) {
    for (const Part& part : open_parts_) {
        proto::Segment entry;
        view_.set_last_entry_id(view_.last_entry_id() + 1);
        entry.set_segment_id(view_.last_entry_id());
        *entry.add_column_ranges() = MakeIdBounds(kBaseIdColumnId, part.base_segments);
        *entry.add_column_ranges() = MakeIdBounds(kViewIdColumnId, part.view_segments);
        *entry.mutable_view_part()->mutable_base_segments() = EncodeIdRanges(part.base_segments);
        *entry.mutable_view_part()->mutable_view_segments() = EncodeIdRanges(part.view_segments);
        entry.mutable_view_part()->set_base_row_count(part.base_row_count);
        part_changes_.AddSegment(entry);
    }
    for (const auto& [root, changes] : {std::pair(view_.mutable_segment_root(), &segment_changes_),
                                        std::pair(view_.mutable_uncovered_root(), &uncovered_changes_),
                                        std::pair(view_.mutable_part_root(), &part_changes_)}) {
        *root = UpdateTree(manifests_, *root, changes->ListEdits(), builder);
    }
}

bool ViewEditor::ContainsSegment(const proto::NodeReference& root, const TreeChanges& changes,
                                 const proto::Segment& segment) {
    const auto has_same_rows = [&](const proto::Segment& other) {
        return GetContentId(other) == GetContentId(segment);
    };
    const uint64_t id = segment.segment_id();
    if (const auto added = changes.additions.find(id); added != changes.additions.end()) {
        return has_same_rows(added->second);
    }
    return !changes.removals.contains(id) &&
           std::ranges::any_of(FindSegmentsById(manifests_, root, EncodeIdRanges({{id, segment.partition_value()}})),
                               has_same_rows);
}

ViewEditor::PartIterator ViewEditor::OpenPart(PartitionsBySegmentId Part::* member, uint64_t segment_id) {
    const auto open_part =
        std::ranges::find_if(open_parts_, [&](const Part& part) { return (part.*member).contains(segment_id); });
    if (open_part != open_parts_.end()) {
        return open_part;
    }
    const bool is_base_id = member == &Part::base_segments;
    const auto contains_id = [&](const proto::SegmentIdRange& range) {
        return range.first_segment_id() <= segment_id && segment_id <= range.last_segment_id();
    };
    const auto bounds = MakeIdBounds(is_base_id ? kBaseIdColumnId : kViewIdColumnId, segment_id, segment_id);
    for (const proto::Segment& entry : SearchTree(manifests_, view_.part_root(), {&bounds, 1})) {
        const proto::ViewPart& part = entry.view_part();
        if (!part_changes_.removals.contains(entry.segment_id()) &&
            std::ranges::any_of(is_base_id ? part.base_segments() : part.view_segments(), contains_id)) {
            part_changes_.RemoveSegment(entry);
            return open_parts_.emplace(open_parts_.begin(), DecodeIdRanges(part.base_segments()),
                                       DecodeIdRanges(part.view_segments()), part.base_row_count());
        }
    }
    return open_parts_.end();
}

void ViewEditor::UniteParts(PartIterator target, PartIterator source) {
    if (source != target) {
        target->base_segments.merge(source->base_segments);
        target->view_segments.merge(source->view_segments);
        target->base_row_count += source->base_row_count;
        open_parts_.erase(source);
    }
}

void ViewEditor::DiscardPart(PartIterator part) {
    if (part == open_parts_.end()) {
        return;
    }
    for (const auto& segment : FindSegmentsById(manifests_, base_root_, EncodeIdRanges(part->base_segments))) {
        uncovered_changes_.AddSegment(segment);
    }
    for (const auto& [id, segment] : new_base_segments_) {
        if (part->base_segments.contains(id)) {
            uncovered_changes_.AddSegment(segment);
        }
    }
    const SegmentIdRanges view_segment_ids = EncodeIdRanges(part->view_segments);
    for (const auto& segment : FindSegmentsById(manifests_, view_.segment_root(), view_segment_ids)) {
        segment_changes_.RemoveSegment(segment);
    }
    std::erase_if(segment_changes_.additions,
                  [&](const auto& addition) { return part->view_segments.contains(addition.first); });
    open_parts_.erase(part);
}

void ViewEditor::CoverBaseSegment(Part& part, const proto::Segment& segment) {
    uncovered_changes_.RemoveSegment(segment);
    part.base_segments.emplace(segment.segment_id(), segment.partition_value());
    part.base_row_count += CountLiveRows(segment);
}

void ViewEditor::AddViewSegments(Part& part, std::span<const proto::Segment> segments) {
    for (proto::Segment segment : segments) {
        view_.set_last_entry_id(view_.last_entry_id() + 1);
        segment.set_segment_id(view_.last_entry_id());
        part.view_segments.emplace(segment.segment_id(), segment.partition_value());
        segment_changes_.AddSegment(segment);
    }
}

}  // namespace splitplan
