// Scans a file through the CSV reader and records the parsed columns as a cache entry.

#include "bridge/batch_codec.hpp"
#include "extension/file_cache/csv_scan.hpp"
#include "extension/file_cache/file_version.hpp"

namespace splitplan {
namespace {

using ColumnIds = duckdb::vector<duckdb::column_t>;

/// Returns false if the scan cannot be recorded.
bool TryPrepareRecording(CsvBindData& data, const ColumnIds& column_ids) {
    if (!data.is_recording_enabled || data.has_retyped_columns ||
        std::ranges::any_of(column_ids, duckdb::IsVirtualColumn)) {
        return false;
    }
    try {
        // The scan fails if its bytes differ from those of the first pass, and DuckDB's scanner opens the file again.
        if (!std::exchange(data.is_change_detection_armed, true) && ArmChangeDetection(data.file_path)) {
            if (!data.entry) {
                data.schema.set_file_version(CompleteFileVersion(data.file_path, data.schema.file_version()));
            }
        }
    } catch (const std::exception&) {
        data.is_recording_enabled = false;
    }
    return data.is_recording_enabled;
}

/// Parsing any other column that the query does not read could raise a conversion error that plain DuckDB would not.
ColumnIds AppendCachedColumns(const CsvBindData& data, ColumnIds column_ids) {
    if (data.entry) {
        for (const uint64_t column_id : data.entry->GetFooter().column_indexes()) {
            if (std::ranges::find(column_ids, column_id) == column_ids.end()) {
                column_ids.push_back(column_id);
            }
        }
    }
    return column_ids;
}

/// Accumulates one column of a block, and its bounds.
class ColumnEncoder {
public:
    explicit ColumnEncoder(const duckdb::LogicalType& type) : encoder_({type}, BatchCompression::kFast) {}

    [[nodiscard]] uint64_t GetRowCount() const { return encoder_.GetRowCount(); }
    [[nodiscard]] bool IsFull() const { return encoder_.IsFull(); }

    void AppendVector(duckdb::Vector& vector, uint64_t row_count) {
        duckdb::DataChunk chunk;
        chunk.data.emplace_back(vector);
        chunk.SetCardinality(row_count);
        chunk.Flatten();
        encoder_.AppendChunk(chunk);
        if (vector.GetType().InternalType() == duckdb::PhysicalType::INT32) {
            WidenBounds<int32_t>(chunk.data[0], row_count);
        } else if (vector.GetType().InternalType() == duckdb::PhysicalType::INT64) {
            WidenBounds<int64_t>(chunk.data[0], row_count);
        } else {
            minimum_ = INT64_MIN;
            maximum_ = INT64_MAX;
        }
    }

    proto::ParsedFileBatch WriteBatch(CacheEntryWriter& writer) {
        auto batch = writer.AppendBytes(encoder_.FinishBatch());
        batch.set_minimum(std::exchange(minimum_, INT64_MAX));
        batch.set_maximum(std::exchange(maximum_, INT64_MIN));
        return batch;
    }

private:
    template <typename Integer>
    void WidenBounds(duckdb::Vector& vector, uint64_t row_count) {
        const auto* values = duckdb::FlatVector::GetData<Integer>(vector);
        const auto& validity = duckdb::FlatVector::Validity(vector);
        for (uint64_t row_index = 0; row_index < row_count; ++row_index) {
            if (validity.RowIsValid(row_index)) {
                minimum_ = std::min<int64_t>(minimum_, values[row_index]);
                maximum_ = std::max<int64_t>(maximum_, values[row_index]);
            }
        }
    }

    BatchEncoder encoder_;
    int64_t minimum_ = INT64_MAX;
    int64_t maximum_ = INT64_MIN;
};

class ParsingScan final : public CsvScan {
public:
    ParsingScan(duckdb::ClientContext& context, CsvBindData& data, const ColumnIds& column_ids)
        : data_(data),
          is_recording_(TryPrepareRecording(data, column_ids)),
          reader_input_(&data.BindReader(context), is_recording_ ? AppendCachedColumns(data, column_ids) : column_ids,
                        {}, nullptr) {
        data.is_recorded = false;
        Record([this] { StartEntry(); });
        reader_state_ = data.reader.init_global(context, reader_input_);
    }

    [[nodiscard]] duckdb::idx_t MaxThreads() const override { return reader_state_->MaxThreads(); }

    duckdb::unique_ptr<CsvScanCursor> CreateCursor(duckdb::ExecutionContext& context) override {
        ++open_cursor_count_;  // Before the cursor claims a range of the file.
        return duckdb::make_uniq<Cursor>(context, *this);
    }

