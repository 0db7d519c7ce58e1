// DuckDB's CSV scanner has separate code for a value that spans two buffers, which alters values and drops rows.
#pragma once

#include <duckdb/execution/operator/csv_scanner/string_value_scanner.hpp>

#include <string>

namespace splitplan {

/// Cuts the decoded text of a file into blocks of whole rows, and runs DuckDB's scanner on each block as on a file of
/// one buffer. A chunk holds rows of one block. Not thread-safe.
class RowAlignedScanner final : public duckdb::StringValueScanner {
public:
    /// Replaces `original`, a sequential scanner that has not read a row, and marks it as finished.
    explicit RowAlignedScanner(duckdb::StringValueScanner& original);

    /// Leaves `chunk` empty at the end of the file. Its strings are valid until the next call.
    void ReadChunk(duckdb::DataChunk& chunk);

private:
    class RowEnds;

    /// Appends `byte_count` bytes to `text_`. Returns false if the file ends before them.
    bool ReadText(uint64_t byte_count);
    void ConsumeText(uint64_t byte_count);
    /// Continues `row_ends`, which is at the start of `text_`, to the end of `text_`.
    void FindRowEnds(RowEnds& row_ends);
    /// Returns the size of the prefix of `text_` that forms the next block, or 0 at the end of the file.
    uint64_t ReadBlock();
    /// Reports the row at the start of `text_`, which `row_ends` has scanned. Skips it if errors are ignored.
    void RejectLongRow(RowEnds& row_ends);
    void StartBlock(uint64_t byte_count);
    void ReportUnclosedQuote();

    duckdb::StringValueResult* result_ = nullptr;
    duckdb::shared_ptr<duckdb::CSVBufferManager> source_;
    duckdb::shared_ptr<duckdb::CSVBufferHandle> source_buffer_;
    duckdb::CSVPosition source_position_;
    uint64_t freed_buffer_count_ = 0;
    std::string text_;          ///< Read from `source_`, and not yet in a block.
    uint64_t text_offset_ = 0;  ///< Of `text_` in the decoded file.
    uint64_t block_end_ = 0;    ///< The scanner's position at the end of the current block.
    /// Of a line that is either a comment or a row, or 0. As in DuckDB, it is a comment if no row follows.
    uint64_t ambiguous_line_number_ = 0;
    bool is_last_block_ = false;
};

}  // namespace splitplan
