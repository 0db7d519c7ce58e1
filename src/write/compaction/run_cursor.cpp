#include "write/compaction/run_cursor.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <numeric>

#include "storage/deletion_vector.hpp"
#include "storage/table_layout.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxAppendBytes = 1 << 20;

uint64_t MeasureValueBytes(const duckdb::RecursiveUnifiedVectorFormat& format, uint64_t row_index) {
    using duckdb::UnifiedVectorFormat;
    const duckdb::PhysicalType type = format.logical_type.InternalType();
    const uint64_t index = format.unified.sel->get_index(row_index);
    uint64_t byte_count = duckdb::GetTypeIdSize(type);
    if (!format.unified.validity.RowIsValid(index)) {
        return byte_count;
    }
    if (type == duckdb::PhysicalType::VARCHAR) {
        byte_count += UnifiedVectorFormat::GetData<duckdb::string_t>(format.unified)[index].GetSize();
    } else if (type == duckdb::PhysicalType::LIST) {
        const duckdb::list_entry_t list = UnifiedVectorFormat::GetData<duckdb::list_entry_t>(format.unified)[index];
        for (uint64_t offset = 0; offset < list.length; ++offset) {
            byte_count += MeasureValueBytes(format.children.front(), list.offset + offset);
        }
    } else if (type == duckdb::PhysicalType::STRUCT) {
        for (const auto& field : format.children) {
            byte_count += MeasureValueBytes(field, index);
        }
    }
    return byte_count;
}

/// Returns the size of each row of `rows` in `indexes`.
std::vector<uint64_t> MeasureRowBytes(duckdb::DataChunk& rows, std::span<const uint32_t> indexes) {
    uint64_t fixed_bytes = 0;
    std::vector<uint64_t> byte_counts(indexes.size());
    for (duckdb::Vector& column : rows.data) {
        if (const auto type = column.GetType().InternalType(); duckdb::TypeIsConstantSize(type)) {
            fixed_bytes += duckdb::GetTypeIdSize(type);
            continue;
        }
        duckdb::RecursiveUnifiedVectorFormat format;
        duckdb::Vector::RecursiveToUnifiedFormat(column, rows.size(), format);
        for (size_t index = 0; index < indexes.size(); ++index) {
            byte_counts[index] += MeasureValueBytes(format, indexes[index]);
        }
    }
    std::ranges::for_each(byte_counts, [&](uint64_t& byte_count) { byte_count += fixed_bytes; });
    return byte_counts;
}

std::string_view GetKey(const duckdb::Vector& keys, size_t row_index) {
    const duckdb::string_t& key = duckdb::FlatVector::GetData<duckdb::string_t>(keys)[row_index];
    return {key.GetData(), key.GetSize()};
}

}  // namespace

RunCursor::RunCursor(const MergeSource& source, std::deque<InputRowGroup> row_groups)
    : source_(source), row_groups_(std::move(row_groups)), encoder_(source.types, BatchCompression::kFast) {
    rows_.Initialize(duckdb::Allocator::DefaultAllocator(), source.types);
}

bool RunCursor::ReadChunk() {
    chunk_offset_ += rows_.size();
    while (!decoder_ || !decoder_->ReadChunk(rows_)) {
        if (source_.stop_token.stop_requested()) {
            throw duckdb::InterruptException();
        }
        if (batches_ && next_batch_index_ < batches_->GetBatchCount()) {
            batch_ = batches_->ReadBatch(next_batch_index_++);
            decoder_.emplace(source_.types, batch_);
        } else if (!row_groups_.empty()) {
            LoadRowGroup(row_groups_.front());
            row_groups_.pop_front();
        } else {
            return false;
        }
    }
    keys_.Reference(source_.sort_key.EncodeKeys(rows_));
    return true;
}

SortPosition RunCursor::GetPosition(size_t chunk_row_index) const {
    return {GetKey(keys_, chunk_row_index), segment_id_,
            row_group_offset_ + row_indexes_[chunk_offset_ + chunk_row_index]};
}

