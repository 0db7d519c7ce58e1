#include "ingest/csv/head.hpp"

#include <absl/strings/match.h>
#include <utf8proc_wrapper.hpp>

#include <format>
#include <utility>

namespace splitplan {
namespace {

/// Counts the line ends that are not between double quotes.
uint64_t CountUnquotedLines(std::string_view text) {
    uint64_t line_count = 0;
    bool is_quoted = false;
    char previous = '\0';
    for (const char character : text) {
        is_quoted ^= character == '"';
        line_count += !is_quoted && (character == '\r' || (character == '\n' && previous != '\r')) ? 1 : 0;
        previous = character;
    }
    return line_count;
}

}  // namespace

CsvHead ReadCsvHead(const CsvSource& source, uint64_t skipped_line_count, std::string& buffer) {
    constexpr uint64_t kMinBytes = 32 << 10;
    constexpr uint64_t kMaxBytesPerLine = 8 << 10;
    constexpr std::string_view kMark = "\uFEFF";
    const uint64_t line_count = kMaxHeadRowCount + std::min(skipped_line_count, source.GetSize());
    for (uint64_t byte_count = kMinBytes;; byte_count *= 4) {
        const std::string_view text = source.ReadText(0, byte_count, buffer);
        const bool is_complete = text.size() == source.GetSize();
        if (is_complete || CountUnquotedLines(text) > line_count ||
            byte_count > (2 * kMaxCsvRowBytes) + (line_count * kMaxBytesPerLine)) {
            const size_t offset = text.starts_with(kMark) ? kMark.size() : 0;
            return {.text = text.substr(offset), .offset = offset, .is_complete = is_complete};
        }
    }
}

std::optional<HeadRow> TakeHeadRow(CsvHead& head, CsvSyntax syntax) {
    HeadRow row{.offset = head.offset, .line_number = head.line_number};
    while (!head.text.empty()) {
        try {
            CsvTokenizer tokenizer(syntax, head.text, head.is_complete, head.line_number);
            std::vector<CsvField> fields;
            tokenizer.ReadRow(fields);
            for (const CsvField& field : fields) {
                row.fields.push_back({.text = std::string(field.GetText()), .is_quoted = field.is_quoted});
            }
            head.text.remove_prefix(tokenizer.GetOffset());
            head.offset += tokenizer.GetOffset();
            head.line_number = tokenizer.GetLineNumber();
            return row;
        } catch (const CsvDefect&) {
            if (std::exchange(syntax.quote, '\0') == '\0') {
                break;
            }
            row.has_defect = true;
        }
    }
    return std::nullopt;
}

std::vector<HeadRow> ReadHeadRows(CsvHead head, const CsvSyntax& syntax) {
    std::vector<HeadRow> rows;
    while (auto row = rows.size() < kMaxHeadRowCount ? TakeHeadRow(head, syntax) : std::nullopt) {
        if (!row->IsBlank()) {
            rows.push_back(std::move(*row));
        }
    }
    return rows;
}

void RequireUtf8Header(const HeadRow& header) {
    for (const HeadRow::Field& field : header.fields) {
        if (!duckdb::Utf8Proc::IsValid(field.text.data(), field.text.size())) {
            throw CsvDefect(CsvDefect::Cause::kInvalidUtf8, header.line_number, field.text);
        }
    }
}

std::vector<std::string> GenerateColumnNames(size_t column_count) {
    std::vector<std::string> names;
    names.reserve(column_count);
    for (size_t index = 0; index < column_count; ++index) {
        names.push_back(std::format("column{:0{}}", index, std::to_string(column_count - 1).size()));
    }
    return names;
}

std::string_view ParseDelimiterDeclaration(std::string_view row) {
    constexpr std::string_view kPrefix = "sep=";
    // Programs can quote the row, or pad it with delimiters.
    row.remove_prefix(row.starts_with('"') ? 1 : 0);
    if (row.size() <= kPrefix.size() || !absl::StartsWithIgnoreCase(row, kPrefix) ||
        row.find_first_not_of(" ,;|\t\"", kPrefix.size() + 1) != std::string_view::npos) {
        return {};
    }
    return row.substr(kPrefix.size(), 1);
}

}  // namespace splitplan
