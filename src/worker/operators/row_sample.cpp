#include "worker/operators/row_sample.hpp"

#include <algorithm>
#include <cmath>
#include <random>

#include "base/digest.hpp"

namespace splitplan {
namespace {

uint32_t CountRowGroupRows(const RequestedRowGroup& row_group) {
    return row_group.segment->row_group_row_counts(static_cast<int>(row_group.row_group_index));
}

}  // namespace

RowSample::RowSample(const duckdb::SampleOptions& options, uint64_t table_row_count)
    : seed_(options.seed.IsValid() ? options.seed.GetIndex() : std::random_device()()),
      block_probability_(std::clamp(options.sample_size.GetValue<double>() / 100, 0.0, 1.0)) {
    // About 2,000 row groups, with which a sample's size has a standard deviation of 2%.
    constexpr double kMinChosenRowCount = 0x1p31;
    if (options.method == duckdb::SampleMethod::SYSTEM_SAMPLE) {
        block_row_count_ = kVectorSize;
        row_group_probability_ =
            std::clamp(kMinChosenRowCount / static_cast<double>(table_row_count + 1), block_probability_, 1.0);
        block_probability_ /= row_group_probability_;
    }
}

void RowSample::VisitBlocks(const RequestedRowGroup& row_group, absl::FunctionRef<bool(uint64_t)> visit) const {
    const uint64_t segment_seed = ComputeChecksum(row_group.segment->object_key(), seed_);
    std::mt19937_64 generator(segment_seed + row_group.row_group_index);
    const auto draw_uniform = [&] { return static_cast<double>((generator() >> 11) + 1) * 0x1p-53; };  // In (0, 1].
    if (!(block_probability_ > 0) || draw_uniform() > row_group_probability_) {
        return;
    }
    const double log_skip_probability = std::log1p(-block_probability_);
    for (double block = 0;; ++block) {
        block += std::floor(std::log(draw_uniform()) / log_skip_probability);  // A geometric distribution.
        if (block * block_row_count_ >= CountRowGroupRows(row_group) ||
            !visit(static_cast<uint64_t>(block) * block_row_count_)) {
            return;
        }
    }
}

bool RowSample::HasRows(const RequestedRowGroup& row_group) const {
    bool has_rows = false;
    VisitBlocks(row_group, [&](uint64_t /*first_row*/) {
        has_rows = true;
        return false;
    });
    return has_rows;
}

std::vector<DeletedRange> RowSample::ListSkippedRanges(const RequestedRowGroup& row_group) const {
    std::vector<DeletedRange> ranges;
    uint64_t next_row = 0;
    const auto skip_to = [&](uint64_t row) {
        if (next_row < row) {
            ranges.push_back({.begin = next_row, .end = row});
        }
        next_row = row + block_row_count_;
        return true;
    };
    VisitBlocks(row_group, skip_to);
    skip_to(CountRowGroupRows(row_group));
    return ranges;
}

}  // namespace splitplan
