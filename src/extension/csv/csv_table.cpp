#include "extension/csv/csv_table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <duckdb/common/hive_partitioning.hpp>
#include <duckdb/common/multi_file/multi_file_reader.hpp>
#include <duckdb/execution/operator/csv_scanner/csv_error.hpp>
#include <duckdb/function/table/read_csv.hpp>
#include <duckdb/main/client_context.hpp>

#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "ingest/csv/layout_detection.hpp"
#include "ingest/csv/totals_label.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;

template <typename Value>
std::optional<Value> GetStatedValue(const duckdb::CSVOption<Value>& option, bool is_detected) {
    return option.IsSetByUser() || !is_detected ? std::optional(option.GetValue()) : std::nullopt;
}

bool NeedsDuckDbScanner(const duckdb::CSVReaderOptions& options) {
    const auto& dialect = options.dialect_options.state_machine_options;
    const std::string encoding = absl::AsciiStrToLower(options.encoding);
    return options.ignore_errors.GetValue() || !dialect.strict_mode.GetValue() || dialect.comment.GetValue() != '\0' ||
           dialect.delimiter.GetValue().empty() || dialect.delimiter.GetValue()[0] == '\0' ||
           options.buffer_size_option.IsSetByUser() || options.maximum_line_size.IsSetByUser() ||
           options.normalize_names || !options.force_not_null_names.empty() || !options.force_not_null.empty() ||
           options.auto_type_candidates != duckdb::CSVReaderOptions().auto_type_candidates ||
           (!options.auto_detect && !options.columns_set) ||
           (encoding != "utf-8" && encoding != "utf-16" && encoding != "latin-1" && encoding != "windows-1252");
}

std::optional<bool> TestCast(duckdb::ClientContext& context, const duckdb::LogicalType& type, std::string text) {
    duckdb::Value result;
    std::string error;
    if (type.id() == LogicalTypeId::VARCHAR || !duckdb::Value::StringIsValid(text)) {
        return std::nullopt;
    }
    return duckdb::Value(std::move(text)).TryCastAs(context, type, result, &error);
}

CsvLayoutOptions BuildLayoutOptions(duckdb::ClientContext& context, const duckdb::CSVReaderOptions& options) {
    const auto& dialect = options.dialect_options;
    return {.delimiter = GetStatedValue(dialect.state_machine_options.delimiter, options.auto_detect),
            .quote = GetStatedValue(dialect.state_machine_options.quote, options.auto_detect),
            .escape = GetStatedValue(dialect.state_machine_options.escape, options.auto_detect),
            .skipped_row_count = GetStatedValue(dialect.skip_rows, options.auto_detect),
            .has_header = GetStatedValue(dialect.header, options.auto_detect),
            .pads_short_rows = options.null_padding,
            .column_names = options.columns_set ? options.name_list : duckdb::vector<std::string>(),
            .test_cast = [&](size_t index, const std::string& text) {
                return TestCast(context, options.sql_type_list[index], text);
            }};
}

CsvNotation BuildCallNotation(const duckdb::CSVReaderOptions& options) {
    return {
        .null_texts = options.null_str,
        .allows_quoted_nulls = options.allow_quoted_nulls,
        .decimal_separator = options.decimal_separator[0],
        .thousands_separator = std::string(options.thousands_separator == '\0' ? 0 : 1, options.thousands_separator),
        .date_format = options.dialect_options.date_format.at(LogicalTypeId::DATE).GetValue(),
        .timestamp_format = options.dialect_options.date_format.at(LogicalTypeId::TIMESTAMP).GetValue()};
}

/// Follows DuckDB's rules for empty and repeated names.
std::vector<std::string> ChooseFieldNames(const DetectedLayout& detected, const duckdb::CSVReaderOptions& options) {
    std::vector<std::string> names = GenerateColumnNames(detected.layout.column_count);
    duckdb::case_insensitive_map_t<size_t> collision_counts;
    for (size_t index = 0; index < std::min(names.size(), detected.header.fields.size()); ++index) {
        const std::string& text = detected.header.fields[index].text;
        std::string& name = names[index];
        if (std::string_view trimmed_text = absl::StripAsciiWhitespace(text);
            !trimmed_text.empty() && std::ranges::find(options.null_str, text) == options.null_str.end()) {
            name = trimmed_text;
        }
        while (collision_counts.contains(name)) {
            name += std::format("_{}", ++collision_counts[name]);
        }
        collision_counts[name] = 0;
    }
    std::ranges::copy_n(
        options.name_list.begin(),
        std::ssize(names) < std::ssize(options.name_list) ? std::ssize(names) : std::ssize(options.name_list),
        names.begin());
    return names;
}

