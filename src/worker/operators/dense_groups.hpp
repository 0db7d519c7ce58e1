// The groups of a dense aggregation.
#pragma once

#include "worker/operators/scan_batch.hpp"

namespace splitplan {

/// Numbers the cells that have rows, in the order of their first rows. Not thread-safe.
struct DenseGroups {
    explicit DenseGroups(ScanBatch& source_batch) : batch(source_batch), first_rows(batch.GetSourceCount()) {}

    [[nodiscard]] size_t GetGroupCount() const { return group_cells.size(); }

    /// `row_index` is the batch's first row of `cell`.
    [[gnu::noinline]] void AddGroup(uint32_t cell, size_t row_index) {
        cell_groups[cell] = group_cells.size();
        group_cells.push_back(cell);
        row_counts.push_back(0);
        for (size_t source_index = 0; source_index < first_rows.size(); ++source_index) {
            first_rows[source_index].push_back(batch.GetRows(source_index)[row_index]);
        }
    }

    /// `clears_cells` is false if the groups were not entered in `cell_groups`.
    void ClearGroups(bool clears_cells) {
        for (size_t group = 0; clears_cells && group < group_cells.size(); ++group) {
            cell_groups[group_cells[group]] = kNoMatch;
        }
        group_cells.clear();
        row_counts.clear();
        std::ranges::for_each(first_rows, &std::vector<uint32_t>::clear);
    }

    ScanBatch& batch;
    std::vector<uint32_t> cell_groups;  ///< kNoMatch for a cell without rows.
    std::vector<uint32_t> group_cells;
    std::vector<int64_t> row_counts;                ///< By group.
    std::vector<std::vector<uint32_t>> first_rows;  ///< By source and group.
};

}  // namespace splitplan
