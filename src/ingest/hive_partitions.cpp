#include "ingest/hive_partitions.hpp"

#include <absl/strings/ascii.h>

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;

constexpr std::string_view kDefaultPartition = "__HIVE_DEFAULT_PARTITION__";

const std::string& GetOriginalPath(const InputFile& file) {
    return file.original_path.empty() ? file.path : file.original_path;
}

std::string DecodeText(const std::string& path, const std::string& text) {
    try {
        return duckdb::StringUtil::URLDecode(text);
    } catch (const duckdb::Exception&) {
        throw Error(ErrorCode::kInvalidInput,
                    "file '{}': '{}' in its directory name is not percent-encoded UTF-8; rename the directory, or pass "
                    "--no-hive-partitioning",
                    path, text);
    }
}

/// DuckDB names the directory of NULLs `NAME=NULL`. Writers of kDefaultPartition mean the text by that name.
bool IsNullPartition(const InputFile& file, const std::string& name, const std::string& text,
                     bool has_default_partition, const CsvOptions& options) {
    if (text == kDefaultPartition || std::ranges::count(options.null_texts, text) > 0) {
        return true;
    }
    if (text != "NULL" || has_default_partition) {
        return false;
    }
    // A CSV file does not name its writer, but DuckDB calls its files data_N.csv.
    if (file.is_csv && !std::filesystem::path(file.path).filename().string().starts_with("data_")) {
        throw Error(ErrorCode::kInvalidInput,
                    "file '{0}', column '{1}': directory '{1}=NULL' is ambiguous; for NULL, pass --null-text NULL; for "
                    "the text, rename it to '{1}=%4EULL'",
                    file.path, name);
    }
    return file.is_csv || file.is_written_by_duckdb;
}

/// Returns a type whose value prints as `text`.
LogicalTypeId DetectPartitionType(const duckdb::Value& text) {
    if (text.IsNull()) {
        return LogicalTypeId::SQLNULL;
    }
    for (const auto type_id : {LogicalTypeId::BIGINT, LogicalTypeId::DATE, LogicalTypeId::TIMESTAMP}) {
        if (duckdb::Value value = text;
            value.DefaultTryCastAs(type_id) && absl::ascii_isdigit(text.ToString().back())) {
            const std::string printed_text = value.ToString();
            const std::string_view padding = type_id == LogicalTypeId::TIMESTAMP ? ".0" : "";
            if (text.ToString().starts_with(printed_text) &&
                text.ToString().find_first_not_of(padding, printed_text.size()) == std::string::npos) {
                return type_id;
            }
        }
    }
    return LogicalTypeId::VARCHAR;
}

}  // namespace

std::vector<std::string> ListHiveDirectories(const std::filesystem::path& path) {
    std::vector<std::string> directories;
    for (const std::string directory : path.lexically_normal().parent_path()) {
        if (const size_t offset = directory.find('='); offset != 0 && offset != std::string::npos) {
            directories.push_back(directory);
        }
    }
    return directories;
}

std::multimap<std::string, std::string> ParseHiveDirectories(const std::filesystem::path& path) {
    std::multimap<std::string, std::string> texts;
    for (const auto& directory : ListHiveDirectories(path)) {
        const size_t offset = directory.find('=');
        texts.emplace(DecodeText(path, directory.substr(0, offset)), directory.substr(offset + 1));
    }
    return texts;
}

void AddPartitionColumns(std::vector<InputFile>& files, const CsvOptions& options) {
    const bool has_default_partition = std::ranges::any_of(files, [](const InputFile& file) {
        return GetOriginalPath(file).find(kDefaultPartition) != std::string::npos;
    });
    for (auto& file : files) {
        const auto texts = ParseHiveDirectories(GetOriginalPath(file));
        const duckdb::case_insensitive_set_t names_in_file(file.column_names.begin(), file.column_names.end());
        duckdb::case_insensitive_set_t partition_names;
        for (const auto& [name, text] : texts) {
            if (names_in_file.contains(name)) {
                continue;
            }
            if (!partition_names.insert(name).second) {
                throw Error(ErrorCode::kInvalidInput,
                            "file '{}', column '{}': two directories give its value; name the file by a relative path "
                            "that omits one, or pass --no-hive-partitioning",
                            file.path, name);
            }
            const auto& value =
                file.partition_values.emplace_back(IsNullPartition(file, name, text, has_default_partition, options)
                                                       ? duckdb::Value()
                                                       : duckdb::Value(DecodeText(file.path, text)));
            file.columns.push_back({.name = name, .default_type = DetectPartitionType(value)});
        }
    }
}

}  // namespace splitplan
