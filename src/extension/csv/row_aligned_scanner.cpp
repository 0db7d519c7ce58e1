#include "extension/csv/row_aligned_scanner.hpp"

#include <duckdb/common/local_file_system.hpp>
#include <duckdb/execution/operator/csv_scanner/csv_file_scanner.hpp>
#include <duckdb/execution/operator/csv_scanner/skip_scanner.hpp>

#include <algorithm>
#include <format>
#include <limits>

namespace splitplan {
namespace {

constexpr uint64_t kBlockBytes = 1 << 20;

/// Returns buffers of an empty file, in which the scanner finds no successor of a block.
duckdb::shared_ptr<duckdb::CSVBufferManager> CreateEmptyBuffers(duckdb::ClientContext& context,
                                                                const duckdb::OpenFileInfo& file) {
    static duckdb::LocalFileSystem file_system;
    duckdb::CSVReaderOptions options;
    options.buffer_size_option = 1;
    auto handle = duckdb::make_uniq<duckdb::CSVFileHandle>(
        context, file_system.OpenFile("/dev/null", duckdb::FileFlags::FILE_FLAGS_READ), file, options);
    return duckdb::make_shared_ptr<duckdb::CSVBufferManager>(context, options, file, true, std::move(handle));
}

/// Returns buffers of the file of `scanner` that can be read from the start. DuckDB can have evicted a buffer that it
/// has passed, and when it rereads one, it disregards the decoder's state and the decoded offsets.
duckdb::shared_ptr<duckdb::CSVBufferManager> OpenSource(duckdb::StringValueScanner& scanner) {
    const auto& buffers = scanner.buffer_manager;
    const auto& options = scanner.state_machine->options;
    if (buffers->file_handle->IsPipe() ||
        (options.encoding == "utf-8" && scanner.GetIteratorPosition().buffer_idx == 0)) {
        return buffers;
    }
    return duckdb::make_shared_ptr<duckdb::CSVBufferManager>(buffers->context, options, scanner.csv_file_scan->file,
                                                             true);
}

/// Skips the title and the header. DuckDB's scanner drops the rest of the buffer if they have text after a closing
/// quote.
class HeaderScanner final : public duckdb::SkipScanner {
public:
    using SkipScanner::SkipScanner;

    void SkipRows() {
        while (cur_buffer_handle && GetResult().row_count < GetResult().rows_to_skip) {
            if (iterator.pos.buffer_pos < cur_buffer_handle->actual_size) {
                ParseChunk();
            } else {
                iterator.pos = {iterator.pos.buffer_idx + 1, 0};
                cur_buffer_handle = buffer_manager->GetBuffer(iterator.pos.buffer_idx);
                buffer_handle_ptr = cur_buffer_handle ? cur_buffer_handle->Ptr() : nullptr;
            }
        }
        iterator.pos.buffer_pos += states.IsCarriageReturn() ? 1 : 0;  // That state exists only for CRLF.
    }

private:
    void FinalizeChunkProcess() override {}
};

}  // namespace

/// Callbacks for DuckDB's scan loop, which thus finds the same rows as when it parses values.
class RowAlignedScanner::RowEnds : public duckdb::ScannerResult {
public:
    explicit RowEnds(RowAlignedScanner& scanner)
        : ScannerResult(scanner.states, *scanner.state_machine, 0),
          final_states(scanner.states),
          scanner_(scanner),
          text_(scanner.text_) {
        const auto& dialect = state_machine.state_machine_options;
        comment_character_ = dialect.delimiter.GetValue() == "\t" ? dialect.comment.GetValue() : '\0';
        UnindentComment(0);
    }

    static bool AddRow(RowEnds& ends, uint64_t position) {
        ends.FinishRow(position);
        ends.last_end = position + 1;
        ends.first_end = ends.first_end == 0 ? ends.last_end : ends.first_end;
        ends.quoted = false;
        ends.row_ = {.start = position + 1};
        ends.UnindentComment(position + 1);
        return false;
    }
    static bool EmptyLine(RowEnds& ends, uint64_t position) { return AddRow(ends, position); }
    static bool UnsetComment(RowEnds& ends, uint64_t position) {
        ends.comment = false;
        return AddRow(ends, position);
    }
    static void SetComment(RowEnds& ends, uint64_t position) {
        ends.row_.comment_start = std::min(ends.row_.comment_start, position);
        ends.comment = true;
    }
    static void AddValue(RowEnds& ends, uint64_t position) {
        ends.quoted = false;
        ends.row_.value_start = position + 1;
        ++ends.row_.field_count;
    }
    static void QuotedNewLine(RowEnds& /*ends*/) {}
    static void InvalidState(RowEnds& ends) { ends.has_fatal_error |= !ends.quoted; }

