#include "write/run_merge.hpp"

#include <algorithm>
#include <ranges>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/fault_point.hpp"
#include "storage/key_ranges.hpp"

namespace splitplan {

RunMerge::RunMerge(const TableLayout& layout, PartitionRuns plan)
    : table_(layout.GetTable().schema()), plan_(std::move(plan)), inputs_(layout.ListSegments(plan_.runs)) {
    for (proto::KeyRange& bounds : DivideMerge(table_, inputs_, plan_.runs.size())) {
        ranges_.push_back({.bounds = std::move(bounds)});
    }
}

std::vector<size_t> RunMerge::ListPendingRanges() const {
    std::vector<size_t> range_indexes;
    for (size_t index = 0; index < ranges_.size(); ++index) {
        if (!ranges_[index].outputs || ranges_[index].has_stale_deletions) {
            range_indexes.push_back(index);
        }
    }
    return range_indexes;
}

bool RunMerge::ReadsSegment(const proto::KeyRange& bounds, const proto::Segment& segment) const {
    return std::ranges::any_of(std::views::iota(0, segment.row_group_row_counts_size()), [&](int index) {
        return FindOverlap(bounds, table_, segment, index) != RangeOverlap::kNone;
    });
}

void RunMerge::RunRange(size_t range_index, const RewriteClient& rewrites, proto::MergeSegmentsRequest request,
                        size_t worker_index) {
    Range& range = ranges_[range_index];
    *request.mutable_table() = table_;
    *request.mutable_range() = range.bounds;
    if (!range.outputs || !TryUpdateDeletions(range, rewrites, request, worker_index)) {
        MergeRange(range, rewrites, std::move(request), worker_index);
    }
    range.has_stale_deletions = false;
    ReachFaultPoint("compaction.after_range");
}

bool RunMerge::TryUpdateDeletions(Range& range, const RewriteClient& rewrites, proto::MergeSegmentsRequest request,
                                  size_t worker_index) const {
    // Corrections can be waiting for the result.
    request.set_is_background(false);
    request.set_is_large(false);
    for (const proto::Segment& input : range.merged_inputs) {
        const auto live_input = std::ranges::find(inputs_, input.segment_id(), &proto::Segment::segment_id);
        if (live_input == inputs_.end()) {
            return false;
        }
        *request.add_segments() = input;
        *request.add_later_deletion_vectors() = live_input->deletion_vector();
    }
    const proto::MergeSegmentsResponse response = rewrites.MergeSegments(request, worker_index);
    if (!response.has_output_deletions()) {
        return false;
    }
    uint64_t begin = 0;
    for (proto::Segment& output : *range.outputs) {
        const uint64_t end = begin + output.row_count();
        std::vector<DeletedRange> deleted_ranges;
        for (const auto& deleted : response.output_deletions().ranges()) {
            if (deleted.begin() < end && deleted.end() > begin) {
                deleted_ranges.push_back(
                    {.begin = std::max(deleted.begin(), begin) - begin, .end = std::min(deleted.end(), end) - begin});
            }
        }
        if (!deleted_ranges.empty()) {
            *output.mutable_deletion_vector() =
                ExtendDeletionVector(output, std::move(deleted_ranges), request.lease_id());
        }
        begin = end;
    }
    return begin == response.output_deletions().output_row_count();
}

void RunMerge::MergeRange(Range& range, const RewriteClient& rewrites, proto::MergeSegmentsRequest request,
                          size_t worker_index) const {
    std::ranges::copy_if(inputs_, google::protobuf::RepeatedFieldBackInserter(request.mutable_segments()),
                         [&](const proto::Segment& segment) { return ReadsSegment(request.range(), segment); });
    SegmentGroup outputs;
    for (bool has_rows = !request.segments().empty(); has_rows;) {
        const proto::MergeSegmentsResponse response = rewrites.MergeSegments(request, worker_index++);
        outputs.insert(outputs.end(), response.segments().begin(), response.segments().end());
        has_rows = response.has_resume_position();
        *request.mutable_range()->mutable_begin() = response.resume_position();
    }
    range.merged_inputs.assign(request.segments().begin(), request.segments().end());
    range.outputs = std::move(outputs);
}

void RunMerge::InvalidateRowGroup(const proto::Segment& segment, int row_group_index, bool is_removed) {
    for (Range& range : ranges_) {
        if (FindOverlap(range.bounds, table_, segment, row_group_index) != RangeOverlap::kNone) {
            range.has_stale_deletions = true;
            if (is_removed) {
                range.outputs.reset();
            }
        }
    }
}

void RunMerge::UpdateInputs(const TableLayout& layout) {
    const std::set<uint64_t> input_ids = CollectSegmentIds(inputs_);
    std::vector<RunSummary> runs;
    for (const PartitionRuns& partition : layout.GetPartitions()) {
        std::ranges::copy_if(partition.runs, std::back_inserter(runs),
                             [&](const RunSummary& run) { return layout.ContainsAnySegment(run, input_ids); });
    }
    const SegmentGroup live_segments = layout.ListSegments(runs);
    for (const proto::Segment& input : std::exchange(inputs_, {})) {
        const auto live_segment = std::ranges::find(live_segments, input.segment_id(), &proto::Segment::segment_id);
        const bool is_removed = live_segment == live_segments.end();
        for (int index = 0; index < input.row_group_row_counts_size(); ++index) {
            if (is_removed || ListDeletedRanges(input, index) != ListDeletedRanges(*live_segment, index)) {
                InvalidateRowGroup(input, index, is_removed);
            }
        }
        if (!is_removed) {
            inputs_.push_back(*live_segment);
        }
    }
}

void RunMerge::AddToChange(TableChange& change) const {
    proto::RunMembership run;
    run.set_run_id(GenerateRandomInteger());
    run.set_first_arrival_id(std::ranges::min(plan_.runs, {}, &RunSummary::first_arrival_id).first_arrival_id);
    run.set_last_arrival_id(plan_.runs.back().last_arrival_id);
    SegmentGroup outputs;
    for (const Range& range : ranges_) {
        for (proto::Segment& segment : range.outputs.value_or(SegmentGroup())) {
            if (CountLiveRows(segment) == 0) {
                continue;
            }
            segment.set_partition_value(plan_.partition_value);
            segment.mutable_run()->MergeFrom(run);
            outputs.push_back(std::move(segment));
        }
    }
    if (SumRowCounts(outputs) != SumRowCounts(inputs_)) {
        throw Error(ErrorCode::kCorruptObject, "a merge of table '{}' gave row_count={}, expected {}", table_.name(),
                    SumRowCounts(outputs), SumRowCounts(inputs_));
    }
    std::ranges::copy(inputs_, std::back_inserter(change.removed_segments));
    std::ranges::move(outputs, std::back_inserter(change.rewritten_segments));
}

}  // namespace splitplan
