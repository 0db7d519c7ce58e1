#include "ingest/csv/block_queue.hpp"

namespace splitplan {

CsvBlockQueue::CsvBlockQueue(std::vector<const ProfiledCsv*> files) : files_(std::move(files)) {
    for (size_t file_index = 0; file_index < files_.size(); ++file_index) {
        for (const CsvBlockRange& block : files_[file_index]->profile.blocks) {
            blocks_.emplace_back(file_index, &block);
        }
    }
}

bool CsvBlockQueue::ReadBatch(CsvBlockCursor& cursor) {
    while (!cursor.rows || !cursor.rows->ReadBatch()) {
        cursor.rows.reset();
        const size_t block_index = next_block_index_++;
        if (block_index >= blocks_.size()) {
            return false;
        }
        cursor.block_index = block_index;
        cursor.file_index = blocks_[block_index].first;
        cursor.rows.emplace(OpenCsvBlock(*files_[cursor.file_index], *blocks_[block_index].second, cursor.buffer));
    }
    return true;
}

void CsvBlockQueue::SetCallbacks(duckdb::TableFunction& function) {
    function.init_local = [](auto&, auto&, auto*) -> duckdb::unique_ptr<duckdb::LocalTableFunctionState> {
        return duckdb::make_uniq<CsvBlockCursor>();
    };
    function.get_partition_data = [](duckdb::ClientContext&, duckdb::TableFunctionGetPartitionInput& input) {
        return duckdb::OperatorPartitionData(input.local_state->Cast<CsvBlockCursor>().block_index);
    };
    function.table_scan_progress = [](duckdb::ClientContext&, const auto*,
                                      const duckdb::GlobalTableFunctionState* state) {
        const auto& queue = state->Cast<CsvBlockQueue>();
        return std::min(100.0, 100.0 * queue.next_block_index_ / static_cast<double>(queue.MaxThreads()));
    };
}

}  // namespace splitplan
