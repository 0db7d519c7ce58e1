// Reads the rows that one input contributes to a merge.
#pragma once

#include <deque>
#include <stop_token>

#include "bridge/batch_buffer.hpp"
#include "bridge/batch_codec.hpp"
#include "ingest/sort_key.hpp"
#include "scan/segment_reader.hpp"
#include "storage/key_ranges.hpp"

namespace splitplan {

/// What the cursors of one merge share.
struct MergeSource {
    const proto::MergeSegmentsRequest& request;
    const duckdb::vector<duckdb::LogicalType>& types;
    const RunSortKey& sort_key;
    ObjectStore& object_store;
    SegmentReader& reader;
    BatchStorage& batch_storage;
    std::stop_token stop_token;
};

struct InputRowGroup {
    const proto::Segment* segment = nullptr;
    int index = 0;
};

/// Returns the live rows within the merge's range in sort order. It decodes one row group at a time into batches that
/// can spill, so only its current batch must stay in memory. Not thread-safe.
class RunCursor {
public:
    /// `row_groups` must ascend. In a table with a cluster key, an unsorted row group must be the only one.
    RunCursor(const MergeSource& source, std::deque<InputRowGroup> row_groups);

    /// Replaces the current chunk. Returns false after the last one.
    bool ReadChunk();

    [[nodiscard]] duckdb::DataChunk& GetRows() { return rows_; }
    [[nodiscard]] std::span<const duckdb::string_t> GetKeys() const {
        return {duckdb::FlatVector::GetData<duckdb::string_t>(keys_), rows_.size()};
    }
    [[nodiscard]] SortPosition GetPosition(size_t chunk_row_index) const;

private:
    void LoadRowGroup(const InputRowGroup& row_group);
    /// Passes chunks in the table's columns and types to `consume_rows`.
    void DecodeRowGroup(const InputRowGroup& row_group, const std::function<void(duckdb::DataChunk&)>& consume_rows);
    void BufferRows(duckdb::DataChunk& rows, std::span<const uint32_t> indexes);

    const MergeSource& source_;
    std::deque<InputRowGroup> row_groups_;
    uint64_t segment_id_ = 0;
    uint64_t row_group_offset_ = 0;      ///< The index in the file of the row group's first row.
    std::vector<uint32_t> row_indexes_;  ///< Within the row group, of each buffered row.
    size_t chunk_offset_ = 0;            ///< Of the current chunk in `row_indexes_`.
    BatchEncoder encoder_;
    std::unique_ptr<BatchBuffer> batches_;
    uint64_t next_batch_index_ = 0;
    std::string batch_;
    std::optional<BatchDecoder> decoder_;  ///< Of `batch_`.
    duckdb::DataChunk rows_;
    duckdb::Vector keys_{duckdb::LogicalTypeId::BLOB, nullptr};
};

}  // namespace splitplan
