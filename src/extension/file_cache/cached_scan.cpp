// Scans the blocks of a cache entry in parallel.

#include "bridge/batch_codec.hpp"
#include "extension/file_cache/csv_scan.hpp"

namespace splitplan {
namespace {

struct ScannedColumn {
    size_t output_index;
    int entry_index;
};

bool CanMatch(const proto::ParsedFileFooter& footer, const proto::ParsedFileBlock& block,
              const proto::ColumnRange& range) {
    const auto position = std::ranges::find(footer.column_indexes(), range.column_id());
    if (position == footer.column_indexes().end()) {
        return true;
    }
    const auto& batch = block.batches(static_cast<int>(position - footer.column_indexes().begin()));
    return (!range.minimum().has_integer() || batch.maximum() >= range.minimum().integer()) &&
           (!range.maximum().has_integer() || batch.minimum() <= range.maximum().integer());
}

class CachedScan final : public CsvScan {
public:
    CachedScan(const CacheEntryReader& entry, std::vector<ScannedColumn> columns,
               const std::vector<proto::ColumnRange>& ranges)
        : entry_(entry), columns_(std::move(columns)) {
        for (const proto::ParsedFileBlock& block : entry.GetFooter().blocks()) {
            if (std::ranges::all_of(ranges,
                                    [&](const auto& range) { return CanMatch(entry.GetFooter(), block, range); })) {
                blocks_.push_back(&block);
            }
        }
    }

    [[nodiscard]] duckdb::idx_t MaxThreads() const override { return std::max<size_t>(blocks_.size(), 1); }

    duckdb::unique_ptr<CsvScanCursor> CreateCursor(duckdb::ExecutionContext& context) override {
        return duckdb::make_uniq<Cursor>(*this);
    }

    [[nodiscard]] double GetProgressPercent(duckdb::ClientContext& context) const override {
        return std::min(100.0, 100.0 * next_block_index_ / static_cast<double>(MaxThreads()));
    }

private:
    class Cursor final : public CsvScanCursor {
    public:
        explicit Cursor(CachedScan& scan) : scan_(scan), chunks_(scan.columns_.size()) {}

        void ReadChunk(duckdb::ClientContext& context, duckdb::DataChunk& output) override {
            if (remaining_row_count_ == 0 && !OpenNextBlock(context, output)) {
                return;
            }
            for (size_t index = 0; index < decoders_.size(); ++index) {
                decoders_[index].ReadChunk(chunks_[index]);
                output.data[scan_.columns_[index].output_index].Reference(chunks_[index].data[0]);
            }
            output.SetCardinality(std::min<uint64_t>(remaining_row_count_, STANDARD_VECTOR_SIZE));
            remaining_row_count_ -= output.size();
        }

    private:
        bool OpenNextBlock(duckdb::ClientContext& context, const duckdb::DataChunk& output) {
            const size_t block_index = scan_.next_block_index_++;
            if (block_index >= scan_.blocks_.size()) {
                return false;
            }
            const proto::ParsedFileBlock& block = *scan_.blocks_[block_index];
            range_index = block_index;
            remaining_row_count_ = block.row_count();
            decoders_.clear();
            for (const ScannedColumn& column : scan_.columns_) {
                duckdb::DataChunk& chunk = chunks_[decoders_.size()];
                if (chunk.ColumnCount() == 0) {
                    chunk.Initialize(context, {output.data[column.output_index].GetType()});
                }
                decoders_.emplace_back(chunk.GetTypes(), scan_.entry_.ReadBatch(block.batches(column.entry_index)));
            }
            return true;
        }

        CachedScan& scan_;
        std::vector<duckdb::DataChunk> chunks_;
        std::vector<BatchDecoder> decoders_;
        uint64_t remaining_row_count_ = 0;
    };

    const CacheEntryReader& entry_;
    std::vector<ScannedColumn> columns_;
    std::vector<const proto::ParsedFileBlock*> blocks_;
    std::atomic<size_t> next_block_index_ = 0;
};

}  // namespace

duckdb::unique_ptr<CsvScan> TryCreateCachedScan(const CsvBindData& data,
                                                const duckdb::vector<duckdb::column_t>& column_ids) {
    if (!data.entry || data.has_retyped_columns) {
        return nullptr;
    }
    const auto& cached_ids = data.entry->GetFooter().column_indexes();
    std::vector<ScannedColumn> columns;
    for (size_t output_index = 0; output_index < column_ids.size(); ++output_index) {
        const auto position = std::ranges::find(cached_ids, column_ids[output_index]);
        if (position != cached_ids.end()) {
            columns.push_back(
                {.output_index = output_index, .entry_index = static_cast<int>(position - cached_ids.begin())});
        } else if (column_ids[output_index] != duckdb::COLUMN_IDENTIFIER_EMPTY) {
            return nullptr;
        }
    }
    return duckdb::make_uniq<CachedScan>(*data.entry, std::move(columns), data.ranges);
}

}  // namespace splitplan
