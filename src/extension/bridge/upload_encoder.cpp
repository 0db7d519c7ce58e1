#include "extension/bridge/upload_encoder.hpp"

#include <hwy/contrib/sort/vqsort.h>
#include <duckdb/common/types/hyperloglog.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/parallel/task_executor.hpp>

#include <numeric>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "extension/settings.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kRangeRowCount = 1 << 18;
/// A range ends with the block that reaches kRangeRowCount, and a block has fewer rows than that.
constexpr int kRowIndexBits = std::bit_width(kRangeRowCount);

/// Consecutive blocks that one thread encodes.
struct BlockRange {
    std::vector<const RowBuffer::Block*> blocks;
    uint64_t row_count = 0;
    std::vector<std::string> batches;
    std::map<size_t, duckdb::HyperLogLog> distinct_values;  ///< By column index.
};

/// Ends the encoding, whose output stays in memory, as soon as it is too large. Thread-safe.
class SizeLimit {
public:
    explicit SizeLimit(duckdb::ClientContext& context) : max_byte_count_(GetMaxInputBytes(context)) {}

    void AddBytes(uint64_t byte_count) {
        if (byte_count_.fetch_add(byte_count) + byte_count > max_byte_count_) {
            throw Error(ErrorCode::kLimitExceeded,
                        "a local input exceeds splitplan_max_input_bytes={} after compression; select fewer rows or "
                        "columns, load it as a remote table, or raise the setting",
                        max_byte_count_);
        }
    }

private:
    uint64_t max_byte_count_;
    std::atomic<uint64_t> byte_count_ = 0;
};

class FunctionTask final : public duckdb::BaseExecutorTask {
public:
    FunctionTask(duckdb::TaskExecutor& executor, std::function<void()> function)
        : BaseExecutorTask(executor), function_(std::move(function)) {}

    void ExecuteTask() override { function_(); }

private:
    std::function<void()> function_;
};

std::vector<BlockRange> DivideIntoRanges(const RowBuffer& rows) {
    constexpr uint64_t kRangeValueCount = 1 << 21;
    const uint64_t max_row_count = std::min(kRangeRowCount, kRangeValueCount / rows.GetTypes().size());
    std::vector<BlockRange> ranges;
    for (const auto& [batch_index, block] : rows.GetBlocks()) {
        if (ranges.empty() || ranges.back().row_count >= max_row_count) {
            ranges.emplace_back();
        }
        ranges.back().blocks.push_back(&block);
        ranges.back().row_count += block.row_count;
    }
    return ranges;
}

/// Passes the chunks of `range`, with ids, to `consume` and sketches them.
void ReadRange(const RowBuffer& rows, const IdDictionaries& dictionaries, BlockRange& range,
               const ChunkConsumer& consume) {
    const auto convert_chunk = [&](duckdb::DataChunk& chunk) {
        for (const auto& [index, dictionary] : dictionaries) {
            duckdb::Vector ids(kOpaqueIdType);
            dictionary->ConvertNumbers(chunk.data[index], chunk.size(), ids);
            chunk.data[index].Reference(ids);
        }
        for (auto& [index, sketch] : range.distinct_values) {
            duckdb::Vector hashes(duckdb::LogicalTypeId::UBIGINT);
            duckdb::VectorOperations::Hash(chunk.data[index], hashes, chunk.size());
            sketch.Update(chunk.data[index], hashes, chunk.size());
        }
        consume(chunk);
    };
    for (const auto* block : range.blocks) {
        rows.ReadBlock(*block, convert_chunk);
    }
}

/// Returns the row indexes in stable order of the flat vector `keys`, with NULLs last. Returns none if a key and an
/// index do not fit in 64 bits together.
template <typename Integer>
std::vector<uint64_t> SortRows(duckdb::Vector& keys, uint64_t row_count) {
    constexpr uint64_t kNullOffset = UINT64_MAX >> kRowIndexBits;
    const auto* values = duckdb::FlatVector::GetData<Integer>(keys);
    const auto& validity = duckdb::FlatVector::Validity(keys);
    int64_t minimum = INT64_MAX;
    for (uint64_t row = 0; row < row_count; ++row) {
        minimum = validity.RowIsValid(row) ? std::min<int64_t>(minimum, values[row]) : minimum;
    }
    std::vector<uint64_t> entries(row_count);
    for (uint64_t row = 0; row < row_count; ++row) {
        const uint64_t offset = validity.RowIsValid(row) ? static_cast<uint64_t>(values[row]) - minimum : kNullOffset;
        if (offset > kNullOffset) {
            return {};
        }
        entries[row] = (offset << kRowIndexBits) | row;
    }
    hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
    for (uint64_t& entry : entries) {
        entry %= uint64_t{1} << kRowIndexBits;
    }
    return entries;
}

void ReadSortedChunks(duckdb::DataChunk& rows, size_t sort_column, const ChunkConsumer& consume) {
    duckdb::Vector& keys = rows.data[sort_column];
    const auto order = keys.GetType().InternalType() == duckdb::PhysicalType::INT32
                           ? SortRows<int32_t>(keys, rows.size())
                           : SortRows<int64_t>(keys, rows.size());
    for (uint64_t first_row = 0; first_row < rows.size(); first_row += STANDARD_VECTOR_SIZE) {
        const uint64_t row_count = std::min<uint64_t>(STANDARD_VECTOR_SIZE, rows.size() - first_row);
        duckdb::SelectionVector selection(row_count);
        for (uint64_t index = 0; index < row_count; ++index) {
            selection.set_index(index, order.empty() ? first_row + index : order[first_row + index]);
        }
        duckdb::DataChunk chunk;
        chunk.InitializeEmpty(rows.GetTypes());
        chunk.Slice(rows, selection, row_count);
        consume(chunk);
    }
}

