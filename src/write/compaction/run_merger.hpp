// Merges the rows of several cursors.
#pragma once

#include <absl/numeric/int128.h>

#include "write/compaction/run_cursor.hpp"

namespace splitplan {

/// A tournament tree orders the rows by SortPosition, and their columns are then copied a chunk at a time.
/// Not thread-safe.
class RunMerger {
public:
    /// Each element of `runs` has the row groups of one RunCursor.
    RunMerger(const MergeSource& source, std::vector<std::deque<InputRowGroup>> runs);

    [[nodiscard]] bool HasRows() const { return !inputs_.empty() && !inputs_[tree_.front().input_index].is_exhausted; }
    /// These require HasRows.
    [[nodiscard]] SortPosition GetNextPosition() const;
    duckdb::unique_ptr<duckdb::DataChunk> ReadChunk(size_t max_row_count);
    void SkipRow();

private:
    struct Input {
        std::unique_ptr<RunCursor> cursor;
        std::vector<absl::uint128> key_prefixes;  ///< Of the cursor's chunk.
        size_t next_row_index = 0;
        std::vector<duckdb::sel_t> output_indexes;  ///< Of the rows before next_row_index that are not yet copied.
        bool is_exhausted = false;
    };
    /// The next row of an input.
    struct TreeEntry {
        absl::uint128 key_prefix;
        size_t input_index = 0;
    };

    static void ReadInputChunk(Input& input);
    [[nodiscard]] bool Precedes(const TreeEntry& left, const TreeEntry& right) const;
    /// Returns the winner of a subtree.
    TreeEntry BuildTree(size_t node_index);
    /// Finds the next winner after the current one's input has advanced by a row.
    void UpdateTree();
    void CopyRows(Input& input, duckdb::DataChunk& output);

    std::vector<Input> inputs_;
    std::vector<TreeEntry> tree_;  ///< The winner, then the loser of each inner node.
    /// The nested columns of the next output chunk, grouped by input, and the index of each output row among them.
    duckdb::DataChunk staged_rows_;
    duckdb::SelectionVector staged_indexes_{STANDARD_VECTOR_SIZE};
};

}  // namespace splitplan
