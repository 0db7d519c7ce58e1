#include "ingest/csv/tokenizer.hpp"

#include <hwy/highway.h>
#include <utf8proc_wrapper.hpp>

#include <algorithm>
#include <array>
#include <bit>

namespace splitplan {
namespace {

constexpr size_t kWindowBytes = 64;

}  // namespace

CsvDefect::CsvDefect(Cause defect_cause, uint64_t row_line_number, std::string_view text, size_t row_field_count)
    : cause(defect_cause), line_number(row_line_number), field_count(row_field_count) {
    constexpr size_t kMaxExcerptBytes = 200;
    text = text.substr(0, kMaxExcerptBytes);
    excerpt = text.substr(0, text.find_first_of("\r\n"));
    std::ranges::replace(excerpt, '\0', '?');
    duckdb::Utf8Proc::MakeValid(excerpt.data(), excerpt.size());
}

CsvTokenizer::CsvTokenizer(CsvSyntax syntax, std::string_view text, bool is_complete, uint64_t line_number)
    : syntax_(std::move(syntax)), text_(text), is_complete_(is_complete), line_number_(line_number) {
    LoadWindow(0);
}

void CsvTokenizer::LoadWindow(size_t offset) {
    window_offset_ = offset;
    window_mask_ = 0;
    const std::string_view window = text_.substr(std::min(offset, text_.size()), kWindowBytes);
    const char* bytes = window.data();
    std::array<char, kWindowBytes> padded_window;  // NOLINT(cppcoreguidelines-pro-type-member-init): rarely used.
    if (window.size() < kWindowBytes) {
        padded_window.fill('\0');
        window.copy(padded_window.data(), window.size());
        bytes = padded_window.data();
    }
    const bool has_quote = syntax_.quote != '\0';
    namespace simd = hwy::HWY_NAMESPACE;
    const simd::Full128<uint8_t> tag;
    for (size_t index = 0; index < kWindowBytes; index += simd::Lanes(tag)) {
        const auto lanes = simd::LoadU(tag, reinterpret_cast<const uint8_t*>(bytes + index));
        const auto find_byte = [&](char byte) { return simd::Eq(lanes, simd::Set(tag, static_cast<uint8_t>(byte))); };
        const auto quotes =
            simd::Or(find_byte(has_quote ? syntax_.quote : '\n'), find_byte(has_quote ? syntax_.escape : '\n'));
        const auto separators = simd::Or(find_byte(syntax_.delimiter[0]), simd::Or(find_byte('\n'), find_byte('\r')));
        window_mask_ |= simd::BitsFromMask(tag, simd::Or(quotes, separators)) << index;
    }
    if (window.size() < kWindowBytes) {
        window_mask_ &= (uint64_t{1} << window.size()) - 1;
    }
}

inline size_t CsvTokenizer::TakeSpecialByte() {
    while (window_mask_ == 0) {
        if (window_offset_ + kWindowBytes >= text_.size()) {
            return text_.size();
        }
        LoadWindow(window_offset_ + kWindowBytes);
    }
    const size_t offset = window_offset_ + std::countr_zero(window_mask_);
    window_mask_ &= window_mask_ - 1;
    return offset;
}

inline void CsvTokenizer::SkipTo(size_t offset) {
    if (offset - window_offset_ < kWindowBytes) {
        window_mask_ &= ~uint64_t{0} << (offset - window_offset_);
    } else {
        LoadWindow(offset);
    }
}

/// As in DuckDB, one space can precede the quote.
bool CsvTokenizer::OpensField(size_t field_offset, size_t quote_offset) const {
    const std::string_view prefix = text_.substr(field_offset, quote_offset - field_offset);
    return text_[quote_offset] == syntax_.quote &&
           (prefix.empty() || prefix == " " || (syntax_.is_padded && TrimSpaces(prefix).empty()));
}

void CsvTokenizer::ReadRow(std::vector<CsvField>& fields) {
    const std::string_view delimiter = syntax_.delimiter;
    const std::string_view text = text_;
    size_t field_offset = offset_;
    size_t end = 0;
    for (bool is_row_end = false; !is_row_end;) {
        end = TakeSpecialByte();
        const char byte = end < text.size() ? text[end] : '\n';
        is_row_end = byte == '\n' || byte == '\r';
        if (is_row_end ||
            (byte == delimiter[0] && (delimiter.size() == 1 || text.substr(end).starts_with(delimiter)))) {
            std::string_view value(text.data() + field_offset, end - field_offset);
            value = syntax_.is_padded ? TrimSpaces(value) : value;
            CsvField& field = fields.emplace_back();
            field.data = value.data();
            field.byte_count = value.size();
        } else if (OpensField(field_offset, end)) {
            end = ReadQuotedField(end, fields);
            is_row_end = end == text.size() || text[end] == '\n' || text[end] == '\r';
        } else {
            continue;
        }
        field_offset = end + delimiter.size();
        if (delimiter.size() > 1 && !is_row_end) {
            SkipTo(field_offset);
        }
    }
    // An LF can follow the last byte of an incomplete text.
    if (end - offset_ > kMaxCsvRowBytes || (!is_complete_ && end + 1 >= text.size())) {
        ThrowDefect(CsvDefect::Cause::kRowTooLong);
    }
    if (end + 1 < text.size() && text[end] == '\r' && text[end + 1] == '\n') {
        end = TakeSpecialByte();
    }
    offset_ = std::min(end + 1, text.size());
    line_number_ += 1 + quoted_line_count_;
    quoted_line_count_ = 0;
}

size_t CsvTokenizer::ReadQuotedField(size_t quote_offset, std::vector<CsvField>& fields) {
    std::string* unescaped_value = nullptr;
    size_t part_offset = quote_offset + 1;
    size_t end = TakeSpecialByte();
    for (; end < text_.size(); end = TakeSpecialByte()) {
        const char byte = text_[end];
        const char next_byte = end + 1 < text_.size() ? text_[end + 1] : '\0';
        if (byte == syntax_.escape && (next_byte == syntax_.quote || next_byte == syntax_.escape)) {
            unescaped_value = unescaped_value != nullptr ? unescaped_value : &unescaped_values_.emplace_back();
            unescaped_value->append(text_.substr(part_offset, end - part_offset));
            part_offset = TakeSpecialByte();
        } else if (byte == syntax_.quote) {
            break;
        } else if (byte == '\n' || (byte == '\r' && next_byte != '\n')) {
            ++quoted_line_count_;
        }
    }
    if (end == text_.size()) {
        ThrowDefect(is_complete_ ? CsvDefect::Cause::kUnclosedQuote : CsvDefect::Cause::kRowTooLong);
    }
    std::string_view value = text_.substr(part_offset, end - part_offset);
    if (unescaped_value != nullptr) {
        value = unescaped_value->append(value);
    }
    fields.push_back({.data = value.data(), .byte_count = static_cast<uint32_t>(value.size()), .is_quoted = true});
    for (++end; end < text_.size() && text_[end] != '\n' && text_[end] != '\r' &&
                !text_.substr(end).starts_with(syntax_.delimiter);
         ++end) {
        if (text_[end] != ' ') {
            const bool can_be_delimiter = !is_complete_ && end + syntax_.delimiter.size() > text_.size();
            ThrowDefect(can_be_delimiter ? CsvDefect::Cause::kRowTooLong : CsvDefect::Cause::kMisplacedQuote);
        }
    }
    SkipTo(end + 1);
    return end;
}

void CsvTokenizer::ThrowDefect(CsvDefect::Cause cause) const {
    throw CsvDefect(cause, line_number_, text_.substr(offset_));
}

size_t FindNextLine(std::string_view text, size_t offset) {
    const size_t line_end = text.find_first_of("\r\n", offset);
    return line_end == std::string_view::npos ? text.size()
                                              : line_end + (text.substr(line_end).starts_with("\r\n") ? 2 : 1);
}

}  // namespace splitplan
