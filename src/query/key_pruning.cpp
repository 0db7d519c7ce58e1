#include "query/key_pruning.hpp"

#include <algorithm>

#include "plan/plan_codec.hpp"
#include "pruning/value_set.hpp"

namespace splitplan {
namespace {

using pruning::Point;

/// Returns true if a key and a value of the column are equal exactly if their points are.
bool AreTypesComparable(const duckdb::LogicalType& key_type, const std::string& column_type) {
    return key_type.ToString() == column_type ||
           (key_type.IsIntegral() &&
            duckdb::LogicalType(duckdb::TransformStringToLogicalTypeId(column_type)).IsIntegral());
}

/// Returns the ascending keys, or nullopt if there are too many or one has no point.
std::optional<std::vector<Point>> ReadKeys(const QueryUploads& uploads, const proto::KeyFilter& filter,
                                           const duckdb::vector<duckdb::LogicalType>& types, uint64_t max_key_count) {
    std::vector<Point> keys;
    bool has_all_keys = true;
    const auto add_keys = [&](duckdb::DataChunk& rows) {
        for (size_t index = 0; index < rows.size(); ++index) {
            const duckdb::Value key = rows.GetValue(filter.input_column_index(), index);
            if (auto point = pruning::MapToPoint(key)) {
                keys.push_back(std::move(*point));
            } else {
                has_all_keys &= key.IsNull();
            }
        }
    };
    if (!uploads.TryVisitRows(filter.input_id(), types, max_key_count, add_keys) || !has_all_keys) {
        return std::nullopt;
    }
    std::ranges::sort(keys);
    return keys;
}

bool ContainsKey(const proto::ColumnRange& range, const std::vector<Point>& keys) {
    const auto key =
        std::ranges::lower_bound(keys, pruning::DecodeBound(range.minimum()).value_or(pruning::NegativeInfinity()));
    return key != keys.end() && *key <= pruning::DecodeBound(range.maximum()).value_or(pruning::PositiveInfinity());
}

}  // namespace

std::optional<std::vector<Point>> ReadUploadedKeys(const proto::Stage& stage, const proto::KeyFilter& filter,
                                                   const QueryUploads& uploads, uint64_t max_key_count) {
    const auto& columns = stage.scan().table().columns();
    const auto input = std::ranges::find(stage.inputs(), filter.input_id(), &proto::StageInput::input_id);
    const auto column = std::ranges::find(columns, filter.column_id(), &proto::ColumnSchema::column_id);
    if (input == stage.inputs().end() || !input->has_upload_digest() || column == columns.end()) {
        return std::nullopt;
    }
    const auto types = DeserializeTypes(input->column_types());
    return AreTypesComparable(types[filter.input_column_index()], column->type())
               ? ReadKeys(uploads, filter, types, max_key_count)
               : std::nullopt;
}

void PruneByUploadedKeys(const proto::Stage& stage, const QueryUploads& uploads, SegmentCover& segments) {
    for (const proto::KeyFilter& filter : stage.scan().key_filters()) {
        if (auto keys = ReadUploadedKeys(stage, filter, uploads, segments.GetSegmentCount())) {
            segments.AddFilter([column_id = filter.column_id(), keys = std::move(*keys)](const ColumnRanges& ranges) {
                return ContainsKey(GetRange(ranges, column_id), keys);
            });
        }
    }
}

}  // namespace splitplan
