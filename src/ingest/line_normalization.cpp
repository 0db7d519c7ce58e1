#include "ingest/line_normalization.hpp"

#include <duckdb/common/serializer/buffered_file_writer.hpp>

#include "base/digest.hpp"
#include "ingest/csv_inspection.hpp"

namespace splitplan {
namespace {

constexpr size_t kReadBytes = 256 << 10;
/// Bounds the buffer. It exceeds the limit of DuckDB's reader.
constexpr size_t kMaxRowLength = 4 << 20;
constexpr std::string_view kByteOrderMark = "\uFEFF";

/// Excel takes the delimiter from a first row such as "sep=;".
bool IsPreamble(std::string_view row) {
    return row.find_first_not_of(" ,;|\t") == std::string_view::npos || row.substr(0, row.size() - 1) == "sep=";
}

/// Splits text into rows as DuckDB's reader does.
class RowSplitter {
public:
    /// `text` starts with a row. If `delimiter` is empty, quotes are ordinary characters.
    RowSplitter(std::string_view text, std::string_view delimiter)
        : text_(text),
          delimiter_(delimiter),
          next_line_feed_(text.find('\n')),
          next_carriage_return_(text.find('\r')),
          next_quote_(delimiter.empty() ? std::string::npos : text.find('"')) {}

    /// Returns the offset of the first unquoted CR or LF from `row_offset`, which must not decrease, or npos.
    size_t FindRowEnd(size_t row_offset) {
        for (size_t offset = row_offset; offset != std::string::npos;) {
            const size_t line_end =
                std::min(FindNext('\n', offset, next_line_feed_), FindNext('\r', offset, next_carriage_return_));
            const size_t quote = FindNext('"', offset, next_quote_);
            if (quote >= line_end) {
                return line_end;
            }
            offset = EndsAtFieldStart(text_.substr(row_offset, quote - row_offset)) ? SkipQuotedText(quote) : quote + 1;
        }
        return std::string::npos;
    }

private:
    size_t FindNext(char character, size_t offset, size_t& last_match) const {
        return last_match = last_match < offset ? text_.find(character, offset) : last_match;
    }

    /// One space can precede an opening quote.
    [[nodiscard]] bool EndsAtFieldStart(std::string_view row_prefix) const {
        row_prefix.remove_suffix(row_prefix.ends_with(' ') && !row_prefix.ends_with(delimiter_) ? 1 : 0);
        return row_prefix.empty() || row_prefix.ends_with(delimiter_);
    }

    /// Returns the offset after the quote that closes the one at `offset`, or npos.
    [[nodiscard]] size_t SkipQuotedText(size_t offset) const {
        while (offset < text_.size() && text_[offset] == '"') {
            offset = text_.find('"', offset + 1);
            offset += offset == std::string::npos ? 0 : 1;
        }
        return offset;
    }

    std::string_view text_;
    std::string_view delimiter_;
    size_t next_line_feed_;
    size_t next_carriage_return_;
    size_t next_quote_;
};

class LineNormalizer {
public:
    LineNormalizer(IngestSession& session, const std::string& path, CsvOptions options)
        : session_(session), path_(path), options_(std::move(options)) {}

    NormalizedLines NormalizeFile() {
        // Ignoring quotes is faster and needs no delimiter, but it also counts the lines within fields.
        RowSurvey survey = SurveyRows();
        options_.skipped_row_count = survey.skipped_row_count;
        if (survey.IsRegular()) {
            return {.path = path_, .skipped_row_count = survey.skipped_row_count};
        }
        const std::string draft_path = WriteCopy();  // Only the sniffer reads it, because its quoted text has changed.
        delimiter_ = duckdb::StringUtil::Replace(ChooseDelimiter(session_, draft_path, options_), "\\t", "\t");
        std::filesystem::remove(draft_path);
        survey = SurveyRows();
        if (survey.whitespace_row_number && !survey.has_delimiter && !options_.keeps_empty_rows.has_value()) {
            throw Error(ErrorCode::kInvalidInput,
                        "row {} has only whitespace, which could be a value of the only column; quote it, or pass "
                        "--skip-empty-rows, or --keep-empty-rows to load it as NULL",
                        *survey.whitespace_row_number);
        }
        return {.path = survey.IsRegular() ? path_ : WriteCopy(), .skipped_row_count = survey.skipped_row_count};
    }

private:
    struct RowSurvey {
        [[nodiscard]] bool IsRegular() const { return !has_mixed_line_ends && !whitespace_row_number; }

