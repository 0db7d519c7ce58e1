#include "ingest/input_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <utf8proc_wrapper.hpp>

#include <fstream>

#include "ingest/csv_inspection.hpp"
#include "ingest/parquet_inspection.hpp"
#include "ingest/summary_rows.hpp"

namespace splitplan {
namespace {

std::string ReadMagicNumber(const std::string& path) {
    std::string magic_number(4, '\0');
    std::ifstream(path, std::ios::binary).read(magic_number.data(), std::ssize(magic_number));
    return magic_number;
}

bool IsParquetFile(const std::string& path) {
    return absl::EndsWithIgnoreCase(path, ".parquet") ||
           (ReadMagicNumber(path) == "PAR1" && !absl::EndsWithIgnoreCase(path, ".csv"));
}

void RejectOtherFormats(const std::string& path) {
    const std::string magic_number = ReadMagicNumber(path);
    if (magic_number == "PK\x03\x04" || magic_number == "\xd0\xcf\x11\xe0") {
        throw Error(ErrorCode::kInvalidInput, "it is a workbook or ZIP archive; save or extract its data as CSV");
    }
    const std::string name = absl::AsciiStrToLower(path);
    const std::string_view stem = absl::StripSuffix(absl::StripSuffix(name, ".gz"), ".zst");
    if (stem.ends_with(".json") || stem.ends_with(".jsonl") || stem.ends_with(".ndjson")) {
        throw Error(ErrorCode::kInvalidInput, "it is JSON; convert it in SQL: COPY (FROM {}) TO 'out.parquet'",
                    QuoteSqlString(path));
    }
}

bool IsContinuationByte(char byte) { return (static_cast<uint8_t>(byte) & 0xc0U) == 0x80; }

/// Returns true if the file is valid UTF-8, and has the lead byte C2, C3 or E2, or two adjacent multi-byte characters.
/// Validity alone is no evidence: in Windows-1252, an upper-case accented letter before a symbol is valid UTF-8.
bool IsEvidentUtf8File(IngestSession& session, const std::string& path) {
    constexpr size_t kReadBytes = 256 << 10;
    constexpr size_t kMaxCharacterBytes = 4;
    const auto source = session.OpenDecompressedFile(path);
    std::string text(kReadBytes, '\0');
    size_t byte_count = 0;  // Between reads, the bytes of the last character, which can be incomplete.
    bool has_evidence = false;
    char previous_byte = '\0';
    while (const int64_t read_bytes = source->Read(&text[byte_count], text.size() - byte_count)) {
        for (const char byte : std::string_view(text).substr(byte_count, read_bytes)) {
            has_evidence |= byte == '\xc2' || byte == '\xc3' || byte == '\xe2' ||
                            (IsContinuationByte(previous_byte) && static_cast<uint8_t>(byte) >= 0xc0);
            previous_byte = byte;
        }
        byte_count += read_bytes;
        size_t end = byte_count - 1;
        while (end > 0 && byte_count - end < kMaxCharacterBytes && IsContinuationByte(text[end])) {
            --end;
        }
        if (!duckdb::Utf8Proc::IsValid(text.data(), end)) {
            return false;
        }
        byte_count -= end;
        std::memmove(text.data(), &text[end], byte_count);
    }
    return has_evidence && duckdb::Utf8Proc::IsValid(text.data(), byte_count);
}

/// Only a byte-order mark overrides the option.
void RejectWrongEncoding(IngestSession& session, const std::string& path, const CsvOptions& options) {
    std::string text(size_t{64} << 10, '\0');
    text.resize(options.encoding == "utf-8" ? 0 : session.OpenDecompressedFile(path)->Read(text.data(), text.size()));
    if (text.empty() || text.starts_with("\xfe\xff") || text.starts_with("\xff\xfe") || text.starts_with("\uFEFF")) {
        return;
    }
    if (IsEvidentUtf8File(session, path)) {
        throw Error(ErrorCode::kInvalidInput,
                    "the text is UTF-8, which --encoding {} would alter; load this file without --encoding",
                    options.encoding);
    }
    if (options.encoding == "utf-16" && text.find('\0') == std::string::npos) {
        throw Error(ErrorCode::kInvalidInput, "the text is not UTF-16; pass another --encoding");
    }
}

InputFile InspectEncodedCsvFile(IngestSession& session, const std::string& path, const CsvOptions& options) {
    try {
        RejectWrongEncoding(session, path, options);
        InputFile file = InspectCsvFile(session, path, options);
        if (!options.keeps_summary_rows) {
            RejectTrailingTotals(session, file, options);
        }
        return file;
    } catch (const duckdb::Exception& exception) {
        throw ConvertIngestError(duckdb::ErrorData(exception));
    }
}

}  // namespace

std::string GetInputColumnAlias(size_t column_index) { return std::format("input_{}", column_index); }

std::string InputFile::BuildReaderSql(const std::vector<std::string>& paths) const {
    if (is_csv) {
        return BuildCsvReaderSql(paths);
    }
    std::vector<std::string> aliases;
    aliases.reserve(column_names.size());
    for (size_t index = 0; index < column_names.size(); ++index) {
        aliases.push_back(GetInputColumnAlias(index));
    }
    return std::format(
        "(SELECT *, file_index FROM read_physical_parquet({}, hive_partitioning = false, "
        "filename = 'splitplan_file_path') AS input({}, file_path))",
        QuoteSqlPaths(paths), JoinSqlList(aliases));
}

InputFile InspectInputFile(IngestSession& session, const std::string& path, const CsvOptions& options) {
    try {
        if (!IsParquetFile(path)) {
            RejectOtherFormats(path);
            return InspectEncodedCsvFile(session, path, options);
        }
        return InspectParquetFile(session, path);
    } catch (const Error& error) {
        const bool has_subject = error.GetMessage().starts_with("file '") || error.GetMessage().starts_with("format '");
        const std::string prefix = has_subject ? "" : std::format("file '{}': ", path);
        throw Error(error.GetCode(), "{}{}", prefix, error.GetMessage());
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