void RunCursor::LoadRowGroup(const InputRowGroup& row_group) {
    const proto::Segment& segment = *row_group.segment;
    const proto::TableSchema& table = source_.request.table();
    const proto::KeyRange& range = source_.request.range();
    const auto row_counts = segment.row_group_row_counts().begin();
    segment_id_ = segment.segment_id();
    row_group_offset_ = std::accumulate(row_counts, row_counts + row_group.index, uint64_t{0});
    row_indexes_.clear();
    chunk_offset_ = 0;
    batches_ = std::make_unique<BatchBuffer>(source_.batch_storage);
    next_batch_index_ = 0;

    const bool is_within_range = FindOverlap(range, table, segment, row_group.index) == RangeOverlap::kComplete;
    const bool needs_sort = !table.cluster_column_ids().empty() && !IsSorted(segment, table);
    duckdb::DataChunk unsorted_rows;
    if (needs_sort) {
        unsorted_rows.Initialize(duckdb::Allocator::DefaultAllocator(), source_.types, row_counts[row_group.index]);
    }
    const std::vector<DeletedRange> deleted_ranges = ListDeletedRanges(segment, row_group.index);
    auto deleted_range = deleted_ranges.begin();
    uint32_t row_index = 0;
    std::vector<uint32_t> selection;
    DecodeRowGroup(row_group, [&](duckdb::DataChunk& rows) {
        if (!is_within_range) {
            keys_.Reference(source_.sort_key.EncodeKeys(rows));
        }
        selection.clear();
        for (size_t index = 0; index < rows.size(); ++index, ++row_index) {
            if (deleted_range != deleted_ranges.end() && row_index >= deleted_range->begin) {
                deleted_range += row_index + 1 == deleted_range->end ? 1 : 0;
            } else if (is_within_range ||
                       ContainsPosition(range, {GetKey(keys_, index), segment_id_, row_group_offset_ + row_index})) {
                selection.push_back(index);
                row_indexes_.push_back(row_index);
            }
        }
        if (needs_sort) {
            unsorted_rows.Append(rows);
        } else {
            BufferRows(rows, selection);
        }
    });
    if (needs_sort) {
        const duckdb::Vector keys = source_.sort_key.EncodeKeys(unsorted_rows);
        std::ranges::stable_sort(row_indexes_, {}, [&](uint32_t index) { return GetKey(keys, index); });
        BufferRows(unsorted_rows, row_indexes_);
    }
    if (encoder_.GetRowCount() > 0) {
        batches_->AppendBatch(encoder_.FinishBatch());
    }
}

void RunCursor::DecodeRowGroup(const InputRowGroup& row_group,
                               const std::function<void(duckdb::DataChunk&)>& consume_rows) {
    const auto& column_ids = row_group.segment->column_ids();
    std::vector<size_t> file_indexes;
    for (const proto::ColumnSchema& column : source_.request.table().columns()) {
        if (const auto id = std::ranges::find(column_ids, column.column_id()); id != column_ids.end()) {
            file_indexes.push_back(id - column_ids.begin());
        }
    }
    if (file_indexes.empty()) {
        file_indexes.push_back(0);  // Provides the row count.
    }
    MemoryCache<SegmentBlock> block_cache(0);
    SegmentFile file(source_.object_store, block_cache, *row_group.segment);
    source_.reader.ReadRowGroup(file, row_group.index, file_indexes, [&](duckdb::DataChunk& file_rows) {
        duckdb::DataChunk rows;
        size_t next_index = 0;
        for (const proto::ColumnSchema& column : source_.request.table().columns()) {
            const duckdb::LogicalType& type = source_.types[rows.data.size()];
            if (std::ranges::find(column_ids, column.column_id()) == column_ids.end()) {
                rows.data.emplace_back(duckdb::Value(type));
            } else if (duckdb::Vector& values = file_rows.data[next_index++]; values.GetType() == type) {
                rows.data.emplace_back(values);
            } else {
                duckdb::VectorOperations::DefaultCast(values, rows.data.emplace_back(type), file_rows.size());
            }
        }
        rows.SetCardinality(file_rows.size());
        consume_rows(rows);
    });
}

void RunCursor::BufferRows(duckdb::DataChunk& rows, std::span<const uint32_t> indexes) {
    const std::vector<uint64_t> byte_counts = MeasureRowBytes(rows, indexes);
    for (size_t end = 0; end < indexes.size();) {
        const size_t begin = end;
        const size_t max_end = std::min<size_t>(indexes.size(), begin + STANDARD_VECTOR_SIZE);
        for (uint64_t byte_count = 0; end < max_end && byte_count < kMaxAppendBytes; ++end) {
            byte_count += byte_counts[end];
        }
        encoder_.AppendRows(rows, indexes.subspan(begin, end - begin));
        if (encoder_.IsFull()) {
            batches_->AppendBatch(encoder_.FinishBatch());
        }
    }
}

}  // namespace splitplan
