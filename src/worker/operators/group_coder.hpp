// Assigns small integers to the groups of a row group without decoding or hashing their values.
#pragma once

#include <set>

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// A *cell* is a combination of the codes of the stored columns that the group expressions read. Rows of one cell
/// belong to one group; a group can have several cells. Not thread-safe.
class GroupCoder {
public:
    /// A stored column whose code, multiplied by `stride`, is a term of the cell.
    struct Digit {
        Slot slot = 0;
        uint32_t code_count = 0;
        uint32_t stride = 0;
    };

    GroupCoder(ScanPipeline& pipeline, const std::vector<Slot>& group_slots);

    /// Returns the cell count of the current row group, or 0 if it exceeds `max_cell_count`.
    uint64_t BindRowGroup(uint64_t max_cell_count);
    /// Makes the cells that share their joined values consecutive, so that a run touches few cache lines of an array.
    void OrderJoinedDigitsFirst();
    /// For each row of the batch, multiplies its element of `cells` by the cell count and adds its cell.
    void ComputeCells(uint32_t* cells, std::span<const Digit> omitted_digits = {});
    /// Lists the dimensions other than time buckets. Each `code_count` includes the code of NULL.
    [[nodiscard]] std::vector<Digit> ListCodeDigits() const;
    /// Lists the dimensions that are not constant in runs. Returns false if one of them is not a Digit.
    bool ListVaryingDigits(std::vector<Digit>& digits);

private:
    /// A stored column, or for a positive `bucket_microseconds` the interval that its timestamp lies in.
    struct Dimension {
        Slot slot = 0;
        int64_t bucket_microseconds = 0;

        auto operator<=>(const Dimension&) const = default;
    };

    void AddColumnDimensions(Slot slot);
    void AddExpressionDimensions(const duckdb::Expression& expression);

    /// Returns true if the statistics show that all rows of the row group lie in one bucket.
    bool IsInOneBucket(const Dimension& dimension);

    ScanPipeline& pipeline_;
    ScanBatch& batch_;
    std::set<Slot> visited_slots_;
    std::set<Dimension> dimensions_;
    std::vector<std::pair<Dimension, FrameOfReference>> frames_;  ///< Omits the dimensions with only one bucket.
};

}  // namespace splitplan