    /// Moves the start of the current row's comment to where DuckDB's scanner handles it correctly. The row must be
    /// complete, because that scanner finds a comment character near the end of the text that it otherwise overlooks.
    void FinishRow(uint64_t end) {
        if (state_machine.state_machine_options.comment.GetValue() == '\0' || row_.is_discarded || row_.start >= end) {
            return;
        }
        const uint64_t start = row_.start + (text_[row_.start] == '\n' ? 1 : 0);  // The LF of a CRLF.
        const auto line = std::string_view(text_).substr(start, end - start);
        if (IsIndentedComment(line, start)) {
            text_[start] = comment_character_;
        } else if (scanner_.ambiguous_line_number_ > 0 && !line.empty() &&
                   start + line.find_first_not_of(' ') != row_.comment_start) {
            ThrowAmbiguousLine();
        } else if (row_.value_start > 0 && row_.comment_start < end &&
                   text_.find_first_not_of(' ', row_.value_start) == row_.comment_start) {
            // DuckDB's scanner drops a row whose last value consists of spaces before a comment.
            text_[row_.value_start] = text_[row_.comment_start];
        }
    }

    /// Call it if the start of the current row is removed from the text.
    void DiscardRow() { row_.is_discarded = true; }

    duckdb::CSVStates final_states;
    uint64_t first_end = 0;  ///< 0 if no row ends.
    uint64_t last_end = 0;
    bool has_fatal_error = false;  ///< The scanner throws within the text, even if errors are ignored.

private:
    struct Row {
        uint64_t start = 0;
        uint64_t value_start = 0;  ///< 0 in the first value.
        uint64_t comment_start = std::string::npos;
        uint64_t field_count = 1;  ///< Before `comment_start`.
        bool is_discarded = false;
    };

    /// Returns true if `line`, the current row at `start`, has only indentation that ends with a space before the
    /// comment character, and DuckDB's scanner would return no row for it. Throws, or records the line for an error at
    /// the next row, if that character was only detected and the line could be a row.
    bool IsIndentedComment(std::string_view line, uint64_t start) {
        const uint64_t index = line.find_first_not_of(" \t");
        if (comment_character_ == '\0' || index == std::string::npos || index == 0 ||
            line[index] != comment_character_ || line[index - 1] != ' ' ||
            line.find_first_of("\r\n") != std::string::npos) {
            return false;
        }
        const auto& options = state_machine.options;
        const uint64_t column_count = state_machine.dialect_options.num_cols;
        const bool is_explicit = options.dialect_options.state_machine_options.comment.IsSetByUser();
        const bool has_later_field = line.find('\t', index) != std::string::npos;
        if (row_.comment_start != start + index) {  // The scanner has overlooked the comment character.
            const bool has_extra_value = row_.field_count > column_count && !line.ends_with('\t') &&
                                         state_machine.state_machine_options.strict_mode.GetValue();
            return (is_explicit || !has_later_field) &&
                   (has_extra_value || (row_.field_count < column_count && !options.null_padding));
        }
        const uint64_t field_count = std::ranges::count(line, '\t') + 1;
        const bool can_have_fewer_fields =
            line.ends_with('\t') ||
            line.find(state_machine.state_machine_options.quote.GetValue()) != std::string::npos;
        const bool can_be_row = field_count == column_count || (field_count > column_count && can_have_fewer_fields) ||
                                (field_count < column_count && options.null_padding);
        if (can_be_row && line.starts_with('\t') && !is_explicit && !options.ignore_errors.GetValue()) {
            if (scanner_.ambiguous_line_number_ == 0) {
                scanner_.ambiguous_line_number_ = scanner_.lines_read + 1;
            }
            if (has_later_field && field_count == column_count) {
                ThrowAmbiguousLine();
            }
        }
        return true;
    }

    [[noreturn]] void ThrowAmbiguousLine() const {
        throw duckdb::InvalidInputException(std::format(
            "file '{0}', line {1} is either an indented comment or a row with a value that starts with '{2}'; pass "
            "comment = '{2}' to skip it, or quote that value and pass quote = '\"'",
            scanner_.csv_file_scan->GetFileName(), scanner_.ambiguous_line_number_, comment_character_));
    }

