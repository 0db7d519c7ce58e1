#include "ingest/csv/row_reader.hpp"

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
