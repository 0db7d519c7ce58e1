#include "ingest/csv/row_reader.hpp"

#include <absl/strings/match.h>
#include <duckdb/common/vector_size.hpp>

#include <algorithm>
#include <span>

namespace splitplan {

CsvRowReader::CsvRowReader(const CsvLayout& layout, std::string_view text, size_t end_offset, bool is_complete,
                           uint64_t line_number)
    : layout_(layout),
      text_(text),
      end_offset_(std::min(end_offset, text.size())),
      tokenizer_(layout.syntax, text, is_complete, line_number) {}

bool CsvRowReader::IsComment(std::string_view line, uint64_t line_number, size_t field_count) const {
    const std::string_view text = TrimSpaces(line.substr(0, line.find_first_of("\r\n")));
    if (!text.starts_with('#')) {
        return false;
    }
    const bool has_all_fields = field_count == layout_.column_count;
    const bool has_delimiter = absl::StrContains(text, layout_.syntax.delimiter);
    const bool has_space = text.size() == 1 || text[1] == ' ';
    if (has_all_fields && has_delimiter && !line.starts_with('#')) {
        return false;  // A padded value.
    }
    const bool is_comment = has_all_fields ? has_space && !has_delimiter : has_space || !has_delimiter;
    if (!is_comment || tokenizer_.GetLineNumber() != line_number + 1) {
        throw CsvDefect(CsvDefect::Cause::kAmbiguousComment, line_number, line);
    }
    return true;
}

bool CsvRowReader::ReadBatch() {
    const auto is_blank = [](const CsvField& field) { return TrimSpaces(field.GetText()).empty(); };
    const auto has_quotes = [](const CsvField& field) {
        return field.byte_count > 1 && field.GetText().starts_with('"') && field.GetText().ends_with('"');
    };
    fields_.clear();
    line_numbers_.clear();
    while (line_numbers_.size() < STANDARD_VECTOR_SIZE && tokenizer_.GetOffset() < end_offset_) {
        const size_t row_offset = tokenizer_.GetOffset();
        const uint64_t line_number = tokenizer_.GetLineNumber();
        const size_t first_index = fields_.size();
        tokenizer_.ReadRow(fields_);
        const auto row = std::span(fields_).subspan(first_index);
        if ((layout_.skips_comments && IsComment(text_.substr(row_offset), line_number, row.size())) ||
            (layout_.skips_empty_lines && (text_[row_offset] == '\n' || text_[row_offset] == '\r'))) {
            fields_.resize(first_index);
            continue;
        }
        if (layout_.rejects_quoted_fields && std::ranges::any_of(row, has_quotes)) {
            throw CsvDefect(CsvDefect::Cause::kMisplacedQuote, line_number, text_.substr(row_offset));
        }
        if (row.size() != layout_.column_count) {
            if (row.size() == 1 && !row[0].is_quoted && is_blank(row[0])) {
                fields_.pop_back();
                continue;
            }
            if (row.size() < layout_.column_count ? !layout_.pads_short_rows
                                                  : !std::ranges::all_of(row.subspan(layout_.column_count), is_blank)) {
                throw CsvDefect(CsvDefect::Cause::kFieldCount, line_number, text_.substr(row_offset), row.size());
            }
            fields_.resize(first_index + layout_.column_count, {.data = nullptr});
        }
        line_numbers_.push_back(line_number);
    }
    return !line_numbers_.empty();
}

}  // namespace splitplan
