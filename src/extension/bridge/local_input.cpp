#include "extension/bridge/local_input.hpp"

#include <duckdb/common/types/column/column_data_collection_segment.hpp>
#include <duckdb/common/types/hyperloglog.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/parallel/task_executor.hpp>

#include "base/digest.hpp"
#include "bridge/batch_codec.hpp"

namespace splitplan {
namespace {

/// Consecutive chunks of a collection that one task encodes.
struct ChunkRange {
    uint64_t first_chunk = 0;
    uint64_t chunk_count = 0;
    uint64_t first_row = 0;
    std::vector<std::string> batches;
    std::vector<duckdb::HyperLogLog> distinct_values;  ///< One for each column, or none.
};

class FunctionTask final : public duckdb::BaseExecutorTask {
public:
    FunctionTask(duckdb::TaskExecutor& executor, std::function<void()> function)
        : BaseExecutorTask(executor), function_(std::move(function)) {}

    void ExecuteTask() override { function_(); }

private:
    std::function<void()> function_;
};

std::vector<ChunkRange> DivideIntoRanges(const duckdb::ColumnDataCollection& rows) {
    constexpr uint64_t kRangeRowCount = 1 << 18;
    std::vector<ChunkRange> ranges;
    uint64_t chunk_index = 0;
    uint64_t row_index = 0;
    for (const auto& segment : rows.GetSegments()) {
        for (const auto& chunk : segment->chunk_data) {
            if (ranges.empty() || row_index - ranges.back().first_row >= kRangeRowCount) {
                ranges.push_back({.first_chunk = chunk_index, .first_row = row_index});
            }
            ++ranges.back().chunk_count;
            ++chunk_index;
            row_index += chunk.count;
        }
    }
    return ranges;
}

void SketchDistinctValues(duckdb::DataChunk& chunk, std::vector<duckdb::HyperLogLog>& sketches) {
    for (size_t index = 0; index < sketches.size(); ++index) {
        duckdb::Vector hashes(duckdb::LogicalTypeId::UBIGINT);
        duckdb::VectorOperations::Hash(chunk.data[index], hashes, chunk.size());
        sketches[index].Update(chunk.data[index], hashes, chunk.size());
    }
}

void SetDistinctCounts(std::vector<ChunkRange>& ranges, proto::Upload& description) {
    for (size_t index = 0; !ranges.empty() && index < ranges[0].distinct_values.size(); ++index) {
        duckdb::HyperLogLog merged;
        for (const auto& range : ranges) {
            merged.Merge(range.distinct_values[index]);
        }
        description.add_distinct_counts(merged.Count());
    }
}

void EncodeRange(const duckdb::ColumnDataCollection& rows, const std::vector<UploadColumn>& columns,
                 const std::map<size_t, ColumnIds>& ids, ChunkRange& range) {
    duckdb::vector<duckdb::LogicalType> remote_types;
    for (const auto& column : columns) {
        remote_types.push_back(column.GetRemoteType());
    }
    BatchEncoder encoder(remote_types, BatchCompression::kCompact);
    duckdb::DataChunk local_chunk;
    rows.InitializeScanChunk(local_chunk);
    duckdb::DataChunk remote_chunk;
    remote_chunk.Initialize(duckdb::Allocator::DefaultAllocator(), remote_types);

    uint64_t first_row = range.first_row;
    for (uint64_t chunk_offset = 0; chunk_offset < range.chunk_count; ++chunk_offset) {
        local_chunk.Reset();
        rows.FetchChunk(range.first_chunk + chunk_offset, local_chunk);
        remote_chunk.Reset();
        remote_chunk.SetCardinality(local_chunk);
        for (size_t index = 0; index < columns.size(); ++index) {
            if (columns[index].exposure == ColumnExposure::kNone) {
                remote_chunk.data[index].Reference(duckdb::Value(remote_types[index]));
            } else if (columns[index].IsOpaque()) {
                const auto& column_ids = ids.at(index);
                column_ids.dictionary->ReadIds(column_ids.first_row + first_row, local_chunk.size(),
                                               remote_chunk.data[index]);
            } else {
                remote_chunk.data[index].Reference(local_chunk.data[index]);
            }
        }
        first_row += local_chunk.size();
        SketchDistinctValues(remote_chunk, range.distinct_values);
        encoder.AppendChunk(remote_chunk);
        if (encoder.IsFull() || chunk_offset + 1 == range.chunk_count) {
            range.batches.push_back(encoder.FinishBatch());
        }
    }
}

SharedUpload EncodeUpload(duckdb::ClientContext& context, const duckdb::ColumnDataCollection& rows,
                          const std::vector<UploadColumn>& columns, const std::map<size_t, ColumnIds>& ids) {
    auto ranges = DivideIntoRanges(rows);
    duckdb::TaskExecutor executor(context);
    for (auto& range : ranges) {
        range.distinct_values.resize(ranges.size() > 1 ? columns.size() : 0);
        executor.ScheduleTask(duckdb::make_uniq<FunctionTask>(executor, [&] {
            CheckInterrupt(context.interrupted);
            EncodeRange(rows, columns, ids, range);
        }));
    }
    executor.WorkOnTasks();

    auto upload = std::make_shared<EncodedUpload>();
    DigestBuilder digest;
    auto& description = upload->description;
    for (auto& range : ranges) {
        for (auto& batch : range.batches) {
            digest.AddBytes(batch);
            description.set_byte_count(description.byte_count() + batch.size());
            upload->batches.push_back(std::move(batch));
        }
    }

    SetDistinctCounts(ranges, description);
    description.set_digest(digest.FinishDigest());
    description.set_row_count(rows.Count());
    description.set_batch_count(upload->batches.size());
    return upload;
}

}  // namespace

uint64_t EncodedInput::GetByteCount() const {
    uint64_t byte_count = upload->description.byte_count();
    for (const auto& [column_index, column_ids] : ids) {
        byte_count += column_ids.dictionary->GetByteCount();
    }
    return byte_count;
}

std::vector<SharedInput> EncodeInputs(duckdb::ClientContext& context, const std::vector<InputRows>& inputs) {
    std::map<const IdSpace*, std::vector<ColumnRows>> columns_by_space;
    for (const auto& [rows, columns] : inputs) {
        for (size_t index = 0; index < columns.size(); ++index) {
            columns_by_space[columns[index].id_space.get()].push_back({.rows = rows.get(), .column_index = index});
        }
    }

    std::map<const IdSpace*, ColumnIds> next_ids_by_space;
    std::vector<SharedInput> encoded_inputs;
    for (const auto& [rows, columns] : inputs) {
        EncodedInput input;
        for (size_t index = 0; index < columns.size(); ++index) {
            const IdSpace* space = columns[index].id_space.get();
            if (space == nullptr) {
                continue;
            }
            auto& next_ids = next_ids_by_space[space];
            if (!next_ids.dictionary) {
                CheckInterrupt(context.interrupted);
                next_ids = {.dictionary = std::make_shared<IdDictionary>(columns_by_space[space], columns[index]),
                            .first_row = space->constants.size()};
            }
            input.ids[index] = next_ids;
            next_ids.first_row += rows->Count();
        }
        input.upload = EncodeUpload(context, *rows, columns, input.ids);
        encoded_inputs.push_back(std::make_shared<EncodedInput>(std::move(input)));
    }
    return encoded_inputs;
}

SharedUpload EncodeRows(duckdb::ClientContext& context, const duckdb::ColumnDataCollection& rows) {
    std::vector<UploadColumn> columns;
    for (const auto& type : rows.Types()) {
        columns.push_back({.type = type, .exposure = ColumnExposure::kComputed});
    }
    return EncodeUpload(context, rows, columns, {});
}

SharedRows DecodeUpload(duckdb::ClientContext& context, const EncodedUpload& upload,
                        const duckdb::vector<duckdb::LogicalType>& types) {
    auto rows = std::make_shared<duckdb::ColumnDataCollection>(context, types);
    duckdb::DataChunk chunk;
    chunk.Initialize(context, types);
    for (const auto& batch : upload.batches) {
        CheckInterrupt(context.interrupted);
        BatchDecoder decoder(types, batch);
        while (decoder.ReadChunk(chunk)) {
            rows->Append(chunk);
        }
    }
    return rows;
}

}  // namespace splitplan
