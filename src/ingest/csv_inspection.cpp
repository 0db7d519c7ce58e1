#include "ingest/csv_inspection.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <ranges>
#include <regex>

#include "ingest/csv/layout_detection.hpp"
#include "ingest/date_detection.hpp"

namespace splitplan {
namespace {

std::string_view GetFirstLine(std::string_view text) { return text.substr(0, text.find_first_of("\r\n")); }

[[noreturn]] void ThrowLoadDefect(const std::string& path, const CsvDefect& defect, size_t column_count) {
    using enum CsvDefect::Cause;
    std::string cause;
    switch (defect.cause) {
        case kRowTooLong:
            cause = "the row exceeds the maximum line size of 2 MB; check that every quote is closed";
            break;
        case kUnclosedQuote:
        case kMisplacedQuote:
            cause = std::format("a quote is {}; correct the file, or describe it with --delimiter or --skip-rows",
                                defect.cause == kUnclosedQuote ? "not closed" : "misplaced");
            break;
        case kAmbiguousComment:  // Not thrown, because `load` does not skip comments.
        case kFieldCount:
            cause = std::format(
                "the row has {} fields, but the first row has {}; skip a title with --skip-rows, delete a footer, or "
                "pass --delimiter",
                defect.field_count, column_count);
            break;
        case kInvalidUtf8:
            cause = "the text is not valid UTF-8; pass its encoding, such as --encoding windows-1252";
            break;
    }
    ThrowRowError(path, defect.line_number, cause, defect.excerpt);
}

/// Throws CsvDefect unless `head` starts with a valid row.
void RequireValidRow(const CsvHead& head, const CsvSyntax& syntax) {
    std::vector<CsvField> fields;
    CsvTokenizer(syntax, head.text, head.is_complete, head.line_number).ReadRow(fields);
}

/// Removes the rows that start within the skipped lines, a declaration of the delimiter, and rows without content above
/// a header. Returns the declared delimiter.
std::string SkipPreamble(CsvHead& head, const std::optional<CsvSyntax>& syntax, const CsvOptions& options) {
    std::string declared_delimiter;
    while (!head.text.empty()) {
        const std::string_view line = GetFirstLine(head.text);
        const std::string_view delimiter = declared_delimiter.empty() ? ParseDelimiterDeclaration(line) : "";
        const bool is_empty =
            options.has_header.value_or(true) && line.find_first_not_of(" ,;|\t") == std::string_view::npos;
        CsvHead rest = head;
        if (delimiter.empty() && !is_empty && head.line_number > options.skipped_row_count) {
            break;
        }
        const auto row = TakeHeadRow(rest, delimiter.empty() ? syntax.value_or(CsvSyntax()) : CsvSyntax{.quote = '\0'});
        if (!row) {
            break;
        }
        if (row->has_defect && syntax && std::ranges::count(line, '"') % 2 != 0 && line.starts_with('"')) {
            RequireValidRow(head, *syntax);  // The title's cell can include the rows that follow.
        }
        declared_delimiter += delimiter;
        head = rest;
    }
    return declared_delimiter;
}

/// Spreadsheets quote only their own delimiter, and detection prefers the one that gives the most columns.
void RejectAmbiguousDelimiter(const CsvHead& head, const std::string& delimiter) {
    const auto escape_tab = [](const std::string& text) { return text == "\t" ? "\\t" : text; };
    for (const std::string other : {",", ";", "\t", "|"}) {
        CsvHead rest = head;
        const auto header = TakeHeadRow(rest, {.delimiter = delimiter}).value_or(HeadRow());
        if (other == delimiter || std::ranges::none_of(header.fields, [&](const HeadRow::Field& field) {
                return !field.is_quoted && field.text.find(other) != std::string::npos;
            })) {
            continue;
        }
        const auto rows = ReadHeadRows(head, {.delimiter = other});
        if (std::ranges::all_of(rows, [&](const HeadRow& row) {
                return !row.has_defect && row.fields.size() > 1 && row.fields.size() == rows[0].fields.size();
            })) {
            throw Error(ErrorCode::kInvalidInput, "both '{}' and '{}' split every row evenly; pass --delimiter",
                        escape_tab(delimiter), escape_tab(other));
        }
    }
}

void RejectUnsplitRows(const CsvHead& head, const std::vector<HeadRow>& rows, const std::string& delimiter) {
    constexpr size_t kMaxRowCount = 5;
    for (const HeadRow& row : rows | std::views::take(kMaxRowCount)) {
        const auto text = absl::StripSuffix(GetFirstLine(head.text.substr(row.offset - head.offset)), delimiter);
        if (text.find_first_of(",;|\t") != std::string::npos) {
            throw Error(ErrorCode::kInvalidInput,
                        "the first row has one column, but line {} ('{:.200}') contains a delimiter; close any open "
                        "quote, skip a title with --skip-rows, or pass --delimiter",
                        row.line_number, text);
        }
    }
}

std::vector<std::string> ReadColumnNames(const std::vector<HeadRow::Field>& fields, const CsvOptions& options) {
    static const std::regex kDataPattern(R"([-+]?\d[-\d.,:/ ]{0,40})");
    std::vector<std::string> names;
    duckdb::case_insensitive_set_t distinct_names;
    size_t column_count = fields.size();
    while (column_count > 1 && fields[column_count - 1].text.empty()) {
        --column_count;
    }
    for (size_t index = 0; index < column_count; ++index) {
        std::string name(absl::StripAsciiWhitespace(fields[index].text));
        if (!options.has_header.has_value() && std::regex_match(name, kDataPattern)) {
            throw Error(ErrorCode::kInvalidInput,
                        "column {} of the header is '{}', which looks like data; pass --no-header or --header",
                        index + 1, name);
        }
        if (name.empty() || !distinct_names.insert(name).second) {
            throw Error(ErrorCode::kInvalidInput,
                        "column {} of the header has the empty or repeated name '{}'; name the column, or skip a title "
                        "with --skip-rows",
                        index + 1, name);
        }
        names.push_back(std::move(name));
    }
    return names;
}

CsvNotation BuildNotation(const CsvOptions& options) {
    CsvNotation notation{.decimal_separator = options.decimal_separator.at(0),
                         .thousands_separator = options.thousands_separator};
    notation.null_texts.insert(notation.null_texts.end(), options.null_texts.begin(), options.null_texts.end());
    for (const auto& [specifier, format] : {std::pair{&options.date_format, &notation.date_format},
                                            {&options.timestamp_format, &notation.timestamp_format}}) {
        if (const auto error =
                specifier->empty() ? "" : duckdb::StrTimeFormat::ParseFormatSpecifier(*specifier, *format);
            !error.empty()) {
            throw Error(ErrorCode::kInvalidInput, "format '{}' is invalid: {}", *specifier, error);
        }
    }
    return notation;
}

/// Sets all of `layout`, and returns the column names. Throws CsvDefect for the first row.
std::vector<std::string> ReadLayout(const CsvSource& source, const CsvOptions& options, CsvLayout& layout) {
    const bool has_header = options.has_header.value_or(true);
    std::string buffer;
    CsvHead head = ReadCsvHead(source, options.skipped_row_count, buffer);
    std::string& delimiter = layout.syntax.delimiter = duckdb::StringUtil::Replace(options.delimiter, "\\t", "\t");
    CsvHead approximate_head = head;
    delimiter = delimiter.empty() ? SkipPreamble(approximate_head, std::nullopt, options) : delimiter;
    const bool is_delimiter_detected = delimiter.empty();
    if (is_delimiter_detected) {
        const CsvLayoutOptions stated{.quote = '"', .escape = '"', .skipped_row_count = 0, .has_header = true};
        delimiter = DetectCsvLayouts(approximate_head, stated, {}).front().layout.syntax.delimiter;
    }
    if (delimiter.find_first_of("\"\r\n") != std::string::npos) {
        throw Error(ErrorCode::kInvalidInput, "delimiter '{}' has a quote or a line end; pass another --delimiter",
                    delimiter);
    }
    SkipPreamble(head, layout.syntax, options);
    const auto rows = ReadHeadRows(head, layout.syntax);
    if (!head.text.empty()) {
        RequireValidRow(head, layout.syntax);
    }
    if (rows.empty()) {
        throw Error(ErrorCode::kInvalidInput, "no row is readable; check --skip-rows and --encoding");
    }
    const std::string_view first_line = GetFirstLine(head.text);
    if (has_header && first_line.find('\0') != std::string::npos) {
        throw Error(ErrorCode::kInvalidInput, "the header contains a NUL byte; for UTF-16, pass --encoding utf-16");
    }
    layout.column_count = rows[0].fields.size();
    if (is_delimiter_detected && layout.column_count == 1) {
        RejectUnsplitRows(head, rows, delimiter);
    } else if (is_delimiter_detected && has_header) {
        RejectAmbiguousDelimiter(head, delimiter);
    }
    layout.syntax.is_padded = options.delimiter.empty() && HasPaddedFields(head.text, layout.syntax, has_header);
    const HeadRow header = has_header ? TakeHeadRow(head, layout.syntax).value_or(HeadRow()) : HeadRow();
    RequireUtf8Header(header);
    layout.data_offset = head.offset;
    layout.data_line_number = head.line_number;
    return has_header ? ReadColumnNames(header.fields, options) : GenerateColumnNames(layout.column_count);
}

std::string_view GetLoadRemedy(const ColumnReading& reading) {
    switch (reading.ambiguity) {
        case Ambiguity::kSeparators:
            return "for numbers, pass --decimal-separator or --thousands-separator";
        case Ambiguity::kSymbols:
            return "for numbers, write only ASCII digits, a leading minus sign and a decimal separator";
        case Ambiguity::kMissingValue:
            return "if it marks a missing value, pass it as --null-text";
        case Ambiguity::kDateOrder:
        case Ambiguity::kDateFormat:
            return "for dates, pass --date-format or --timestamp-format, in which a two-digit year is %y";
        default:
            return "";  // The conversion widens the type, or reports the value.
    }
}

}  // namespace

InputFile InspectCsvFile(IngestSession& session, const std::string& path, const CsvOptions& options) {
    if (std::filesystem::is_empty(path)) {
        throw Error(ErrorCode::kInvalidInput, "the file is empty; a CSV file needs at least a header");
    }
    const auto input = std::make_shared<CsvInput>(
        CsvInput{.file = {.source = CsvSource(session.GetDatabase().GetFileSystem(), path,
                                              {.encoding = options.encoding, .spool = GetSessionSpool(session)})},
                 .null_texts = options.null_texts,
                 .accepts_whitespace_lines = options.keeps_empty_rows.has_value()});
    ProfiledCsv& csv = input->file;
    InputFile file{.path = path, .is_csv = true, .has_column_names = options.has_header.value_or(true), .csv = input};
    try {
        file.column_names = ReadLayout(csv.source, options, csv.layout);
        csv.profile = ProfileCsvFile(csv.source, csv.layout,
                                     {.notation = BuildNotation(options),
                                      .column_names = file.column_names,
                                      .finds_empty_fields = true,
                                      .thread_count = session.GetResources().thread_count});
    } catch (const CsvDefect& defect) {
        ThrowLoadDefect(path, defect, csv.layout.column_count);
    }
    for (const auto& name : file.column_names) {
        file.columns.push_back({.name = name});
    }
    input->named_column_count = file.column_names.size();
    // A program that quotes every field has only one way to write NULL.
    input->keeps_quoted_empty_fields = csv.profile.has_quoted_empty_field && csv.profile.has_unquoted_empty_field;
    file.date_formats = DetectDateFormats(csv.profile, options);
    RegisterCsvInput(session, input);
    return file;
}

duckdb::LogicalType DetectCsvType(const std::vector<InputFile>& files, const std::string& name) {
    std::vector<const ColumnProfile*> profiles;
    std::vector<bool> has_date_format;
    for (const InputFile& file : files) {
        const size_t index =
            std::ranges::find_if(file.column_names,
                                 [&](const std::string& other) { return duckdb::StringUtil::CIEquals(name, other); }) -
            file.column_names.begin();
        const bool has_column = file.is_csv && index < file.column_names.size();
        profiles.push_back(has_column ? &file.csv->file.profile.columns[index] : nullptr);
        has_date_format.push_back(file.date_formats.contains(index));
    }
    auto readings = ChooseCommonReadings(profiles);
    for (ColumnReading& reading : readings) {
        const ValueExample& example = reading.example;
        if (reading.ambiguity == Ambiguity::kNone && reading.date_formats != 0 &&
            !has_date_format[example.file_index]) {
            reading.ambiguity = Ambiguity::kDateFormat;  // A stored date must not depend on a guessed century.
        }
        const bool is_settled = reading.ambiguity == Ambiguity::kDateOrder && has_date_format[example.file_index];
        if (const auto remedy = GetLoadRemedy(reading); !remedy.empty() && !is_settled) {
            throw Error(ErrorCode::kInvalidInput,
                        "file '{0}', column '{1}': value '{2}' is ambiguous (line {3}); {4}; for text, pass "
                        "--column-type '{1}=VARCHAR'",
                        files[example.file_index].path, name, example.text, example.line_number, remedy);
        }
    }
    // A table outlives its first batch, in which a column of codes can have one letter only.
    const auto has_letter = [&](ValueKind kind) {
        return std::ranges::any_of(profiles,
                                   [&](const auto* profile) { return profile && (profile->GetKinds() & kind) != 0; });
    };
    return has_letter(kLetterT) != has_letter(kLetterF) ? duckdb::LogicalType::VARCHAR : readings.front().type;
}

}  // namespace splitplan