[[noreturn]] void ThrowQueryDefect(const std::string& path, const CsvDefect& defect, size_t column_count) {
    using enum CsvDefect::Cause;
    std::string cause;
    switch (defect.cause) {
        case kRowTooLong:
            cause = "the row exceeds 2 MB; check that every quote is closed, or pass max_line_size";
            break;
        case kUnclosedQuote:
        case kMisplacedQuote:
            cause = std::format("a quote is {}; correct the file, or pass quote, escape or strict_mode = false",
                                defect.cause == kUnclosedQuote ? "not closed" : "misplaced");
            break;
        case kFieldCount:
            cause = std::format(
                "the row has {} fields, but the file has {} columns; pass null_padding = true for short rows, skip for "
                "a title, delim for another delimiter, or ignore_errors = true",
                defect.field_count, column_count);
            break;
        case kInvalidUtf8:
            cause = "the text is not valid UTF-8; pass its encoding, such as encoding = 'latin-1',";
            break;
        case kAmbiguousComment:
            cause = "the line can be a comment or a row; pass comment = '#' for comments, or comment = '' for rows,";
            break;
    }
    ThrowCsvError(std::format("file '{}', line {}: {} to read_csv\nOriginal Line: {}", path, defect.line_number, cause,
                              defect.excerpt));
}

void RejectSummaryRow(const CsvTableFile& file, const DetectedLayout& detected) {
    const std::string& path = file.csv.source.GetPath();
    if (detected.has_unit_row) {
        ThrowCsvError(std::format(
            "file '{}', line {}: the row has text where later rows have numbers or dates, so it looks like units; "
            "delete it, or pass {} = true to read_csv to read it as data",
            path, detected.layout.data_line_number, kKeepSummaryRowsOption));
    }
    std::string buffer;
    const auto lines = ReadLastNumberLines(file.csv.source, detected.layout.data_offset, buffer);
    if (const std::string label = FindLastTotalsLabel(lines); !label.empty() && file.csv.profile.row_count > 2) {
        ThrowCsvError(std::format(
            "file '{}', line {}: the last row with a number has the label '{}', so it looks like totals; delete it, or "
            "pass {} = true to read_csv to read it as data",
            path, file.csv.profile.end_line_number - 1, label, kKeepSummaryRowsOption));
    }
    if (const std::string label = FindSparseTotalsLabel(lines); !label.empty() && file.csv.profile.row_count > 2) {
        ThrowCsvError(
            std::format("file '{}': a row with a number and empty fields has the label '{}', so it looks like totals; "
                        "delete it, or "
                        "pass {} = true to read_csv to read it as data",
                        path, label, kKeepSummaryRowsOption));
    }
}

void RejectNoteRow(const ProfiledCsv& csv, const CsvNotation& notation) {
    if (const auto label = FindSparseRowLabel(csv, notation)) {
        ThrowCsvError(std::format(
            "file '{}', line {}: the row has the text '{}' below numbers or dates and lacks values, so it looks like a "
            "note or totals; delete it, or pass {} = true to read_csv to read it as data",
            csv.source.GetPath(), label->line_number, label->text, kKeepSummaryRowsOption));
    }
}

/// Reads lines that start with '#' as rows, unless one of them is malformed. Throws CsvDefect.
void ProfileRowsAndComments(const duckdb::CSVReaderOptions& options, const CsvProfileOptions& profile_options,
                            ProfiledCsv& csv) {
    try {
        csv.profile = ProfileCsvFile(csv.source, csv.layout, profile_options);
    } catch (const CsvDefect& defect) {
        if (!options.auto_detect || options.dialect_options.state_machine_options.comment.IsSetByUser() ||
            !TrimSpaces(defect.excerpt).starts_with('#')) {
            throw;
        }
        csv.layout.skips_comments = true;
        csv.profile = ProfileCsvFile(csv.source, csv.layout, profile_options);
    }
}

