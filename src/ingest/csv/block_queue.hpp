// The second pass over CSV files: threads take blocks in order, and read their rows in parallel.
#pragma once

#include <duckdb/execution/partition_info.hpp>
#include <duckdb/function/table_function.hpp>

#include "ingest/csv/file_profile.hpp"

namespace splitplan {

/// One thread's block.
struct CsvBlockCursor : duckdb::LocalTableFunctionState {
    std::string buffer;
    std::optional<CsvRowReader> rows;
    size_t file_index = 0;
    size_t block_index = 0;  ///< Among the blocks of all files.
};

/// Thread-safe.
class CsvBlockQueue : public duckdb::GlobalTableFunctionState {
public:
    /// The files must outlive the queue.
    explicit CsvBlockQueue(std::vector<const ProfiledCsv*> files);

    [[nodiscard]] duckdb::idx_t MaxThreads() const override { return std::max<size_t>(blocks_.size(), 1); }
    /// Advances `cursor.rows` to its next batch, if necessary in another block. Returns false at the end.
    bool ReadBatch(CsvBlockCursor& cursor);

    /// Sets the callbacks of a function whose states are a CsvBlockQueue and a CsvBlockCursor.
    static void SetCallbacks(duckdb::TableFunction& function);

private:
    std::vector<const ProfiledCsv*> files_;
    std::vector<std::pair<size_t, const CsvBlockRange*>> blocks_;  ///< With the index of the file.
    std::atomic<size_t> next_block_index_ = 0;
};

}  // namespace splitplan