std::vector<std::string> EncodeRange(const RowBuffer& rows, const IdDictionaries& dictionaries, BlockRange& range,
                                     std::optional<size_t> sort_column, SizeLimit& limit) {
    std::vector<std::string> batches;
    BatchEncoder encoder(rows.GetTypes(), BatchCompression::kCompact);
    uint64_t remaining_row_count = range.row_count;
    const auto encode_chunk = [&](duckdb::DataChunk& chunk) {
        encoder.AppendChunk(chunk);
        remaining_row_count -= chunk.size();
        if (encoder.IsFull() || remaining_row_count == 0) {
            batches.emplace_back(encoder.FinishBatch()).shrink_to_fit();
            limit.AddBytes(batches.back().size());
        }
    };
    if (sort_column) {
        duckdb::DataChunk range_rows;
        range_rows.Initialize(duckdb::Allocator::DefaultAllocator(), rows.GetTypes(), range.row_count);
        ReadRange(rows, dictionaries, range, [&](duckdb::DataChunk& chunk) { range_rows.Append(chunk); });
        ReadSortedChunks(range_rows, *sort_column, encode_chunk);
    } else {
        ReadRange(rows, dictionaries, range, encode_chunk);
    }
    return batches;
}

double CountBytes(const std::vector<std::string>& batches) {
    return static_cast<double>(
        std::transform_reduce(batches.begin(), batches.end(), size_t{0}, std::plus(), std::ranges::size));
}

/// Encodes `range` in the better of both orders. Returns true if that is the sorted one, which is not the case if
/// other columns ascend or the keys repeat periodically.
bool EncodeInBetterOrder(duckdb::ClientContext& context, const RowBuffer& rows, const IdDictionaries& dictionaries,
                         BlockRange& range, size_t sort_column) {
    constexpr double kMaxSortedFraction = 0.9;
    SizeLimit unsorted_limit(context);
    SizeLimit sorted_limit(context);
    range.batches = EncodeRange(rows, dictionaries, range, std::nullopt, unsorted_limit);
    auto sorted_batches = EncodeRange(rows, dictionaries, range, sort_column, sorted_limit);
    if (CountBytes(sorted_batches) > kMaxSortedFraction * CountBytes(range.batches)) {
        return false;
    }
    range.batches = std::move(sorted_batches);
    return true;
}

uint64_t EstimateDistinctCount(const std::vector<BlockRange>& ranges, size_t column_index, uint64_t row_count) {
    if (ranges.size() <= 1) {
        return row_count;
    }
    duckdb::HyperLogLog merged;
    for (const auto& range : ranges) {
        merged.Merge(range.distinct_values.at(column_index));
    }
    return merged.Count();
}

}  // namespace

SharedUpload EncodeUpload(duckdb::ClientContext& context, const RowBuffer& rows, const IdDictionaries& dictionaries,
                          std::optional<size_t> sort_column) {
    auto ranges = DivideIntoRanges(rows);
    SizeLimit limit(context);
    for (auto& range : ranges) {
        for (size_t index = 0; ranges.size() > 1 && index < rows.GetTypes().size(); ++index) {
            if (!dictionaries.contains(index)) {
                range.distinct_values.try_emplace(index);
            }
        }
    }
    std::atomic<size_t> next_range_index = 0;
    if (sort_column && !ranges.empty()) {
        auto& range = ranges[next_range_index++];
        sort_column =
            EncodeInBetterOrder(context, rows, dictionaries, range, *sort_column) ? sort_column : std::nullopt;
        limit.AddBytes(static_cast<uint64_t>(CountBytes(range.batches)));
    }
    duckdb::TaskExecutor executor(context);
    const uint64_t task_count = std::min(kMaxInputThreadCount, ranges.size() - next_range_index);
    for (uint64_t task_index = 0; task_index < task_count; ++task_index) {
        executor.ScheduleTask(duckdb::make_uniq<FunctionTask>(executor, [&] {
            for (size_t index = next_range_index++; index < ranges.size() && !executor.HasError();
                 index = next_range_index++) {
                CheckInterrupt(context.interrupted);
                ranges[index].batches = EncodeRange(rows, dictionaries, ranges[index], sort_column, limit);
            }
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

    for (size_t index = 0; index < rows.GetTypes().size(); ++index) {
        description.add_distinct_counts(dictionaries.contains(index)
                                            ? std::min(dictionaries.at(index)->GetIdCount(), rows.GetRowCount())
                                            : EstimateDistinctCount(ranges, index, rows.GetRowCount()));
    }
    description.set_digest(digest.FinishDigest());
    description.set_row_count(rows.GetRowCount());
    description.set_batch_count(upload->batches.size());
    return upload;
}

SharedUpload EncodeUpload(duckdb::ClientContext& context, const duckdb::ColumnDataCollection& rows) {
    RowBuffer buffer(context, rows.Types());
    RowBufferWriter writer(buffer);
    for (auto& chunk : rows.Chunks()) {
        writer.AppendChunk(chunk);
    }
    writer.FlushBlock();
    return EncodeUpload(context, buffer, {}, std::nullopt);
}

}  // namespace splitplan