std::optional<duckdb::LogicalType> FindStatedType(const duckdb::CSVReaderOptions& options, const std::string& name,
                                                  size_t column_index) {
    if (!options.sql_types_per_column.empty()) {
        const auto entry = options.sql_types_per_column.find(name);
        column_index = entry == options.sql_types_per_column.end() ? SIZE_MAX : entry->second;
    }
    if (column_index < options.sql_type_list.size()) {
        return options.sql_type_list[column_index];
    }
    return options.all_varchar ? std::optional(duckdb::LogicalType(LogicalTypeId::VARCHAR)) : std::nullopt;
}

void ProfileTableFile(duckdb::ClientContext& context, const CsvCallOptions& options, CsvProfileOptions profile_options,
                      bool expects_no_header, CsvTableFile& file) {
    CsvLayoutOptions layout_options = BuildLayoutOptions(context, options.reader);
    layout_options.expects_no_header = expects_no_header;
    ProfiledCsv& csv = file.csv;
    std::string buffer;
    const CsvHead head = ReadCsvHead(csv.source, layout_options.skipped_row_count.value_or(0), buffer);
    const auto layouts = DetectCsvLayouts(head, layout_options, profile_options.notation);
    std::optional<CsvDefect> first_defect;
    for (const DetectedLayout& detected : layouts) {
        try {
            RequireUtf8Header(detected.header);
            if (std::ranges::count(head.text.substr(0, FindNextLine(head.text, 0)), '\0') > 1 &&
                !detected.header.fields.empty()) {
                throw CsvDefect(CsvDefect::Cause::kInvalidUtf8, 1, head.text);  // UTF-16 without a byte-order mark.
            }
            csv.layout = detected.layout;
            file.has_header = !detected.header.fields.empty();
            file.names = ChooseFieldNames(detected, options.reader);
            profile_options.column_names = options.reader.all_varchar && options.reader.sql_type_list.empty()
                                               ? std::vector<std::string>()
                                               : file.names;
            ProfileRowsAndComments(options.reader, profile_options, csv);
        } catch (const CsvDefect& defect) {
            first_defect = first_defect.value_or(defect);
            if (defect.cause == CsvDefect::Cause::kInvalidUtf8) {
                break;
            }
            continue;
        }
        if (!options.keeps_summary_rows && !options.reader.all_varchar && !options.reader.columns_set) {
            RejectSummaryRow(file, detected);
            if (!FindStatedType(options.reader, file.names.empty() ? "" : file.names[0], 0)) {
                RejectNoteRow(csv, profile_options.notation);
            }
        }
        return;
    }
    ThrowQueryDefect(csv.source.GetPath(), first_defect.value(), layouts.front().layout.column_count);
}

/// As in DuckDB, the first file with rows determines the columns unless `union_by_name` is set.
void CollectNames(const CsvCallOptions& options, CsvTable& table) {
    duckdb::case_insensitive_set_t known_names;
    const auto has_rows = [](const auto& file) { return file->csv.profile.row_count > 0; };
    const bool has_any_row = std::ranges::any_of(table.files, has_rows);
    for (const auto& file : table.files) {
        if (options.files.union_by_name || (table.names.empty() && has_rows(file) == has_any_row)) {
            std::ranges::copy_if(file->names, std::back_inserter(table.names),
                                 [&](const std::string& name) { return known_names.insert(name).second; });
        }
    }
    if (table.names.empty()) {
        table.names =
            options.reader.name_list.empty() ? duckdb::vector<std::string>{"column0"} : options.reader.name_list;
    }
    if (table.names.size() < std::max(options.reader.name_list.size(), options.reader.sql_types_per_column.empty()
                                                                           ? options.reader.sql_type_list.size()
                                                                           : 0)) {
        throw duckdb::BinderException(std::format("read_csv has more names or types than the {} columns of file '{}'",
                                                  table.names.size(), table.files[0]->csv.source.GetPath()));
    }
    if (const auto error = duckdb::CSVError::ColumnTypesError(options.reader.sql_types_per_column, table.names);
        !error.error_message.empty()) {
        throw duckdb::BinderException(error.error_message);
    }
}

