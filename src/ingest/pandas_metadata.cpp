#include "ingest/pandas_metadata.hpp"

#include <nlohmann/json.hpp>

namespace splitplan {
namespace {

using nlohmann::json;

/// Returns null unless `node` is an object with `key`.
json GetField(const json& node, const char* key) { return node.contains(key) ? node.at(key) : json(); }

/// A program that filters a table keeps its metadata, and pandas ignores a range of another length.
bool IsRangeOfLength(const json& index, int64_t row_count) {
    const json start = GetField(index, "start");
    const json stop = GetField(index, "stop");
    const json step = GetField(index, "step");
    return start.is_number() && stop.is_number() && step.is_number() &&
           std::ceil((stop.get<long double>() - start.get<long double>()) / step.get<long double>()) == row_count;
}

}  // namespace

void RejectPandasOnlyColumns(const std::string& text, const std::vector<InputColumn>& columns, int64_t row_count) {
    const json metadata = json::parse(text, nullptr, false);
    const auto find_column = [&](const json& name) {
        return std::ranges::find_if(columns, [&](const InputColumn& column) { return name == column.name; });
    };
    for (const json& index : GetField(metadata, "index_columns")) {
        const json name = GetField(index, "name");
        if (name.is_string() && find_column(name) == columns.end() && row_count > 0 &&
            IsRangeOfLength(index, row_count)) {
            throw Error(
                ErrorCode::kUnsupported,
                "the index '{}' is only in the file's pandas metadata; write it with to_parquet(index=True), or "
                "omit it with index=False",
                name.get<std::string>());
        }
    }
    for (const json& description : GetField(metadata, "columns")) {
        const json type = GetField(description, "pandas_type");
        if (!type.is_string() || !type.get<std::string_view>().starts_with("timedelta")) {
            continue;
        }
        const auto column = find_column(GetField(description, "field_name"));
        if (column != columns.end() &&
            (column->type.id() == duckdb::LogicalTypeId::TIME || column->type.id() == duckdb::LogicalTypeId::TIME_TZ)) {
            throw Error(ErrorCode::kUnsupported,
                        "column '{}' has a duration that only the file's pandas metadata describes; write it as a "
                        "number in a fixed unit",
                        column->name);
        }
    }
}

}  // namespace splitplan
