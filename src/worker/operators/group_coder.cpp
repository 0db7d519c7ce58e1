#include "worker/operators/group_coder.hpp"

#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <optional>
#include <ranges>

#include "worker/operators/time_bucket_frames.hpp"

namespace splitplan {

GroupCoder::GroupCoder(ScanPipeline& pipeline, const std::vector<Slot>& group_slots)
    : pipeline_(pipeline), batch_(pipeline.GetBatch()) {
    for (const Slot slot : group_slots) {
        AddColumnDimensions(slot);
    }
}

void GroupCoder::AddColumnDimensions(Slot slot) {
    if (batch_.GetExpression(slot) == nullptr) {
        dimensions_.insert({.slot = slot});
    } else if (visited_slots_.insert(slot).second) {
        AddExpressionDimensions(*batch_.GetExpression(slot));
    }
}

void GroupCoder::AddExpressionDimensions(const duckdb::Expression& expression) {
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const duckdb::Expression& child) {
        if (child.GetExpressionClass() != duckdb::ExpressionClass::BOUND_REF) {
            AddExpressionDimensions(child);
            return;
        }
        const Slot slot = child.Cast<duckdb::BoundReferenceExpression>().index;
        if (child.return_type.id() == duckdb::LogicalTypeId::TIMESTAMP && batch_.GetExpression(slot) == nullptr) {
            dimensions_.insert({.slot = slot, .bucket_microseconds = GetBucketMicroseconds(expression)});
        } else {
            AddColumnDimensions(slot);
        }
    });
}

bool GroupCoder::IsInOneBucket(const Dimension& dimension) {
    return dimension.bucket_microseconds > 0 && pipeline_.IsScannedColumn(dimension.slot) &&
           HasOneBucket(pipeline_.GetCursor().GetBounds(dimension.slot), dimension.bucket_microseconds);
}

uint64_t GroupCoder::BindRowGroup(uint64_t max_cell_count) {
    frames_.clear();
    uint64_t cell_count = 1;
    for (const Dimension& dimension : dimensions_) {
        if (IsInOneBucket(dimension)) {
            continue;
        }
        const EncodedColumn& column = batch_.GetStorage(dimension.slot);
        std::optional<FrameOfReference> frame;
        if (dimension.bucket_microseconds > 0) {
            if (column.GetEncoding() == ColumnEncoding::kFrameOfReference) {
                frame = MakeBucketFrame(column.GetFrame().GetRange(), dimension.bucket_microseconds);
            }
        } else if (column.HasNarrowCodes()) {
            frame = column.GetFrame();
        }
        if (!frame || cell_count * (frame->null_code + 1) > max_cell_count) {
            return 0;
        }
        cell_count *= frame->null_code + 1;
        frames_.emplace_back(dimension, *frame);
    }
    return cell_count;
}

void GroupCoder::OrderJoinedDigitsFirst() {
    std::ranges::stable_partition(frames_,
                                  [&](const auto& entry) { return !pipeline_.IsScannedColumn(entry.first.slot); });
}

std::vector<GroupCoder::Digit> GroupCoder::ListCodeDigits() const {
    std::vector<Digit> digits;
    for (uint32_t stride = 1; const auto& [dimension, frame] : std::views::reverse(frames_)) {
        const auto code_count = static_cast<uint32_t>(frame.null_code + 1);
        if (dimension.bucket_microseconds == 0) {
            digits.push_back({.slot = dimension.slot, .code_count = code_count, .stride = stride});
        }
        stride *= code_count;
    }
    return digits;
}

bool GroupCoder::ListVaryingDigits(std::vector<Digit>& digits) {
    digits.clear();
    uint32_t stride = 1;
    for (const auto& [dimension, frame] : std::views::reverse(frames_)) {
        const auto value_count = static_cast<uint32_t>(frame.null_code);
        const bool has_nulls =
            batch_.GetStorage(dimension.slot).HasNulls() || batch_.GetSelection(dimension.slot).has_null_row;
        const uint32_t code_count = value_count + (has_nulls ? 1 : 0);
        if (code_count > 1 && !pipeline_.GetSelector().IsConstantInRuns(dimension.slot)) {
            if (dimension.bucket_microseconds > 0) {
                return false;
            }
            digits.push_back({.slot = dimension.slot, .code_count = code_count, .stride = stride});
        }
        stride *= value_count + 1;
    }
    return true;
}

void GroupCoder::ComputeCells(uint32_t* cells, std::span<const Digit> omitted_digits) {
    const size_t row_count = batch_.GetRowCount();
    alignas(64) VectorArray<uint32_t> codes;
    for (const auto& [dimension, frame] : frames_) {
        const EncodedColumn& column = batch_.GetStorage(dimension.slot);
        const RowSelection selection = batch_.GetSelection(dimension.slot);
        const bool is_omitted =
            dimension.bucket_microseconds == 0 && std::ranges::count(omitted_digits, dimension.slot, &Digit::slot) > 0;
        if (is_omitted || (frame.null_code == 1 && !column.HasNulls() && !selection.has_null_row)) {
            std::fill_n(codes.data(), row_count, 0);  // Typically the table's partition expression.
        } else if (dimension.bucket_microseconds > 0) {
            AssignBuckets(batch_.GetIntegers(dimension.slot), row_count, frame, codes.data());
        } else {
            UnpackCodes(column.GetCodes(selection), selection, codes.data());
        }
        AppendDigits({codes.data(), row_count}, frame.null_code + 1, cells);
    }
}

}  // namespace splitplan