void ChooseColumnTypes(const CsvCallOptions& options, CsvTable& table) {
    std::vector<duckdb::case_insensitive_map_t<size_t>> field_indexes;
    for (const auto& file : table.files) {
        auto& indexes = field_indexes.emplace_back();
        for (size_t index = 0; index < file->names.size(); ++index) {
            indexes.emplace(file->names[index], index);
        }
    }
    for (const std::string& name : table.names) {
        std::vector<const ColumnProfile*> profiles;
        for (const auto& file : table.files) {
            const auto& indexes = field_indexes[profiles.size()];
            const auto& columns = file->csv.profile.columns;
            CsvFileColumn& column = file->columns.emplace_back();
            if (const auto entry = indexes.find(name); entry != indexes.end()) {
                column.field_index = entry->second;
            } else if (!options.files.union_by_name && file->csv.profile.row_count > 0) {
                ThrowCsvError(std::format("file '{}' lacks column '{}'; pass union_by_name = true to read_csv for NULL",
                                          file->csv.source.GetPath(), name));
            }
            profiles.push_back(column.field_index && !columns.empty() ? &columns[*column.field_index] : nullptr);
        }
        auto readings = ChooseCommonReadings(profiles);
        const auto stated_type = FindStatedType(options.reader, name, table.types.size());
        const auto& type = readings.front().type;
        table.types.push_back(
            stated_type.value_or(type.id() == LogicalTypeId::SQLNULL ? LogicalTypeId::VARCHAR : type));
        table.is_type_stated.push_back(stated_type.has_value());
        for (size_t index = 0; index < readings.size(); ++index) {
            table.files[index]->columns.back().reading = std::move(readings[index]);
        }
    }
}

/// Adds the columns of the options `filename` and `hive_partitioning`.
void AddPathColumns(duckdb::ClientContext& context, duckdb::MultiFileList& paths, duckdb::MultiFileOptions& options,
                    CsvTable& table) {
    options.AutoDetectHivePartitioning(paths, context);
    duckdb::MultiFileReader().BindOptions(options, paths, table.types, table.names, table.file_columns);
    table.is_type_stated.resize(table.names.size());
    for (const auto& file : table.files) {
        const std::string& path = file->csv.source.GetPath();
        file->columns.resize(table.names.size());
        if (table.file_columns.filename_idx.IsValid()) {
            file->columns[table.file_columns.filename_idx.GetIndex()] = {.constant = duckdb::Value(path)};
        }
        for (const auto& [key, index] : table.file_columns.hive_partitioning_indexes) {
            file->columns[index] = {
                .constant = options.GetHivePartitionValue(duckdb::HivePartitioning::Parse(path).at(key), key, context)};
        }
    }
}

std::string DescribeQueryRemedy(const ColumnReading& reading) {
    const char* format_option = reading.type.id() == LogicalTypeId::DATE ? "dateformat" : "timestampformat";
    switch (reading.ambiguity) {
        case Ambiguity::kSeparators:
            return "has a separator; for numbers, pass decimal_separator = ',' or thousands = ',' to read_csv";
        case Ambiguity::kSymbols:
            return "has a symbol; for numbers, read it as text, remove the symbols with regexp_replace and cast it";
        case Ambiguity::kPrecision:
            return std::format("has more digits than {} keeps; pass another type to read_csv", reading.type.ToString());
        case Ambiguity::kMissingValue:
            return std::format("can mark a missing value; if so, pass nullstr = ['', '{}'] to read_csv",
                               reading.example.text);
        case Ambiguity::kRepeatedHeader:
            return "repeats the header; delete the row";
        case Ambiguity::kDateOrder: {
            std::vector<std::string> options;
            for (size_t index = 0; const std::string& format : GetDateFormats()) {
                if ((reading.date_formats >> index++) % 2 != 0) {
                    options.push_back(std::format("{} = '{}{}'", format_option, format,
                                                  GetTimeFormat(TrimSpaces(reading.example.text))));
                }
            }
            return std::format("has an ambiguous order of day, month and year; pass {} to read_csv",
                               absl::StrJoin(options, " or "));
        }
        default:
            return std::format("fits no format that all dates of the column have; correct it, or pass {} to read_csv",
                               format_option);
    }
}

}  // namespace

void ThrowCsvError(std::string_view message) {
    throw duckdb::InvalidInputException(Error(ErrorCode::kInvalidInput, "{}", message).what());
}

