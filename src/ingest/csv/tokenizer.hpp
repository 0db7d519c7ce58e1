// Splits UTF-8 CSV text into rows and fields. CR, LF and CRLF end a row.
#pragma once

#include <cstdint>
#include <deque>
#include <exception>
#include <string>
#include <string_view>
#include <vector>

namespace splitplan {

inline constexpr size_t kMaxCsvRowBytes = 2'000'000;

struct CsvSyntax {
    std::string delimiter = ",";
    char quote = '"';  ///< NUL if fields are not quoted.
    char escape = '"';
    bool is_padded = false;  ///< The spaces around an unquoted field are not part of its value.

    bool operator==(const CsvSyntax&) const = default;
};

struct CsvField {
    [[nodiscard]] std::string_view GetText() const { return {data, byte_count}; }

    const char* data = "";
    uint32_t byte_count = 0;
    bool is_quoted = false;
};

/// A row that cannot be read. The caller words the error, because `load` and queries have different options.
struct CsvDefect : std::exception {
    enum class Cause : uint8_t {
        kRowTooLong,
        kUnclosedQuote,
        kMisplacedQuote,
        kFieldCount,
        kInvalidUtf8,
        kAmbiguousComment
    };

    /// `text` starts with the row.
    CsvDefect(Cause defect_cause, uint64_t row_line_number, std::string_view text, size_t row_field_count = 0);

    Cause cause;
    uint64_t line_number;
    std::string excerpt;  ///< The start of the row, as valid UTF-8.
    size_t field_count;
};

/// Fields remain valid as long as the tokenizer and its text. Not thread-safe.
class CsvTokenizer {
public:
    /// `text` starts with a row, on line `line_number`. Unless `is_complete`, its last row can continue beyond it.
    CsvTokenizer(CsvSyntax syntax, std::string_view text, bool is_complete, uint64_t line_number);

    /// Appends the fields of the row at GetOffset(), which must be within the text. Throws CsvDefect; its cause is
    /// kRowTooLong also for a row that continues beyond the text.
    void ReadRow(std::vector<CsvField>& fields);

    [[nodiscard]] size_t GetOffset() const { return offset_; }
    [[nodiscard]] uint64_t GetLineNumber() const { return line_number_; }

private:
    /// Consumes the next delimiter, quote, escape, CR or LF and returns its offset, or else the size of the text.
    size_t TakeSpecialByte();
    /// Consumes all special bytes before `offset`.
    void SkipTo(size_t offset);
    void LoadWindow(size_t offset);
    [[nodiscard]] bool OpensField(size_t field_offset, size_t quote_offset) const;
    /// Returns the offset of the delimiter or line end after the field, and consumes that byte.
    size_t ReadQuotedField(size_t quote_offset, std::vector<CsvField>& fields);
    [[noreturn]] void ThrowDefect(CsvDefect::Cause cause) const;

    CsvSyntax syntax_;
    std::string_view text_;
    bool is_complete_;
    size_t offset_ = 0;
    uint64_t line_number_;
    uint64_t quoted_line_count_ = 0;  ///< In the current row.
    size_t window_offset_ = 0;
    uint64_t window_mask_ = 0;  ///< Has a bit for each unconsumed special byte among the 64 at `window_offset_`.
    std::deque<std::string> unescaped_values_;
};

/// Removes spaces and tabs from both ends.
inline std::string_view TrimSpaces(std::string_view text) {
    while (!text.empty() && (text.front() == ' ' || text.front() == '\t')) {
        text.remove_prefix(1);
    }
    while (!text.empty() && (text.back() == ' ' || text.back() == '\t')) {
        text.remove_suffix(1);
    }
    return text;
}

/// Returns the offset after the first line end at or after `offset`, or the size of `text`.
size_t FindNextLine(std::string_view text, size_t offset);

}  // namespace splitplan
