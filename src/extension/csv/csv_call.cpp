#include "extension/csv/csv_call.hpp"

#include <filesystem>

namespace splitplan {

std::optional<CsvCall> CsvCall::TryCreate(duckdb::ClientContext& context, const duckdb::Value& paths,
                                          const duckdb::named_parameter_map_t& options) {
    const bool is_list = paths.type().id() == duckdb::LogicalTypeId::LIST;
    const std::string pattern = (is_list ? duckdb::ListValue::GetChildren(paths).front() : paths).ToString();
    if (pattern.find("://") != std::string::npos) {
        return std::nullopt;
    }
    const auto files = duckdb::FileSystem::GetFileSystem(context).Glob(pattern);
    const auto first_file = std::ranges::min_element(files, {}, &duckdb::OpenFileInfo::path);
    if (first_file == files.end() || !std::filesystem::is_regular_file(first_file->path)) {
        return std::nullopt;
    }
    return CsvCall{.path = first_file->path, .options = options};
}

}  // namespace splitplan