std::string CsvTable::DescribeAmbiguity(size_t column_index) const {
    for (const auto& file : files) {
        const ColumnReading& reading = file->columns[column_index].reading;
        // With a stated type, the cast reports a value that does not fit, but it cannot choose an order.
        const bool is_reported = is_type_stated[column_index]
                                     ? types[column_index].IsTemporal() && reading.ambiguity == Ambiguity::kDateOrder
                                     : reading.ambiguity != Ambiguity::kNone;
        if (is_reported) {
            const ValueExample& example = reading.example;
            return std::format(
                "file '{0}', column '{1}', line {2}: value '{3}' {4}; for text, pass types = {{'{1}': 'VARCHAR'}}",
                files[example.file_index]->csv.source.GetPath(), names[column_index], example.line_number, example.text,
                DescribeQueryRemedy(reading));
        }
    }
    return {};
}

std::vector<std::string> CsvTable::ListHints() const {
    std::vector<std::string> hints;
    for (size_t index = 0; index < names.size(); ++index) {
        const ColumnReading& reading = files[0]->columns[index].reading;
        if (std::string message = DescribeAmbiguity(index); !message.empty()) {
            hints.push_back(std::move(message));
        } else if (!is_type_stated[index] && types[index].id() == LogicalTypeId::VARCHAR &&
                   reading.example.kinds != 0) {
            hints.push_back(std::format("file '{}', column '{}' is VARCHAR because of value '{}' in line {}",
                                        files[reading.example.file_index]->csv.source.GetPath(), names[index],
                                        reading.example.text, reading.example.line_number));
        } else if (!is_type_stated[index] && reading.date_formats != 0) {
            hints.push_back(std::format("file '{0}', column '{1}' is {2}; for text, pass types = {{'{1}': 'VARCHAR'}}",
                                        files[0]->csv.source.GetPath(), names[index], types[index].ToString()));
        }
    }
    return hints;
}

duckdb::unique_ptr<CsvTable> TryReadCsvTable(duckdb::ClientContext& context, const duckdb::Value& paths,
                                             CsvCallOptions options) {
    // A failed statement leaves `interrupted` set. DuckDB resets it for the next statement, but not to bind a relation.
    if (context.transaction.GetActiveQuery() == duckdb::MAXIMUM_QUERY_ID) {
        context.interrupted = false;
    }
    options.reader.Verify(options.files);
    if (NeedsDuckDbScanner(options.reader)) {
        return nullptr;
    }
    duckdb::ReadCSVData validation;
    validation.options = options.reader;
    if (auto& delimiter = validation.options.dialect_options.state_machine_options.delimiter;
        !delimiter.IsSetByUser()) {
        delimiter = std::string("\n");  // The default does not apply if the delimiter is detected.
    }
    validation.Finalize();
    const auto file_list =
        duckdb::MultiFileReader::CreateDefault("read_csv")
            ->CreateFileList(context, paths, duckdb::FileGlobInput(duckdb::FileGlobOptions::FALLBACK_GLOB, "csv"));
    const auto files = file_list->GetAllFiles();
    auto table = duckdb::make_uniq<CsvTable>();
    table->notation = BuildCallNotation(options.reader);
    table->files.resize(files.size());
    const CsvSourceOptions source_options{.compression = options.reader.compression,
                                          .encoding = absl::AsciiStrToLower(options.reader.encoding),
                                          .spool = std::make_shared<CsvSpool>(),
                                          .is_interrupted = &context.interrupted};
    const size_t thread_count = context.db->NumberOfThreads();
    const CsvProfileOptions profile_options{.notation = table->notation,
                                            .thread_count = ((thread_count - 1) / files.size()) + 1};
    RunParallelLoop(files.size(), thread_count, [&](size_t index) {
        auto& file = table->files[index] = std::make_unique<CsvTableFile>(ProfiledCsv{
            .source = CsvSource(duckdb::FileSystem::GetFileSystem(context), files[index].path, source_options)});
        ProfileTableFile(context, options, profile_options, false, *file);
    });
    // A file with only text and NULLs seems to have a header, even if the other files have none.
    if (!options.files.union_by_name && std::ranges::any_of(table->files, [](const auto& file) {
            return !file->has_header && file->csv.profile.row_count > 0;
        })) {
        RunParallelLoop(files.size(), thread_count, [&](size_t index) {
            if (table->files[index]->has_header) {
                ProfileTableFile(context, options, profile_options, true, *table->files[index]);
            }
        });
    }
    CollectNames(options, *table);
    ChooseColumnTypes(options, *table);
    AddPathColumns(context, *file_list, options.files, *table);
    return table;
}

}  // namespace splitplan