        uint64_t skipped_row_count = 0;
        bool has_mixed_line_ends = false;
        bool has_delimiter = false;
        std::optional<uint64_t> whitespace_row_number;
    };

    [[nodiscard]] bool IsWhitespace(std::string_view row) const {
        return !row.empty() && std::ranges::all_of(row, [&](char character) {
            return (character == ' ' || character == '\t') && delimiter_.find(character) == std::string::npos;
        });
    }

    /// Calls `visit_row(row, line_end)` for the content after the byte-order mark. The last `line_end` is empty.
    void VisitRows(const auto& visit_row) const {
        const auto file = session_.OpenDecompressedFile(path_);
        std::string buffer;
        for (bool is_at_start = true, is_at_end = false; !is_at_end; is_at_start = false) {
            const size_t old_length = buffer.size();
            buffer.resize(old_length + kReadBytes);
            buffer.resize(old_length + file->Read(&buffer[old_length], kReadBytes));
            is_at_end = buffer.size() == old_length;

            const std::string_view text = buffer;
            RowSplitter splitter(text, delimiter_);
            size_t offset = is_at_start && text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
            while (true) {
                const size_t row_end = splitter.FindRowEnd(offset);
                if (row_end >= text.size() - (is_at_end ? 0 : 1)) {  // An LF can follow the last character.
                    break;
                }
                const size_t line_end_length = buffer[row_end] == '\r' && buffer[row_end + 1] == '\n' ? 2 : 1;
                visit_row(text.substr(offset, row_end - offset), text.substr(row_end, line_end_length));
                offset = row_end + line_end_length;
            }
            if (buffer.erase(0, offset).size() > kMaxRowLength) {
                throw Error(ErrorCode::kInvalidInput,
                            "a row exceeds the maximum line size of 2 MB; check that every quote is closed");
            }
        }
        visit_row(buffer, std::string_view());
    }

    [[nodiscard]] RowSurvey SurveyRows() const {
        RowSurvey survey{.skipped_row_count = options_.skipped_row_count};
        uint64_t row_count = 0;
        std::string first_line_end;
        VisitRows([&](std::string_view row, std::string_view line_end) {
            if (++row_count == 1) {
                first_line_end = line_end;
            }
            if (row_count == survey.skipped_row_count + 1 && options_.has_header.value_or(true) && IsPreamble(row)) {
                ++survey.skipped_row_count;
            }
            survey.has_mixed_line_ends |=
                !line_end.empty() && (line_end.size() != first_line_end.size() || line_end[0] != first_line_end[0]);
            survey.has_delimiter = survey.has_delimiter || row.find(delimiter_) != std::string::npos;
            if (!survey.whitespace_row_number && IsWhitespace(row)) {
                survey.whitespace_row_number = row_count;
            }
        });
        return survey;
    }

    [[nodiscard]] std::string WriteCopy() const {
        std::string copy_path = session_.GetResources().directory / (GenerateRandomId() + ".csv");
        duckdb::BufferedFileWriter writer(session_.GetDatabase().GetFileSystem(), copy_path);
        VisitRows([&](std::string_view row, std::string_view line_end) {
            writer.WriteData(duckdb::const_data_ptr_cast(row.data()), IsWhitespace(row) ? 0 : row.size());
            if (!line_end.empty()) {
                writer.Write<char>('\n');
            }
        });
        writer.Close();
        return copy_path;
    }

    IngestSession& session_;
    const std::string& path_;
    CsvOptions options_;
    std::string delimiter_;
};

}  // namespace

NormalizedLines NormalizeCsvLines(IngestSession& session, const std::string& path, const CsvOptions& options) {
    return LineNormalizer(session, path, options).NormalizeFile();
}

}  // namespace splitplan
