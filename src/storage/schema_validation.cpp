#include "storage/schema_validation.hpp"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>

#include "base/digest.hpp"
#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxTableNameBytes = 255;
constexpr size_t kMaxSchemaBytes = size_t{256} << 10;
constexpr uint32_t kMaxColumnId = INT32_MAX;  // Parquet field ids are signed.

using ColumnIdSet = absl::flat_hash_set<uint32_t>;

ColumnIdSet CollectColumnIds(const proto::TableSchema& schema) {
    ColumnIdSet column_ids;
    for (const auto& column : schema.columns()) {
        if (column.column_id() == 0 || column.column_id() > kMaxColumnId ||
            !column_ids.insert(column.column_id()).second) {
            throw Error(ErrorCode::kInvalidArgument,
                        "column \"{}\" has column_id={}; ids must be distinct, from 1 to {}", column.name(),
                        column.column_id(), kMaxColumnId);
        }
    }
    return column_ids;
}

bool ContainsAll(const ColumnIdSet& column_ids, const google::protobuf::RepeatedField<uint32_t>& subset) {
    return std::ranges::all_of(subset, [&](uint32_t column_id) { return column_ids.contains(column_id); });
}

bool AreColumnsEqual(const proto::ColumnSchema& left, const proto::ColumnSchema& right) {
    return left.column_id() == right.column_id() && left.name() == right.name() && left.type() == right.type();
}

/// Returns a description of the first inconsistency, or an empty string.
std::string_view FindInconsistency(const proto::Segment& segment, const ColumnIdSet& column_ids) {
    const auto& row_counts = segment.row_group_row_counts();
    if (segment.row_count() != std::accumulate(row_counts.begin(), row_counts.end(), uint64_t{0})) {
        return "row_count is not the sum of row_group_row_counts";
    }
    const uint64_t block_count = (segment.byte_count() + kChecksumBlockBytes - 1) / kChecksumBlockBytes;
    if (block_count == 0 || std::cmp_not_equal(block_count, segment.block_checksums_size())) {
        return "block_checksums does not cover byte_count";
    }
    if (segment.column_ids().empty() || !ContainsAll(column_ids, segment.column_ids())) {
        return "column_ids is not a non-empty subset of the table's columns";
    }
    if (segment.has_deletion_vector()) {
        return "a new segment cannot have a deletion_vector";
    }
    if (!segment.selected_row_groups().empty()) {
        return "a stored segment cannot have selected_row_groups";
    }
    return {};
}

}  // namespace

void ValidateSchema(const proto::TableSchema& schema) {
    if (schema.name().size() > kMaxTableNameBytes || schema.ByteSizeLong() > kMaxSchemaBytes) {
        throw Error(ErrorCode::kLimitExceeded,
                    "the table name has {} bytes and the schema {}; the limits are {} and {}", schema.name().size(),
                    schema.ByteSizeLong(), kMaxTableNameBytes, kMaxSchemaBytes);
    }
    if (schema.name().empty() || schema.columns().empty()) {
        throw Error(ErrorCode::kInvalidArgument, "a table needs a name and at least one column");
    }
    absl::flat_hash_set<std::string> names;
    for (const auto& column : schema.columns()) {
        if (column.name().empty() || !names.insert(absl::AsciiStrToLower(column.name())).second) {
            throw Error(ErrorCode::kInvalidArgument,
                        "column name \"{}\" is empty or already used in table \"{}\"; choose another name",
                        column.name(), schema.name());
        }
    }
    if (!ContainsAll(CollectColumnIds(schema), schema.cluster_column_ids())) {
        throw Error(ErrorCode::kInvalidArgument, "cluster_column_ids names a column that table \"{}\" lacks",
                    schema.name());
    }
}

void CheckSchemaCompatibility(const proto::TableSchema& table_schema, const proto::TableSchema& writer_schema) {
    if (writer_schema.table_id() != 0 && writer_schema.table_id() != table_schema.table_id()) {
        throw Error(ErrorCode::kCommitConflict,
                    "table \"{}\" was dropped and created again during the write; repeat the operation",
                    table_schema.name());
    }
    // Columns added since the write began read as NULL in its segments, and a new cluster key makes those unsorted.
    const auto& columns = writer_schema.columns();
    if (std::ranges::mismatch(columns, table_schema.columns(), AreColumnsEqual).in1 != columns.end() ||
        writer_schema.partition_by() != table_schema.partition_by() ||
        (writer_schema.table_id() == 0 &&
         (columns.size() != table_schema.columns_size() ||
          !std::ranges::equal(writer_schema.cluster_column_ids(), table_schema.cluster_column_ids())))) {
        throw Error(ErrorCode::kSchemaMismatch,
                    "table \"{}\" already exists with different columns, partition_by or cluster_by; "
                    "load without --create or choose another name",
                    table_schema.name());
    }
}

void ValidateSegments(const proto::TableSchema& schema, std::span<const proto::Segment> segments) {
    const ColumnIdSet column_ids = CollectColumnIds(schema);
    for (const auto& segment : segments) {
        if (const auto inconsistency = FindInconsistency(segment, column_ids); !inconsistency.empty()) {
            throw Error(ErrorCode::kInvalidArgument, "segment object_key={}: {}", segment.object_key(), inconsistency);
        }
    }
}

}  // namespace splitplan
