#include "ingest/input_file.hpp"

#include <fstream>

#include "ingest/csv_inspection.hpp"
#include "ingest/line_normalization.hpp"
#include "ingest/parquet_inspection.hpp"
#include "ingest/summary_rows.hpp"
#include "ingest/transcoding.hpp"

namespace splitplan {
namespace {

std::string ReadMagicNumber(const std::string& path) {
    std::string magic_number(4, '\0');
    std::ifstream(path, std::ios::binary).read(magic_number.data(), std::ssize(magic_number));
    return magic_number;
}

bool IsParquetFile(const std::string& path) {
    return path.ends_with(".parquet") || (ReadMagicNumber(path) == "PAR1" && !path.ends_with(".csv"));
}

void RejectOtherFormats(const std::string& path) {
    const std::string magic_number = ReadMagicNumber(path);
    if (magic_number == "PK\x03\x04" || magic_number == "\xd0\xcf\x11\xe0") {
        throw Error(ErrorCode::kInvalidInput, "it is a workbook or ZIP archive; save or extract its data as CSV");
    }
    if (path.ends_with(".json") || path.ends_with(".jsonl") || path.ends_with(".ndjson")) {
        throw Error(ErrorCode::kInvalidInput, "it is JSON; convert it in SQL: COPY (FROM {}) TO 'out.parquet'",
                    QuoteSqlString(path));
    }
}

/// A byte-order mark of UTF-16 overrides the option.
std::string ChooseEncoding(IngestSession& session, const std::string& path, const CsvOptions& options) {
    std::string mark(2, '\0');
    session.OpenDecompressedFile(path)->Read(mark.data(), mark.size());
    if (mark == "\xfe\xff") {
        return "utf-16be";
    }
    return mark == "\xff\xfe" || options.encoding == "utf-16" ? "utf-16le" : options.encoding;
}

/// Replaces `path` with that of a copy if DuckDB cannot read the file itself. Returns the options for reading it.
CsvOptions NormalizeCsvFile(IngestSession& session, std::string& path, CsvOptions options) {
    try {
        if (const std::string encoding = ChooseEncoding(session, path, options); encoding != "utf-8") {
            path = TranscodeFile(session, path, encoding);
        }
        const auto lines = NormalizeCsvLines(session, path, options);
        path = lines.path;
        options.skipped_row_count = lines.skipped_row_count;
        return options;
    } catch (const duckdb::Exception& exception) {
        throw ConvertIngestError(duckdb::ErrorData(exception));
    }
}

}  // namespace

std::string GetInputColumnAlias(size_t column_index) { return std::format("input_{}", column_index); }

std::string InputFile::BuildReaderSql(const std::vector<std::string>& paths) const {
    std::vector<std::string> aliases;
    aliases.reserve(column_names.size());
    for (size_t index = 0; index < column_names.size(); ++index) {
        aliases.push_back(GetInputColumnAlias(index) + (is_csv ? ": 'VARCHAR'" : ""));
    }
    if (is_csv) {
        std::string unnamed_value = "NULL";
        for (size_t index = 0; index < unnamed_column_count; ++index) {
            aliases.push_back(std::format("unnamed_{}: 'VARCHAR'", index));
            unnamed_value += std::format(", unnamed_{}", index);
        }
        return std::format(
            "(SELECT *, file_index FROM read_csv({0}, {1}, header = {2}, columns = {{{3}}}, auto_detect = false, "
            "hive_partitioning = false, filename = 'file_path') "
            "WHERE CASE WHEN coalesce({4}) IS NULL THEN true ELSE error(concat('file ''', "
            "file_path, ''': value ''', coalesce({4}), ''' is in a column without a name; name the column, or skip a "
            "title with --skip-rows')) END)",
            QuoteSqlPaths(paths), dialect_sql, has_column_names, JoinSqlList(aliases), unnamed_value);
    }
    return std::format(
        "(SELECT *, file_index FROM read_physical_parquet({}, hive_partitioning = false, "
        "filename = 'splitplan_file_path') AS input({}, file_path))",
        QuoteSqlPaths(paths), JoinSqlList(aliases));
}

std::vector<std::string> ExpandInputPatterns(IngestSession& session, const std::vector<std::string>& patterns) {
    std::vector<std::string> paths;
    for (const auto& pattern : patterns) {
        duckdb::vector<duckdb::OpenFileInfo> matches = {pattern};
        if (!std::filesystem::exists(pattern)) {
            matches = session.GetDatabase().GetFileSystem().Glob(pattern);
            std::ranges::sort(matches, {}, &duckdb::OpenFileInfo::path);
        }
        if (matches.empty()) {
            throw Error(ErrorCode::kInvalidArgument, "no file matches '{}'", pattern);
        }
        for (const auto& match : matches) {
            if (!std::filesystem::is_regular_file(match.path)) {
                throw Error(ErrorCode::kInvalidArgument,
                            "'{}' is not a regular file; save a stream to a file, and name a directory's files with a "
                            "pattern such as 'data/*.csv'",
                            match.path);
            }
            paths.push_back(match.path);
        }
    }
    return paths;
}

InputFile InspectInputFile(IngestSession& session, const std::string& path, const CsvOptions& options) {
    std::string normalized_path = path;
    try {
        if (!IsParquetFile(path)) {
            RejectOtherFormats(path);
            const CsvOptions normalized_options = NormalizeCsvFile(session, normalized_path, options);
            InputFile file = InspectCsvFile(session, normalized_path, normalized_options);
            file.original_path = path;
            if (!options.keeps_summary_rows) {
                RejectTrailingTotals(session, file, options);
            }
            return file;
        }
        return InspectParquetFile(session, path);
    } catch (const Error& error) {
        const std::string prefix = error.GetMessage().starts_with("file '") ? "" : std::format("file '{}': ", path);
        throw RestoreOriginalPaths({error.GetCode(), "{}{}", prefix, error.GetMessage()},
                                   {{.path = normalized_path, .original_path = path}});
    }
}

Error RestoreOriginalPaths(const Error& error, const std::vector<InputFile>& files) {
    std::string message(error.GetMessage());
    for (const auto& file : files) {
        if (!file.original_path.empty()) {
            message = duckdb::StringUtil::Replace(message, file.path, file.original_path);
        }
    }
    return {error.GetCode(), "{}", message};
}

}  // namespace splitplan
