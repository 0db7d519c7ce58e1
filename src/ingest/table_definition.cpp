#include "ingest/table_definition.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/create_statement.hpp>

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;

/// DuckDB parses a type name as a column definition, and ignores whatever follows the type.
bool HasColumnClauses(const std::string& type_name) {
    duckdb::Parser parser;
    parser.ParseQuery(std::format("CREATE TABLE t (c {})", type_name));
    const auto& table =
        parser.statements.front()->Cast<duckdb::CreateStatement>().info->Cast<duckdb::CreateTableInfo>();
    const auto& column = table.columns.GetColumn(duckdb::LogicalIndex(0));
    return !table.constraints.empty() || table.columns.LogicalColumnCount() > 1 || column.Generated() ||
           column.HasDefaultValue();
}

/// Ignores the children of a nested type.
bool IsStorableType(const duckdb::LogicalType& type) {
    switch (type.id()) {
        case LogicalTypeId::BOOLEAN:
        case LogicalTypeId::DATE:
        case LogicalTypeId::TIME:
        case LogicalTypeId::TIMESTAMP:
        case LogicalTypeId::TIMESTAMP_NS:
        case LogicalTypeId::TIMESTAMP_TZ:
        case LogicalTypeId::BLOB:
        case LogicalTypeId::UUID:
        case LogicalTypeId::LIST:
        case LogicalTypeId::STRUCT:
        case LogicalTypeId::MAP:
            return true;
        case LogicalTypeId::VARCHAR:
            return duckdb::StringType::GetCollation(type).empty();
        case LogicalTypeId::HUGEINT:  // The Parquet writer rounds both to DOUBLE.
        case LogicalTypeId::UHUGEINT:
            return false;
        default:
            return type.IsNumeric();
    }
}

// The reader has 8 bits for a definition level, which a struct raises by 1, and a list or map by 2. Its time doubles
// with each list or map.
constexpr int kMaxNestingDepth = 64;
constexpr int kMaxListDepth = 16;

bool ExceedsDepth(const duckdb::LogicalType& type, int depth, int list_depth) {
    if (depth > kMaxNestingDepth || list_depth > kMaxListDepth) {
        return true;
    }
    switch (type.id()) {
        case LogicalTypeId::LIST:
            return ExceedsDepth(duckdb::ListType::GetChildType(type), depth + 1, list_depth + 1);
        case LogicalTypeId::MAP:  // The struct of its entries counts as its level.
            return ExceedsDepth(duckdb::ListType::GetChildType(type), depth, list_depth + 1);
        case LogicalTypeId::STRUCT:
            return std::ranges::any_of(duckdb::StructType::GetChildTypes(type), [&](const auto& field) {
                return ExceedsDepth(field.second, depth + 1, list_depth);
            });
        default:
            return false;
    }
}

}  // namespace

duckdb::LogicalType ParseTypeName(IngestSession& session, const std::string& type_name) {
    duckdb::Connection connection(session.GetDatabase());
    connection.BeginTransaction();
    try {
        auto type = duckdb::TransformStringToLogicalType(type_name, *connection.context);
        if (type.id() != LogicalTypeId::SQLNULL && HasColumnClauses(type_name)) {
            throw Error(ErrorCode::kInvalidArgument, "'{}' is more than a type; a column has no default or constraint",
                        type_name);
        }
        return type;
    } catch (const duckdb::Exception&) {
        throw Error(ErrorCode::kInvalidArgument, "'{}' is not a DuckDB type", type_name);
    }
}

duckdb::vector<duckdb::LogicalType> ParseColumnTypes(IngestSession& session, const proto::TableSchema& table) {
    duckdb::vector<duckdb::LogicalType> types;
    for (const auto& column : table.columns()) {
        types.push_back(ParseTypeName(session, column.type()));
    }
    return types;
}

void RequireSupportedDepth(const std::string& column_name, const duckdb::LogicalType& type) {
    if (ExceedsDepth(type, 0, 0)) {
        throw Error(ErrorCode::kLimitExceeded,
                    "column '{}' is nested too deeply; the limit is {} levels, of which {} can be lists or maps; "
                    "flatten it, or write it as JSON",
                    column_name, kMaxNestingDepth, kMaxListDepth);
    }
}

void RequireStorableType(const std::string& column_name, const duckdb::LogicalType& type) {
    RequireSupportedDepth(column_name, type);
    if (duckdb::TypeVisitor::Contains(type, std::not_fn(IsStorableType))) {
        throw Error(ErrorCode::kUnsupported,
                    "column '{}' has type {}, which Parquet segments cannot hold exactly; choose another type, such as "
                    "VARCHAR or DECIMAL(38,0) (for load, with --column-type NAME=TYPE)",
                    column_name, type.ToString());
    }
}

const proto::ColumnSchema* FindColumnByName(const proto::TableSchema& table, const std::string& column_name) {
    const auto match = std::ranges::find_if(
        table.columns(), [&](const auto& column) { return duckdb::StringUtil::CIEquals(column.name(), column_name); });
    return match == table.columns().end() ? nullptr : &*match;
}

}  // namespace splitplan
