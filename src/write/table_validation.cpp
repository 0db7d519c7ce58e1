#include "write/table_validation.hpp"

#include "ingest/table_definition.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxTypeBytes = size_t{64} << 10;
/// Every manifest holds one partition value of each table.
constexpr size_t kMaxPartitionValueBytes = 4096;

}  // namespace

void ValidateColumnTypes(const std::vector<proto::ColumnSchema>& columns) {
    IngestSession session({});
    session.RunQuery("SET enable_external_access = false");
    for (const auto& column : columns) {
        if (column.type().size() > kMaxTypeBytes) {
            throw Error(ErrorCode::kLimitExceeded, "the type of column \"{}\" has {} bytes; the limit is {}",
                        column.name(), column.type().size(), kMaxTypeBytes);
        }
        const duckdb::LogicalType type = ParseTypeName(session, column.type());
        RequireStorableType(column.name(), type);
        if (type.ToString() != column.type()) {
            throw Error(ErrorCode::kInvalidArgument, "column \"{}\" has type {}, which must be spelled {}",
                        column.name(), column.type(), type.ToString());
        }
    }
}

void ValidatePartitionValue(const proto::TableSchema& table, const proto::Segment& segment) {
    if (segment.partition_value().size() > kMaxPartitionValueBytes) {
        throw Error(ErrorCode::kLimitExceeded,
                    "a value of partition_by='{}' has {} bytes; the limit is {}. Partition by a prefix or a hash",
                    table.partition_by(), segment.partition_value().size(), kMaxPartitionValueBytes);
    }
}

}  // namespace splitplan
