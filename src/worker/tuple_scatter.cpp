#include "worker/tuple_scatter.hpp"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <ranges>

namespace splitplan {
namespace {

constexpr size_t kMaxPendingTupleBytes = 4 << 20;
constexpr size_t kMinTupleBatchRowCount = 32;
/// Takes the last store's unused bytes, and keeps the partitions' cursors in different cache sets.
constexpr size_t kPartitionPaddingBytes = 64;
constexpr size_t kScatterPrefetchBytes = 128;

/// Returns a column that can hold `bounds`, with as many unused values below them as above.
TupleColumn CenterBounds(const ValueBounds& bounds, uint8_t bit_count) {
    TupleColumn column = TupleColumn::FitBounds(bounds);
    column.bit_count = bit_count;
    column.base = static_cast<int64_t>(column.base - ((column.GetMask() - bounds.GetWidth()) / 2));
    return column;
}

}  // namespace

TupleScatter::TupleScatter(const duckdb::vector<duckdb::LogicalType>& types, uint32_t partition_count,
                           const BatchConsumer& consume_batch)
    : consume_batch_(consume_batch),
      columns_(types.size()),
      layout_(std::vector<TupleColumn>(types.size())),
      cursors_(partition_count) {
    for (size_t index = 0; index < types.size(); ++index) {
        if (types[index].id() == duckdb::LogicalTypeId::VARCHAR) {
            columns_[index].dictionary = std::make_unique<ShortStringDictionary>();
        }
    }
}

bool TupleScatter::TryAppendChunk(duckdb::DataChunk& chunk, const uint32_t* partitions) {
    if (!TryPackChunk(chunk)) {
        return false;
    }
    if (buffer_.empty() || !CanHoldChunk()) {
        ChangeLayout();
        TryPackChunk(chunk);
    }
    for (Column& column : columns_) {
        column.bounds.AddBounds(column.chunk_bounds);
    }
    layout_row_count_ += chunk.size();
    if (layout_.GetWordCount() == 1) {
        ScatterWords<1>(chunk.size(), partitions);
    } else {
        ScatterWords<0>(chunk.size(), partitions);
    }
    return true;
}

bool TupleScatter::TryPackChunk(duckdb::DataChunk& chunk) {
    const size_t row_count = chunk.size();
    words_.assign(layout_.GetWordCount() * row_count, 0);
    IntegerVector buffer;
    for (size_t index = 0; index < columns_.size(); ++index) {
        Column& column = columns_[index];
        if (column.dictionary && !TryReadStringCodes(chunk.data[index], row_count, *column.dictionary, buffer)) {
            return false;
        }
        const ColumnValues values = column.dictionary ? GetColumnValues(buffer, row_count)
                                                      : ReadWordColumn(chunk.data[index], row_count, buffer);
        column.chunk_bounds = FindValueBounds(values);
        layout_.PackColumn(index, values, {.words = words_.data(), .row_count = row_count});
    }
    return true;
}

bool TupleScatter::CanHoldChunk() const {
    return std::ranges::all_of(std::views::iota(size_t{0}, columns_.size()), [&](size_t index) {
        return layout_.GetColumn(index).CanHold(columns_[index].chunk_bounds);
    });
}

void TupleScatter::ChangeLayout() {
    FlushPartitions();
    // If the values drift slowly, as ids and times do, the same number of bits can follow them.
    const bool has_filled_batches = std::exchange(layout_row_count_, 0) > cursors_.size() * batch_row_count_ / 4;
    std::vector<TupleColumn> formats;
    size_t drifting_index = 0;
    for (size_t index = 0; index < columns_.size(); ++index) {
        Column& column = columns_[index];
        ValueBounds values = column.chunk_bounds;
        values.has_nulls = false;
        if (!layout_.GetColumn(index).CanHold(values)) {
            drifting_index = column.bit_count >= columns_[drifting_index].bit_count ? index : drifting_index;
            if (has_filled_batches && !column.dictionary) {
                column.bounds = {.has_nulls = column.bounds.has_nulls};
            } else if (column.bounds.HasValues()) {
                ++column.bit_count;  // A column of 64 bits holds every value.
            }
        }
        column.bounds.AddBounds(column.chunk_bounds);
        column.bit_count = std::max(column.bit_count, TupleColumn::FitBounds(column.bounds).bit_count);
        formats.push_back(CenterBounds(column.bounds, column.bit_count));
    }
    layout_ = TupleLayout(formats);
    // The rest of a word's last byte costs nothing.
    if (const Column& column = columns_[drifting_index]; column.bit_count > 0) {
        const uint32_t used_bit_count = layout_.GetUsedBitCount(layout_.GetValueField(drifting_index).word_index);
        formats[drifting_index] = CenterBounds(column.bounds, column.bit_count + ((64 - used_bit_count) % 8));
        layout_ = TupleLayout(formats);
    }
    const size_t tuple_bytes = layout_.CountTupleBytes();
    batch_row_count_ = std::clamp<size_t>(kMaxPendingTupleBytes / cursors_.size() / std::max<size_t>(tuple_bytes, 1),
                                          kMinTupleBatchRowCount, kMaxTupleBatchRowCount);
    partition_bytes_ = (batch_row_count_ * tuple_bytes) + kPartitionPaddingBytes;
    if (const size_t byte_count = (partition_bytes_ * cursors_.size()) + kScatterPrefetchBytes;
        byte_count > buffer_.size()) {
        buffer_ = std::vector<char>(byte_count);
    }
    for (uint32_t partition_index = 0; partition_index < cursors_.size(); ++partition_index) {
        ResetCursor(partition_index);
    }
}

template <size_t kWordCount>
void TupleScatter::ScatterWords(size_t row_count, const uint32_t* partitions) {
    const size_t word_count = kWordCount == 0 ? layout_.GetWordCount() : kWordCount;
    absl::FixedArray<size_t> word_bytes(word_count);
    for (size_t word_index = 0; word_index < word_count; ++word_index) {
        word_bytes[word_index] = layout_.GetWordBytes(word_index);
    }
    // A store through `char*` would make the compiler load the members again.
    const uint64_t* words = words_.data();
    const size_t* byte_counts = word_bytes.data();
    Cursor* cursors = cursors_.data();
    for (size_t row = 0; row < row_count; ++row) {
        Cursor& cursor = cursors[partitions[row]];
        char* output = cursor.next;
        __builtin_prefetch(output + kScatterPrefetchBytes, 1);
        for (size_t word_index = 0; word_index < word_count; output += byte_counts[word_index++]) {
            std::memcpy(output, words + (word_index * row_count) + row, sizeof(uint64_t));
        }
        cursor.next = output;
        if (--cursor.free_row_count == 0) [[unlikely]] {
            FlushPartition(partitions[row]);
        }
    }
}

void TupleScatter::FlushPartitions() {
    for (uint32_t partition_index = 0; partition_index < cursors_.size(); ++partition_index) {
        FlushPartition(partition_index);
    }
}

void TupleScatter::FlushPartition(uint32_t partition_index) {
    const Cursor cursor = cursors_[partition_index];
    if (cursor.free_row_count == batch_row_count_) {
        return;
    }
    std::string column_headers;
    for (size_t index = 0; index < columns_.size(); ++index) {
        const auto& dictionary = columns_[index].dictionary;
        AppendTupleColumnHeader(layout_.GetColumn(index), dictionary ? &dictionary->GetEntries() : nullptr,
                                column_headers);
    }
    ResetCursor(partition_index);
    consume_batch_(partition_index, MakeTupleBatch(batch_row_count_ - cursor.free_row_count, column_headers,
                                                   {cursors_[partition_index].next, cursor.next}));
}

void TupleScatter::ResetCursor(uint32_t partition_index) {
    cursors_[partition_index] = {.next = buffer_.data() + (partition_index * partition_bytes_),
                                 .free_row_count = batch_row_count_};
}

}  // namespace splitplan