    [[nodiscard]] double GetProgressPercent(duckdb::ClientContext& context) const override {
        return data_.reader.table_scan_progress(context, data_.reader_data.get(), reader_state_.get());
    }

private:
    class Cursor final : public CsvScanCursor {
    public:
        Cursor(duckdb::ExecutionContext& context, ParsingScan& scan)
            : scan_(scan),
              reader_state_(scan.data_.reader.init_local(context, scan.reader_input_, scan.reader_state_.get())) {
            for (const auto& type : scan.recorded_types_) {
                encoders_.emplace_back(type);
            }
            if (!encoders_.empty()) {
                recorded_chunk_.Initialize(context.client, scan.recorded_types_);
            }
        }

        void ReadChunk(duckdb::ClientContext& context, duckdb::DataChunk& output) override {
            if (encoders_.empty()) {
                ParseChunk(context, output);
                return;
            }
            const uint64_t previous_range_index = range_index;
            recorded_chunk_.Reset();
            ParseChunk(context, recorded_chunk_);
            scan_.Record([&] { RecordChunk(previous_range_index); });
            for (size_t index = 0; index < output.ColumnCount(); ++index) {
                output.data[index].Reference(recorded_chunk_.data[index]);
            }
            output.SetCardinality(recorded_chunk_);
        }

    private:
        void ParseChunk(duckdb::ClientContext& context, duckdb::DataChunk& chunk) {
            const auto* reader_data = scan_.data_.reader_data.get();
            duckdb::TableFunctionInput input(reader_data, reader_state_.get(), scan_.reader_state_.get());
            scan_.data_.reader.function(context, input, chunk);
            if (chunk.size() > 0) {
                const auto partition_info = duckdb::OperatorPartitionInfo::BatchIndex();
                duckdb::TableFunctionGetPartitionInput partition_input(reader_data, input.local_state,
                                                                       input.global_state, partition_info);
                range_index = scan_.data_.reader.get_partition_data(context, partition_input).batch_index;
            }
        }

        void RecordChunk(uint64_t previous_range_index) {
            const bool is_at_end = recorded_chunk_.size() == 0;
            if (is_at_end || range_index != previous_range_index ||
                std::ranges::any_of(encoders_, &ColumnEncoder::IsFull)) {
                FlushBlock(previous_range_index);
            }
            for (size_t index = 0; index < encoders_.size(); ++index) {
                encoders_[index].AppendVector(recorded_chunk_.data[index], recorded_chunk_.size());
            }
            if (is_at_end && !std::exchange(is_closed_, true) && --scan_.open_cursor_count_ == 0) {
                scan_.PublishEntry();
            }
        }

        void FlushBlock(uint64_t block_range_index) {
            const uint64_t row_count = encoders_.front().GetRowCount();
            if (row_count > 0) {
                proto::ParsedFileBlock block;
                block.set_row_count(row_count);
                for (ColumnEncoder& encoder : encoders_) {
                    *block.add_batches() = encoder.WriteBatch(*scan_.writer_);
                }
                scan_.writer_->AddBlock(block_range_index, std::move(block));
            }
        }

        ParsingScan& scan_;
        duckdb::unique_ptr<duckdb::LocalTableFunctionState> reader_state_;
        duckdb::DataChunk recorded_chunk_;
        std::vector<ColumnEncoder> encoders_;
        bool is_closed_ = false;
    };

    /// A failure to record, such as a full disk, ends the recording but not the query.
    void Record(const std::function<void()>& step) {
        try {
            if (is_recording_) {
                step();
            }
        } catch (const std::exception&) {
            is_recording_ = false;
        }
    }

    void StartEntry() {
        proto::ParsedFileFooter footer;
        *footer.mutable_schema() = data_.schema;
        for (const duckdb::column_t column_id : reader_input_.column_ids) {
            footer.add_column_indexes(column_id);
            recorded_types_.push_back(data_.types[column_id]);
        }
        writer_ = std::make_unique<CacheEntryWriter>(data_.entry_path, data_.cache_capacity_bytes, std::move(footer));
    }

    void PublishEntry() {
        const auto prefix = is_recording_.exchange(false) ? ReadVersionPrefix(data_.file_path) : std::nullopt;
        if (prefix && CompleteFileVersion(data_.file_path, *prefix) == data_.schema.file_version()) {
            writer_->PublishEntry();
            data_.is_recorded = true;
        }
    }

    CsvBindData& data_;
    std::atomic<bool> is_recording_;
    duckdb::TableFunctionInitInput reader_input_;  ///< Its first columns are those of the output.
    duckdb::unique_ptr<duckdb::GlobalTableFunctionState> reader_state_;
    duckdb::vector<duckdb::LogicalType> recorded_types_;
    std::unique_ptr<CacheEntryWriter> writer_;
    std::atomic<uint32_t> open_cursor_count_ = 0;
};

}  // namespace

duckdb::unique_ptr<CsvScan> CreateParsingScan(duckdb::ClientContext& context, CsvBindData& data,
                                              const ColumnIds& column_ids) {
    return duckdb::make_uniq<ParsingScan>(context, data, column_ids);
}

}  // namespace splitplan