    /// Starts a comment at `line_start` if only indentation that ends with a tab and one space precedes it. DuckDB's
    /// scanner returns no row for such a line. After two spaces, it can take the comment character for part of a value.
    void UnindentComment(uint64_t line_start) {
        if (comment_character_ == '\0' || line_start >= text_.size()) {
            return;
        }
        line_start += text_[line_start] == '\n' ? 1 : 0;  // The LF of a CRLF.
        const uint64_t end = text_.find_first_not_of(" \t", line_start);
        if (end != std::string::npos && end >= line_start + 2 && text_[end] == comment_character_ &&
            text_.compare(end - 2, 2, "\t ") == 0) {
            text_[line_start] = comment_character_;
        }
    }

    RowAlignedScanner& scanner_;
    std::string& text_;
    char comment_character_ = '\0';
    Row row_;
};

RowAlignedScanner::RowAlignedScanner(duckdb::StringValueScanner& original)
    : StringValueScanner(original.scanner_idx, OpenSource(original), original.state_machine, original.error_handler,
                         original.csv_file_scan),
      source_(buffer_manager),
      source_position_(iterator.pos) {
    original.GetIterator().done = true;
    original.buffer_tracker->buffer_idx = std::numeric_limits<uint64_t>::max();  // It would free a buffer twice.
    if (const uint64_t row_count =
            state_machine->options.GetSkipRows() + (state_machine->dialect_options.header.GetValue() ? 1 : 0);
        row_count > 0) {
        HeaderScanner header(source_, state_machine, error_handler, row_count);
        header.SkipRows();
        source_position_ = header.GetIteratorPosition();
        lines_read = header.GetLinesRead();
    }
    source_buffer_ = source_->GetBuffer(source_position_.buffer_idx);
    text_offset_ = (source_position_.buffer_idx * source_->GetBufferSize()) + source_position_.buffer_pos;
    buffer_manager = CreateEmptyBuffers(source_->context, csv_file_scan->file);
    states.Initialize();
    iterator.done = true;
    result_ = &StringValueScanner::ParseChunk();  // Parses nothing, and is the only access to the result.
    result_->last_position = {};
}

void RowAlignedScanner::ReadChunk(duckdb::DataChunk& chunk) {
    while (chunk.size() == 0) {
        if (iterator.done) {
            const uint64_t byte_count = is_last_block_ ? 0 : ReadBlock();
            if (byte_count == 0) {
                return;
            }
            StartBlock(byte_count);
        }
        Flush(chunk);
        // Only DuckDB's parallel scanner reports this.
        if (iterator.done && states.IsQuotedCurrent() && state_machine->state_machine_options.strict_mode.GetValue()) {
            ReportUnclosedQuote();
        }
    }
}

bool RowAlignedScanner::ReadText(uint64_t byte_count) {
    auto& [buffer_index, position] = source_position_;
    while (byte_count > 0 && source_buffer_) {
        if (position < source_buffer_->actual_size) {
            const auto bytes =
                std::string_view(source_buffer_->Ptr(), source_buffer_->actual_size).substr(position, byte_count);
            text_ += bytes;
            position += bytes.size();
            byte_count -= bytes.size();
            continue;
        }
        position -= source_buffer_->actual_size;
        source_buffer_ = source_->GetBuffer(++buffer_index);
        // DuckDB would keep these until the end of the file or the memory limit.
        while (source_buffer_ && freed_buffer_count_ < buffer_index) {
            source_->ResetBuffer(freed_buffer_count_++);
        }
    }
    return byte_count == 0;
}

void RowAlignedScanner::ConsumeText(uint64_t byte_count) {
    text_.erase(0, byte_count);
    text_offset_ += byte_count;
}

void RowAlignedScanner::FindRowEnds(RowEnds& row_ends) {
    const auto old_states = std::exchange(states, row_ends.final_states);
    const uint64_t old_line_count = lines_read;
    cur_buffer_handle =
        duckdb::make_shared_ptr<duckdb::CSVBufferHandle>(duckdb::BufferHandle(), text_.size(), 0, false, 0);
    buffer_handle_ptr = text_.data();
    for (iterator.pos.buffer_pos = 0; iterator.pos.buffer_pos < text_.size();) {
        Process(row_ends);
    }
    row_ends.final_states = std::exchange(states, old_states);
    lines_read = old_line_count;
}

uint64_t RowAlignedScanner::ReadBlock() {
    const auto& options = state_machine->options;
    const uint64_t buffer_bytes = options.buffer_size_option.GetValue();
    while (ReadText(std::max<uint64_t>(text_.size(), std::min(kBlockBytes, buffer_bytes)))) {
        RowEnds row_ends(*this);
        FindRowEnds(row_ends);
        if (row_ends.has_fatal_error) {
            return text_.size();
        }
        if (row_ends.last_end > 0) {
            return row_ends.last_end;
        }
        if (text_.size() > std::max(buffer_bytes, options.maximum_line_size.GetValue()) + 1) {
            RejectLongRow(row_ends);
        }
    }
    if (state_machine->state_machine_options.comment.GetValue() != '\0') {
        RowEnds row_ends(*this);
        FindRowEnds(row_ends);
        row_ends.FinishRow(text_.size());
    }
    is_last_block_ = true;
    return text_.size();
}

void RowAlignedScanner::RejectLongRow(RowEnds& row_ends) {
    if (row_ends.final_states.IsQuotedCurrent()) {
        ReportUnclosedQuote();
    } else {
        std::string row_text = text_;
        duckdb::FullLinePosition::SanitizeError(row_text);
        error_handler->Error(duckdb::CSVError::LineSizeError(state_machine->options, {GetBoundaryIndex(), lines_read},
                                                             row_text, text_offset_, csv_file_scan->GetFileName()));
    }
    row_ends.DiscardRow();
    for (bool has_more_text = true; has_more_text && row_ends.first_end == 0;) {
        ConsumeText(text_.size());
        has_more_text = ReadText(std::min(kBlockBytes, source_->GetBufferSize()));
        FindRowEnds(row_ends);
    }
    const uint64_t row_end = row_ends.first_end > 0 ? row_ends.first_end : text_.size();
    const bool ends_within_crlf =
        row_end > 0 && text_[row_end - 1] == '\r' &&
        state_machine->state_machine_options.new_line.GetValue() == duckdb::NewLineIdentifier::CARRY_ON;
    states.Initialize(ends_within_crlf ? duckdb::CSVState::CARRIAGE_RETURN : duckdb::CSVState::RECORD_SEPARATOR);
    result_->last_position.buffer_pos = block_end_ + (ends_within_crlf ? 1 : 0);
    ++lines_read;
    ConsumeText(row_end);
}

void RowAlignedScanner::StartBlock(uint64_t byte_count) {
    // Errors compute a file offset from a position, with either `requested_size` or the chunk size as the size of a
    // buffer. The scanner takes the index 1 for the end of `buffer_manager`.
    constexpr uint64_t kStepBytes = STANDARD_VECTOR_SIZE;
    const uint64_t index = text_offset_ < 2 * kStepBytes ? 0 : text_offset_ / kStepBytes;
    const uint64_t start = text_offset_ - (index * kStepBytes);
    // The LF of a CRLF can belong to the previous block's last row.
    const uint64_t value_start = start + std::max(result_->last_position.buffer_pos, block_end_) - block_end_;
    block_end_ = start + byte_count;

    auto& allocator = duckdb::BufferManager::GetBufferManager(source_->context);
    auto memory = allocator.Allocate(duckdb::MemoryTag::CSV_READER, std::max(allocator.GetBlockSize(), block_end_ + 1));
    cur_buffer_handle =
        duckdb::make_shared_ptr<duckdb::CSVBufferHandle>(std::move(memory), block_end_, kStepBytes, true, index);
    buffer_handle_ptr = cur_buffer_handle->Ptr();
    buffer_handle_ptr[start + text_.copy(&buffer_handle_ptr[start], byte_count)] = '\0';
    csv_file_scan->bytes_read = text_offset_;
    ConsumeText(byte_count);

    initialized = true;
    iterator.done = false;
    iterator.pos = {index, start};
    result_->buffer_handles = {{index, cur_buffer_handle}};
    result_->buffer_ptr = buffer_handle_ptr;
    result_->buffer_size = block_end_;
    result_->requested_size = kStepBytes;
    result_->last_position = {index, value_start, block_end_};
    result_->current_line_position.begin = result_->current_line_position.end = {index, start, block_end_};
    for (auto& column : result_->parse_chunk.data) {
        column.SetAuxiliary(nullptr);  // It holds every value that had an escape.
    }
}

/// The error handler applies ignore_errors.
void RowAlignedScanner::ReportUnclosedQuote() {
    std::string row_text;
    error_handler->Error(duckdb::CSVError::UnterminatedQuotesError(
        state_machine->options, 0, {GetBoundaryIndex(), lines_read}, row_text, 0, {}, csv_file_scan->GetFileName()));
}

}  // namespace splitplan
